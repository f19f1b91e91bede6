package multiraft

import (
	"cmp"
	"errors"

	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A group that has lost its majority for good is never repaired. The application inspects the surviving logs, retires every replica,
// and creates a new group from the data of the best one. No term, vote or fence of the old group then matters.

// StoredLog is the log of one group. It is valid only during the call that receives it.
type StoredLog struct {
	Summary      *pb.LogSummary
	Commit       uint64
	LastEntry    *pb.EntryId
	StateMachine StateMachine // Nil unless the replica is running and initialized.

	log *wal.GroupLog
}

func newStoredLog(log *wal.GroupLog, stateMachine StateMachine) StoredLog {
	stored := StoredLog{
		Summary:   &pb.LogSummary{RangeId: log.GetID(), ReplicaId: log.GetReplicaID(), Tombstone: log.GetTombstone()},
		LastEntry: &pb.EntryId{}, StateMachine: stateMachine, log: log,
	}
	_, _, stored.Commit = log.GetHardState()
	stored.LastEntry.Term, stored.LastEntry.Index = log.GetEnd()
	if detached := log.GetDetachedLog(); detached != nil && detached.IsMoreRecent(log.GetEnd()) {
		stored.Summary.LostEntry = &pb.EntryId{}
		stored.Summary.LostEntry.Term, stored.Summary.LostEntry.Index = detached.GetEnd()
	}
	return stored
}

// ReplayAfter passes every entry after applied, committed or not, to applier. It passes none if the log does not contain applied.
func (l StoredLog) ReplayAfter(applied *pb.EntryId, applier EntryApplier) error {
	if l.log == nil {
		return nil
	}
	if term, err := l.log.Term(applied.Index); err != nil || term != applied.Term {
		return nil //nolint:nilerr // The state machine is ahead of the log, or its data is gone.
	}
	return replayEntries(l.log, applied.Index, l.LastEntry.Index, applier)
}

// VisitLogs calls visit for each replica, on its event loop, and for each tombstone without a replica. The host has started.
func (h *Host) VisitLogs(visit func(StoredLog) error) error {
	var visitError error
	isVisited := map[uint64]bool{}
	if err := h.visitGroups(func(g *Group) {
		g.handleReady()
		isVisited[g.id], visitError = true, cmp.Or(visitError, visit(newStoredLog(g.log, g.stateMachine)))
	}); err != nil {
		return err
	}
	var summaries []*pb.LogSummary
	h.groupMutex.RLock()
	for groupID, tombstone := range h.tombstones {
		if !isVisited[groupID] {
			summaries = append(summaries, &pb.LogSummary{RangeId: groupID, Tombstone: tombstone})
		}
	}
	h.groupMutex.RUnlock()
	for _, summary := range summaries {
		visitError = cmp.Or(visitError, visit(StoredLog{Summary: summary}))
	}
	return visitError
}

// VisitClosedLogs is VisitLogs for a log that no host has open.
func VisitClosedLogs(config wal.Config, visit func(StoredLog) error) error {
	log, err := wal.Open(config)
	if err != nil {
		return err
	}
	for _, groupID := range log.ListGroups() {
		err = cmp.Or(err, visit(newStoredLog(log.GetGroup(groupID), nil)))
	}
	return errors.Join(err, log.Close())
}

// RetireGroup ends the replica of groupID, if there is one. On the event loop, it calls check, stops the replica, and calls moveData. It
// then flushes the application and writes the tombstone, without StateMachine.Destroy. It calls neither function for a replica without
// a state machine.
//
// After an error of check, nothing has changed. An error of moveData stops the host.
func (h *Host) RetireGroup(groupID uint64, check, moveData func(StoredLog) error) error {
	g := h.findRegisteredGroup(groupID)
	if g == nil {
		return nil
	}
	isStopped, err := callOnLoop(h.ctx, g.loop, func() (bool, error) {
		if g.openReplica(); g.isRemoved { // An ordinary removal is in progress.
			return false, nil
		}
		if g.stateMachine == nil {
			g.stopReplica()
			return true, nil
		}
		for g.appendDetachedEntries() {
		}
		return g.transferData(check, g.stopReplica, moveData)
	})
	if !isStopped {
		return err
	}
	if err := h.flushApplication(); err != nil {
		return err
	}
	_, err = callOnLoop(h.ctx, g.loop, func() (struct{}, error) {
		g.stateMachine = nil
		g.setMembership(nil)
		g.writeTombstone()
		return struct{}{}, nil
	})
	return err
}

// DetachStateMachine is RetireGroup for a member of a live group, which keeps its id, its log, its term and its vote. It continues as an
// uninitialized replica until a snapshot arrives.
func (h *Host) DetachStateMachine(groupID uint64, check, moveData func(StoredLog) error) error {
	g := h.findRegisteredGroup(groupID)
	if g == nil {
		return nil
	}
	isDetached, err := callOnLoop(h.ctx, g.loop, func() (bool, error) {
		if g.openReplica(); g.isRemoved || g.stateMachine == nil {
			return false, nil
		}
		for g.appendDetachedEntries() {
		}
		g.handleReady() // restartRaft requires it.
		return g.transferData(check, g.detachStateMachine, moveData)
	})
	if !isDetached {
		return err
	}
	return h.flushApplication()
}

func (h *Host) findRegisteredGroup(groupID uint64) *Group {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	return h.groups[groupID]
}

// transferData calls check, stopApplying and moveData, and reports whether all have succeeded. The replica is initialized.
func (g *Group) transferData(check func(StoredLog) error, stopApplying func(), moveData func(StoredLog) error) (bool, error) {
	stored := newStoredLog(g.log, g.stateMachine)
	if err := check(stored); err != nil {
		return false, err
	}
	stopApplying()
	err := moveData(stored)
	return g.checkError(err), err
}

// detachStateMachine reverses attachStateMachine.
func (g *Group) detachStateMachine() {
	g.stateMachine, g.appliedIndex, g.appliedTerm, g.checkpointIndex = nil, 0, 0, 0
	g.setMembership(nil)
	g.restartRaft()
	g.host.groupMutex.Lock()
	defer g.host.groupMutex.Unlock()
	g.isClaimed = false
}
