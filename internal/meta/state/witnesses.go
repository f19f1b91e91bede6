package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// MaxWitnessCount bounds the committees that a leader selects. The previous release may have stored a larger one.
	MaxWitnessCount = 9
	// MaxWitnessQuorum is the quorum of a full committee.
	MaxWitnessQuorum = MaxWitnessCount/2 + 1
)

// Committee is a set of witnesses: stores that save the log positions of the meta members.
type Committee struct {
	NodeIDs []kv.NodeID // In ascending order.
	// Quorum is the number of witnesses that must save the positions. 0, the only value before the upgrade is finalized, stands
	// for the quorum of a range at the cluster's creation.
	Quorum uint32
}

// IsEqual reports whether c and other have the same witnesses and the same quorum.
func (c Committee) IsEqual(other Committee) bool {
	return c.Quorum == other.Quorum && slices.Equal(c.NodeIDs, other.NodeIDs)
}

// GetCommittees returns the current committee and the next one, which is empty except during a change.
func (s State) GetCommittees() (current, next Committee) {
	sets := s.Witnesses
	return Committee{sets.GetNodeIds(), sets.GetQuorum()}, Committee{sets.GetNextNodeIds(), sets.GetNextQuorum()}
}

// GetRangeQuorum returns the majority of the current replica count.
func (s State) GetRangeQuorum() int { return int(s.GetSettings().GetReplicaCount())/2 + 1 }

// witnessQuorums holds the thresholds of one committee.
type witnessQuorums struct {
	nodeIDs []kv.NodeID // The witnesses that are neither lost nor removed.
	lostIDs []kv.NodeID // The witnesses that are lost, but not removed.
	quorum  int
	// readCount witnesses include one of every write quorum. The witnesses that nodeIDs omits do not lower it, because they may
	// have been part of a write quorum. It can therefore exceed len(nodeIDs).
	readCount int
}

func (s State) getQuorums(committee Committee) (q witnessQuorums) {
	q.quorum = int(cmp.Or(committee.Quorum, s.GetGenesis().GetSettings().GetReplicaCount()/2+1))
	q.readCount = max(len(committee.NodeIDs)-q.quorum, 0) + 1
	for _, nodeID := range committee.NodeIDs {
		switch {
		case s.GetNode(nodeID).GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED, s.GetNode(nodeID).GetIsFenced():
		case s.IsNodeLost(nodeID):
			q.lostIDs = append(q.lostIDs, nodeID)
		default:
			q.nodeIDs = append(q.nodeIDs, nodeID)
		}
	}
	return q
}

func (s State) listQuorums() []witnessQuorums {
	current, next := s.GetCommittees()
	return []witnessQuorums{s.getQuorums(current), s.getQuorums(next)}
}

// GetWriteQuorum returns the number of witnesses of committee that must save the positions.
func (s State) GetWriteQuorum(committee Committee) int {
	quorums := s.getQuorums(committee)
	return min(quorums.quorum, len(quorums.nodeIDs))
}

// listOthers returns the witnesses for which isSelected is false.
func (q witnessQuorums) listOthers(isSelected func(kv.NodeID) bool) []kv.NodeID {
	return slices.DeleteFunc(slices.Clone(q.nodeIDs), isSelected)
}

// hasWriteQuorum reports whether hasSaved holds for a quorum, or for every witness that is not lost. A lost store that returns
// counts, because its registration waits for this quorum. Lost stores alone are no quorum, because no member waits for them.
func (q witnessQuorums) hasWriteQuorum(hasSaved func(kv.NodeID) bool) bool {
	savedCount := len(q.nodeIDs) - len(q.listOthers(hasSaved))
	returnedCount := len(q.lostIDs) - len(slices.DeleteFunc(slices.Clone(q.lostIDs), hasSaved))
	return savedCount == len(q.nodeIDs) || savedCount > 0 && savedCount+returnedCount >= q.quorum
}

// hasReadQuorum reports whether every witness has answered, or enough to intersect each write quorum even if oldDiskCount of those
// that await their registration are on old disks. The registration of any other store either preceded the rollback of a
// member, or has made every earlier entry witnessed again.
func (q witnessQuorums) hasReadQuorum(hasAnswered, isRegistered func(kv.NodeID) bool, oldDiskCount int) bool {
	answerCount, registeredCount := len(q.nodeIDs)-len(q.listOthers(hasAnswered)), len(q.nodeIDs)-len(q.listOthers(isRegistered))
	return answerCount == len(q.nodeIDs) || max(registeredCount, answerCount-oldDiskCount) >= q.readCount
}

// ListWitnesses returns the witnesses of both committees that are neither lost nor removed, in ascending order.
func (s State) ListWitnesses() []kv.NodeID {
	quorums := s.listQuorums()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(quorums[0].nodeIDs, quorums[1].nodeIDs))))
}

// ListWitnessesAndLostStores is ListWitnesses, with the lost stores of the committees.
func (s State) ListWitnessesAndLostStores() []kv.NodeID {
	quorums := s.listQuorums()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.ListWitnesses(), quorums[0].lostIDs, quorums[1].lostIDs))))
}

// HasSameWitnesses reports whether s and other have the same write quorums.
func (s State) HasSameWitnesses(other State) bool {
	return slices.EqualFunc(s.listQuorums(), other.listQuorums(), func(a, b witnessQuorums) bool {
		return a.quorum == b.quorum && slices.Equal(a.nodeIDs, b.nodeIDs) && slices.Equal(a.lostIDs, b.lostIDs)
	})
}

// ListMissingWitnesses returns nil if availableIDs include a write quorum of both committees, and otherwise the other witnesses
// of a committee that has none.
func (s State) ListMissingWitnesses(availableIDs []kv.NodeID) []kv.NodeID {
	isAvailable := func(nodeID kv.NodeID) bool { return slices.Contains(availableIDs, nodeID) }
	for _, quorums := range s.listQuorums() {
		if !quorums.hasWriteQuorum(isAvailable) {
			return quorums.listOthers(isAvailable)
		}
	}
	return nil
}

// HasIntactWitnesses reports whether the answers of the witnesses may replace that of an absent member. They must intersect each
// write quorum, even if a minority of a range's replicas or a whole zone was rolled back together with the restarted member. The
// result is false without witnesses, because an old disk may predate the first.
func (s State) HasIntactWitnesses(hasAnswered, isRegistered func(kv.NodeID) bool) bool {
	return len(s.ListWitnesses()) > 0 && !slices.ContainsFunc(s.listQuorums(), func(quorums witnessQuorums) bool {
		oldDiskCount := max(1, s.GetRangeQuorum()-1, len(quorums.nodeIDs)/3, s.CountLargestZone(quorums.nodeIDs))
		return !quorums.hasReadQuorum(hasAnswered, isRegistered, oldDiskCount)
	})
}

// ListUnconfirmingWitnesses returns nil if the answers of the witnesses rule out that all members are on old disks, and otherwise
// the witnesses that may still answer. If the state has no committee, the stores in startedIDs stand for one.
func (s State) ListUnconfirmingWitnesses(startedIDs []kv.NodeID, hasAnswered, isRegistered func(kv.NodeID) bool) []kv.NodeID {
	current, next := s.GetCommittees()
	if len(current.NodeIDs) == 0 {
		current.NodeIDs = startedIDs
	}
	for _, committee := range []Committee{current, next} {
		if quorums := s.getQuorums(committee); !quorums.hasReadQuorum(hasAnswered, isRegistered, committee.getSpareAnswerCount()) {
			return quorums.listOthers(hasAnswered)
		}
	}
	return nil
}

// ListLostWriteQuorum returns the lost witnesses that have not answered if they are a write quorum of a committee, and otherwise nil.
func (s State) ListLostWriteQuorum(hasAnswered func(kv.NodeID) bool) []kv.NodeID {
	for _, quorums := range s.listQuorums() {
		if lostIDs := slices.DeleteFunc(quorums.lostIDs, hasAnswered); len(lostIDs) >= quorums.quorum {
			return lostIDs
		}
	}
	return nil
}

// getSpareAnswerCount returns the number of old store disks for which the confirmation of a start allows. Only a full committee
// can demand one more answer and still start without a zone.
func (c Committee) getSpareAnswerCount() int {
	if len(c.NodeIDs) == MaxWitnessCount && c.Quorum == MaxWitnessQuorum {
		return 1
	}
	return 0
}

// CountLargestZone returns the highest number of nodeIDs in one zone, or 0 if they are all in the same zone.
func (s State) CountLargestZone(nodeIDs []kv.NodeID) (largestCount int) {
	countByZone := map[string]int{}
	for _, nodeID := range nodeIDs {
		zone := kv.NormalizeZone(s.GetNode(nodeID).GetZone())
		countByZone[zone]++
		largestCount = max(largestCount, countByZone[zone])
	}
	if largestCount == len(nodeIDs) {
		return 0
	}
	return largestCount
}
