package placement

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
)

// SurvivesZoneLoss reports whether stores permit replicaCount voters that keep a majority without any one zone.
func SurvivesZoneLoss(stores []Store, replicaCount int) bool {
	return newTopology(stores, replicaCount).zoneLimit <= (replicaCount-1)/2
}

// HasSpaceForGrowth reports whether the stores have the disk space to give each of ranges replicaCount voters. Like
// FindBlockedMoves, it is an estimate.
func HasSpaceForGrowth(stores []Store, ranges []*directory.Range, replicaCount int) bool {
	p := newPlanner(&Cluster{Stores: stores, Ranges: ranges, ReplicaCount: replicaCount})
	compressionRatio := p.estimateCompressionRatio()
	for _, entry := range ranges {
		targetIDs := subtractNodes(p.nodeIDs, entry.Voters)
		for range replicaCount - len(entry.Voters) {
			target := p.selectTargetBySpace(targetIDs, entry)
			if target == nil {
				return false
			}
			target.SpareBytes -= int64(compressionRatio * float64(entry.GetDiskSize()))
			targetIDs = slices.DeleteFunc(targetIDs, func(nodeID kv.NodeID) bool { return nodeID == target.NodeID })
		}
	}
	return true
}
