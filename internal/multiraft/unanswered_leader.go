package multiraft

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
)

// An old disk may list only voters that are not required, so that nothing suspends its replica. For example, B lists B, D and E,
// which have fenced it. The leader D has since replaced E with A, which has deposed D and committed an entry with B. If B followed D
// while A is absent, D would commit another entry at that index. The answer of D names A, and so suspends B.
//
// Invariant: while a required peer has not answered, or after its loss, a store supports no leader that has not answered. That
// holds for a candidate too, whose answer lists the unapplied memberships in its log.

// mayHaveUnknownVoters reports whether the invariant applies. Without a fencer, every peer is required.
func (h *Host) mayHaveUnknownVoters(state *checkState) bool {
	return (state.hasUnansweredPeer || len(state.lostRequiredNodeIDs) > 0) && h.fencer != nil
}

// queryUnansweredLeader reports whether the node must not support leaderID yet, and then requests a query. Any goroutine may call it.
func (h *Host) queryUnansweredLeader(leaderID kv.NodeID) bool {
	state := h.peerCheck.state.Load()
	if !h.mayHaveUnknownVoters(state) {
		return false
	}
	if result, isQueried := state.peers[leaderID]; !isQueried || result.ends != nil || result.endsOfLostPeer != nil {
		return false
	}
	h.getPeer(leaderID).requestQuery()
	return true
}

// queryUnansweredCandidate is queryUnansweredLeader for a vote. An answer from before the candidate had opened the group does not count.
func (g *Group) queryUnansweredCandidate(candidateID kv.NodeID) bool {
	state := g.host.peerCheck.state.Load()
	result := state.peers[candidateID]
	return g.host.queryUnansweredLeader(candidateID) || state.hasUnansweredPeer && result.isRecovering && result.ends[g.id].GetMembership() == nil
}

// mayAttestUnansweredLeader reports whether the leader of term may be one that has not answered. A request for an attestation does
// not name it, so only view can.
func (h *Host) mayAttestUnansweredLeader(view *groupView, term uint64) bool {
	return h.mayHaveUnknownVoters(h.peerCheck.state.Load()) &&
		(view.Term != term || view.LeaderNodeID == 0 || h.queryUnansweredLeader(view.LeaderNodeID))
}

// requestQuery makes compareLogs query the peer once, even if it is not required. A peer that is newer than the restart, or is removed,
// is queried only for its memberships.
func (p *peer) requestQuery() {
	if _, isQueried := p.host.peerCheck.state.Load().peers[p.nodeID]; !isQueried && !p.isQueriedLater.Swap(true) {
		p.host.startGoroutine(p.queryMembershipsOnRequest)
	}
	p.hasQueryRequest.Store(true)
	syncutil.SendSignal(p.queryWakeup)
}
