package multiraft

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A node of the previous release ends a change of the voters without the records of recorded_voters.go. Unless meta had reported that
// none is left before the comparison began, a replica therefore looks for signs that its voters were replaced: in this file, and in hasUnknownMajority.
//
// A store is removed once every group has committed a membership without it, so no restarted node waits for it. An old disk may
// still list it. For example, B lists A, B and C, but A and B have since replaced A with D, and committed an entry with D. Only the
// absence of A would have kept B and the lagging C from electing a leader.
//
// Invariant: while a required peer has not answered, a replica whose newest known voters include a removed store is suspended. An
// answer that names the current voters ends that.

func (h *Host) areVotersRecorded() bool { return h.fencer != nil && h.fencer.areVotersRecorded.Load() }

// hasBegunWithRecordedVoters reports whether the comparison, which a start with response begins or continues, follows the finalization.
// One that precedes it may concern a change that a leader of the previous release has ended.
func hasBegunWithRecordedVoters(response *pb.UpdateFencesResponse) bool {
	return response.AreVotersRecorded && (response.Record.GetAreVotersRecorded() || len(response.Record.GetPendingNodeIds()) == 0)
}

func (s *checkState) isRemoved(nodeID kv.NodeID) bool {
	_, isFound := slices.BinarySearch(s.removedNodeIDs, nodeID)
	return isFound
}

// hasRemovedVoter reports whether voters include the local replica and a removed store, and may still have a quorum.
func (g *Group) hasRemovedVoter(state *checkState, voters *voterSet) bool {
	return voters.selfMask != 0 && !g.host.areVotersRecorded() &&
		slices.ContainsFunc(voters.peers, func(p *peer) bool { return p != nil && state.isRemoved(p.nodeID) })
}

// queryLeaderOfNewerVoters reports whether the invariant suspends the replica, and then requests a query of leaderID.
func (g *Group) queryLeaderOfNewerVoters(leaderID kv.NodeID) bool {
	state := g.host.peerCheck.state.Load()
	if !state.hasUnansweredPeer || !g.hasRemovedVoter(state, g.getNewestVoters(state, g.voters)) {
		return false
	}
	g.host.getPeer(leaderID).requestQuery()
	return true
}

// describeUnseenGroups completes ends with an empty log for each group of membershipVersions of which the store has never had a replica.
// The requester would otherwise take it for a replaced voter, although it has acknowledged no change and only lags. The caller holds groupMutex.
func (h *Host) describeUnseenGroups(ends []*pb.RaftLogEnd, membershipVersions map[uint64]uint64) []*pb.RaftLogEnd {
	if h.fencer == nil || len(membershipVersions) == 0 {
		return ends
	}
	describedEnds := indexLogEnds(ends)
	for groupID := range membershipVersions {
		if describedEnds[groupID] == nil && h.groups[groupID] == nil && h.tombstones[groupID] == 0 {
			ends = append(ends, &pb.RaftLogEnd{GroupId: groupID})
		}
	}
	return ends
}

// storeResponse publishes the removed stores of response before response itself, which ends the wait for them.
func (f *fencer) storeResponse(response *pb.UpdateFencesResponse) {
	if check := &f.host.peerCheck; len(response.RemovedNodeIds) > len(check.state.Load().removedNodeIDs) {
		check.updateState(func(state *checkState) { state.removedNodeIDs = response.RemovedNodeIds })
	}
	f.response.Store(response)
}
