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
//  4. After such a loss, a candidate gets no vote until a response has named its large membership, which may include the lost peer.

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
				result.ends = nil
			}
		}
		result.isRequired, result.isSkipped = false, true
		result.floors, result.provisionalEnds, result.unadoptedTerms = nil, nil, nil
		if result.needsSubstitutes {
			result.lossRound = state.round + 1
			state.outdateAnswersBeforeLoss(p.nodeID, result.lossRound) // The ends that result omits may name a group.
		}
		state.peers[p.nodeID] = result
	})
	h.repeatOutdatedQueries()
	h.queryNewlyRequiredPeers(previousState)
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
		if !lost.needsSubstitutes {
			continue
		}
		s.outdateAnswersBeforeLoss(lostID, lost.lossRound)
		for _, membership := range s.listLargeGroups(lostID) {
			for _, replicaID := range kv.ListReplicas(membership) {
				if result, isQueried := s.peers[kv.GetNodeID(replicaID)]; isQueried && !result.isSkipped && !result.isRequired {
					result.isRequired = true
					s.peers[kv.GetNodeID(replicaID)] = result
				}
			}
		}
	}
}

// listLargeGroups yields the large groups that have a replica on nodeID, according to the disk or to an answer. It may repeat a group.
func (s *checkState) listLargeGroups(nodeID kv.NodeID) iter.Seq2[uint64, *pb.Membership] {
	isMatch := func(membership *pb.Membership) bool {
		return isLargeMembership(membership) && kv.FindReplica(membership, nodeID) != 0
	}
	return func(yield func(uint64, *pb.Membership) bool) {
		for groupID, group := range s.startupGroups {
			if isMatch(group.membership) && !yield(groupID, group.membership) {
				return
			}
		}
		for _, result := range s.peers {
			for groupID, end := range result.ends {
				if isMatch(end.Membership) && !yield(groupID, end.Membership) {
					return
				}
			}
		}
	}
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

// queryCandidateBesideLostPeer upholds invariant 4 for a candidate whose large membership of groupID no response has named. It
// reports whether it has requested a query, whose response will name that membership.
func (h *Host) queryCandidateBesideLostPeer(groupID uint64, candidateID kv.NodeID, membershipVersion uint64) bool {
	state := h.peerCheck.state.Load()
	if membershipVersion <= state.startupGroups[groupID].membershipVersion {
		return false // requireSubstitutes has seen that membership, and listReportedVoters would never report it.
	}
	if candidate, isQueried := state.peers[candidateID]; !isQueried || candidate.isSkipped {
		return false
	}
	for _, result := range state.peers {
		if result.needsSubstitutes {
			p := h.getPeer(candidateID)
			p.hasQueryRequest.Store(true)
			syncutil.SendSignal(p.queryWakeup)
			return true
		}
	}
	return false
}
