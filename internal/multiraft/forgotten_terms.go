package multiraft

import "go.etcd.io/raft/v3/raftpb"

// An old disk has forgotten votes. A voter that has not answered since the restart may have led with one of them, so no
// other leader may get the same term or an earlier one: that voter's entries would replace its commits.

// skippedTermCount exceeds the number of elections that an undetected old disk can have forgotten.
const skippedTermCount = 1 << 20

// getForgottenTerm returns 0 if every required voter has answered, and otherwise the highest term that the others have
// reported. Unless the replica is suspended or skips terms, one of those has voted for any leader that it has forgotten. Any
// goroutine may call it.
func (g *Group) getForgottenTerm(voters *voterSet) uint64 {
	if !g.host.peerCheck.state.Load().hasUnansweredPeer && !g.host.config.DiscardsConflicts {
		return 0
	}
	if unansweredMask, reportedTerm := g.summarizeAnswers(voters); unansweredMask != 0 {
		return reportedTerm
	}
	return 0
}

func (g *Group) summarizeAnswers(voters *voterSet) (unansweredMask, reportedTerm uint64) {
	state := g.host.peerCheck.state.Load()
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

// skipForgottenTerms raises the term, once, if the replica continues without voters that form a majority with it. With
// Config.DiscardsConflicts, the evidence that replaces their answers covers acknowledged entries, but not votes.
func (g *Group) skipForgottenTerms() {
	if !g.host.config.DiscardsConflicts || g.election.hasSkippedTerms || g.voters.selfMask == 0 || g.isSuspended(g.voters) {
		return
	}
	unansweredMask, reportedTerm := g.summarizeAnswers(g.voters)
	if unansweredMask == 0 || !g.voters.hasAnyMajority(unansweredMask|g.voters.selfMask) {
		return
	}
	g.handleReady()
	g.log.SetHardState(max(g.term, reportedTerm)+skippedTermCount, 0, g.commit)
	g.restartRaft()
	g.election.hasSkippedTerms = true
	for _, voter := range g.voters.replicaIDs { // Otherwise each would learn the term from a failed campaign.
		if voter != g.replicaID {
			g.loop.sendMessage(new(g.newMessage(raftpb.MsgAppResp, voter)))
		}
	}
}
