package meta

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A member on a full disk cannot store a state above the size of its padded file. It then truncates its log no more, and soon
// acknowledges no entry. Holds are the only part of the state that clients can grow, so the leader rejects new ones before a quorum is
// in that position.

// holdCapacityPercent leaves the rest of a state file to the records that the leader cannot reject, such as fences.
const holdCapacityPercent = 75

// stateCapacities is safe for concurrent use.
type stateCapacities struct {
	byNodeID    sync.Map     // The last state_capacity of each member.
	pendingSize atomic.Int64 // An upper bound on what the changes of holds in flight add to the state.
}

// checkDiskSpace updates isDiskFull and the local capacity. No request reads the disk for either, because it may hang.
func (m *member) checkDiskSpace() {
	_, isDiskFull := m.server.directory.CheckSpace()
	m.isDiskFull.Store(isDiskFull)
	var capacity uint64
	if isDiskFull { // The files never shrink.
		capacity = max(m.capacities.getCapacity(m.nodeID), uint64(m.server.directory.GetOverwriteCapacity(stateFileName)))
	}
	m.capacities.byNodeID.Store(m.nodeID, capacity)
	// A disk below its reserve may still have space, which only a write shows.
	if capacity > 0 && uint64(getReservedSize(m.machine.getState().SizeVT())) > capacity {
		m.host.RequestCheckpoint()
	}
}

// getCapacity returns the last state_capacity of the member nodeID, or 0.
func (c *stateCapacities) getCapacity(nodeID kv.NodeID) uint64 {
	stored, _ := c.byNodeID.Load(nodeID)
	capacity, _ := stored.(uint64)
	return capacity
}

// proposeHoldChange rejects a change that adds a name for which no quorum has space.
func (l *leader) proposeHoldChange(ctx context.Context, change *pb.HoldChange) error {
	if l.getState().IsGrownBy(change) {
		addedSize := int64(2 * change.SizeVT())
		defer l.capacities.pendingSize.Add(-addedSize)
		if !l.hasQuorumWithSpace(l.capacities.pendingSize.Add(addedSize)) {
			return kv.NewError(pb.Code_CODE_DISK_FULL, "too few meta members have disk space for the new hold name %.64q: free space on "+
				"the members that `perkv status` lists as full", change.Name)
		}
	}
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_ChangeHold{ChangeHold: change}})
}

// listFullMembers returns the members on full disks that cannot store addedSize more bytes of holds.
func (l *leader) listFullMembers(addedSize int64) (nodeIDs []kv.NodeID) {
	current := l.getState()
	for record := range current.ListMembers() {
		capacity := l.capacities.getCapacity(record.NodeId)
		if capacity > 0 && uint64(int64(current.SizeVT())+addedSize) > capacity*holdCapacityPercent/100 {
			nodeIDs = append(nodeIDs, record.NodeId)
		}
	}
	return nodeIDs
}

// hasQuorumWithSpace reports whether the leader and a quorum can store addedSize more bytes of holds.
func (l *leader) hasQuorumWithSpace(addedSize int64) bool {
	fullIDs := l.listFullMembers(addedSize)
	if len(fullIDs) == 0 {
		return true
	}
	unusableIDs := slices.Concat(fullIDs, l.listLaggingMembers())
	return !slices.Contains(fullIDs, l.nodeID) &&
		hasVoterQuorum(l.getState().Membership, func(nodeID kv.NodeID) bool { return !slices.Contains(unusableIDs, nodeID) })
}
