package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrFenceVersion reports that an update of a FenceRecord named another version than the current one.
var ErrFenceVersion = errors.New("fence record has another version")

// GetFenceRecord returns the record of the store nodeID, or nil.
func (s State) GetFenceRecord(nodeID kv.NodeID) *pb.FenceRecord {
	if index, found := s.findFenceRecord(nodeID); found {
		return s.FenceRecords[index]
	}
	return nil
}

func (s State) findFenceRecord(nodeID kv.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.FenceRecords, nodeID, func(record *pb.FenceRecord, nodeID kv.NodeID) int {
		return cmp.Compare(record.NodeId, nodeID)
	})
}

// ListStorePeers returns the stores for which the store nodeID may have to wait after a restart.
func (s State) ListStorePeers(nodeID kv.NodeID) []*pb.StorePeer {
	return s.listStorePeers(nodeID, false)
}

// ListLostStorePeers returns the stores that ListStorePeers omits because they are lost.
func (s State) ListLostStorePeers(nodeID kv.NodeID) []*pb.StorePeer {
	return s.listStorePeers(nodeID, true)
}

// ListRemovedStoreIDs returns the stores that no range includes any more, in ascending order.
func (s State) ListRemovedStoreIDs() (nodeIDs []kv.NodeID) {
	for _, node := range s.Nodes {
		if !node.IsMeta && node.Phase == pb.NodePhase_NODE_PHASE_REMOVED {
			nodeIDs = append(nodeIDs, node.NodeId)
		}
	}
	return nodeIDs
}

func (s State) listStorePeers(nodeID kv.NodeID, isLost bool) (peers []*pb.StorePeer) {
	for store := range s.ListStores() {
		if store.NodeId == nodeID || s.IsNodeLost(store.NodeId) != isLost {
			continue
		}
		peer, record := &pb.StorePeer{NodeId: store.NodeId}, s.GetFenceRecord(store.NodeId)
		// A store that has restarted and not heard from nodeID since has forgotten that node's position.
		if fence := findFence(record, nodeID); fence != nil && (fence.PeerPosition != nil || !slices.Contains(record.PendingNodeIds, nodeID)) {
			peer.Fence = fence
		}
		peers = append(peers, peer)
	}
	return peers
}

// findFence returns the fence of record, which may be nil, against nodeID, or nil. Stores send their fences in ascending order.
func findFence(record *pb.FenceRecord, nodeID kv.NodeID) *pb.PeerFence {
	index, found := slices.BinarySearchFunc(record.GetFences(), nodeID, func(fence *pb.PeerFence, nodeID kv.NodeID) int {
		return cmp.Compare(fence.NodeId, nodeID)
	})
	if !found {
		return nil
	}
	return record.Fences[index]
}

// IsNodeLost reports whether restarted stores vote without an answer from nodeID. A replacement does not make a store
// lost, because its disk may only have failed to mount.
func (s State) IsNodeLost(nodeID kv.NodeID) bool { return slices.Contains(s.LostNodeIds, nodeID) }

// ListDownStoreIDs returns the stores that were down at the last tick.
func (s State) ListDownStoreIDs() (nodeIDs []kv.NodeID) {
	for _, store := range s.DownStores {
		nodeIDs = append(nodeIDs, store.NodeId)
	}
	return nodeIDs
}

// FindDownStore returns nil unless the store nodeID was down at the last tick.
func (s State) FindDownStore(nodeID kv.NodeID) *pb.DownStore {
	for _, store := range s.DownStores {
		if store.NodeId == nodeID {
			return store
		}
	}
	return nil
}

// CheckStoreID returns an error unless nodeID was allocated to a store.
func (s State) CheckStoreID(nodeID kv.NodeID) error {
	if node := s.GetNode(nodeID); node == nil || node.IsMeta {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d is not a store: `perkv status` lists the ids", nodeID)
	}
	return nil
}

func (d Draft) updateFences(request *pb.UpdateFencesRequest) error {
	if request.Record.GetVersion() != d.GetFenceRecord(request.NodeId).GetVersion() {
		return ErrFenceVersion
	}
	if d.GetNode(request.NodeId).GetIsFenced() {
		return d.CheckNode(request.NodeId, false)
	}
	record := request.Record.CloneVT()
	// A recovery deletes the records. A version must not recur after that, because it would validate an outdated pb.StopRecord.
	record.NodeId, record.Version = request.NodeId, max(record.Version, uint64(d.Genesis.GetMetaEpoch())<<epochTermShift)+1
	d.FenceRecords = slices.DeleteFunc(slices.Clone(d.FenceRecords), func(other *pb.FenceRecord) bool {
		return other.NodeId == record.NodeId || d.GetNode(other.NodeId).GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED
	})
	index, _ := d.findFenceRecord(record.NodeId)
	d.FenceRecords = slices.Insert(d.FenceRecords, index, record)

	positions := []*pb.LogPosition{request.Position}
	for _, fence := range record.Fences {
		positions = append(positions, fence.PeerPosition)
	}
	d.raisePositions(slices.DeleteFunc(positions, func(p *pb.LogPosition) bool { return p.GetIncarnation() == 0 }))

	d.LostNodeIds = slices.DeleteFunc(slices.Clone(d.LostNodeIds), func(id kv.NodeID) bool { return id == record.NodeId })
	for _, formerID := range request.FormerNodeIds {
		if d.IsReplacedStore(formerID) {
			d.addLostNode(formerID)
		}
	}
	return nil
}

func (d Draft) declareNodeLost(nodeID kv.NodeID) error {
	if err := d.CheckStoreID(nodeID); err != nil {
		return err
	}
	if d.FindDownStore(nodeID) == nil {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"store node_id=%d is not down: stop it, and wait until `perkv status` lists it as down", nodeID)
	}
	d.addLostNode(nodeID)
	return nil
}

func (d Draft) addLostNode(nodeID kv.NodeID) {
	if !d.IsNodeLost(nodeID) {
		d.LostNodeIds = append(slices.Clip(d.LostNodeIds), nodeID)
	}
}

// clearReturnedNodes ends the declaration for each lost store that has returned or was removed.
func (d Draft) clearReturnedNodes() {
	d.LostNodeIds = slices.DeleteFunc(slices.Clone(d.LostNodeIds), func(nodeID kv.NodeID) bool {
		return !d.IsReplacedStore(nodeID) && d.FindDownStore(nodeID) == nil
	})
}
