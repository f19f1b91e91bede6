package store

import (
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// replicaInspection computes the descriptors that the store's replicas would have after applying their whole logs.
type replicaInspection struct {
	response *pb.InspectStoreResponse
	logs     map[kv.RangeID]*inspectedLog
}

// inspectedLog holds the unapplied entries of one log that change descriptors. It implements multiraft.EntryApplier.
type inspectedLog struct {
	summary                  *pb.LogSummary
	state                    *pb.RangeState // Nil if the replica is uninitialized.
	completeTS, lastCommitTS kv.Timestamp
	commit                   uint64
	lastEntry                *pb.EntryId // Of those that follow state, or the initial state of a new range.
	changes                  []descriptorChange
}

// descriptorChange is a membership change if membership is set, a split if split is, and otherwise a barrier.
type descriptorChange struct {
	index, version uint64
	membership     *pb.Membership
	split          *pb.SplitCommand
}

func newReplicaInspection(response *pb.InspectStoreResponse) *replicaInspection {
	return &replicaInspection{response: response, logs: map[kv.RangeID]*inspectedLog{}}
}

// addLog takes nil for state and columns if the replica is uninitialized. Nothing may be applied to columns during the call.
func (i *replicaInspection) addLog(stored multiraft.StoredLog, state *pb.RangeState, columns *mvcc.Range) (err error) {
	log := &inspectedLog{summary: stored.Summary, state: state, commit: stored.Commit}
	log.lastEntry = &pb.EntryId{Term: multiraft.InitialTerm, Index: multiraft.InitialIndex}
	if state != nil {
		log.lastEntry = &pb.EntryId{Term: state.AppliedTerm, Index: state.AppliedIndex}
		if log.completeTS, err = columns.GetCompleteTS(); err != nil {
			return err
		}
		log.lastCommitTS = columns.GetHighestCommitTS()
	}
	i.logs[stored.Summary.RangeId], i.response.Logs = log, append(i.response.Logs, stored.Summary)
	return stored.ReplayAfter(log.lastEntry, log)
}

func (l *inspectedLog) ApplyMembership(index, term uint64, membership *pb.Membership) error {
	l.lastEntry, l.changes = &pb.EntryId{Term: term, Index: index}, append(l.changes, descriptorChange{index: index, membership: membership})
	return nil
}

func (l *inspectedLog) ApplyCommands(index, term uint64, commands []multiraft.Command) error {
	l.lastEntry = &pb.EntryId{Term: term, Index: index}
	for _, command := range commands {
		switch kind, version, payload, _ := decodeCommand(command.Data); kind {
		case commandBarrier:
			l.changes = append(l.changes, descriptorChange{index: index, version: version})
		case commandSplit:
			split := &pb.SplitCommand{}
			if err := split.UnmarshalVT(payload); err != nil {
				return err
			}
			l.changes = append(l.changes, descriptorChange{index: index, version: version, split: split})
		}
	}
	return nil
}

// listReplicas fills response.Replicas. Parents precede the ranges that their splits create.
func (i *replicaInspection) listReplicas() {
	for _, rangeID := range slices.Sorted(maps.Keys(i.logs)) {
		if log := i.logs[rangeID]; log.state != nil {
			i.addReplica(log, &pb.ReplicaSummary{
				FinalRange: log.state.Range, CommittedRange: log.state.Range, IsCommitted: true, CompleteTs: log.completeTS, LastCommitTs: log.lastCommitTS,
			})
		}
	}
}

// addReplica applies the changes of log to summary, as multiraft.Host.RetireGroup would, and adds it with its descendants.
func (i *replicaInspection) addReplica(log *inspectedLog, summary *pb.ReplicaSummary) {
	summary.ReplicaId, summary.LastEntry = kv.FindReplica(summary.FinalRange.Membership, i.response.Store.NodeId), log.lastEntry
	if summary.ReplicaId <= log.summary.GetTombstone() || summary.ReplicaId < log.summary.GetReplicaId() {
		return // The next start deletes the data.
	}
	i.response.Replicas = append(i.response.Replicas, summary)
	for _, change := range log.changes {
		if change.membership == nil && change.version != summary.FinalRange.Version {
			continue
		}
		isCommitted := summary.IsCommitted && change.index <= log.commit
		next, children := summary.FinalRange.CloneVT(), []*pb.RangeDescriptor(nil)
		switch {
		case change.split != nil:
			next, children = splitDescriptor(next, change.split)
		case change.membership == nil:
			next.Version++
		default:
			next.Membership = change.membership
		}
		if isCommitted {
			summary.CommittedRange = next
		}
		if slices.Contains(kv.ListReplicas(next.Membership), summary.ReplicaId) {
			summary.FinalRange = next
		}
		for _, child := range children {
			i.addChild(summary, child, isCommitted)
		}
	}
}

func (i *replicaInspection) addChild(parent *pb.ReplicaSummary, descriptor *pb.RangeDescriptor, isCommitted bool) {
	log := i.logs[descriptor.RangeId]
	if log == nil {
		log = &inspectedLog{lastEntry: &pb.EntryId{Term: multiraft.InitialTerm, Index: multiraft.InitialIndex}}
	} else if log.state != nil { // The split was applied during the inspection.
		return
	}
	child := &pb.ReplicaSummary{
		FinalRange: descriptor, CommittedRange: parent.CommittedRange, ParentRangeId: parent.FinalRange.RangeId, CompleteTs: parent.CompleteTs,
		LastCommitTs: parent.LastCommitTs,
		IsCommitted:  isCommitted || log.summary != nil, // Only a group that exists sends messages.
	}
	if child.IsCommitted {
		child.CommittedRange = descriptor
	}
	i.addReplica(log, child)
}
