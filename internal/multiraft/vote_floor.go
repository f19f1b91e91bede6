package multiraft

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// No position record reveals a disk that lost only its last syncs, if its peers have restarted too or never got a frame
// after those syncs. The peers' logs still hold the lost entries. So until its log has reached the ends that its peers
// reported, which are its floors, a restarted node helps to elect only a replica whose log is as recent, and follows no
// leader of an earlier term.

func (h *Host) listLogEnds() (ends []*pb.RaftLogEnd) {
	h.log.VisitLogEnds(func(groupID, replicaID, term, index uint64, isLost bool) {
		ends = append(ends, &pb.RaftLogEnd{GroupId: groupID, ReplicaId: replicaID, Term: term, Index: index, IsLost: isLost})
	})
	return ends
}

// listSharedLogEnds returns the ends of the groups in which this node and p vote, or all ends if includesAll. A replica
// that has lost its state machine may be such a voter. One that knows itself as no voter cannot be elected, and is never
// the only other holder of a commit: it counted only in a joint membership, whose other half holds the entry too.
// membershipVersions is that of RaftPositionRequest.
func (h *Host) listSharedLogEnds(p *peer, includesAll bool, membershipVersions map[uint64]uint64) (ends []*pb.RaftLogEnd) {
	allEnds := h.listLogEnds()
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	for _, end := range allEnds {
		g := h.groups[end.GroupId]
		if g == nil {
			continue
		}
		view := g.view.Load()
		voters := view.voters.getRestartVoters()
		isLagging := voters != nil && voters.version < membershipVersions[g.id] || !includesAll && g.mayVoteWith(view, p)
		if !includesAll && !isLagging && !g.isRestoring.Load() && !voters.isSharedWith(p) && (!voters.isUnknown() || g.recovered.lastIndex == 0) {
			continue
		}
		if g.recovered.vote == g.replicaID { // Only the previous release reads CampaignTerm.
			end.CampaignTerm = g.recovered.term
		}
		if !voters.isUnknown() {
			end.Membership = voters.membership
		}
		for _, logged := range view.unappliedMemberships {
			end.UnappliedMemberships = append(end.UnappliedMemberships, logged.membership)
		}
		end.CurrentTerm = max(g.recovered.term, g.GetTerm())
		if !includesAll {
			g.describeRecovery(voters, end)
		}
		ends = append(ends, end)
	}
	if includesAll {
		return ends
	}
	return h.describeUnseenGroups(h.describeForgottenGroups(p, ends), membershipVersions)
}

func indexLogEnds(ends []*pb.RaftLogEnd) map[uint64]*pb.RaftLogEnd {
	byGroup := make(map[uint64]*pb.RaftLogEnd, len(ends))
	for _, end := range ends {
		byGroup[end.GroupId] = end
	}
	return byGroup
}

// listUnreachedEnds returns those of peerEnds that are ahead of the local log. A group without a local log is
// included, because the disk may have lost the split that created it.
func (h *Host) listUnreachedEnds(peerEnds map[uint64]*pb.RaftLogEnd) map[uint64]*pb.RaftLogEnd {
	if len(peerEnds) == 0 {
		return nil
	}
	localEnds, unreached := indexLogEnds(h.listLogEnds()), map[uint64]*pb.RaftLogEnd{}
	for groupID, end := range peerEnds {
		if local := localEnds[groupID]; isLogEndAfter(end, local.GetTerm(), local.GetIndex()) {
			unreached[groupID] = end
		}
	}
	return unreached
}

func isLogEndAfter(end *pb.RaftLogEnd, term, index uint64) bool {
	return end.Term > term || end.Term == term && end.Index > index
}

// listBindingFloors yields the floors of groupID that restrict its votes.
func (s *checkState) listBindingFloors(groupID uint64) iter.Seq[*pb.RaftLogEnd] {
	return func(yield func(*pb.RaftLogEnd) bool) {
		if len(s.pendingNodeIDs) == 0 {
			return
		}
		for _, result := range s.peers {
			// A peer that is not required may hold what the node has acknowledged to one that has not answered.
			if floor := result.floors[groupID]; floor != nil && (result.hasBindingFloors() || s.hasUnansweredPeer) && !yield(floor) {
				return
			}
		}
	}
}

// hasVoteFloor reports whether isMatch holds for one of the group's floors. Any goroutine may call it.
func (g *Group) hasVoteFloor(isMatch func(*pb.RaftLogEnd) bool) bool {
	for floor := range g.host.peerCheck.state.Load().listBindingFloors(g.id) {
		if isMatch(floor) {
			return true
		}
	}
	return false
}

// isBelowVoteFloor reports whether a candidate whose log ends at term and index must wait for a more recent voter.
func (g *Group) isBelowVoteFloor(term, index uint64) bool {
	if g.host.isBelowResumptionFloor(term, index) {
		return true
	}
	return g.hasLostEntriesAfter(term, index) || g.hasVoteFloor(func(floor *pb.RaftLogEnd) bool {
		return !isRemovedFrom(g.membership, floor.ReplicaId) && isLogEndAfter(floor, term, index)
	})
}

// maySupportTerm reports whether the replica may acknowledge or attest for a leader of term. Any goroutine may call it.
func (g *Group) maySupportTerm(voters *voterSet, term uint64) bool {
	if g.isSuspended(voters) || term < max(g.getForgottenTerm(), g.host.config.Resumption.GetVoteFloor().GetTerm()) {
		return false
	}
	return !g.hasVoteFloor(func(floor *pb.RaftLogEnd) bool { return floor.Term > term })
}

// mayAttestTerm reports whether the replica knows no term above term, and cannot have forgotten one.
func (g *Group) mayAttestTerm(term uint64) bool {
	view := g.view.Load()
	if (view.voters.isUnknown() || view.voters.selfMask == 0) && g.host.peerCheck.state.Load().hasUnansweredPeer {
		return false // The disk may have lost the whole replica, or its promotion.
	}
	return view.canAttest(term) && !g.host.mayAttestUnansweredLeader(view, term) && g.maySupportTerm(view.voters, term)
}

// admitAfterRestart returns false if an answer to m could contradict a sync that the disk has lost.
func (g *Group) admitAfterRestart(m *message) bool {
	switch m.kind {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, msgCommitNotice, raftpb.MsgTimeoutNow:
		// A term below the replica's own gets the rejection that deposes the sender.
		return m.term < g.term || !g.host.queryUnansweredLeader(kv.GetNodeID(m.from)) && !g.mayHaveForgottenPromotion(m.from) &&
			!g.queryLeaderOfNewerVoters(kv.GetNodeID(m.from)) && g.maySupportTerm(g.voters, m.term)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return !g.mayAwaitUnknownVoter(m) && !g.queryUnansweredCandidate(kv.GetNodeID(m.from)) && !g.isSuspended(g.voters) &&
			(m.kind == raftpb.MsgPreVote || m.term > g.getForgottenTerm())
	default:
		return true
	}
}

// mayAwaitUnknownVoter reports whether the candidate of request has newer voters than the replica, among which there may be a peer
// without a conclusive response.
func (g *Group) mayAwaitUnknownVoter(request *message) bool {
	candidateID, membershipVersion, voterCount := kv.GetNodeID(request.from), request.commit, request.rejectHint
	return membershipVersion > g.voters.version && (g.isSuspendedAmongNewerVoters(candidateID, membershipVersion) ||
		g.repeatQueriesForCandidate(candidateID, membershipVersion, voterCount >= minLargeGroupSize))
}

// isSuspendedAmongNewerVoters is isSuspended for the voters of candidateID, which have membershipVersion. It is true until an answer
// has named those or later ones, and then requests a query.
func (g *Group) isSuspendedAmongNewerVoters(candidateID kv.NodeID, membershipVersion uint64) bool {
	state := g.host.peerCheck.state.Load()
	if !state.maySuspend() || g.host.fencer == nil { // Without a fencer, the node does not query every voter that an answer names.
		return state.hasUnansweredPeer
	}
	if newest := g.getNewestVoters(state, g.voters); newest.version >= membershipVersion {
		isSuspended := g.isSuspendedIn(state, newest)
		if isSuspended {
			g.requestPromisesForVote(state, newest)
		}
		return isSuspended
	}
	g.host.getPeer(candidateID).requestQuery()
	return true
}

// mayHaveForgottenPromotion reports whether the replica is a learner that leaderID may count as a voter. The answer of the
// leader's node names its voters.
func (g *Group) mayHaveForgottenPromotion(leaderID kv.ReplicaID) bool {
	return g.voters.selfMask == 0 && !g.voters.isUnknown() && g.host.peerCheck.state.Load().peers[kv.GetNodeID(leaderID)].isAwaited()
}

// newVoteRequest puts the version and the number of the candidate's voters in commit and rejectHint, which package raft does not use.
func (g *Group) newVoteRequest(raftMessage *raftpb.Message) *message {
	request := convertFromRaft(g.id, raftMessage)
	request.commit, request.rejectHint = g.voters.version, uint64(len(g.voters.getRestartVoters().replicaIDs))
	return &request
}
