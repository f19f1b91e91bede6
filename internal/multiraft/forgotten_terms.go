package multiraft

import (
	"context"
	"math/rand/v2"
)

// An old disk has forgotten votes. A voter that has not answered since the restart may have led with one of them, so no
// other leader may get the same term or an earlier one: that voter's entries would replace its commits.

// Half of skippedTermCount exceeds the number of elections that an undetected old disk can have forgotten.
const skippedTermCount = 1 << 20

// witnessedSkipFactor lets the skip of SyncTermSkip exceed several earlier ones that no other node has recorded, as beside a voter
// that is declared lost. The entries of their leaders would otherwise replace later commits.
const witnessedSkipFactor = 8

// getForgottenTerm returns the highest term that the peers have reported. Unless the replica is suspended or skips terms, it has
// voted in no later term before the restart. Any goroutine may call it, after isSuspended has returned false.
func (g *Group) getForgottenTerm() uint64 { return g.host.peerCheck.state.Load().reportedTerms[g.id] }

// listUnadoptedTerms returns those of terms, whose keys are group ids, that exceed the term of the local replica.
func (h *Host) listUnadoptedTerms(terms map[uint64]uint64) map[uint64]uint64 {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	unadopted := map[uint64]uint64{}
	for groupID, term := range terms {
		if g := h.groups[groupID]; g != nil && term > max(g.recovered.term, g.GetTerm()) {
			unadopted[groupID] = term
		}
	}
	return unadopted
}

// skipForgottenTerms adopts the highest reported term. It also skips terms, once, if the replica continues without the answer of a voter. That voter may still be
// collecting votes in a term that no other has seen. With Config.DiscardsConflicts it may also have led, because the evidence
// that replaces its answer covers acknowledged entries, but not votes.
func (g *Group) skipForgottenTerms() {
	state := g.host.peerCheck.state.Load()
	if term := state.reportedTerms[g.id]; term > g.term {
		g.adoptTerm(term)
		g.waitForSync() // The fence record that ends the peer's pending state has a position that covers the term.
	}
	if g.skippedTerm.Load() == 0 && (state.hasUnansweredPeer || g.host.config.DiscardsConflicts || g.isSuspendedIn(state, g.voters)) &&
		!g.lacksAnswers(state, g.voters) {
		g.skipUnansweredTerms(skippedTermCount)
	}
}

// SyncTermSkip returns once the replica has durably skipped the terms of the voters that have not answered, even if it is
// still suspended. It first waits for the replay, which supplies the voters, and for the terms of a quorum.
func (g *Group) SyncTermSkip(ctx context.Context) error {
	if err := g.host.pollUntil(ctx, positionQueryInterval, func() (bool, error) {
		return g.host.isRecovered.Load() && !g.awaitsMajority(g.view.Load().voters), nil
	}); err != nil {
		return err
	}
	if _, err := callOnLoop(ctx, g.loop, func() (struct{}, error) {
		if !g.isRemoved {
			g.skipUnansweredTerms(witnessedSkipFactor * skippedTermCount)
			g.waitForSync()
		}
		return struct{}{}, nil
	}); err != nil {
		return err
	}
	return g.host.waitForAppendSyncs(nil)
}

// awaitsMajority reports whether the required peers that have not answered are a majority of voters. One of them may know
// terms that were skipped before, and that the replica has forgotten.
func (g *Group) awaitsMajority(voters *voterSet) bool {
	if voters.isUnknown() {
		return false
	}
	state := g.host.peerCheck.state.Load()
	voters = g.getNewestVoters(state, voters)
	return voters.hasAnyMajority(state.getAwaitedMask(voters))
}

func (g *Group) skipUnansweredTerms(termCount uint64) {
	if g.skippedTerm.Load() == 0 && !g.voters.isUnknown() {
		g.skipTermsOfNewestVoters(g.host.peerCheck.state.Load(), termCount)
	}
}

// skipTermsOfNewestVoters has no effect if each of those voters has answered. The replica has not skipped terms yet.
func (g *Group) skipTermsOfNewestVoters(state *checkState, termCount uint64) {
	voters := g.getNewestVoters(state, g.voters)
	unansweredMask := state.selectVoters(voters, func(result peerResult) bool { return result.isSkipped || result.isAwaited() })
	if voters.selfMask == 0 || unansweredMask == 0 {
		return
	}
	g.handleReady()
	term := g.term
	for _, result := range state.peers {
		term = max(term, result.ends[g.id].GetCurrentTerm())
	}
	if g.host.config.DiscardsConflicts { // No answer may reveal a forgotten skip from the same term, so the two must differ by chance.
		termCount += rand.Uint64N(skippedTermCount / 2)
	}
	g.raiseTerm(term + termCount)
	g.skippedTerm.Store(g.term)
	g.requestPromises()
}

// adoptTerm makes the replica a follower in term, unless it has reached that term.
func (g *Group) adoptTerm(term uint64) {
	if g.handleReady(); term > g.term {
		g.raiseTerm(term)
	}
}

// raiseTerm makes the replica a follower in term. The caller has handled any Ready.
func (g *Group) raiseTerm(term uint64) {
	g.log.SetHardState(term, 0, g.commit)
	g.restartRaft()
}

// syncSkippedTerms returns false until the replica has synced the terms that the sender of preVote has skipped. A majority
// thus knows them before they have a candidate, and a node that has forgotten them does not skip to the same term again.
func (g *Group) syncSkippedTerms(preVote *message) bool {
	if preVote.term > g.term+skippedTermCount/2 {
		g.adoptTerm(preVote.term - 1)
	}
	if g.term < max(g.election.syncedTerm, g.recovered.term)+skippedTermCount/2 {
		return true
	}
	term, repeated := g.term, *preVote
	g.loop.runAfterSync(func() {
		if g.election.syncedTerm = term; !g.isRemoved {
			g.handleMessage(&repeated)
		}
	})
	return false
}
