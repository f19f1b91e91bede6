package multiraft

import (
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// UninitializedReplica is a replica that was recovered from the log and got no state machine.
type UninitializedReplica struct {
	GroupID     uint64
	ReplicaID   kv.ReplicaID
	CommitIndex uint64 // The replica has applied no split above it.
}

// ListUninitializedReplicas must be called after AddGroup for the stored replicas, and before Start.
func (h *Host) ListUninitializedReplicas() (replicas []UninitializedReplica) {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	for groupID, g := range h.groups {
		if !g.isClaimed {
			_, _, commitIndex := h.log.GetGroup(groupID).GetHardState()
			replicas = append(replicas, UninitializedReplica{groupID, g.replicaID, commitIndex})
		}
	}
	return replicas
}

// IsUninitialized returns false once replica is removed, or a split or a snapshot supplies its state machine.
func (h *Host) IsUninitialized(replica UninitializedReplica) bool {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	g := h.groups[replica.GroupID]
	return g != nil && g.replicaID == replica.ReplicaID && !g.isClaimed
}

// RemoveIfExcluded is Group.RemoveIfExcluded for a replica of groupID that may be uninitialized. Such a replica knows
// no member that it could ask.
func (h *Host) RemoveIfExcluded(groupID uint64, membership *pb.Membership) {
	h.groupMutex.RLock()
	g := h.groups[groupID]
	h.groupMutex.RUnlock()
	if g != nil {
		g.RemoveIfExcluded(membership)
	}
}
