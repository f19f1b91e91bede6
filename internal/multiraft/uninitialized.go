package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// UninitializedReplica is a replica that was recovered from the log and got no state machine.
type UninitializedReplica struct {
	GroupID    uint64
	ReplicaID  kv.ReplicaID
	SplitIndex uint64 // Of the last committed entry in its log that is a split or is lost, or 0.
}

// ListUninitializedReplicas must be called after AddGroup for the stored replicas, and before Start.
func (h *Host) ListUninitializedReplicas() (replicas []UninitializedReplica, err error) {
	h.groupMutex.RLock()
	for groupID, g := range h.groups {
		if !g.isClaimed {
			replicas = append(replicas, UninitializedReplica{GroupID: groupID, ReplicaID: g.replicaID})
		}
	}
	h.groupMutex.RUnlock()
	for i := range replicas {
		log := h.log.GetGroup(replicas[i].GroupID)
		for _, part := range append(log.ListDetachedLogs(), log) {
			_, _, commit := part.GetHardState()
			if firstIndex, _ := part.FirstIndex(); part != log {
				replicas[i].SplitIndex = max(replicas[i].SplitIndex, min(firstIndex-1, commit))
			}
			if err := visitEntries(part, 0, commit, func(entry *raftpb.Entry) error {
				if len(h.decodeSplits([]*raftpb.Entry{entry})) > 0 {
					replicas[i].SplitIndex = max(replicas[i].SplitIndex, entry.GetIndex())
				}
				return nil
			}); err != nil {
				return nil, classifyFailure(err)
			}
		}
	}
	return replicas, nil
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

// mayHaveForgottenVoters reports whether the replica has a log but no membership, while a required peer has not answered.
// That peer may be a voter that knows a later term, so the replica acknowledges no append. It still takes a snapshot,
// whose membership lets isSuspended decide.
func (g *Group) mayHaveForgottenVoters() bool {
	return g.stateMachine == nil && g.recovered.lastIndex > 0 && g.host.peerCheck.state.Load().hasUnansweredPeer
}

// lacksDataForEntries reports whether the replica has a log but no state machine, and the append m has an uncommitted split or membership
// change. Other nodes delete data after such a commit, because its quorum keeps a copy. The replica therefore needs a snapshot first.
func (g *Group) lacksDataForEntries(m *message) bool {
	return g.stateMachine == nil && g.recovered.lastIndex > 0 && slices.ContainsFunc(m.entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() > m.commit &&
			(entry.GetType() != raftpb.EntryNormal || g.host.config.DecodeSplit != nil && len(g.host.decodeSplits([]*raftpb.Entry{entry})) > 0)
	})
}

// GetLastIndex returns the end of the log of groupID, including lost entries, or 0. It may be called after Close.
func (h *Host) GetLastIndex(groupID uint64) uint64 {
	return indexLogEnds(h.listLogEnds())[groupID].GetIndex()
}
