package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// GetNode returns the record of nodeID, or nil.
func (s State) GetNode(nodeID kv.NodeID) *pb.NodeRecord {
	if nodeID == 0 || int(nodeID) > len(s.Nodes) {
		return nil
	}
	return s.Nodes[nodeID-1]
}

// FindNode returns the node that registered with token, or nil.
func (s State) FindNode(token uint64) *pb.NodeRecord {
	index := slices.IndexFunc(s.Nodes, func(node *pb.NodeRecord) bool { return node.RegistrationToken == token })
	return s.GetNode(kv.NodeID(index + 1))
}

// ListMembers yields the meta members that are not removed, by id.
func (s State) ListMembers() iter.Seq[*pb.NodeRecord] { return s.listNodes(true) }

// ListStores yields the stores that are not removed, by id.
func (s State) ListStores() iter.Seq[*pb.NodeRecord] { return s.listNodes(false) }

func (s State) listNodes(isMeta bool) iter.Seq[*pb.NodeRecord] {
	return func(yield func(*pb.NodeRecord) bool) {
		for _, node := range s.Nodes {
			if node.IsMeta == isMeta && node.Phase != pb.NodePhase_NODE_PHASE_REMOVED && !yield(node) {
				return
			}
		}
	}
}

// IsRetired reports whether node takes no part in the cluster.
func IsRetired(node *pb.NodeRecord) bool { return node.GetPhase() >= pb.NodePhase_NODE_PHASE_REPLACED }

// CheckNode returns an error unless nodeID is a node of the given role that is not retired.
func (s State) CheckNode(nodeID kv.NodeID, isMeta bool) error {
	switch node := s.GetNode(nodeID); {
	case node == nil:
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d is not registered in this cluster", nodeID)
	case node.IsMeta != isMeta:
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d is registered with another role", nodeID)
	case s.IsReplacedStore(nodeID):
		return kv.NewError(pb.Code_CODE_NODE_REMOVED, "node_id=%d was replaced by another store at %s: "+
			"keep its data directory while `perkv status` lists it, and restart it if a range needs it", nodeID, node.Address)
	case IsRetired(node):
		return kv.NewError(pb.Code_CODE_NODE_REMOVED,
			"node_id=%d was removed or replaced: start the node with an empty data directory to add it again", nodeID)
	}
	return nil
}

func (d Draft) registerNode(registration *pb.NodeRegistration) error {
	node := registration.Node.CloneVT()
	if node.NodeId == 0 {
		node.NodeId = d.FindNode(node.RegistrationToken).GetNodeId()
	}
	if node.NodeId != 0 {
		if err := d.CheckNode(node.NodeId, node.IsMeta); err != nil {
			return err
		}
		previous := d.GetNode(node.NodeId)
		node.Phase, node.WasDrained = previous.Phase, previous.WasDrained
		node.RegistrationToken = cmp.Or(previous.RegistrationToken, node.RegistrationToken) // A recovered meta may lack the token.
		d.replaceNode(node)
		return nil
	}
	d.retirePredecessors(node, registration.ReplacedNodeId)
	// The directory has given up that id. If it were still a witness, this registration could wait for it for good.
	if d.IsReplacedStore(registration.ReplacedNodeId) {
		d.addLostNode(registration.ReplacedNodeId)
	}
	node.NodeId = kv.NodeID(len(d.Nodes) + 1)
	d.Nodes = append(slices.Clip(d.Nodes), node)
	return nil
}

// retirePredecessors marks replacedID and the nodes with the role and address of successor as replaced.
func (d Draft) retirePredecessors(successor *pb.NodeRecord, replacedID kv.NodeID) {
	for other := range d.listNodes(successor.IsMeta) {
		if other.Address == successor.Address || other.NodeId == replacedID {
			d.setPhase(other.NodeId, pb.NodePhase_NODE_PHASE_REPLACED)
		}
	}
}

// IsReplacedStore reports whether nodeID is a store that was replaced and that some range may still count on.
func (s State) IsReplacedStore(nodeID kv.NodeID) bool {
	node := s.GetNode(nodeID)
	return node.GetPhase() == pb.NodePhase_NODE_PHASE_REPLACED && !node.IsMeta
}

// reinstateStore is registerNode for a store with an id, which becomes active again if it was replaced.
func (d Draft) reinstateStore(record *pb.NodeRecord) error {
	if d.IsReplacedStore(record.NodeId) && !d.GetNode(record.NodeId).IsFenced {
		d.reinstateNode(record)
	}
	return d.registerNode(&pb.NodeRegistration{Node: record})
}

// reinstateMember makes the replaced member nodeID active again, unless the membership has excluded it.
func (d Draft) reinstateMember(nodeID kv.NodeID) {
	if node := d.GetNode(nodeID); node.GetPhase() == pb.NodePhase_NODE_PHASE_REPLACED && !d.IsExcludedMember(nodeID) {
		d.reinstateNode(node)
	}
}

// reinstateNode reverts the replacement of record, and marks the other nodes at record.Address as replaced.
func (d Draft) reinstateNode(record *pb.NodeRecord) {
	d.retirePredecessors(record, 0)
	active := d.GetNode(record.NodeId).CloneVT()
	active.Phase = pb.NodePhase_NODE_PHASE_ACTIVE
	if active.WasDrained {
		active.Phase = pb.NodePhase_NODE_PHASE_DRAINING
	}
	d.replaceNode(active)
}

// IsExcludedMember reports whether s proves that the meta group never needs the member nodeID again: it is retired, and
// a committed membership lacks it. A replaced member that is not excluded may still be needed for a quorum.
func (s State) IsExcludedMember(nodeID kv.NodeID) bool {
	return s.Membership != nil && IsRetired(s.GetNode(nodeID)) && kv.FindReplica(s.Membership, nodeID) == 0
}

func (d Draft) drainNode(nodeID kv.NodeID) error {
	node := d.GetNode(nodeID)
	if node == nil {
		return kv.NewError(pb.Code_CODE_NOT_FOUND, "node_id=%d is not registered: `perkv status` lists the ids", nodeID)
	}
	if node.Phase != pb.NodePhase_NODE_PHASE_ACTIVE {
		return nil
	}
	remainingCount := uint32(0)
	for other := range d.listNodes(node.IsMeta) {
		if other != node && other.Phase == pb.NodePhase_NODE_PHASE_ACTIVE {
			remainingCount++
		}
	}
	if node.IsMeta && remainingCount == 0 {
		return kv.NewError(
			pb.Code_CODE_INVALID_ARGUMENT,
			"node_id=%d is the only meta member: add another first",
			nodeID,
		)
	}
	if !node.IsMeta {
		if err := d.CheckRemainingStores(nodeID, remainingCount); err != nil {
			return err
		}
	}
	d.setPhase(nodeID, pb.NodePhase_NODE_PHASE_DRAINING)
	return nil
}

// IsSuccessorRefused reports whether the directory of replacedID may not register with token, because the removal of
// replacedID was requested. A successor that had registered before that request may repeat its registration.
func (s State) IsSuccessorRefused(replacedID kv.NodeID, token uint64) bool {
	return s.WasRemovalRequested(replacedID) && s.FindNode(token) == nil
}

// WasRemovalRequested reports whether RemoveNode was accepted for nodeID. Data format 1 did not record the cause of a
// removal, so a store that it removed counts as replaced only if another store has registered at its address.
func (s State) WasRemovalRequested(nodeID kv.NodeID) bool {
	node := s.GetNode(nodeID)
	hasSameAddress := func(other *pb.NodeRecord) bool {
		return other != node && !other.IsMeta && other.Address == node.Address
	}
	return node.GetWasDrained() || node.GetPhase() == pb.NodePhase_NODE_PHASE_DRAINING ||
		node.GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED && !node.IsMeta && !node.WasReplaced && !slices.ContainsFunc(s.Nodes, hasSameAddress)
}

// CheckRemainingStores returns an error if remainingCount stores cannot take over the replicas of nodeID.
func (s State) CheckRemainingStores(nodeID kv.NodeID, remainingCount uint32) error {
	if replicaCount := s.GetSettings().ReplicaCount; s.FirstRange != nil && remainingCount < replicaCount {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"removing node_id=%d would leave %d usable stores for replica_count=%d: add a store first",
			nodeID, remainingCount, replicaCount)
	}
	return nil
}

// finishRemoval spares an active node: a store that was reinstated after the command had been proposed.
func (d Draft) finishRemoval(nodeID kv.NodeID) {
	if d.GetNode(nodeID).GetPhase() != pb.NodePhase_NODE_PHASE_ACTIVE {
		d.setPhase(nodeID, pb.NodePhase_NODE_PHASE_REMOVED)
	}
}

// finishReplacement is finishRemoval with a record that nodeID was replaced.
func (d Draft) finishReplacement(nodeID kv.NodeID) {
	if node := d.GetNode(nodeID).CloneVT(); node.GetPhase() == pb.NodePhase_NODE_PHASE_REPLACED {
		node.WasReplaced = true
		d.replaceNode(node)
	}
	d.finishRemoval(nodeID)
}

// requestRemoval is drainNode with a record of the request that outlasts a replacement and the removal of nodeID.
func (d Draft) requestRemoval(nodeID kv.NodeID) error {
	err := d.drainNode(nodeID)
	if phase := d.GetNode(nodeID).GetPhase(); err == nil {
		drained := d.GetNode(nodeID).CloneVT()
		drained.WasDrained = true
		d.replaceNode(drained)
		// The members of the previous release apply the command in this way, and every member must reach the same state.
		if !d.IsActive(version.RemovalKeepsDisk) && phase != pb.NodePhase_NODE_PHASE_REMOVED && d.FindDownStore(nodeID) != nil {
			d.addLostNode(nodeID)
		}
	}
	return err
}

func (d Draft) setPhase(nodeID kv.NodeID, phase pb.NodePhase) {
	if node := d.GetNode(nodeID); node != nil && node.Phase < phase {
		node = node.CloneVT()
		node.Phase = phase
		d.replaceNode(node)
	}
}

func (d Draft) replaceNode(node *pb.NodeRecord) {
	d.Nodes = slices.Clone(d.Nodes)
	d.Nodes[node.NodeId-1] = node
}
