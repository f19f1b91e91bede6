package store

import (
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// incomingSnapshot stages a range while its span is claimed.
type incomingSnapshot struct {
	*mvcc.SnapshotSink
	store      *store
	descriptor *pb.RangeDescriptor
	charge     *snapshotCharge // Nil unless the disk was full at the admission.

	initialAvailableBytes uint64 // At the admission, or 0 if the disk was full or the snapshot is required.

	isSampled    bool // The transfer holds spaceBudget.sampler.
	awaitsSample bool // Its admission depends on its first chunk of records.
	isInstalled  bool
}

// ReceiveSnapshot implements multiraft.Application. It refuses a snapshot that overlaps another local range, which
// then either has a split to apply or is about to be removed.
func (s *store) ReceiveSnapshot(groupID uint64, checkpoint multiraft.Checkpoint, header []byte) (multiraft.SnapshotSink, error) {
	if err := s.checkSnapshotIndex(groupID, checkpoint.Index); err != nil {
		return nil, err
	}
	sink, err := s.engine.ReceiveSnapshot(header)
	if err != nil {
		return nil, err
	}
	descriptor := sink.GetState().GetRange()
	if descriptor.GetRangeId() != groupID {
		sink.Close()
		return nil, fmt.Errorf("snapshot for range_id=%d describes range_id=%d", groupID, descriptor.GetRangeId())
	}
	if conflicting := s.replicas.claimSpan(descriptor); conflicting != nil {
		sink.Close()
		s.excluded.recordReplacement(descriptor)
		// An idle replica that missed its removal would otherwise block this one until its periodic audit.
		if view := s.replicas.findSameRange(conflicting); view != nil {
			view.group.RequestAudit()
		}
		return nil, fmt.Errorf("snapshot of range_id=%d overlaps range_id=%d on node_id=%d",
			groupID, conflicting.RangeId, s.nodeID)
	}
	return &incomingSnapshot{SnapshotSink: sink, store: s, descriptor: descriptor}, nil
}

// WriteChunk implements multiraft.SnapshotSink.
func (i *incomingSnapshot) WriteChunk(chunk []byte) error {
	if err := i.store.stagingSlots.Acquire(i.store.ctx, 1); err != nil {
		return err
	}
	defer i.store.stagingSlots.Release(1)
	if err := i.admitSample(chunk); err != nil {
		return err
	}
	if err := i.SnapshotSink.WriteChunk(chunk); err != nil {
		return i.recordTransferError(err)
	}
	return i.chargeStagedTables()
}

// Finish implements multiraft.SnapshotSink.
func (i *incomingSnapshot) Finish() error {
	var replaced *mvcc.Range
	if view := i.store.replicas.findSameRange(i.descriptor); view != nil {
		replaced = view.columns
	}
	if err := i.SnapshotSink.Finish(replaced); err != nil {
		return i.recordTransferError(err)
	}
	return i.chargeStagedTables()
}

// Install implements multiraft.SnapshotSink.
func (i *incomingSnapshot) Install(group *multiraft.Group) (multiraft.StateMachine, error) {
	var replaced *mvcc.Range
	if view := i.store.replicas.findSameRange(i.descriptor); view != nil {
		view.stopServing()
		replaced = view.columns
	}
	columns, err := i.SnapshotSink.Install(replaced)
	if err != nil {
		return nil, err
	}
	i.isInstalled = true
	if i.charge != nil {
		i.store.budget.spentSize.Add(i.charge.excessSize)
	}
	installed := i.store.newReplica(columns)
	installed.group = group
	return installed, i.store.replicas.update(func() error {
		i.store.replicas.putReplica(installed)
		return nil
	})
}

// Close implements multiraft.SnapshotSink.
func (i *incomingSnapshot) Close() {
	i.SnapshotSink.Close()
	if i.charge != nil {
		i.store.budget.stagedSize.Add(-i.charge.excessSize)
		i.charge = nil
	}
	if i.isSampled {
		i.store.budget.sampler.finishTransfer(i.isInstalled)
		i.isSampled = false
	}
	i.store.replicas.releaseSpan(i.descriptor)
}

// createFirstRange creates the local replica of a new cluster's only range, unless the store has any part of it.
func (s *store) createFirstRange(descriptor *pb.RangeDescriptor) error {
	if s.replicas.claimSpan(descriptor) != nil {
		return nil
	}
	defer s.replicas.releaseSpan(descriptor)
	if len(s.replicas.listReplicas()) > 0 || s.engine.HasQuarantine() {
		return nil
	}
	return s.createEmptyRange(descriptor)
}

// createEmptyRange durably creates the local replica of descriptor, whose span the caller has claimed.
func (s *store) createEmptyRange(descriptor *pb.RangeDescriptor) error {
	columns, err := s.engine.CreateRange(newInitialState(descriptor))
	if err != nil {
		return err
	}
	if err := s.engine.Flush(); err != nil {
		return err
	}
	campaign := descriptor.Membership.Voters[0] == kv.FindReplica(descriptor.Membership, s.nodeID)
	return s.replicas.update(func() error { return s.addReplicas([]*mvcc.Range{columns}, campaign) })
}

func newInitialState(descriptor *pb.RangeDescriptor) *pb.RangeState {
	return &pb.RangeState{Range: descriptor, AppliedIndex: multiraft.InitialIndex, AppliedTerm: multiraft.InitialTerm}
}
