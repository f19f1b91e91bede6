package multiraft

import "github.com/perkv/perkv/internal/kv"

// A replica that has lost its state machine keeps its log, which may be the most recent of a group without a leader. It
// then grants no vote and cannot campaign. Any member therefore offers it a snapshot of its own applied state. The
// receiver takes it only if its log continues from there, so no entry, term or vote changes. The member
// also fetches the replica's committed entries, because a snapshot from before one of its splits is refused. A replica that has
// lost entries also takes a snapshot beyond its log, and continues from there with a detached log.

// hasOnlyItsLog reports whether the replica had entries at the start, and got no state machine from the recovery.
func (g *Group) hasOnlyItsLog() bool {
	return g.stateMachine == nil && g.recovered.lastIndex > 0 && g.host.isRecovered.Load()
}

// requestOffer answers a leader query. The commit hint lets the sender reach the start of this replica's log.
func (g *Group) requestOffer(query *message) {
	if g.restoreLostEntries(); g.hasLostEntries() { // The replica has no election timer, and knows no other member.
		g.requestCommittedEntries(query.from)
	}
	g.handleReady()
	hint, request := g.newMessage(msgCommitHint, query.from), g.newMessage(msgNotLeader, query.from)
	hint.index, request.index, request.term, request.reject = g.commit, g.lastIndex, query.term, true
	hint.logTerm, _ = g.log.Term(g.commit)
	request.logTerm, _ = g.log.Term(g.lastIndex)
	if g.hasLostEntries() {
		request.logTerm, request.index = g.detachedLog.GetEnd()
	}
	g.loop.sendMessage(&hint)
	g.loop.sendMessage(&request)
}

// offerSnapshot starts a transfer to the sender of request, if that one's log is more recent and no leader is known.
func (g *Group) offerSnapshot(request *message) {
	g.handleReady()
	lastTerm, _ := g.log.Term(g.lastIndex)
	isMoreRecent := request.logTerm > lastTerm || request.logTerm == lastTerm && request.index > g.lastIndex
	if !isMoreRecent || g.isOffering || g.leaderID != 0 || g.stateMachine == nil || g.hasDiverged || !g.acquireSendSlot() {
		return
	}
	g.isOffering = true
	receiver := &follower{group: g, peer: g.host.getPeer(kv.GetNodeID(request.from)), replicaID: request.from}
	g.startSnapshot(receiver)
}

// checkOffer is checkNeed for an offered snapshot.
func (s *incomingSnapshot) checkOffer() (bool, error) {
	g := s.group
	replacesLostEntries := g.hasLostEntries() && s.checkpoint.Index > g.lastIndex
	if !g.hasOnlyItsLog() || !replacesLostEntries && !g.containsEntry(s.checkpoint.Index, s.checkpoint.Term) {
		return false, errSnapshotObsolete
	}
	return true, nil
}
