package restartmodel

// rule names one restart rule, which a model may lack.
type rule string

const (
	ruleSuspension        rule = "suspension"          // A restarted voter waits for responses.
	ruleVoteFloor         rule = "vote_floor"          // It votes only for logs as recent as those in the responses.
	ruleTermAdoption      rule = "term_adoption"       // It adopts the terms in the responses.
	ruleAdoptionSync      rule = "adoption_sync"       // A required voter stays pending until its term is synced.
	ruleTermSkip          rule = "term_skip"           // It skips terms if it continues without a required voter.
	rulePromise           rule = "promise"             // The other voters then adopt its term before they respond.
	rulePromiseSync       rule = "promise_sync"        // They sync that term first.
	rulePromiseFence      rule = "promise_fence"       // A promise passes no fence.
	ruleProvisionalEnd    rule = "provisional_end"     // A suspended voter's response may come from a second old disk.
	ruleSecondRound       rule = "second_round"        // Such a response outdates the earlier ones.
	ruleIndirectWait      rule = "indirect_wait"       // A voter is in doubt while a required one awaits a voter.
	ruleIndirectFloor     rule = "indirect_floor"      // A response includes its sender's floor.
	ruleOmittedFloor      rule = "omitted_floor"       // A response is provisional if its sender has such a floor, which it omits.
	ruleLastingFloor      rule = "lasting_floor"       // In a large group, the floor of a voter that is not required always binds.
	ruleFencePosition     rule = "fence_position"      // A fence counts only if it has the peer's position.
	ruleFenceEnd          rule = "fence_end"           // A fence lists the entries that the peer may have committed.
	rulePendingPeer       rule = "pending_peer"        // A required voter stays required across restarts.
	ruleStopRecordVersion rule = "stop_record_version" // Every start invalidates the earlier stop records.
	ruleUnsyncedFence     rule = "unsynced_fence"      // A fence that its owner has not synced spares only its target.
	ruleForgottenGroup    rule = "forgotten_group"     // Such a voter reports its comparison once a response has named the voters.
	ruleFenceMembership   rule = "fence_membership"    // A fence names the voters too.
	ruleAwaitingPeer      rule = "awaiting_peer"       // Its response is inconclusive while it awaits any peer.
	ruleForgottenRound    rule = "forgotten_round"     // That response also outdates the earlier ones.
	ruleForgottenTerm     rule = "forgotten_term"      // Such a voter reports the highest term of its responses, even without a replica.
	ruleCandidateSize     rule = "candidate_size"      // A vote request makes that response inconclusive for a second such voter.
)

// minLargeGroupSize is the constant of the same name in internal/multiraft.
const minLargeGroupSize = 5

// model is a group, the bounds on its faults, and the rule that it lacks, if any.
type model struct {
	voterCount int
	faults     faultCounts
	// schedule, if not nil, fixes the order of the faults and whether each affects the leader. All other steps stay free.
	schedule    []scheduledFault
	removedRule rule
	// hasOldMemberships lets an old disk precede the large membership. Such a voter counts only after its whole comparison.
	hasOldMemberships bool
	// hasHungDisks makes every fence one that its owner has recorded without a sync.
	hasHungDisks bool
	// repeatsQueries lets later responses lower a second-hand floor. A model with a loss always does.
	repeatsQueries bool
}

// step describes a transition for a trace.
type step struct {
	name       string
	voterIndex int8
	peerMask   voterMask
}

type visitFunc func(groupState, step)

func (m model) hasRule(r rule) bool            { return m.removedRule != r }
func (m model) getFullMask() voterMask         { return 1<<m.voterCount - 1 }
func (m model) isMajority(mask voterMask) bool { return mask.countVoters() > m.voterCount/2 }

func (m model) visitSuccessors(s groupState, visit visitFunc) {
	for index := range m.voterCount {
		v := &s.voters[index]
		if v.hasAnyFlag(isLost) {
			m.visitFences(s, index, visit)
			continue
		}
		if v.hasAnyFlag(isSuspended | hasRestarted) {
			m.visitResponses(s, index, visit)
		}
		if v.hasAnyFlag(hasRestarted) {
			m.visitSkips(s, index, visit)
			m.visitMembershipQuery(s, index, visit)
		}
		if !v.hasAnyFlag(isSuspended) {
			m.visitAppend(s, index, visit)
			m.visitVote(s, index, visit)
			m.visitLateResponses(s, index, visit)
		}
		if s.remaining.countRestarts() > 0 {
			m.visitLoss(s, index, visit)
			m.visitReturn(s, index, visit)
			m.visitCrash(s, index, visit)
			m.visitStop(s, index, visit)
			m.visitRollback(s, index, visit)
			m.visitFences(s, index, visit)
		}
	}
}

// visitAppend lets the voter sync the entry and acknowledge it. An append may arrive after its leader has stopped.
func (m model) visitAppend(s groupState, index int, visit visitFunc) {
	v := &s.voters[index]
	if v.hasAnyFlag(hasEntry|hasLaterTerm|hasReturned) || s.isLinkFenced(leaderIndex, index) || index == leaderIndex && s.hasLeaderStopped {
		return
	}
	v.flags = v.flags&^(hasOldMembership|hasReportedVoters|hasUnresolvedLoss) | hasEntry
	if v.pendingMask&^v.awaitedMask != 0 { // The record that drops the holders from the pending voters has the new position.
		v.flags, v.pendingMask = v.flags|isEntryPinned, v.pendingMask&v.awaitedMask
	}
	if !s.hasLeaderStopped && !s.voters[leaderIndex].hasAnyFlag(hasLaterTerm) {
		v.flags |= isAcknowledged
		s.isCommitted = s.isCommitted || m.isMajority(s.selectVoters(isAcknowledged))
	}
	visit(s, step{name: "append", voterIndex: int8(index)})
}

// visitVote lets the voter vote for the candidate, which lacks the entry, or become that candidate.
func (m model) visitVote(s groupState, index int, visit visitFunc) {
	v := &s.voters[index]
	if s.isElected || s.holdsEntry(index) || v.hasAnyFlag(isVoteCounted) ||
		m.hasRule(ruleVoteFloor) && v.hasAnyFlag(hasFloor|hasOptionalFloor|hasIndirectFloor) {
		return
	}
	candidateMask := s.selectVoters(isCandidate)
	if m.mustQueryCandidate(v, candidateMask) {
		return
	}
	for candidate := range m.voterCount {
		if candidateMask.hasVoter(candidate) && s.isLinkFenced(candidate, index) {
			if !m.keepsComparisons() {
				return
			}
			s.liftFences(candidate, index)
		}
	}
	if candidateMask == 0 {
		if v.hasAnyFlag(hasOldMembership) { // Its log is older than that of a majority.
			return
		}
		v.flags |= isCandidate
	}
	v.flags |= isVoteCounted | hasLaterTerm | hasSyncedTerm
	s.isElected = m.isMajority(s.selectVoters(isVoteCounted))
	visit(s, step{"vote", int8(index), s.selectVoters(isCandidate)})
}

// visitFences lets one voter fence the target, or all followers at once, as they do when it is down.
func (m model) visitFences(s groupState, target int, visit visitFunc) {
	if s.remaining.fenceCount == 0 {
		return
	}
	s.remaining.fenceCount--
	fencedByAll, ownerMask := s, voterMask(0)
	for owner := range m.voterCount {
		// A restarted owner has forgotten the target's position until the target responds.
		lacksPosition := s.voters[owner].awaitedMask.hasVoter(target)
		if owner == target || s.voters[owner].hasAnyFlag(isLost) || s.voters[owner].fenceMask.hasVoter(target) || lacksPosition && m.hasRule(ruleFencePosition) {
			continue
		}
		next := s
		m.addFence(&next, owner, target, !lacksPosition)
		visit(next, step{"fenced_by", int8(target), newMask(owner)})
		if owner != leaderIndex {
			m.addFence(&fencedByAll, owner, target, !lacksPosition)
			ownerMask |= newMask(owner)
		}
	}
	if ownerMask.countVoters() > 1 {
		visit(fencedByAll, step{"fenced_by", int8(target), ownerMask})
	}
}

// addFence records the whole log of the owner, and the syncs of the target that preceded its last message to the owner.
func (m model) addFence(s *groupState, owner, target int, hasPosition bool) {
	o, t := &s.voters[owner], &s.voters[target]
	o.fenceMask |= newMask(target)
	if s.holdsEntry(owner) {
		if !m.hasHungDisks {
			o.flags |= hasEntry | isEntryPinned
		}
		if m.hasRule(ruleFenceEnd) && owner != leaderIndex && (target == leaderIndex || m.voterCount >= minLargeGroupSize) {
			o.fenceEndMask |= newMask(target)
		}
	}
	if o.hasAnyFlag(hasLaterTerm) && !m.hasHungDisks {
		o.flags |= hasSyncedTerm | isTermPinned
	}
	if !hasPosition {
		return
	}
	if owner == leaderIndex && t.hasAnyFlag(hasEntry) {
		t.flags |= isEntryPinned
	}
	hasSentVote := o.hasAnyFlag(isCandidate) && t.hasAnyFlag(isVoteCounted) || t.hasAnyFlag(isCandidate) && o.hasAnyFlag(isVoteCounted)
	if t.hasAnyFlag(hasSyncedTerm) && (hasSentVote || t.promisedMask.hasVoter(owner)) {
		t.flags |= isTermPinned
	}
}

// endProcess drops the state that the voter has only in memory.
func endProcess(s *groupState, index int) {
	v := &s.voters[index]
	if v.hasAnyFlag(isCandidate) && !s.isElected {
		s.clearFlags(isCandidate | isVoteCounted)
	}
	if index == leaderIndex {
		s.hasLeaderStopped = true
		s.clearFlags(isAcknowledged)
	}
	if !v.hasAnyFlag(hasSyncedTerm) {
		v.flags &^= hasLaterTerm
	}
	for other := range s.voters {
		s.voters[other].restartedMask |= s.voters[other].indirectMask & newMask(index)
	}
}

func (m model) visitCrash(s groupState, index int, visit visitFunc) {
	if s.remaining.crashCount > 0 {
		s.remaining.crashCount--
		endProcess(&s, index)
		m.visitStarts(s, index, false, "crash", visit)
	}
}

// visitStop lets the voter stop gracefully, which syncs its log and writes a stop record.
func (m model) visitStop(s groupState, index int, visit visitFunc) {
	if s.remaining.stopCount > 0 {
		s.remaining.stopCount--
		syncLog(&s, index)
		endProcess(&s, index)
		m.visitStarts(s, index, true, "stop", visit)
	}
}

// syncLog makes the voter's entry and term durable.
func syncLog(s *groupState, index int) {
	v := &s.voters[index]
	if s.holdsEntry(index) {
		v.flags |= hasEntry
	}
	if v.hasAnyFlag(hasLaterTerm) {
		v.flags |= hasSyncedTerm
	}
}

// visitRollback lets the voter return on its oldest disk that no recorded position reveals. Only a minority of the voters does.
func (m model) visitRollback(s groupState, index int, visit visitFunc) {
	v := &s.voters[index]
	if v.flags |= hasHadOldDisk; s.remaining.rollbackCount == 0 || s.selectVoters(hasHadOldDisk).countVoters() > (m.voterCount-1)/2 {
		return
	}
	s.remaining.rollbackCount--
	endProcess(&s, index)
	syncedFlags := v.flags
	if !v.hasAnyFlag(isEntryPinned) {
		v.flags &^= hasEntry
	}
	if !v.hasAnyFlag(isTermPinned) {
		v.flags &^= hasLaterTerm | hasSyncedTerm
	}
	if v.flags != syncedFlags { // The old disk may have the stop record of an earlier process.
		m.visitStarts(s, index, !m.hasRule(ruleStopRecordVersion), "rollback", visit)
	}
	if m.hasOldMemberships && !v.hasAnyFlag(isEntryPinned|isTermPinned) {
		v.flags |= hasOldMembership
		m.visitStarts(s, index, false, "rollback_to_old_membership", visit)
	}
}

// visitStarts selects the required voters, as fencer.loadRecord does.
func (m model) visitStarts(s groupState, index int, hasStopRecord bool, name string, visit visitFunc) {
	v := &s.voters[index]
	v.flags &^= collectsPromises | hasFloor | hasOptionalFloor | hasIndirectFloor | hasReportedVoters | hasPromises
	v.requiredMask, v.respondedMask, v.provisionalMask, v.doubtMask = 0, 0, 0, 0
	floorMask := voterMask(0)
	for peer := range m.voterCount {
		isPending := v.pendingMask.hasVoter(peer) && m.hasRule(rulePendingPeer)
		switch p := &s.voters[peer]; {
		case peer == index:
		case !isPending && (hasStopRecord || v.fenceMask.hasVoter(peer) && (!m.hasHungDisks || !m.hasRule(ruleUnsyncedFence))):
		case p.fenceEndMask.hasVoter(index) && !v.hasAnyFlag(hasEntry):
			v.flags, floorMask = v.flags|hasFloor, floorMask|newMask(peer)
			if v.hasAnyFlag(hasOldMembership) && m.hasRule(ruleFenceMembership) {
				v.flags |= hasReportedVoters
			}
		case isPending || !p.fenceMask.hasVoter(index):
			v.requiredMask |= newMask(peer)
		}
	}
	v.flags, v.awaitedMask, v.pendingMask = v.flags|isSuspended, v.requiredMask, v.requiredMask|floorMask
	if m.keepsComparisons() {
		v.flags, v.selfMask, v.floorMask = v.flags|hasRestarted, newMask(index), floorMask
		v.promiserMask, v.indirectMask, v.restartedMask = 0, 0, 0
		m.skipVotersAtStart(&s, index)
	}
	m.updateSuspension(v)
	visit(s, step{name: name, voterIndex: int8(index)})
	if v.flags&(isSuspended|hasOldMembership) == isSuspended && v.awaitedMask != 0 && m.voterCount > 3 { // Two of three voters are a majority, so the voter needs both responses.
		if v.flags |= collectsPromises; m.hasRule(ruleTermSkip) {
			v.flags |= hasLaterTerm
		}
		visit(s, step{name: name + "_and_skip_terms", voterIndex: int8(index)})
	}
}

// visitResponses lets the suspended voter receive a first response, or one that replaces a provisional response.
func (m model) visitResponses(s groupState, index int, visit visitFunc) {
	for peer := range m.voterCount {
		next := s
		v, p := &next.voters[index], &next.voters[peer]
		if peer == index || p.hasAnyFlag(isLost) || (v.respondedMask&^v.provisionalMask&^v.indirectMask | v.skippedMask).hasVoter(peer) {
			continue
		}
		if v.hasAnyFlag(collectsPromises) && m.hasRule(rulePromise) && m.hasRule(ruleTermSkip) {
			if s.isLinkFenced(index, peer) && m.keepsComparisons() {
				next.liftFences(index, peer)
			} else if s.isLinkFenced(index, peer) && m.hasRule(rulePromiseFence) {
				continue
			}
			if p.flags |= hasLaterTerm; m.hasRule(rulePromiseSync) {
				p.flags |= hasSyncedTerm
			}
			if !next.isLinkFenced(index, peer) {
				p.promisedMask |= newMask(index)
			}
			if m.keepsComparisons() {
				v.promiserMask |= newMask(peer)
			}
		}
		m.applyResponse(&next, index, peer)
		m.resolveLoss(v)
		m.updateSuspension(v)
		visit(next, step{"response", int8(index), newMask(peer)})
	}
}

// applyResponse follows Group.describeRecovery and peerResult.applyAnswer.
func (m model) applyResponse(s *groupState, index, peer int) {
	v, p, peerMask := &s.voters[index], &s.voters[peer], newMask(peer)
	isLarge, isRequired := m.voterCount >= minLargeGroupSize, v.requiredMask.hasVoter(peer)
	isDescribed := !p.hasAnyFlag(hasOldMembership) || p.hasAnyFlag(hasReportedVoters) && m.hasRule(ruleForgottenGroup)
	isProvisional := isLarge && isDescribed && p.hasAnyFlag(isSuspended) && m.hasRule(ruleProvisionalEnd)
	if p.hasAnyFlag(hasOldMembership) {
		isProvisional = isProvisional && p.awaitedMask != 0
	} else if v.hasAnyFlag(hasOldMembership) {
		v.flags |= hasReportedVoters
	}
	awaitsVoter := isProvisional && p.awaitedMask != 0
	isProvisional = isProvisional || isLarge && isDescribed && p.flags&(hasIndirectFloor|hasFloor) == hasIndirectFloor && m.hasRule(ruleOmittedFloor)
	hasFloorInEnd := s.holdsEntry(peer) || p.hasAnyFlag(hasFloor|hasOptionalFloor)
	if hasFloorInEnd && (v.respondedMask&^v.provisionalMask).hasVoter(peer) || m.keepsIndirectFloor(v, peer, isProvisional) {
		return // The query was a repeated one.
	}
	if m.keepsComparisons() {
		v.indirectMask &^= peerMask
		defer v.updateFloorFlags()
	}
	mayBeProvisional := isProvisional || p.hasAnyFlag(hasOldMembership) && p.awaitedMask != 0 && m.hasRule(ruleForgottenRound)
	if mayBeProvisional && v.awaitedMask.hasVoter(peer) && !v.hasAnyFlag(collectsPromises) && m.hasRule(ruleSecondRound) {
		outdatedMask := v.respondedMask & v.requiredMask &^ v.promiserMask
		v.doubtMask, v.pendingMask = v.doubtMask|outdatedMask, v.pendingMask|outdatedMask
		v.respondedMask, v.provisionalMask = v.respondedMask&v.promiserMask, v.provisionalMask&v.promiserMask
	}
	v.respondedMask, v.awaitedMask, v.provisionalMask = v.respondedMask|peerMask, v.awaitedMask&^peerMask, v.provisionalMask&^peerMask
	reportsTerm := !p.hasAnyFlag(hasOldMembership) || isDescribed && m.hasRule(ruleForgottenTerm)
	if p.hasAnyFlag(hasLaterTerm) && reportsTerm && m.hasRule(ruleTermAdoption) {
		if v.flags |= hasLaterTerm; isRequired && m.hasRule(ruleAdoptionSync) {
			v.flags |= hasSyncedTerm | isTermPinned // Until then the peer stays pending, and a restart repeats this step.
		}
	}
	isPending := true
	switch {
	case s.holdsEntry(peer) && (isRequired || isLarge && m.hasRule(ruleLastingFloor)):
		v.flags, v.pendingMask = v.flags|hasFloor, v.pendingMask|peerMask
		m.addFloorSource(v, &v.floorMask, peerMask)
	case s.holdsEntry(peer):
		v.flags |= hasOptionalFloor
	case isLarge && isDescribed && p.hasAnyFlag(hasFloor|hasOptionalFloor) && m.hasRule(ruleIndirectFloor):
		v.flags |= hasIndirectFloor
		m.addFloorSource(v, &v.indirectMask, peerMask)
	default:
		isPending = false
	}
	v.doubtMask &^= peerMask
	if isProvisional {
		v.provisionalMask |= peerMask
		if isRequired && awaitsVoter && m.hasRule(ruleIndirectWait) {
			v.doubtMask, isPending = v.doubtMask|peerMask, true
		}
	}
	if p.hasAnyFlag(hasOldMembership) {
		isPending = m.discountOldMembership(v, p, peerMask) || isPending
	}
	if !isPending {
		v.pendingMask &^= peerMask
	}
}

// discountOldMembership follows forgotten_groups.go after v has applied the response of p, which has an old membership. It reports
// whether the response leaves v in doubt.
func (m model) discountOldMembership(v, p *voterState, peerMask voterMask) (isInDoubt bool) {
	isInDoubt = v.requiredMask&peerMask != 0 && p.awaitedMask != 0 && m.hasRule(ruleAwaitingPeer) &&
		(v.knowsVoters() || m.hasRule(ruleCandidateSize))
	if isInDoubt {
		v.doubtMask |= peerMask
	}
	if isInDoubt || v.hasAnyFlag(collectsPromises) { // The promise of p does not count.
		v.respondedMask, v.provisionalMask = v.respondedMask&^peerMask, v.provisionalMask&^peerMask
	}
	return isInDoubt
}

// updateSuspension follows Group.isSuspended.
func (m model) updateSuspension(v *voterState) {
	unknownMask := m.getFullMask() &^ v.respondedMask
	suspectCount := min(v.provisionalMask.countVoters(), max((m.voterCount-1)/2-1, 0))
	hasUnknownMajority := unknownMask.countVoters()+suspectCount > m.voterCount/2
	if m.keepsComparisons() && v.awaitedMask == 0 {
		v.flags &^= collectsPromises
	}
	lacksPromises := v.awaitedMask != 0 && !v.hasAnyFlag(collectsPromises|hasPromises)
	needsEveryResponse := hasUnknownMajority || v.hasAnyFlag(hasOldMembership)
	if m.hasRule(ruleSuspension) && (lacksPromises || needsEveryResponse && v.awaitedMask|v.doubtMask != 0) {
		v.flags |= isSuspended
		return
	}
	if m.keepsComparisons() {
		if v.flags &^= isSuspended | collectsPromises; v.awaitedMask != 0 {
			v.flags |= hasPromises
		}
		return
	}
	v.flags &^= isSuspended | collectsPromises
	v.requiredMask, v.respondedMask, v.provisionalMask = v.awaitedMask|v.doubtMask, 0, 0
	releaseOptionalFloor(v)
}

func releaseOptionalFloor(v *voterState) {
	if v.awaitedMask|v.doubtMask == 0 {
		v.flags &^= hasOptionalFloor
	}
}

// visitLateResponses lets a voter with an optional floor receive the responses that release it.
func (m model) visitLateResponses(s groupState, index int, visit visitFunc) {
	for peer := range m.voterCount {
		next := s
		if v := &next.voters[index]; v.hasAnyFlag(hasOptionalFloor) && (v.awaitedMask | v.doubtMask).hasVoter(peer) {
			m.applyResponse(&next, index, peer)
			releaseOptionalFloor(v)
			v.respondedMask, v.provisionalMask = 0, 0
			visit(next, step{"late_response", int8(index), newMask(peer)})
		}
	}
}

// dropUnusedState clears the fields that no later step of the model reads, which merges equivalent states.
func (m model) dropUnusedState(s *groupState) {
	canRestart := s.remaining.countRestarts() > 0
	canFence := canRestart && s.remaining.fenceCount > 0
	if s.isCommitted {
		s.clearFlags(isAcknowledged)
	}
	if s.remaining.rollbackCount == 0 {
		s.clearFlags(isEntryPinned | isTermPinned)
	}
	if s.remaining.rollbackCount == 0 && s.remaining.lossCount == 0 {
		s.clearFlags(hasHadOldDisk)
	}
	if !canRestart {
		s.clearFlags(hasSyncedTerm)
		s.remaining.fenceCount = 0
	}
	if s.isElected && !canFence {
		s.clearFlags(isCandidate | isVoteCounted)
	}
	for index := range m.voterCount {
		v := &s.voters[index]
		if !canRestart {
			v.pendingMask, v.fenceEndMask = 0, 0
		}
		if s.remaining.fenceCount == 0 && s.remaining.stopCount == 0 && v.fenceMask == 0 && !s.isFenced(index) {
			v.pendingMask = 0 // Every peer is required anyway.
		}
		if !canFence || s.remaining.rollbackCount == 0 {
			v.promisedMask = 0
		}
		if v.hasAnyFlag(hasEntry) {
			v.flags &^= hasFloor | hasOptionalFloor | hasIndirectFloor
			v.floorMask, v.indirectMask, v.restartedMask = 0, 0, 0
		}
		if v.hasAnyFlag(isSuspended | hasOptionalFloor | hasRestarted) {
			continue
		}
		if v.requiredMask, v.doubtMask = 0, 0; !canRestart {
			v.awaitedMask = 0
		}
	}
}

// mayViolate returns false if no later step can commit the entry, or none can elect the candidate.
func (m model) mayViolate(s *groupState) bool {
	if !s.isCommitted && s.hasLeaderStopped {
		return false
	}
	// Each remaining restart can clear the term, or the entry and the floors, of one voter.
	restartCount := s.remaining.countRestarts()
	rejecterMask := s.selectVoters(hasLaterTerm) &^ s.selectVoters(isAcknowledged)
	if !s.isCommitted && (s.voters[leaderIndex].hasAnyFlag(hasLaterTerm) || m.voterCount-rejecterMask.countVoters()+restartCount <= m.voterCount/2) {
		return false
	}
	rejecterFlags := hasEntry | isLost
	if m.hasRule(ruleVoteFloor) && !m.keepsComparisons() {
		rejecterFlags |= hasFloor | hasIndirectFloor
	}
	if rejecterMask = s.selectVoters(rejecterFlags); !s.hasLeaderStopped {
		rejecterMask |= newMask(leaderIndex)
	}
	rejecterMask &^= s.selectVoters(isVoteCounted)
	return s.isElected || m.voterCount-rejecterMask.countVoters()+restartCount > m.voterCount/2
}
