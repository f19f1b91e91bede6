package multiraft

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
)

// An old disk has forgotten votes. A voter that has not answered since the restart may have led with one of them, so no
// other leader may get the same term or an earlier one: that voter's entries would replace its commits.

// Half of skippedTermCount exceeds the number of elections that an undetected old disk can have forgotten.
const skippedTermCount = 1 << 20

// getForgottenTerm returns 0 if every required voter has answered, and otherwise the highest term that the others have
// reported. Unless the replica is suspended or skips terms, one of those has voted for any leader that it has forgotten. Any
// goroutine may call it.
func (g *Group) getForgottenTerm(voters *voterSet) uint64 {
	if unansweredMask, reportedTerm := g.summarizeAnswers(voters); unansweredMask != 0 {
		return reportedTerm
	}
	return 0
}

func (g *Group) summarizeAnswers(voters *voterSet) (unansweredMask, reportedTerm uint64) {
	state := g.host.peerCheck.state.Load()
	if !state.hasUnansweredPeer && !g.host.config.DiscardsConflicts {
		return 0, 0
	}
	for i, p := range voters.peers {
		if p == nil {
			continue
		}
		result := state.peers[p.nodeID]
		if result.isSkipped || result.isRequired && result.ends == nil {
			unansweredMask |= 1 << i
		}
		reportedTerm = max(reportedTerm, result.ends[g.id].GetCurrentTerm())
	}
	return unansweredMask, reportedTerm
}

// skipForgottenTerms raises the term, once, if the replica continues without the answer of a voter. That voter may still be
// collecting votes in a term that no other has seen. With Config.DiscardsConflicts it may also have led, because the evidence
// that replaces its answer covers acknowledged entries, but not votes.
func (g *Group) skipForgottenTerms() {
	if !g.election.hasSkippedTerms && !g.isSuspended(g.voters) {
		g.skipUnansweredTerms()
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
			g.skipUnansweredTerms()
			g.waitForSync()
		}
		return struct{}{}, nil
	}); err != nil {
		return err
	}
	return g.host.waitForAppendSyncs()
}

// awaitsMajority reports whether the required peers that have not answered are a majority of voters. One of them may know
// terms that were skipped before, and that the replica has forgotten.
func (g *Group) awaitsMajority(voters *voterSet) bool {
	if voters.isUnknown() {
		return false
	}
	state, awaitedMask := g.host.peerCheck.state.Load(), uint64(0)
	for i, p := range voters.peers {
		if p != nil && state.peers[p.nodeID].isRequired && state.peers[p.nodeID].ends == nil {
			awaitedMask |= 1 << i
		}
	}
	return voters.hasAnyMajority(awaitedMask)
}

func (g *Group) skipUnansweredTerms() {
	if g.election.hasSkippedTerms || g.voters.selfMask == 0 {
		return
	}
	unansweredMask, reportedTerm := g.summarizeAnswers(g.voters)
	if unansweredMask == 0 {
		return
	}
	g.handleReady()
	g.raiseTerm(max(g.term, reportedTerm) + skippedTermCount)
	g.election.hasSkippedTerms = true
	for _, voter := range g.voters.replicaIDs { // Otherwise each would learn the term from a failed campaign.
		if voter != g.replicaID {
			g.loop.sendMessage(new(g.newMessage(raftpb.MsgAppResp, voter)))
		}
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
		if g.handleReady(); preVote.term-1 > g.term {
			g.raiseTerm(preVote.term - 1)
		}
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
