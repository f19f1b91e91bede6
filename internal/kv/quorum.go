package kv

import (
	"math/bits"
	"time"
)

// Quorum describes the voters of a Raft group as bit masks over a list of at most 64 replicas.
type Quorum struct {
	IncomingMask uint64
	OutgoingMask uint64 // Not 0 during a joint change.
}

func hasMajority(mask, voterMask uint64) bool {
	return voterMask == 0 || 2*bits.OnesCount64(mask&voterMask) > bits.OnesCount64(voterMask)
}

// IsReached reports whether mask holds a majority of the incoming voters and one of the outgoing voters.
func (q Quorum) IsReached(mask uint64) bool {
	return hasMajority(mask, q.IncomingMask) && hasMajority(mask, q.OutgoingMask)
}

// SelectVoter returns the index of the fastest voter that adds to a majority which mask lacks. IsReached(mask) must be
// false.
func (q Quorum) SelectVoter(mask uint64, getLatency func(index int) time.Duration) int {
	candidates := q.IncomingMask
	if hasMajority(mask, candidates) {
		candidates = q.OutgoingMask
	}
	bestIndex, bestLatency := -1, time.Duration(0)
	for candidates &^= mask; candidates != 0; candidates &= candidates - 1 {
		index := bits.TrailingZeros64(candidates)
		if latency := getLatency(index); bestIndex < 0 || latency < bestLatency {
			bestIndex, bestLatency = index, latency
		}
	}
	return bestIndex
}
