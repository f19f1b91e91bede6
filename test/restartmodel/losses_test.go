package restartmodel

import "slices"

// This file adds the voters that are declared lost, and the repeated queries that lower a floor. Both can suspend a voter again, so a
// model with either keeps each comparison to the end. See lost_voters.go and isFloorWithdrawn in internal/multiraft.

const (
	ruleLostIsUnknown     rule = "lost_is_unknown"    // A voter that was lost before the start counts as unknown.
	ruleSubstitutes       rule = "substitutes"        // The loss of a required voter makes the others required.
	ruleFloorSubstitutes  rule = "floor_substitutes"  // So does that of a voter whose floor the log has not reached.
	ruleLossRound         rule = "loss_round"         // That loss outdates the earlier responses.
	ruleVoidResponse      rule = "void_response"      // The provisional response of a lost voter is void.
	ruleCandidateQuery    rule = "candidate_query"    // After that loss, a voter that knows no large membership queries the candidate.
	ruleReturnedCandidate rule = "returned_candidate" // It also queries a candidate that was lost itself.
	ruleNamedVoters       rule = "named_voters"       // The membership in the response of a lost voter stays known.
	ruleLossRecord        rule = "loss_record"        // That loss outlasts a restart.
	ruleWithdrawnFloor    rule = "withdrawn_floor"    // A provisional response lowers a floor that the same process has passed on.
)

func (m model) keepsComparisons() bool { return m.faults.lossCount > 0 || m.repeatsQueries }

// visitLoss stops the voter for ever. Its disk counts as an old one.
func (m model) visitLoss(s groupState, index int, visit visitFunc) {
	v := &s.voters[index]
	if v.flags |= hasHadOldDisk; s.remaining.lossCount == 0 || s.selectVoters(hasHadOldDisk).countVoters() > (m.voterCount-1)/2 {
		return
	}
	s.remaining.lossCount--
	endProcess(&s, index)
	*v = voterState{flags: v.flags&(isAcknowledged|isVoteCounted|isCandidate) | hasHadOldDisk | isLost, fenceMask: v.fenceMask, fenceEndMask: v.fenceEndMask}
	visit(s, step{name: "loss", voterIndex: int8(index)})
}

// visitReturn makes every later start skip the voter, which was declared lost and runs again. It never gets the entry, because its
// declaration would otherwise give up a third holder.
func (m model) visitReturn(s groupState, index int, visit visitFunc) {
	if s.remaining.returnCount > 0 && !s.holdsEntry(index) {
		s.remaining.returnCount--
		s.voters[index].flags |= hasReturned
		visit(s, step{name: "loss_and_return", voterIndex: int8(index)})
	}
}

// skipVotersAtStart follows fencer.loadRecord. The caller has selected the required voters.
func (m model) skipVotersAtStart(s *groupState, index int) {
	v := &s.voters[index]
	if v.skippedMask = 0; !m.hasRule(ruleLossRecord) {
		v.flags &^= hasUnresolvedLoss
	}
	for peer := range m.voterCount {
		if peer != index && s.voters[peer].hasAnyFlag(isLost|hasReturned) {
			if m.skipVoter(v, peer); !m.hasRule(ruleLostIsUnknown) {
				v.respondedMask |= newMask(peer)
			}
		}
	}
	m.resolveLoss(v)
}

// visitSkips lets a restarted voter learn of a loss.
func (m model) visitSkips(s groupState, index int, visit visitFunc) {
	for peer := range m.voterCount {
		next := s
		if v := &next.voters[index]; s.voters[peer].hasAnyFlag(isLost) && !v.skippedMask.hasVoter(peer) {
			m.skipVoter(v, peer)
			m.updateSuspension(v)
			visit(next, step{"skip", int8(index), newMask(peer)})
		}
	}
}

// skipVoter follows peer.skipComparison.
func (m model) skipVoter(v *voterState, peer int) {
	peerMask := newMask(peer)
	pendingMask := v.awaitedMask | v.doubtMask
	if m.hasRule(ruleFloorSubstitutes) {
		pendingMask |= v.floorMask | v.indirectMask
	}
	needsSubstitutes := (pendingMask & v.requiredMask).hasVoter(peer)
	isOnlySource := v.respondedMask == peerMask
	if needsSubstitutes || v.provisionalMask.hasVoter(peer) && m.hasRule(ruleVoidResponse) {
		v.respondedMask &^= peerMask
	}
	for _, mask := range [...]*voterMask{&v.awaitedMask, &v.requiredMask, &v.provisionalMask, &v.doubtMask, &v.pendingMask, &v.floorMask, &v.indirectMask} {
		*mask &^= peerMask
	}
	v.skippedMask |= peerMask
	v.updateFloorFlags()
	if needsSubstitutes && m.hasRule(ruleSubstitutes) {
		v.flags |= hasUnresolvedLoss
	}
	if !v.hasAnyFlag(hasOldMembership) || !isOnlySource || m.hasRule(ruleNamedVoters) {
		m.resolveLoss(v)
	}
}

// resolveLoss follows checkState.requireSubstitutes, once the voter knows its large membership. A substitute leaves it in doubt, and is
// not awaited, because the implementation may have had a response before the promise that the model lacks.
func (m model) resolveLoss(v *voterState) {
	if !v.hasAnyFlag(hasUnresolvedLoss) || !v.knowsVoters() {
		return
	}
	if m.hasRule(ruleLossRound) {
		v.respondedMask &= v.promiserMask | v.skippedMask
		v.provisionalMask &= v.respondedMask
	}
	v.flags &^= hasUnresolvedLoss
	v.requiredMask = m.getFullMask() &^ v.skippedMask &^ v.selfMask
	v.doubtMask |= v.requiredMask &^ v.respondedMask &^ v.awaitedMask
	v.pendingMask |= v.doubtMask
}

// mustQueryCandidate follows Host.queryCandidateBesideLostPeer. candidateMask is 0 before there is a candidate.
func (m model) mustQueryCandidate(v *voterState, candidateMask voterMask) bool {
	return v.hasAnyFlag(hasUnresolvedLoss) && !v.knowsVoters() && m.hasRule(ruleCandidateQuery) &&
		(candidateMask&v.skippedMask == 0 || m.hasRule(ruleReturnedCandidate))
}

// visitMembershipQuery lets a voter that was lost name the large membership, and nothing else.
func (m model) visitMembershipQuery(s groupState, index int, visit visitFunc) {
	if v := &s.voters[index]; v.hasAnyFlag(hasUnresolvedLoss) && v.skippedMask&s.selectVoters(hasReturned) != 0 {
		v.flags |= hasReportedVoters
		m.resolveLoss(v)
		m.updateSuspension(v)
		visit(s, step{name: "membership_response", voterIndex: int8(index)})
	}
}

// keepsIndirectFloor reports whether v ignores a response of peer that lacks the floor which peer has passed on. It follows
// peerResult.applyAnswer.
func (m model) keepsIndirectFloor(v *voterState, peer int, isProvisional bool) bool {
	isConclusiveFloor := (v.indirectMask & v.respondedMask &^ v.provisionalMask).hasVoter(peer)
	return isConclusiveFloor && isProvisional && (v.restartedMask.hasVoter(peer) || !m.hasRule(ruleWithdrawnFloor))
}

// addFloorSource adds peerMask to sourceMask, a mask of v. It follows checkState.hasLargeGroupFloor, which makes that peer required.
func (m model) addFloorSource(v *voterState, sourceMask *voterMask, peerMask voterMask) {
	if m.keepsComparisons() {
		*sourceMask, v.requiredMask = *sourceMask|peerMask, v.requiredMask|peerMask
	}
}

func (v *voterState) updateFloorFlags() {
	if v.restartedMask &= v.indirectMask; v.floorMask == 0 {
		v.flags &^= hasFloor
	}
	if v.indirectMask == 0 {
		v.flags &^= hasIndirectFloor
	}
}

// findStuckState returns a trace to a state from which the running voters cannot all become free to vote, or nil. No voter appends or votes.
func (m model) findStuckState() []step {
	type node struct {
		state        groupState
		parentIndex  int
		step         step
		predecessors []int
	}
	initial := groupState{remaining: m.faults}
	nodes, indexes := []node{{state: initial}}, map[groupState]int{initial: 0}
	var freeIndexes []int
	for index := 0; index < len(nodes); index++ {
		current := nodes[index].state
		if current.remaining.countRestarts() == 0 && current.selectVoters(isSuspended|hasFloor|hasIndirectFloor) == 0 {
			freeIndexes = append(freeIndexes, index)
		}
		m.visitSuccessors(current, func(next groupState, transition step) {
			if transition.name == "append" || transition.name == "vote" || !m.isScheduled(&current, next.remaining, transition) {
				return
			}
			m.dropUnusedState(&next)
			key := next.sortFollowers(m.voterCount)
			if _, isVisited := indexes[key]; !isVisited {
				indexes[key], nodes = len(nodes), append(nodes, node{state: next, parentIndex: index, step: transition})
			}
			nodes[indexes[key]].predecessors = append(nodes[indexes[key]].predecessors, index)
		})
	}
	canBecomeFree := make([]bool, len(nodes))
	for len(freeIndexes) > 0 {
		index := freeIndexes[0]
		if freeIndexes = freeIndexes[1:]; !canBecomeFree[index] {
			canBecomeFree[index], freeIndexes = true, append(freeIndexes, nodes[index].predecessors...)
		}
	}
	var trace []step
	for index := slices.Index(canBecomeFree, false); index > 0; index = nodes[index].parentIndex {
		trace = append(trace, nodes[index].step)
	}
	slices.Reverse(trace)
	return trace
}
