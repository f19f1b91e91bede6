package multiraft

import (
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recoveredLog is the state of a replica's log when the host was opened.
type recoveredLog struct{ firstIndex, lastIndex, term, vote uint64 }

// recoverGroups registers each replica of the log as uninitialized. AddGroup supplies the state machines.
func (h *Host) recoverGroups() {
	for _, groupID := range h.log.ListGroups() {
		log := h.log.GetGroup(groupID)
		if tombstone := log.GetTombstone(); tombstone != 0 {
			h.tombstones[groupID] = tombstone
		}
		if replicaID := log.GetReplicaID(); replicaID != 0 {
			g := h.newGroup(groupID, replicaID)
			g.recovered.firstIndex, _ = log.FirstIndex()
			g.recovered.lastIndex, _ = log.LastIndex()
			g.recovered.term, g.recovered.vote, _ = log.GetHardState()
			g.isReplaying.Store(g.recovered.lastIndex >= g.recovered.firstIndex || g.recovered.vote == replicaID)
			h.groups[groupID] = g
			g.loop.postTask(g.openReplica)
		}
	}
}

// AddGroup attaches stateMachine, whose data is at checkpoint, to groupID. Call it for each stored replica before
// Start, and for a bootstrap or a split afterwards; it does not block, so ApplyCommands may call it. The term, vote
// and log that the group already has are kept. If campaign is true, the replica starts an election at once.
// ErrReplicaRemoved means that the caller must delete the data. ErrGroupExists means that an earlier call or a snapshot
// has initialized the replica.
func (h *Host) AddGroup(
	groupID uint64, checkpoint Checkpoint, stateMachine StateMachine, campaign bool,
) (*Group, error) {
	replicaID := kv.FindReplica(checkpoint.Membership, h.config.NodeID)
	h.groupMutex.Lock()
	defer h.groupMutex.Unlock()
	g := h.groups[groupID]
	switch {
	case replicaID <= h.tombstones[groupID], g != nil && replicaID < g.replicaID:
		return nil, ErrReplicaRemoved
	case g != nil && g.isClaimed:
		return nil, ErrGroupExists
	case g == nil || replicaID > g.replicaID:
		g = h.newGroup(groupID, replicaID)
	case g.recovered.firstIndex > checkpoint.Index+1:
		return nil, fmt.Errorf("%w: group_id=%d has checkpoint_index=%d, but its log starts at first_index=%d",
			ErrStaleDisk, groupID, checkpoint.Index, g.recovered.firstIndex)
	}
	if err := validateMembership(checkpoint.Membership); err != nil {
		return nil, err
	}
	g.isClaimed, h.groups[groupID] = true, g
	h.addedGroupCount.Add(1)
	g.mayBeForgottenSplit.Store(h.isStarted.Load())
	if !h.isStarted.Load() {
		h.startupCheckpoints[groupID] = checkpoint
	}
	g.loop.postTask(func() {
		g.openReplica()
		if g.isRemoved {
			g.loop.runAfterSync(func() { g.checkError(stateMachine.Destroy()) })
			return
		}
		g.attachStateMachine(checkpoint, stateMachine)
		if campaign || len(g.voters.replicaIDs) == 1 {
			g.startCampaign()
		}
	})
	return g, nil
}

// registerReplica returns the replica with the given id, creating it if the group has none. It returns nil if a
// tombstone covers the id or the group has another replica.
func (h *Host) registerReplica(groupID uint64, replicaID kv.ReplicaID) *Group {
	h.groupMutex.Lock()
	defer h.groupMutex.Unlock()
	g := h.groups[groupID]
	if replicaID <= h.tombstones[groupID] || g != nil && g.replicaID != replicaID {
		return nil
	}
	if g == nil {
		g = h.newGroup(groupID, replicaID)
		h.groups[groupID] = g
	}
	return g
}

// claimForSnapshot reports whether a snapshot may give g its first state machine. It loses to an earlier AddGroup.
func (h *Host) claimForSnapshot(g *Group) bool {
	h.groupMutex.Lock()
	defer h.groupMutex.Unlock()
	if g.isClaimed || h.groups[g.id] != g {
		return false
	}
	g.isClaimed = true
	return true
}

// findReplica returns the running replica with the given id, or nil. If mayCreate is true, a new id yields an
// uninitialized replica, and proves that the replica with a lower id was removed.
func (l *loop) findReplica(groupID uint64, replicaID kv.ReplicaID, mayCreate bool) *Group {
	g := l.groups[groupID]
	if g != nil && g.replicaID == replicaID && !g.isRemoved {
		return g
	}
	if !mayCreate || g != nil && g.replicaID >= replicaID {
		return nil
	}
	if g != nil {
		g.removeAfterApply()
	}
	if g = l.host.registerReplica(groupID, replicaID); g != nil {
		g.openReplica()
	}
	return g
}

// RemoveIfExcluded requests the removal of the replica if membership, a committed one, is newer than its own and excludes it.
func (g *Group) RemoveIfExcluded(membership *pb.Membership) {
	if isRemovedFrom(membership, g.replicaID) {
		g.loop.postTask(g.removeAfterApply)
	}
}

// hasUnappliedCommits reports whether the log holds committed entries that the state machine is going to apply.
func (g *Group) hasUnappliedCommits() bool {
	return g.stateMachine != nil && !g.isExcluded && g.appliedIndex < g.commit
}

// removeAfterApply is requestRemoval for a replica that another node reports as removed. Its committed entries are applied
// first: one may create a group, whose quorum counts on this node to hold the data. During recovery, an uninitialized
// replica may be such a group, with such entries of its own; it stays, and its next query repeats the report.
func (g *Group) removeAfterApply() {
	if g.prepareRemoval() {
		g.requestRemoval()
	}
}

// prepareRemoval reports whether the log has no further use. Otherwise a later turn or report repeats removeAfterApply.
func (g *Group) prepareRemoval() bool {
	if g.isRemoved || g.stateMachine == nil && g.recovered != (recoveredLog{}) && !g.host.isRecovered.Load() {
		return false
	}
	if g.stateMachine != nil {
		g.handleReady() // The messages of this turn may have changed the log.
	}
	g.isRemovalPending = g.hasUnappliedCommits() || g.checkSplitsResolved(nil) != nil
	return !g.isRemovalPending
}

// requestRemoval removes an excluded replica, unless the application decides when its data is no longer needed.
func (g *Group) requestRemoval() {
	if g.stateMachine == nil || g.host.config.RequestRemoval == nil {
		g.removeReplica()
		return
	}
	g.isRetained = true
	g.host.config.RequestRemoval(g.stateMachine)
}

// CompleteRemoval destroys a replica that Config.RequestRemoval has received. If the replica has entries to apply first, it repeats that
// request afterwards.
func (g *Group) CompleteRemoval() {
	g.loop.postTask(func() {
		if g.isRetained && g.prepareRemoval() {
			g.removeReplica()
		}
	})
}

// awaitRecovery sets isRecovered once every replica has applied the recovered entries that it knows to be committed.
// The second clean pass sees the groups that were being added during the first.
func (h *Host) awaitRecovery() {
	cleanPassCount := 0
	_ = h.pollUntil(h.ctx, pollInterval, func() (bool, error) {
		addedGroupCount, isReplaying := h.addedGroupCount.Load(), false
		err := h.visitGroups(func(g *Group) {
			isReplaying = isReplaying || g.hasUnappliedCommits() && (g.appliedIndex < g.recovered.lastIndex || g.isRestoring.Load())
		})
		if cleanPassCount++; err != nil || isReplaying || h.addedGroupCount.Load() != addedGroupCount {
			cleanPassCount = 0
		}
		h.isRecovered.Store(cleanPassCount == 2)
		return cleanPassCount == 2, err
	})
}

// removeReplica stops the replica, writes its tombstone and then destroys its data.
func (g *Group) removeReplica() {
	if g.isRemoved {
		return
	}
	g.stopReplica()
	g.setMembership(nil)
	if !g.hasAddedGroups {
		g.writeTombstone()
		return
	}
	// The log may hold the only durable trace of a group that one of its entries created.
	g.host.startGoroutine(func() {
		if g.host.flushApplication() == nil {
			g.loop.postTask(g.writeTombstone)
		}
	})
}

func (g *Group) writeTombstone() {
	h := g.host
	g.log.Remove(g.replicaID)
	g.releaseDetachedLog()
	delete(g.loop.groups, g.id)
	h.groupMutex.Lock()
	h.tombstones[g.id] = max(h.tombstones[g.id], g.replicaID)
	if h.groups[g.id] == g {
		delete(h.groups, g.id)
	}
	h.groupMutex.Unlock()
	h.logger.Info("removed replica", "group_id", g.id, "replica_id", g.replicaID)
	if g.stateMachine != nil {
		g.loop.runAfterSync(func() { g.checkError(g.stateMachine.Destroy()) })
	}
}
