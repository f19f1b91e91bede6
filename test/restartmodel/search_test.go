package restartmodel

import (
	"fmt"
	"slices"
	"strings"
)

// searchResult is the outcome of a breadth-first search.
type searchResult struct {
	violation  []step // A shortest trace to a violation, or nil.
	stateCount int
	// Both outcomes must be reachable after a restart, or the absence of a violation would prove nothing.
	canCommit, canElect bool
}

// scheduledFault is one fault, which affects the leader or any follower.
type scheduledFault struct {
	fault            faultCounts // One count is 1.
	isOnLeader       bool
	hasSeveralOwners bool // The fault is a fence by all other followers, instead of one voter.
	followsCommit    bool // The entry is committed, and no voter has voted or holds it without need. That bounds the largest models.
}

// isScheduled reports whether the schedule permits transition, which changes the remaining faults from those of current to after.
func (m model) isScheduled(current *groupState, after faultCounts, transition step) bool {
	before := current.remaining
	if m.schedule == nil || before == after {
		return true
	}
	next := m.schedule[len(m.schedule)-before.countRestarts()-int(before.fenceCount)]
	if next.followsCommit && (!current.isCommitted || current.selectVoters(hasLaterTerm) != 0 || current.selectVoters(hasEntry).countVoters() > m.voterCount/2+1) {
		return false
	}
	return after.addCounts(next.fault) == before && next.isOnLeader == (transition.voterIndex == leaderIndex) &&
		next.hasSeveralOwners == (transition.peerMask.countVoters() > 1)
}

func (m model) searchStates() (result searchResult) {
	type queueItem struct {
		state       groupState
		parentIndex int32
		step        step
	}
	queue, visited := []queueItem{{state: groupState{remaining: m.faults}}}, map[groupState]struct{}{}
	for index := 0; index < len(queue); index++ {
		current := queue[index].state
		if current.isCommitted && current.isElected {
			for ; index != 0; index = int(queue[index].parentIndex) {
				result.violation = append(result.violation, queue[index].step)
			}
			slices.Reverse(result.violation)
			break
		}
		m.visitSuccessors(current, func(next groupState, transition step) {
			if !m.isScheduled(&current, next.remaining, transition) {
				return
			}
			if current.remaining.countRestarts() == 0 {
				result.canCommit = result.canCommit || next.isCommitted && !current.isCommitted
				result.canElect = result.canElect || next.isElected && !current.isElected
			}
			if m.dropUnusedState(&next); !m.mayViolate(&next) {
				return
			}
			key := next.sortFollowers(m.voterCount)
			if _, isVisited := visited[key]; !isVisited {
				visited[key], queue = struct{}{}, append(queue, queueItem{next, int32(index), transition})
			}
		})
	}
	result.stateCount = len(queue)
	return result
}

func formatTrace(trace []step) string {
	var text strings.Builder
	for _, s := range trace {
		fmt.Fprintf(&text, "\n\tvoter %d: %s", s.voterIndex, s.name)
		for peer := range maxVoterCount {
			if s.peerMask.hasVoter(peer) {
				fmt.Fprintf(&text, " %d", peer)
			}
		}
	}
	return text.String()
}
