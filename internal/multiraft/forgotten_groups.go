package multiraft

import (
	"iter"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// An old disk may lack the split, the checkpoint or the membership change that made its node a voter of a large group.
// describeRecovery then reports nothing, although another old disk may rely on the node's comparison. The node learns of such a
// group from the responses and fences of its peers, and describes its comparison with their membership.

// describeForgottenGroups completes ends, the response to p, with the large groups that only peers name. The
// caller holds groupMutex.
func (h *Host) describeForgottenGroups(p *peer, ends []*pb.RaftLogEnd) []*pb.RaftLogEnd {
	state := h.peerCheck.state.Load()
	localEnds := indexLogEnds(ends)
	for groupID, membership := range h.listForgottenMemberships(state) {
		replicaID := kv.FindReplica(membership, h.config.NodeID)
		if replicaID <= h.tombstones[groupID] || kv.FindReplica(membership, p.nodeID) == 0 {
			continue
		}
		end := localEnds[groupID]
		if end == nil {
			end = &pb.RaftLogEnd{GroupId: groupID, ReplicaId: replicaID}
		}
		if slices.ContainsFunc(kv.ListReplicas(membership), func(id kv.ReplicaID) bool { return state.peers[kv.GetNodeID(id)].isAwaited() }) {
			end.IsSuspended, end.AwaitsVoter = true, true
		}
		end.IsSuspended = state.raiseToFloors(membership, end) || end.IsSuspended
		end.CurrentTerm = max(end.CurrentTerm, state.reportedTerms[groupID])
		if localEnds[groupID] == nil {
			ends = append(ends, end)
		}
	}
	return ends
}

// listForgottenMemberships returns the newest large membership in the responses and floors for each group in which the local replica is
// absent, or has an older membership in which it is no voter of a large group. The caller holds groupMutex.
func (h *Host) listForgottenMemberships(state *checkState) map[uint64]*pb.Membership {
	memberships := map[uint64]*pb.Membership{}
	addMemberships := func(ends map[uint64]*pb.RaftLogEnd) {
		for groupID, end := range ends {
			if !hasLargeMembership(end) {
				continue
			}
			knownVersion := getVersionNumber(memberships[groupID])
			if g := h.groups[groupID]; g != nil {
				if voters := g.view.Load().voters.getRestartVoters(); !voters.isUnknown() {
					if voters.selfMask != 0 && len(voters.replicaIDs) >= minLargeGroupSize {
						continue
					}
					knownVersion = max(knownVersion, voters.version)
				}
			}
			if getVersionNumber(end.Membership) > knownVersion {
				memberships[groupID] = end.Membership
			}
		}
	}
	for _, result := range state.peers {
		addMemberships(result.ends)
		addMemberships(result.floors) // A fence supplies floors without a response.
	}
	return memberships
}

// isFirstDescription reports whether end describes the comparison of a peer whose previous end, which may be nil, could not.
func isFirstDescription(previous, end *pb.RaftLogEnd) bool {
	return !hasLargeMembership(previous) && (end.IsSuspended || end.IsLost || hasLargeMembership(end))
}

// mayAwaitVoter extends peerResult.awaitsVoter to a recovering peer whose ends markRecoveringEnds has not marked, because only
// the responses of other peers show that a group is large. It also covers a peer that awaits a response and has forgotten a large
// group, since no response may have named that group to it yet.
func (s *checkState) mayAwaitVoter(result peerResult) bool {
	if s.hasOnlySmallGroups { // Each response evaluates every peer, so the loops below would take most of a large cluster's restart.
		return result.awaitsVoter()
	}
	if result.isRecovering {
		for _, voters := range s.reportedVoters {
			if len(voters.replicaIDs) >= minLargeGroupSize {
				return true
			}
		}
	}
	return result.awaitsVoter() || result.isAwaitingPeer && s.hasForgottenGroup(result)
}

func (s *checkState) hasLargeGroup() bool {
	for _, voters := range s.reportedVoters {
		if len(voters.replicaIDs) >= minLargeGroupSize || isLargeMembership(voters.membership) {
			return true
		}
	}
	for _, group := range s.startupGroups {
		if isLargeMembership(group.membership) {
			return true
		}
	}
	return false
}

func (s *checkState) hasForgottenGroup(result peerResult) bool {
	for range s.listForgottenGroups(result) {
		return true
	}
	return false
}

// listForgottenGroups yields the large groups of which the peer of result is a replica, although its response does not describe them
// as large. It may repeat a group.
func (s *checkState) listForgottenGroups(result peerResult) iter.Seq[uint64] {
	isForgotten := func(groupID uint64, membership *pb.Membership) bool {
		return isLargeMembershipWith(membership, result.position.GetNodeId()) && !hasLargeMembership(result.ends[groupID])
	}
	return func(yield func(uint64) bool) {
		for groupID, voters := range s.reportedVoters {
			if isForgotten(groupID, voters.membership) && !yield(groupID) {
				return
			}
		}
		for groupID, group := range s.startupGroups {
			if isForgotten(groupID, group.membership) && !yield(groupID) {
				return
			}
		}
	}
}

// mayBecomeInconclusive reports whether another peer's response can still make mayAwaitVoter true for r, by naming a large group.
func (r peerResult) mayBecomeInconclusive() bool {
	return r.isRequired && (r.isRecovering || r.isAwaitingPeer)
}

// repeatInconclusiveQueries queries the peers for which mayAwaitVoter has become true since previousState.
func (h *Host) repeatInconclusiveQueries(previousState *checkState) {
	state := h.peerCheck.state.Load()
	for nodeID, result := range state.peers {
		if result.mayBecomeInconclusive() && state.mayAwaitVoter(result) && !previousState.mayAwaitVoter(result) {
			syncutil.SendSignal(h.getPeer(nodeID).queryWakeup)
		}
	}
}

// repeatQueriesForCandidate handles a vote request with voters of membershipVersion that neither the disk nor a response has named.
// If isLarge, it queries each peer again whose last response those voters could make inconclusive. It also queries
// candidateID if they may include a lost peer. It reports whether the vote must wait for one of those queries.
func (g *Group) repeatQueriesForCandidate(candidateID kv.NodeID, membershipVersion uint64, isLarge bool) (hasInconclusivePeer bool) {
	state := g.host.peerCheck.state.Load()
	if reported := state.reportedVoters[g.id]; reported != nil && reported.version >= membershipVersion {
		return false
	}
	for nodeID, result := range state.peers {
		if isLarge && result.mayBecomeInconclusive() {
			syncutil.SendSignal(g.host.getPeer(nodeID).queryWakeup)
			hasInconclusivePeer = true
		}
	}
	if hasInconclusivePeer { // That peer may be down, so the candidate must name the voters.
		g.host.getPeer(candidateID).requestQuery()
	}
	return g.host.queryCandidateBesideLostPeer(g.id, candidateID, membershipVersion) || hasInconclusivePeer
}
