package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
)

// SelectCommittee returns at most MaxWitnessCount of candidateIDs, spread over their zones, and their quorum. It prefers healthy
// stores, and then the current witnesses. The selection affects only availability.
func (s State) SelectCommittee(candidateIDs []kv.NodeID, isHealthy func(kv.NodeID) bool) (committee Committee) {
	type candidate struct {
		nodeID             kv.NodeID
		zone               string
		isUnhealthy, isNew int // 0 or 1.
	}
	candidates, countByZone := make([]candidate, len(candidateIDs)), map[string]int{}
	for index, nodeID := range candidateIDs {
		candidates[index] = candidate{nodeID: nodeID, zone: kv.NormalizeZone(s.GetNode(nodeID).GetZone())}
		if !isHealthy(nodeID) {
			candidates[index].isUnhealthy = 1
		}
		if _, isWitness := slices.BinarySearch(s.Witnesses.GetNodeIds(), nodeID); !isWitness {
			candidates[index].isNew = 1
		}
	}
	healthyCount := 0
	for len(candidates) > 0 && len(committee.NodeIDs) < MaxWitnessCount {
		// A zone gets more than a third of a full committee only if the others have no candidate left, so that the committee keeps
		// its stores in a zone that may return.
		const zoneShare = MaxWitnessCount / 3
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			aCount, bCount := countByZone[a.zone], countByZone[b.zone]
			return cmp.Or(cmp.Compare(min(aCount/zoneShare, 1), min(bCount/zoneShare, 1)), cmp.Compare(a.isUnhealthy, b.isUnhealthy),
				cmp.Compare(aCount, bCount), cmp.Compare(a.isNew, b.isNew), cmp.Compare(a.nodeID, b.nodeID))
		})
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other == best })
		committee.NodeIDs, healthyCount = append(committee.NodeIDs, best.nodeID), healthyCount+1-best.isUnhealthy
		countByZone[best.zone]++
	}
	slices.Sort(committee.NodeIDs)
	if len(committee.NodeIDs) > 0 && s.IsActive(version.WitnessQuorum) {
		committee.Quorum = uint32(s.selectQuorum(committee.NodeIDs, healthyCount))
	}
	return committee
}

// selectQuorum returns a quorum that is at least that of a range. A quorum above the size of a zone lets meta start without
// that zone. It is limited so that meta keeps serving after the loss of any zone, or of one more healthy witness.
func (s State) selectQuorum(nodeIDs []kv.NodeID, healthyCount int) int {
	zoneSize := s.CountLargestZone(nodeIDs)
	quorum := zoneSize + 1
	if len(nodeIDs) == MaxWitnessCount {
		quorum = MaxWitnessQuorum
	}
	return max(s.GetRangeQuorum(), min(quorum, len(nodeIDs)-zoneSize, healthyCount-1))
}
