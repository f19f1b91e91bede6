package state

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// After an unproven recovery, the former meta group may have issued node ids of which nothing has survived. A new node under such an id would
// vote in that store's ranges with an empty log. The recovery therefore reserves the following ids. A reserved id counts as removed until its
// store registers or a range includes it.

const (
	// reservedNodeIDCount exceeds the registrations that can have followed the newest surviving record.
	reservedNodeIDCount = 1024
	// A summary lists the last maxReservedRunCount runs of at least minReservedRunLength ids.
	maxReservedRunCount, minReservedRunLength = 6, 32
)

func newReservedNode(nodeID kv.NodeID) *pb.NodeRecord {
	return &pb.NodeRecord{NodeId: nodeID, Phase: pb.NodePhase_NODE_PHASE_REMOVED, WasReplaced: true, IsReserved: true}
}

// newUnknownNode returns the record of an issued id of which only summary, which may be nil, knows.
func newUnknownNode(nodeID kv.NodeID, summary *pb.MetaSummary) *pb.NodeRecord {
	for bounds := range slices.Chunk(summary.GetReservedNodeIdBounds(), 2) {
		if nodeID >= bounds[0] && nodeID <= bounds[len(bounds)-1] {
			return newReservedNode(nodeID)
		}
	}
	return &pb.NodeRecord{NodeId: nodeID, Phase: pb.NodePhase_NODE_PHASE_REPLACED}
}

func (d Draft) reserveNodeIDs() {
	for range reservedNodeIDCount {
		d.Nodes = append(d.Nodes, newReservedNode(kv.NodeID(len(d.Nodes)+1)))
	}
}

// restoreReservedStore makes nodeID, if it is reserved, a replaced store, which its directory can reinstate.
func (d Draft) restoreReservedStore(nodeID kv.NodeID) {
	if d.GetNode(nodeID).GetIsReserved() {
		d.replaceNode(newUnknownNode(nodeID, nil))
	}
}

// endReservations leaves the reserved ids removed. Their stores took no part in a recovery of ranges, and may hold replicas that it retires.
func (d Draft) endReservations() {
	d.Nodes = slices.Clone(d.Nodes)
	for index, node := range d.Nodes {
		if node.IsReserved {
			d.Nodes[index] = node.CloneVT()
			d.Nodes[index].IsReserved = false
		}
	}
}

// listReservedBounds returns MetaSummary.reserved_node_id_bounds. Without it, the next recovery would list each such id as an absent store.
func (s State) listReservedBounds() (bounds []kv.NodeID) {
	if !s.IsActive(version.ReservedNodeIDs) {
		return nil
	}
	isUnused := func(nodeID kv.NodeID) bool {
		node := s.GetNode(nodeID)
		return node.GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED && node.Address == "" && !node.IsMeta && !node.IsFenced
	}
	for nodeID := kv.NodeID(1); int(nodeID) <= len(s.Nodes); nodeID++ {
		firstID := nodeID
		for isUnused(nodeID) {
			nodeID++
		}
		if nodeID-firstID >= minReservedRunLength {
			bounds = append(bounds, firstID, nodeID-1)
		}
	}
	return bounds[max(len(bounds)-2*maxReservedRunCount, 0):]
}
