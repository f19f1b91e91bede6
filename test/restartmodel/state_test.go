package restartmodel

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	maxVoterCount = 6
	leaderIndex   = 0
)

// voterMask has bit i set for the voter with index i.
type voterMask uint8

func newMask(index int) voterMask           { return 1 << index }
func (m voterMask) hasVoter(index int) bool { return m&newMask(index) != 0 }
func (m voterMask) countVoters() int        { return bits.OnesCount8(uint8(m)) }

// voterFlags is the part of a voter's state that names no other voter.
type voterFlags uint32

const (
	hasEntry       voterFlags = 1 << iota // The disk has the entry.
	hasLaterTerm                          // The voter rejects the first leader.
	hasSyncedTerm                         // The disk has that term.
	isEntryPinned                         // A recorded position reveals a disk without the entry.
	isTermPinned                          // A recorded position reveals a disk without the later term.
	isAcknowledged                        // The first leader counts the voter's acknowledgement.
	isVoteCounted                         // The candidate counts the voter's vote.
	isCandidate
	hasHadOldDisk
	isSuspended
	collectsPromises  // The suspended voter continues without a required one.
	hasFloor          // A holder of the entry has responded, or has listed the entry in its fence.
	hasOptionalFloor  // Such a holder is not required, so the floor binds only beside an awaited voter.
	hasIndirectFloor  // A voter has reported its own floor.
	hasOldMembership  // The disk precedes the split or the membership change that made the voter part of a large group.
	hasReportedVoters // A response or a fence has named the large membership to such a voter.
	hasRestarted      // Only a model that keeps its comparisons sets it, and the later flags.
	hasPromises       // The voter has had enough promises, and needs no further ones.
	isLost
	hasReturned       // The voter was declared lost, and runs again.
	hasUnresolvedLoss // A required voter is lost, and no response has named the large membership.
)

type voterState struct {
	flags           voterFlags
	awaitedMask     voterMask // The required voters that have not responded.
	requiredMask    voterMask
	respondedMask   voterMask
	provisionalMask voterMask // The voters whose last response was provisional.
	doubtMask       voterMask // The required voters whose last response is outdated, or said that they await a voter.
	pendingMask     voterMask // The voters that a further restart requires in spite of a fence.
	promisedMask    voterMask // The voters that have received this voter's promise.
	fenceMask       voterMask // The voters that this voter has fenced.
	fenceEndMask    voterMask // The voters whose fence lists the entry.

	// Only a model that keeps its comparisons uses the remaining masks.
	selfMask      voterMask
	skippedMask   voterMask // The voters that count as lost.
	promiserMask  voterMask // The voters whose response came with a promise.
	floorMask     voterMask // The sources of hasFloor.
	indirectMask  voterMask // The sources of hasIndirectFloor.
	restartedMask voterMask // Those of indirectMask that have restarted since.
}

func (v *voterState) hasAnyFlag(flags voterFlags) bool { return v.flags&flags != 0 }

func (v *voterState) knowsVoters() bool {
	return !v.hasAnyFlag(hasOldMembership) || v.hasAnyFlag(hasReportedVoters)
}

func (v *voterState) listMasks() [15]*voterMask {
	return [...]*voterMask{
		&v.awaitedMask, &v.requiredMask, &v.respondedMask, &v.provisionalMask, &v.doubtMask,
		&v.pendingMask, &v.promisedMask, &v.fenceMask, &v.fenceEndMask,
		&v.selfMask, &v.skippedMask, &v.promiserMask, &v.floorMask, &v.indirectMask, &v.restartedMask,
	}
}

// faultCounts bounds the steps of each kind.
type faultCounts struct{ crashCount, stopCount, rollbackCount, fenceCount, lossCount, returnCount uint8 }

// countRestarts includes the losses, which end a process too.
func (c faultCounts) countRestarts() int {
	return int(c.crashCount + c.stopCount + c.rollbackCount + c.lossCount + c.returnCount)
}

func (c faultCounts) addCounts(other faultCounts) faultCounts {
	return faultCounts{
		c.crashCount + other.crashCount, c.stopCount + other.stopCount, c.rollbackCount + other.rollbackCount, c.fenceCount + other.fenceCount,
		c.lossCount + other.lossCount, c.returnCount + other.returnCount,
	}
}

type groupState struct {
	voters                 [maxVoterCount]voterState
	remaining              faultCounts
	hasLeaderStopped       bool
	isCommitted, isElected bool
}

func (s *groupState) selectVoters(flags voterFlags) (mask voterMask) {
	for index := range s.voters {
		if s.voters[index].hasAnyFlag(flags) {
			mask |= newMask(index)
		}
	}
	return mask
}

func (s *groupState) clearFlags(flags voterFlags) {
	for index := range s.voters {
		s.voters[index].flags &^= flags
	}
}

// holdsEntry includes the unsynced entry of the running leader.
func (s *groupState) holdsEntry(index int) bool {
	return s.voters[index].hasAnyFlag(hasEntry) || index == leaderIndex && !s.hasLeaderStopped
}

func (s *groupState) isLinkFenced(first, second int) bool {
	return s.voters[first].fenceMask.hasVoter(second) || s.voters[second].fenceMask.hasVoter(first)
}

func (s *groupState) liftFences(first, second int) {
	for owner, target := range map[int]int{first: second, second: first} {
		s.voters[owner].fenceMask &^= newMask(target)
		s.voters[owner].fenceEndMask &^= newMask(target)
	}
}

// isFenced reports whether another voter has fenced the voter.
func (s *groupState) isFenced(index int) bool {
	return slices.ContainsFunc(s.voters[:], func(v voterState) bool { return v.fenceMask.hasVoter(index) })
}

// sortFollowers returns s with the followers renumbered, so that most states that differ only in their numbering are equal.
func (s *groupState) sortFollowers(voterCount int) groupState {
	order, sortKeys := [maxVoterCount]int{0, 1, 2, 3, 4, 5}, [maxVoterCount]uint64{}
	for index := range voterCount {
		v := &s.voters[index]
		sortKeys[index] += uint64(v.flags) << 43
		masks := v.listMasks()
		for _, other := range order[:voterCount] {
			weight := uint64(v.flags)*7919 + 1
			for _, mask := range masks {
				if weight = weight * 31 % 1_000_003; mask.hasVoter(other) {
					sortKeys[index] += weight << 24
					sortKeys[other] += weight
				}
			}
		}
	}
	slices.SortFunc(order[1:voterCount], func(a, b int) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })
	sorted := *s
	for newIndex, oldIndex := range order[:voterCount] {
		sorted.voters[newIndex] = s.voters[oldIndex]
		for _, mask := range sorted.voters[newIndex].listMasks() {
			if *mask != 0 {
				*mask = renumberMask(*mask, order[:voterCount])
			}
		}
	}
	return sorted
}

func renumberMask(mask voterMask, oldIndexes []int) (renumbered voterMask) {
	for newIndex, oldIndex := range oldIndexes {
		if mask.hasVoter(oldIndex) {
			renumbered |= newMask(newIndex)
		}
	}
	return renumbered
}
