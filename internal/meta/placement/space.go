package placement

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
)

// spaceReportDelay exceeds the age of the SpareBytes of any store that accepts replicas.
const spaceReportDelay = 2 * time.Second

// endedAction is an action whose copies SpareBytes may not reflect yet.
type endedAction struct {
	Action
	endTime time.Time
}

// hasSpaceFor reports whether the store can become a voter of entry within its SpareBytes. A learner needs no other copy.
func (s *Store) hasSpaceFor(entry *directory.Range) bool {
	return !s.IsSpaceKnown || entry == nil || int64(entry.GetDiskSize()) < s.SpareBytes ||
		kv.FindReplica(entry.Descriptor.Membership, s.NodeID) != 0
}

// chargeSpace subtracts the copies of action from the SpareBytes of their targets.
func (p *planner) chargeSpace(action Action) {
	for _, step := range action.Steps {
		if step.AddNodeID != 0 {
			p.getStore(step.AddNodeID).SpareBytes -= int64(action.Range.GetDiskSize())
		}
	}
}

// BlockedMoves describes the replicas of one leaving store that have possible targets, none of which can take them.
type BlockedMoves struct {
	FullNodeIDs     []kv.NodeID // The targets of the replicas that fit on none. Ascending.
	UnusableNodeIDs []kv.NodeID // The targets that have space, but accept no replicas. Ascending.
}

// FindBlockedMoves assigns each replica of the leaving stores to the permitted store with the most spare bytes, and
// returns what remains, by leaving store. It is an estimate: it ignores the layout and later writes.
func FindBlockedMoves(stores []Store, ranges []*directory.Range, replicaCount int) map[kv.NodeID]BlockedMoves {
	p := newPlanner(&Cluster{Stores: stores, Ranges: ranges, ReplicaCount: replicaCount})
	compressionRatio, blocked := p.estimateCompressionRatio(), map[kv.NodeID]BlockedMoves{}
	var voters, targetIDs []kv.NodeID
	for _, entry := range ranges {
		voters = slices.DeleteFunc(append(voters[:0], entry.Voters...), func(id kv.NodeID) bool { return p.getStore(id).IsLeaving })
		for _, nodeID := range entry.Voters {
			source := p.getStore(nodeID)
			if !source.IsLeaving || len(voters) >= replicaCount {
				continue
			}
			targetIDs = slices.DeleteFunc(append(targetIDs[:0], p.nodeIDs...), func(id kv.NodeID) bool {
				return slices.Contains(voters, id) || !source.isLost() && p.countInZone(voters, id) >= p.zoneLimit
			})
			moves := blocked[nodeID]
			if target := p.selectTargetBySpace(targetIDs, entry); target == nil {
				moves.FullNodeIDs = insertNodes(moves.FullNodeIDs, targetIDs...)
			} else {
				target.SpareBytes -= int64(compressionRatio * float64(entry.GetDiskSize()))
				if voters = append(voters, target.NodeID); !target.AcceptsReplicas {
					moves.UnusableNodeIDs = insertNodes(moves.UnusableNodeIDs, target.NodeID)
				}
			}
			blocked[nodeID] = moves
		}
	}
	return blocked
}

// selectTargetBySpace returns the store of nodeIDs with the most space for entry, or nil. It prefers those that accept replicas.
func (p *planner) selectTargetBySpace(nodeIDs []kv.NodeID, entry *directory.Range) (best *storeState) {
	for _, nodeID := range nodeIDs {
		store := p.getStore(nodeID)
		if store.hasSpaceFor(entry) && (best == nil || store.AcceptsReplicas && !best.AcceptsReplicas ||
			store.AcceptsReplicas == best.AcceptsReplicas && store.SpareBytes > best.SpareBytes) {
			best = store
		}
	}
	return best
}

// estimateCompressionRatio returns the used bytes for each byte of Range.GetDiskSize, which counts unflushed writes
// uncompressed, and once for each range. It is at most 1.
func (p *planner) estimateCompressionRatio() float64 {
	var diskSize, replicaSize uint64
	for _, store := range p.cluster.Stores {
		diskSize += store.UsedBytes
	}
	for _, entry := range p.cluster.Ranges {
		for _, nodeID := range entry.Voters {
			if p.getStore(nodeID).IsSpaceKnown {
				replicaSize += entry.GetDiskSize()
			}
		}
	}
	return min(1, float64(diskSize)/float64(max(replicaSize, 1)))
}

// insertNodes adds nodeIDs to the ascending set sortedIDs.
func insertNodes(sortedIDs []kv.NodeID, nodeIDs ...kv.NodeID) []kv.NodeID {
	for _, nodeID := range nodeIDs {
		if index, found := slices.BinarySearch(sortedIDs, nodeID); !found {
			sortedIDs = slices.Insert(sortedIDs, index, nodeID)
		}
	}
	return sortedIDs
}
