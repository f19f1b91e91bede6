package multiraft

import (
	"math"
	"sync/atomic"
	"time"
)

// A leader sends its appends and confirmations at once only to the followers with the lowest rank that complete a quorum.
// The rank belongs to the peer, so all groups of a node prefer the same few peers and share their frames.
const (
	// Peers are in the same latency class unless their latencies, each plus latencyClassMargin, differ by latencyClassRatio.
	// A peer leaves its class only when it is latencyClassHysteresis of a class beyond the bounds.
	latencyClassMargin     = 500 * time.Microsecond
	latencyClassRatio      = 1.5
	latencyClassHysteresis = 0.25

	// demotionTicks exceeds unreachableTicks, so the status of a dead peer changes before its demotion ends.
	demotionTicks = unreachableTicks + 2

	// A response is overdue after fallbackFactor times the expected latency, within these bounds.
	fallbackFactor   = 3
	minFallbackDelay = 3 * time.Millisecond
	maxFallbackDelay = 100 * time.Millisecond
)

// peerRank holds the inputs of peer.getRank that change with the peer's latency.
type peerRank struct {
	latencyClass atomic.Uint32 // 0 is the class of the fastest peer. Only the monitor writes it.
	// remainingDemotionTicks is positive if a peer that was sent a message later has recently responded first.
	remainingDemotionTicks atomic.Int32
}

// getRank orders peers by, in turn: reachability, any other fault, the latest demotion, latency class, and the distance from
// this node on the ring of node ids. The last gives each node a different first choice among equal peers.
func (p *peer) getRank() uint64 {
	var faultClass uint64
	if status := p.getStatus(); status&peerUnreachable != 0 {
		faultClass = 2
	} else if status != 0 {
		faultClass = 1
	}
	return faultClass<<56 | uint64(max(p.rank.remainingDemotionTicks.Load(), 0))<<48 | uint64(p.rank.latencyClass.Load())<<32 |
		uint64(p.nodeID-p.host.config.NodeID)
}

// demoteBelow records that the response of p was overdue, and that winner has responded first.
func (p *peer) demoteBelow(winner *peer) {
	winner.rank.remainingDemotionTicks.Store(0)
	if p.rank.remainingDemotionTicks.Swap(demotionTicks) <= 0 {
		p.host.metrics.demotionCount.Inc()
	}
}

// updateRanks runs once a tick.
func updateRanks(peers []*peer) {
	lowestLatency := time.Duration(math.MaxInt64)
	for _, p := range peers {
		if latency := p.getLatency(); latency > 0 && p.isMonitored() && p.getStatus() == 0 {
			lowestLatency = min(lowestLatency, latency)
		}
	}
	for _, p := range peers {
		if p.rank.remainingDemotionTicks.Load() > 0 {
			p.rank.remainingDemotionTicks.Add(-1)
		}
		if latency := p.getLatency(); latency >= lowestLatency {
			p.rank.latencyClass.Store(selectLatencyClass(p.rank.latencyClass.Load(), latency, lowestLatency))
		}
	}
}

func selectLatencyClass(currentClass uint32, latency, lowestLatency time.Duration) uint32 {
	exactClass := math.Log(float64(latency+latencyClassMargin)/float64(lowestLatency+latencyClassMargin)) / math.Log(latencyClassRatio)
	if offset := exactClass - float64(currentClass); offset >= -latencyClassHysteresis && offset < 1+latencyClassHysteresis {
		return currentClass
	}
	return uint32(exactClass)
}

func getFallbackDelay(expectedLatency time.Duration) time.Duration {
	return min(max(fallbackFactor*expectedLatency, minFallbackDelay), maxFallbackDelay)
}
