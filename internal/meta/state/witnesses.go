package state

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ListWitnessSets returns the current and the next set of witnesses, without the stores that are lost or removed.
func (s State) ListWitnessSets() (currentIDs, nextIDs []kv.NodeID) {
	isExcluded := func(nodeID kv.NodeID) bool {
		return s.IsNodeLost(nodeID) || s.GetNode(nodeID).GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED
	}
	return slices.DeleteFunc(slices.Clone(s.Witnesses.GetNodeIds()), isExcluded),
		slices.DeleteFunc(slices.Clone(s.Witnesses.GetNextNodeIds()), isExcluded)
}

// ListWitnesses returns the union of ListWitnessSets, in ascending order.
func (s State) ListWitnesses() []kv.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.ListWitnessSets()))))
}

// HasSameWitnesses reports whether ListWitnessSets has the same results for s and other.
func (s State) HasSameWitnesses(other State) bool {
	currentIDs, nextIDs := s.ListWitnessSets()
	otherCurrentIDs, otherNextIDs := other.ListWitnessSets()
	return slices.Equal(currentIDs, otherCurrentIDs) && slices.Equal(nextIDs, otherNextIDs)
}

// GetWitnessQuorum returns how many stores of a set with witnessCount witnesses must save the positions. It is the quorum
// of a range, so it tolerates as many old or absent stores as a range does.
func (s State) GetWitnessQuorum(witnessCount int) int {
	return min(int(s.GetSettings().GetReplicaCount())/2+1, witnessCount)
}

// HasIntactWitnesses reports whether each quorum of the witnesses includes an intact one that has answered. A store that
// awaits its registration may have been rolled back with a member, but a whole quorum has not. The registration of any other
// store either preceded the rollback, or has made every earlier entry witnessed again. The result is false without
// witnesses, because an old disk may predate the first.
func (s State) HasIntactWitnesses(hasAnswered, isRegistered func(kv.NodeID) bool) bool {
	nodeIDs := s.ListWitnesses()
	return len(nodeIDs) > 0 && (len(slices.DeleteFunc(nodeIDs, hasAnswered)) == 0 || s.intersectsWitnessQuorums(isRegistered))
}

// intersectsWitnessQuorums reports whether isSelected holds for a store of every quorum of either set.
func (s State) intersectsWitnessQuorums(isSelected func(kv.NodeID) bool) bool {
	currentIDs, nextIDs := s.ListWitnessSets()
	for _, nodeIDs := range [][]kv.NodeID{currentIDs, nextIDs} {
		if len(nodeIDs) > 0 && len(slices.DeleteFunc(nodeIDs, isSelected)) >= s.GetWitnessQuorum(len(nodeIDs)) {
			return false
		}
	}
	return true
}

// ListMissingWitnesses returns nil if availableIDs include a quorum of both sets, and otherwise the other witnesses of a
// set that has no quorum.
func (s State) ListMissingWitnesses(availableIDs []kv.NodeID) []kv.NodeID {
	currentIDs, nextIDs := s.ListWitnessSets()
	for _, nodeIDs := range [][]kv.NodeID{currentIDs, nextIDs} {
		missingIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(id kv.NodeID) bool { return slices.Contains(availableIDs, id) })
		if len(nodeIDs)-len(missingIDs) < s.GetWitnessQuorum(len(nodeIDs)) {
			return missingIDs
		}
	}
	return nil
}
