package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// DiskState says how much of its space a node has left. Nodes exchange it in their heartbeats.
type DiskState uint32

// The states are in ascending order of severity.
const (
	DiskAvailable DiskState = iota
	// DiskLow means that the node is about to be full. Only the previous release, which discards no lagging replica, reports it.
	DiskLow
	// DiskFull means that the node is within its reserve. It keeps its log short.
	DiskFull
	// DiskCritical means that half of the reserve is gone. The node gets entries only from the groups that have no quorum
	// of nodes in a better state.
	DiskCritical
	// DiskExhausted means that the node needs the rest of its reserve to free space. It also avoids leadership.
	DiskExhausted
)

// fullDiskSegmentCount is the log size of a node with a full disk, in segments. The log then continues in recycled ones.
const fullDiskSegmentCount = 2

// sparedHeartbeatTicks spaces the heartbeats to a spared follower, because each answer makes Raft read entries for it.
const sparedHeartbeatTicks = 20

// sparedSnapshotTicks spaces the snapshots that replace the entries of a spared follower.
const sparedSnapshotTicks = 50

// announcementTicks suffice for the leaders to learn that a disk is exhausted.
const announcementTicks = 3

func (h *Host) getDiskState() DiskState {
	if h.config.GetDiskState == nil {
		return DiskAvailable
	}
	return h.config.GetDiskState()
}

func (p *peer) getDiskState() DiskState { return DiskState(p.diskState.Load()) }

// getMaxLogSize returns the size above which the log is truncated.
func (h *Host) getMaxLogSize() int64 {
	if h.getDiskState() < DiskFull {
		return h.config.MaxLogSize
	}
	return min(h.config.MaxLogSize, fullDiskSegmentCount*h.config.LogSegmentSize)
}

// GetDiskState returns the worst state among the voters that a commit needs, but never DiskLow or DiskCritical.
// A low disk cannot stand
// in for a full one: of equal disks, the first full one would be left behind for a few more writes. A voter that is
// unreachable or takes no entries can stand in for a full one, but not for an exhausted one.
func (g *Group) GetDiskState() DiskState {
	voters := g.view.Load().voters
	if voters.isUnknown() {
		return DiskAvailable
	}
	var lowMask, fullMask, exhaustedMask, unreachableMask uint64
	for i, p := range voters.peers {
		var state DiskState
		if p == nil {
			state = g.host.getDiskState()
		} else if state = p.getDiskState(); !p.isReachable() {
			unreachableMask |= 1 << i
		}
		if state >= DiskLow {
			lowMask |= 1 << i
		}
		if state >= DiskFull {
			fullMask |= 1 << i
		}
		if state >= DiskExhausted {
			exhaustedMask |= 1 << i
		}
	}
	switch {
	case exhaustedMask&^unreachableMask != 0 && !voters.hasQuorum(^(exhaustedMask | unreachableMask | g.blockedVoterMask.Load())):
		return DiskExhausted
	case fullMask != 0 && !voters.hasQuorum(^lowMask):
		return DiskFull
	}
	return DiskAvailable
}

// isSpared reports whether the leader withholds entries from f, whose disk is critical or exhausted, because the other voters can
// commit them.
func (f *follower) isSpared() bool {
	state := f.peer.getDiskState()
	if state < DiskCritical {
		return false
	}
	return f.group.hasFollowerQuorum(f.group.voters, func(other *follower) bool {
		return other.peer.getDiskState() < state && other.acceptsEntries()
	})
}

// isOptional reports whether the other voters can commit entries without f, whatever their disk states.
func (f *follower) isOptional() bool {
	return f.group.hasFollowerQuorum(f.group.voters, func(other *follower) bool { return other != f && other.acceptsEntries() })
}

// acceptsEntries reports whether the leader can expect f to acknowledge an append.
func (f *follower) acceptsEntries() bool {
	return f.isResponsive() && f.peer.getStatus()&peerStalled == 0 && !f.isBlocked()
}

// isBlocked reports whether f needs a snapshot or loses entries.
func (f *follower) isBlocked() bool {
	firstIndex, _ := f.group.log.FirstIndex()
	// A follower has no match index until its first answer in a term.
	canAppend := f.match+1 >= firstIndex || f.match == 0 && !slices.Contains(f.group.listPausedFollowers(), f.replicaID)
	return !canAppend || f.losesEntries(maxStuckSampleCount)
}

// isDueSparedSnapshot reports whether the leader should try a snapshot although its log may have the entries that f lacks.
// A spared follower learns of deletes in no other way. It refuses a snapshot that frees no space.
func (f *follower) isDueSparedSnapshot() bool {
	return f.match < f.group.appliedIndex && f.group.loop.tickCount >= f.snapshotTick+sparedSnapshotTicks && f.isSpared()
}

func sumEntrySizes(entries []*raftpb.Entry) (size int64) {
	for _, entry := range entries {
		size += int64(len(entry.Data))
	}
	return size
}

// admitEntries returns false for entries that exhaust the disk, until their leader knows that: many groups may send a
// backlog at once. Later entries come from leaders that need this replica, and are refused only if they do not fit. A log
// that waits for space could not even record the truncation that would free it. The leader sets m.reject on a backlog
// that its quorum does not need.
func (g *Group) admitEntries(m *message) bool {
	h := g.host
	if h.config.GetDiskState == nil || len(m.entries) == 0 || m.index > max(g.lastIndex, g.receivedIndex) {
		return true // Raft rejects an append that leaves a gap.
	}
	size, isAnnounced := sumEntrySizes(m.entries), h.exhaustedTicks.Load() > announcementTicks
	if !h.config.HasSpace(size, m.commit > m.index, m.reject) || !isAnnounced && h.getDiskState() == DiskExhausted {
		return false
	}
	h.config.SpendSpace(size)
	return isAnnounced || h.getDiskState() != DiskExhausted
}
