package multiraft

import (
	"iter"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted node does not wait for a lost peer. In a large group, the two are only a minority, so a commit that both lack must
// survive on its other holders. For example, A commits with B and C, A is lost, and B has an old disk: B must wait for C.
//
// Invariants:
//  1. A lost voter counts as unknown, whether it was lost before the start or after it, unless its answer was conclusive.
//  2. If the comparison with a required peer ends through its loss, every replica of its large groups is required instead. A fence
//     between the node and such a replica proves nothing of the entries that the lost peer sent to both.
//  3. That loss outdates the earlier answers, because the lost peer may have completed a commit after them.
//  4. After such a loss, a candidate gets no vote until a response has named its membership, which may include the lost peer.
//     That holds for a candidate that was lost itself, and has returned.
//  5. A membership that a lost peer has named stays known, although its log ends do not.
//  6. The FenceRecord keeps such a loss until the peer has returned and answered. A later process upholds invariants 2 and 4 for the
//     groups that its disk does not list as large. The replicas of the others have stayed pending.
//  7. A lost peer may still run, so a replica that has required it needs promises, unless the two and other lost voters are a majority.
//  8. The lost peer stays pending itself while the FenceRecord cannot keep the loss, or a replica may lack those promises. That
//     includes the replica of a forgotten split, which exists once the node has caught up.

// needsPromisesBesideLostVoter reports whether invariant 7 applies to the replica, whose newest known voters are given. It exempts
// voters that a change since the start has set, and a replica that the disk cannot have lost, because the lost peer may have returned
// long before.
func (g *Group) needsPromisesBesideLostVoter(state *checkState, voters *voterSet) bool {
	if len(state.lostRequiredNodeIDs) == 0 || len(voters.replicaIDs) < minLargeGroupSize ||
		state.selectVoters(voters, func(result peerResult) bool { return result.needsSubstitutes }) == 0 ||
		voters.hasAnyMajority(voters.selfMask|state.selectVoters(voters, func(result peerResult) bool { return result.isSkipped })) {
		return false
	}
	return state.isUnconfirmed(g.id, voters) || state.startupGroups[g.id].membership == nil && (g.mayBeForgottenSplit.Load() ||
		state.selectVoters(voters, func(result peerResult) bool { return result.ends[g.id] != nil }) != 0)
}

// listPendingLostPeers upholds invariant 8. The next start then requires those peers again, and so their substitutes.
func (h *Host) listPendingLostPeers(state *checkState, mayExtendRecord bool) []kv.NodeID {
	lostIDs := slices.DeleteFunc(slices.Clone(state.lostRequiredNodeIDs), func(nodeID kv.NodeID) bool { return !state.peers[nodeID].needsSubstitutes })
	if len(lostIDs) == 0 || mayExtendRecord && h.HasCaughtUp() && !h.hasSuspendedReplica(state) {
		return nil
	}
	return lostIDs
}

// skipComparison ends the comparison with the lost or dispensable peer, whose state is result.
func (p *peer) skipComparison(result peerResult) {
	h := p.host
	h.logger.Warn("continuing without the log of an absent peer", "peer_id", p.nodeID)
	var previousState *checkState
	h.peerCheck.updateState(func(state *checkState) {
		previousState = h.peerCheck.state.Load()
		if h.fencer != nil { // Otherwise the evidence for IsPeerDispensable covers each acknowledged entry.
			result.needsSubstitutes = previousState.peers[p.nodeID].isRequired && slices.Contains(previousState.pendingNodeIDs, p.nodeID)
			if result.needsSubstitutes || len(result.provisionalEnds) > 0 {
				result.ends, result.endsOfLostPeer = nil, result.ends
			}
		}
		result.isRequired, result.isSkipped = false, true
		result.floors, result.provisionalEnds, result.unadoptedTerms = nil, nil, nil
		if result.needsSubstitutes {
			result.lossRound = state.round + 1
		}
		state.peers[p.nodeID] = result
	})
	h.resumeQueries(previousState)
}

// queryMembershipsOnRequest replaces compareLogs for a skipped peer, which may return as a candidate or a leader. It stays unknown.
// It also serves a peer that the comparison omits.
func (p *peer) queryMembershipsOnRequest() {
	for h := p.host; h.fencer != nil && p.waitForQueryTimer(nil); {
		if !p.hasQueryRequest.Swap(false) {
			continue
		}
		response := p.queryPosition()
		if response == nil {
			continue
		}
		ends := indexLogEnds(response.LogEnds)
		voters := h.listReportedVoters(ends)
		if h.recordForgottenVoters(voters) != nil {
			continue
		}
		var previousState *checkState
		h.peerCheck.updateState(func(state *checkState) {
			previousState = h.peerCheck.state.Load()
			if result, isQueried := state.peers[p.nodeID]; isQueried {
				result.endsOfLostPeer = ends
				state.peers[p.nodeID] = result
			}
			state.mergeReportedVoters(voters)
		})
		h.resumeQueries(previousState)
	}
}

// outdateAnswersBeforeLoss upholds invariant 3. It starts a round for the large groups of lostID that have had none since lossRound.
func (s *checkState) outdateAnswersBeforeLoss(lostID kv.NodeID, lossRound uint64) {
	rounds := map[uint64]uint64{}
	for groupID := range s.listLargeGroups(lostID) {
		if s.groupRounds[groupID] < lossRound {
			rounds[groupID] = s.round + 1
		}
	}
	s.outdateAnswers(rounds)
}

// requireSubstitutes upholds invariants 2 and 3. Each update repeats it, since only an answer may name a group that the disk has forgotten.
func (s *checkState) requireSubstitutes() {
	for lostID, lost := range s.peers {
		if !lost.needsSubstitutes && !lost.wasLostBeforeRestart {
			continue
		}
		s.outdateAnswersBeforeLoss(lostID, lost.lossRound)
		for groupID, membership := range s.listLargeGroups(lostID) {
			if !lost.needsSubstitutes && isLargeMembershipWith(s.startupGroups[groupID].membership, lostID) {
				continue
			}
			for _, replicaID := range kv.ListReplicas(membership) {
				s.requirePeer(kv.GetNodeID(replicaID))
			}
		}
	}
}

// listLargeGroups yields the large groups that have a replica on nodeID, according to the disk or to an answer. It may repeat a group.
func (s *checkState) listLargeGroups(nodeID kv.NodeID) iter.Seq2[uint64, *pb.Membership] {
	return func(yield func(uint64, *pb.Membership) bool) {
		for groupID, group := range s.startupGroups {
			if isLargeMembershipWith(group.membership, nodeID) && !yield(groupID, group.membership) {
				return
			}
		}
		for groupID, voters := range s.reportedVoters { // The peer that has named them may have answered again, from an old disk.
			if isLargeMembershipWith(voters.membership, nodeID) && !yield(groupID, voters.membership) {
				return
			}
		}
		for _, result := range s.peers {
			for _, ends := range [...]map[uint64]*pb.RaftLogEnd{result.ends, result.endsOfLostPeer} {
				for groupID, end := range ends {
					if isLargeMembershipWith(end.Membership, nodeID) && !yield(groupID, end.Membership) {
						return
					}
				}
			}
		}
	}
}

func isLargeMembershipWith(membership *pb.Membership, nodeID kv.NodeID) bool {
	return isLargeMembership(membership) && kv.FindReplica(membership, nodeID) != 0
}

// queryNewlyRequiredPeers resumes the queries of every peer if a pending one has become required since previousState. The queries of a
// peer that was not required may have paused at an inconclusive answer, or before the first, and the others may be voters beside it.
func (h *Host) queryNewlyRequiredPeers(previousState *checkState) {
	state := h.peerCheck.state.Load()
	if !slices.ContainsFunc(state.pendingNodeIDs, func(nodeID kv.NodeID) bool {
		return state.peers[nodeID].isRequired && !previousState.peers[nodeID].isRequired
	}) {
		return
	}
	for nodeID := range state.peers {
		syncutil.SendSignal(h.getPeer(nodeID).queryWakeup)
	}
}

// queryCandidateBesideLostPeer upholds invariant 4 for a candidate whose membership of groupID no response has named. It
// reports whether it has requested a query, whose response will name that membership.
func (h *Host) queryCandidateBesideLostPeer(groupID uint64, candidateID kv.NodeID, membershipVersion uint64) bool {
	state := h.peerCheck.state.Load()
	if membershipVersion <= state.startupGroups[groupID].membershipVersion {
		return false // requireSubstitutes has seen that membership, and listReportedVoters would never report it.
	}
	// The log of a candidate that has joined since the start has every entry that the replica had acknowledged before.
	if _, isQueried := state.peers[candidateID]; !isQueried || len(state.lostRequiredNodeIDs) == 0 {
		return false
	}
	h.getPeer(candidateID).requestQuery()
	return true
}
