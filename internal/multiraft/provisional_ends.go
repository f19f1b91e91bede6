package multiraft

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A minority of five voters is two, so the voter that responds to a restarted replica may have an old disk too. For example, A
// commits with B and C, which both lose the entry. Neither finds it on the other, or on D or E, so both must wait for A.
//
// The log end of a voter that has not finished its own comparison is therefore provisional. Such voters count as unknown, as
// many of them as form a minority with the local replica. A voter that has finished reports its highest vote floor as its end.

// minLargeGroupSize is the lowest number of voters of which two are a minority.
const minLargeGroupSize = 5

// describeRecovery adds the state of the replica's own comparison to end. Any goroutine may call it.
func (g *Group) describeRecovery(voters *voterSet, end *pb.RaftLogEnd) {
	if voters.isUnknown() || len(voters.replicaIDs) < minLargeGroupSize {
		return
	}
	state, isDiskConfirmed := g.host.peerCheck.state.Load(), g.host.config.IsDiskConfirmed
	mayBeOld := isDiskConfirmed == nil || !isDiskConfirmed()
	isSuspended := mayBeOld && g.isSuspendedIn(state, voters)
	end.AwaitsVoter = isSuspended && g.mayShareLostEntries(state, g.getNewestVoters(state, voters))
	end.CurrentTerm = max(end.CurrentTerm, state.reportedTerms[g.id]) // The loop may not have adopted that term yet.
	hasOmittedFloor := state.raiseToFloors(voters.membership, end)
	end.IsSuspended = isSuspended || mayBeOld && hasOmittedFloor
}

// raiseToFloors raises end to the highest floor of its group whose holder membership has not removed. It omits a floor that is itself
// a report of lost entries, since two replicas would otherwise keep it for each other. It returns true if such a floor exceeds end,
// which is then provisional: the reporter of that floor may restart and forget it.
func (s *checkState) raiseToFloors(membership *pb.Membership, end *pb.RaftLogEnd) (hasOmittedFloor bool) {
	var omitted *pb.RaftLogEnd
	for floor := range s.listBindingFloors(end.GroupId) {
		switch {
		case isRemovedFrom(membership, floor.ReplicaId):
		case floor.IsLost && isLogEndAfter(floor, omitted.GetTerm(), omitted.GetIndex()):
			omitted = floor
		case !floor.IsLost && isLogEndAfter(floor, end.Term, end.Index):
			end.Term, end.Index, end.IsLost = floor.Term, floor.Index, true
		}
	}
	return omitted != nil && isLogEndAfter(omitted, end.Term, end.Index)
}

// isFloorWithdrawn reports whether the process that has passed on floor, which may be nil, has released it since, and says so in the
// provisional end. Its receiver must release it too: two replicas that kept each other's would both stay provisional, and never vote.
func isFloorWithdrawn(floor, end *pb.RaftLogEnd) bool {
	return floor.GetIsLost() && end.IsSuspended && isLogEndAfter(floor, end.Term, end.Index)
}

// hasLargeMembership reports whether the sender of end, which may be nil, knows that the group is large. Otherwise end lacks the
// fields of describeRecovery, and its sender may have lost the split, the checkpoint or the membership change with an old disk.
func hasLargeMembership(end *pb.RaftLogEnd) bool { return isLargeMembership(end.GetMembership()) }

func isLargeMembership(membership *pb.Membership) bool {
	return len(membership.GetVoters())+len(membership.GetOutgoingVoters()) >= minLargeGroupSize && // Avoids the allocation below.
		len(kv.ListReplicas(membership))-len(membership.GetLearners()) >= minLargeGroupSize || listAssumedVoters(membership) != nil
}

// markRecoveringEnds completes the response of a peer that does not know its voters yet, from the memberships of both nodes.
func (s *checkState) markRecoveringEnds(response *pb.RaftPositionResponse) {
	if !response.IsRecovering {
		return
	}
	for _, end := range response.LogEnds {
		if s.getStartupReplicaCount(end.GroupId) >= minLargeGroupSize || hasLargeMembership(end) {
			end.IsSuspended, end.AwaitsVoter = true, true
		}
	}
}

// getStartupReplicaCount returns the replica count of groupID at the start. A group without a checkpoint may come from the replay
// of a split, and then has the voters of its parent, so it gets the highest count of any group.
func (s *checkState) getStartupReplicaCount(groupID uint64) (replicaCount int) {
	if group, isFound := s.startupGroups[groupID]; isFound {
		return group.replicaCount
	}
	for _, group := range s.startupGroups {
		replicaCount = max(replicaCount, group.replicaCount)
	}
	return replicaCount
}

// getProvisionalMask returns the voters whose log ends of groupID are provisional.
func (s *checkState) getProvisionalMask(groupID uint64, voters *voterSet) uint64 {
	return s.selectVoters(voters, func(result peerResult) bool { return result.provisionalEnds[groupID] != nil })
}

// awaitsVoter reports whether the peer itself waits for a voter of some group. As a leader, it may have
// committed an entry that it has lost too, with the local replica and that voter.
func (r peerResult) awaitsVoter() bool {
	for _, end := range r.provisionalEnds {
		if end.AwaitsVoter {
			return true
		}
	}
	return false
}

// hasLargeGroupFloor reports whether the peer has set a floor in a large group, which makes it required. Another restarted voter
// may rely on that floor, so it must still bind once every other required peer has answered.
func (s *checkState) hasLargeGroupFloor(result peerResult) bool {
	for groupID, floor := range result.floors {
		if max(s.getStartupReplicaCount(groupID), len(kv.ListReplicas(floor.Membership))) >= minLargeGroupSize {
			return true
		}
	}
	return false
}

// startRound outdates the earlier answers for each group in which result, the first answer of a required peer, is provisional or may
// omit an unfinished comparison. As a leader, that peer may have committed an entry with a voter that had already answered, and then
// lost it.
func (s *checkState) startRound(result peerResult) {
	rounds := make(map[uint64]uint64, len(result.provisionalEnds))
	for groupID := range result.provisionalEnds {
		rounds[groupID] = s.round + 1
	}
	if result.mayBecomeInconclusive() {
		for groupID := range s.listForgottenGroups(result) {
			rounds[groupID] = s.round + 1
		}
	}
	s.outdateAnswers(rounds)
}

// outdateAnswers starts a round for the groups of rounds, if any. The values of rounds are s.round+1.
func (s *checkState) outdateAnswers(rounds map[uint64]uint64) {
	if len(rounds) > 0 {
		s.round, s.groupRounds = s.round+1, mergeMaxima(s.groupRounds, rounds)
	}
}

// isEndOutdated reports whether the peer may have acknowledged an entry of groupID, to a leader that has restarted, after its
// last answer. A promise excludes that.
func (s *checkState) isEndOutdated(result peerResult, groupID uint64) bool {
	return result.round < s.groupRounds[groupID] && result.ends[groupID] != nil && result.promisedTerms[groupID] == 0
}

func (s *checkState) hasOutdatedEnd(result peerResult) bool {
	if result.round == s.round {
		return false
	}
	for groupID := range result.ends {
		if s.isEndOutdated(result, groupID) {
			return true
		}
	}
	return false
}

func (h *Host) repeatOutdatedQueries() {
	state := h.peerCheck.state.Load()
	for nodeID, result := range state.peers {
		if state.hasOutdatedEnd(result) {
			syncutil.SendSignal(h.getPeer(nodeID).queryWakeup)
		}
	}
}
