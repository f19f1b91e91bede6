package multiraft

import pb "github.com/perkv/perkv/proto/perkvpb"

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
	state := g.host.peerCheck.state.Load()
	end.IsSuspended = g.isSuspendedIn(state, voters)
	end.AwaitsVoter = end.IsSuspended && state.getAwaitedMask(g.getNewestVoters(state, voters)) != 0
	for floor := range state.listBindingFloors(g.id) {
		// A floor that is itself a report of lost entries is omitted. Two replicas would otherwise keep it for each other.
		if !floor.IsLost && !isRemovedFrom(voters.membership, floor.ReplicaId) && isLogEndAfter(floor, end.Term, end.Index) {
			end.Term, end.Index, end.IsLost = floor.Term, floor.Index, true
		}
	}
}

// markRecoveringEnds completes the response of a peer that does not know its voters yet, from the local memberships.
func (s *checkState) markRecoveringEnds(response *pb.RaftPositionResponse) {
	if !response.IsRecovering {
		return
	}
	for _, end := range response.LogEnds {
		if s.startupGroups[end.GroupId].replicaCount >= minLargeGroupSize {
			end.IsSuspended, end.AwaitsVoter = true, true
		}
	}
}

// getProvisionalMask returns the voters whose log ends of groupID are provisional.
func (s *checkState) getProvisionalMask(groupID uint64, voters *voterSet) uint64 {
	return s.selectVoters(voters, func(result peerResult) bool { return result.provisionalEnds[groupID] != nil })
}

// awaitsVoter reports whether the peer is required, and itself waits for a voter of some group. As a leader, it may have
// committed an entry that it has lost too, with the local replica and that voter.
func (r peerResult) awaitsVoter() bool {
	for _, end := range r.provisionalEnds {
		if r.isRequired && end.AwaitsVoter {
			return true
		}
	}
	return false
}
