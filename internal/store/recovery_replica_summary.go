package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A recovery applies every write of a log that is not proven void, but only the committed changes of its descriptor. An uncommitted split may have been replaced
// by another one with the same version, and a directory or a cache that saw its descriptors would reject the real ones for good.

// inspectedLog holds the unapplied entries of one log that change its descriptor. It implements multiraft.EntryApplier.
type inspectedLog struct {
	summary       *pb.LogSummary
	state         *pb.RangeState // Nil if the replica is uninitialized.
	commit        uint64
	lastEntry     *pb.EntryId // Of those that follow getAppliedEntry.
	changes       []descriptorChange
	replacedIndex uint64 // RebuiltRange.replaced_index.

	completeTS, lastCommitTS kv.Timestamp
	hasRejectedSnapshot      bool
}

// descriptorChange is a membership change if membership is set, a split if split is, and otherwise a barrier.
type descriptorChange struct {
	index, version uint64
	membership     *pb.Membership
	split          *pb.SplitCommand
}

// readInspectedLog takes a nil state if the replica is uninitialized.
func readInspectedLog(stored multiraft.StoredLog, state *pb.RangeState) (*inspectedLog, error) {
	log := &inspectedLog{summary: stored.Summary, state: state, commit: stored.Commit}
	log.lastEntry = log.getAppliedEntry()
	return log, stored.ReplayAfter(log.lastEntry, log)
}

// getAppliedEntry returns, for an uninitialized replica, the position at which a split would create it.
func (l *inspectedLog) getAppliedEntry() *pb.EntryId {
	if l.state == nil {
		return &pb.EntryId{Term: multiraft.InitialTerm, Index: multiraft.InitialIndex}
	}
	return &pb.EntryId{Term: l.state.AppliedTerm, Index: l.state.AppliedIndex}
}

func (l *inspectedLog) ApplyMembership(index, term uint64, membership *pb.Membership) error {
	l.lastEntry, l.changes = &pb.EntryId{Term: term, Index: index}, append(l.changes, descriptorChange{index: index, membership: membership})
	return nil
}

func (l *inspectedLog) ApplyCommands(index, term uint64, commands []multiraft.Command) error {
	l.lastEntry = &pb.EntryId{Term: term, Index: index}
	for _, command := range commands {
		change, isChange, err := decodeDescriptorChange(index, command.Data)
		if err != nil {
			return err
		} else if isChange {
			l.changes = append(l.changes, change)
		}
	}
	return nil
}

func decodeDescriptorChange(index uint64, command []byte) (change descriptorChange, isChange bool, err error) {
	kind, version, payload, _ := decodeCommand(command)
	if change = (descriptorChange{index: index, version: version}); kind == commandSplit {
		change.split = &pb.SplitCommand{}
		err = change.split.UnmarshalVT(payload)
	}
	return change, kind == commandSplit || kind == commandBarrier, err
}

// getVersionIncrement is for a split or a barrier.
func (c descriptorChange) getVersionIncrement() uint64 { return uint64(max(len(c.split.GetKeys()), 1)) }

// raiseCommitIndex includes each split of whose ranges the store has seen one, because only a range that exists sends messages.
func (l *inspectedLog) raiseCommitIndex(hasSeenRange func(kv.RangeID) bool) {
	for _, change := range l.changes {
		if slices.ContainsFunc(change.split.GetRangeIds(), hasSeenRange) {
			l.commit = max(l.commit, change.index)
		}
	}
}

// applyCommittedChanges returns what the committed entries make of descriptor, and the ranges that they split off.
func (l *inspectedLog) applyCommittedChanges(descriptor *pb.RangeDescriptor) (_ *pb.RangeDescriptor, children []*pb.RangeDescriptor) {
	for _, change := range l.changes {
		if change.index > l.commit || change.membership == nil && change.version != descriptor.Version {
			continue
		}
		switch descriptor = descriptor.CloneVT(); {
		case change.membership != nil:
			descriptor.Membership = change.membership
		case change.split != nil:
			left, right := splitDescriptor(descriptor, change.split)
			descriptor, children = left, append(children, right...)
		default:
			descriptor.Version += change.getVersionIncrement()
		}
	}
	return descriptor, children
}

// retiredApplier passes the log of a retired replica to target, without the void entries and the uncommitted changes of its descriptor.
type retiredApplier struct {
	target        multiraft.EntryApplier
	nodeID        kv.NodeID
	commit        uint64
	replacedIndex uint64
	// logVersion is the version at which commands take effect, and targetVersion the one that target has.
	logVersion, targetVersion uint64
}

func newRetiredApplier(target multiraft.EntryApplier, log *inspectedLog, nodeID kv.NodeID) *retiredApplier {
	version := log.state.Range.Version
	return &retiredApplier{target: target, nodeID: nodeID, commit: log.commit, replacedIndex: log.replacedIndex, logVersion: version, targetVersion: version}
}

// ApplyMembership also omits the replica's own removal, after which a split would delete the data of its new ranges.
func (a *retiredApplier) ApplyMembership(index, term uint64, membership *pb.Membership) error {
	if index > a.commit || kv.FindReplica(membership, a.nodeID) == 0 {
		return nil
	}
	return a.target.ApplyMembership(index, term, membership)
}

func (a *retiredApplier) ApplyCommands(index, term uint64, commands []multiraft.Command) error {
	if a.replacedIndex != 0 && index >= a.replacedIndex && index > a.commit {
		return nil
	}
	var passed []multiraft.Command
	for _, command := range commands {
		change, isChange, err := decodeDescriptorChange(index, command.Data)
		if err != nil {
			return err
		} else if change.version != a.logVersion {
			continue
		}
		if !isChange || index <= a.commit {
			kind, _, payload, _ := decodeCommand(command.Data)
			passed = append(passed, multiraft.Command{Data: append(binary.AppendUvarint([]byte{kind}, a.targetVersion), payload...)})
		}
		if isChange {
			if a.logVersion += change.getVersionIncrement(); index <= a.commit {
				a.targetVersion = a.logVersion
			}
		}
	}
	return a.target.ApplyCommands(index, term, passed)
}

// replicaInspection collects the logs of a store, and summarizes its replicas.
type replicaInspection struct {
	response *pb.InspectStoreResponse
	logs     map[kv.RangeID]*inspectedLog
}

func newReplicaInspection(response *pb.InspectStoreResponse) *replicaInspection {
	return &replicaInspection{response: response, logs: map[kv.RangeID]*inspectedLog{}}
}

// addLog takes nil for state and columns if the replica is uninitialized. Nothing may be applied to columns during the call.
func (i *replicaInspection) addLog(stored multiraft.StoredLog, state *pb.RangeState, columns *mvcc.Range) error {
	log, err := readInspectedLog(stored, state)
	if err == nil && columns != nil {
		log.completeTS, log.lastCommitTS, err = measureBounds(columns, state.IdleMarkTs)
	}
	if r, isRunning := stored.StateMachine.(*replica); isRunning {
		log.hasRejectedSnapshot = r.hasRejectedSnapshot()
	}
	i.logs[stored.Summary.RangeId], i.response.Logs = log, append(i.response.Logs, stored.Summary)
	return err
}

// listReplicas fills response.Replicas. Parents precede the ranges that their splits create.
func (i *replicaInspection) listReplicas() {
	for _, rangeID := range slices.Sorted(maps.Keys(i.logs)) {
		if log := i.logs[rangeID]; log.state != nil {
			i.addReplica(log, kv.FindReplica(log.state.Range.Membership, i.response.Store.NodeId), &pb.ReplicaSummary{
				Range: log.state.Range, CompleteTs: log.completeTS, LastCommitTs: log.lastCommitTS, HasRejectedSnapshot: log.hasRejectedSnapshot,
			})
		}
	}
}

// addReplica applies log to summary, and adds it with its descendants.
func (i *replicaInspection) addReplica(log *inspectedLog, replicaID kv.ReplicaID, summary *pb.ReplicaSummary) {
	if replicaID <= log.summary.GetTombstone() || replicaID < log.summary.GetReplicaId() {
		return // The store deletes the data when it starts the replica.
	}
	log.raiseCommitIndex(func(rangeID kv.RangeID) bool { return i.logs[rangeID] != nil })
	summary.ReplicaId = replicaID
	descriptor, children := log.applyCommittedChanges(summary.Range)
	summary.Range, summary.LastEntry, i.response.Replicas = descriptor, log.lastEntry, append(i.response.Replicas, summary)
	for _, child := range children {
		childLog := i.logs[child.RangeId]
		if childLog == nil {
			childLog = &inspectedLog{}
			childLog.lastEntry = childLog.getAppliedEntry()
		}
		if childLog.state == nil { // Otherwise the split was applied during the inspection.
			i.addReplica(childLog, replicaID, &pb.ReplicaSummary{
				Range: child, ParentRangeId: descriptor.RangeId, CompleteTs: summary.CompleteTs, LastCommitTs: summary.LastCommitTs,
			})
		}
	}
}
