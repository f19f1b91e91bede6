package store

import (
	"context"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// rangeRebuilder executes the store's part of a recovery plan. One engine batch moves the data of a retired range to its successors,
// so a crash leaves either, and a repeated request continues.
type rangeRebuilder struct {
	store *store
	mutex syncutil.IOMutex // Serializes the requests.
}

func (b *rangeRebuilder) rebuildRanges(_ context.Context, request *pb.RebuildRangesRequest, _ *pb.Empty) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s := b.store
	if epoch := s.epochs.getEpochs().StoreEpoch; request.NodeId != s.nodeID || request.Epoch != epoch || epoch == 0 {
		return kv.NewError(pb.Code_CODE_CONDITION_FAILED, "the store has node_id=%d and epoch=%d: expected node_id=%d and epoch=%d",
			s.nodeID, epoch, request.NodeId, request.Epoch)
	}
	// A split in a retired log adds replicas, which are retired too.
	for isRetiring := true; isRetiring; {
		isRetiring = false
		for _, r := range s.replicas.listReplicas() {
			descriptor := r.view.Load().descriptor
			_, isRetired := slices.BinarySearch(request.RetiredRangeIds, descriptor.RangeId)
			isMember := slices.ContainsFunc(request.Ranges, func(rebuilt *pb.RebuiltRange) bool {
				return rebuilt.IsSourceMember && rebuilt.SourceRangeId == descriptor.RangeId && kv.HasOverlap(rebuilt.Range, descriptor)
			})
			if isRetired || isMember || kv.FindReplica(descriptor.Membership, s.nodeID) == request.ExcludedReplicaIds[descriptor.RangeId] {
				if err := b.retireReplica(descriptor.RangeId, isMember, request); err != nil {
					return err
				}
				isRetiring = true
			}
		}
	}
	for _, rangeID := range request.RetiredRangeIds {
		if err := b.retireUninitializedReplica(rangeID); err != nil {
			return err
		}
	}
	for _, rebuilt := range request.Ranges {
		if err := b.ensureRange(rebuilt); err != nil {
			return err
		}
	}
	return nil
}

// retireReplica replaces the replica of rangeID with those of request.Ranges whose source it is. If isMember, it stays in its group
// without data.
func (b *rangeRebuilder) retireReplica(rangeID kv.RangeID, isMember bool, request *pb.RebuildRangesRequest) error {
	s := b.store
	var parts []*pb.RangeState
	var log *inspectedLog
	check := func(stored multiraft.StoredLog) (err error) {
		if log, err = readInspectedLog(stored, stored.StateMachine.(*replica).getState()); err == nil {
			log.raiseCommitIndex(s.host.HasSeenGroup)
			parts, err = selectParts(log, request, s.getSafePoint())
		}
		return err
	}
	var retired *replica
	var successors []*mvcc.Range
	releaseReplica := s.host.RetireGroup
	if isMember {
		releaseReplica = s.host.DetachStateMachine
	}
	if err := releaseReplica(rangeID, check, func(stored multiraft.StoredLog) (err error) {
		retired = stored.StateMachine.(*replica)
		retired.stopServing()
		meter := &windowMeter{replica: retired, commit: log.commit}
		if err := stored.ReplayAfter(log.getAppliedEntry(), newRetiredApplier(meter, log, s.nodeID)); err != nil {
			return err
		}
		if err := meter.updateWindows(parts); err != nil {
			return err
		}
		successors, err = retired.columns.Reassign(parts)
		return err
	}); err != nil {
		return err
	}
	if retired == nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the replica of range_id=%d on node_id=%d is being removed", rangeID, s.nodeID)
	}
	s.logger.Warn("retired a range that had lost its majority", "range_id", rangeID, "is_member", isMember, "successor_count", len(successors))
	return s.checkEngineError(s.replicas.update(func() error {
		s.replicas.deleteReplica(retired)
		return s.addReplicas(successors, true)
	}))
}

// selectParts returns those of request.Ranges that overlap the replica of log. It fails if the plan has expected another replica there.
// The parts inherit the recovery windows in which a cursor may still be at or above safePoint, and those that no report has listed. It
// sets log.replacedIndex.
func selectParts(log *inspectedLog, request *pb.RebuildRangesRequest, safePoint kv.Timestamp) (parts []*pb.RangeState, err error) {
	source, _ := log.applyCommittedChanges(log.state.Range)
	for _, rebuilt := range request.Ranges {
		part, isSource := rebuilt.Range, rebuilt.SourceRangeId == source.RangeId
		if !isSource && !kv.HasOverlap(part, source) {
			continue
		}
		if !isSource || !rebuilt.SourceEntry.EqualVT(log.lastEntry) || !kv.ContainsKey(source, part.StartKey) || !kv.ContainsEndKey(source, part.EndKey) {
			return nil, kv.NewError(pb.Code_CODE_CONDITION_FAILED, "range_id=%d has the keys [%.64q, %.64q) and ends at {%v}: expected "+
				"range_id=%d with the keys [%.64q, %.64q), which ends at {%v}", source.RangeId, source.StartKey, source.EndKey, log.lastEntry,
				rebuilt.SourceRangeId, part.StartKey, part.EndKey, rebuilt.SourceEntry)
		}
		log.replacedIndex, part = rebuilt.ReplacedIndex, part.CloneVT()
		part.Restore = slices.MaxFunc([]*pb.RestoreState{source.Restore, part.Restore}, kv.CompareRestoreStates)
		for _, window := range source.RecoveryWindows {
			if window.RebuildTs >= safePoint || window.Epoch != 0 && window.Epoch >= request.FirstUnreportedEpoch {
				part.RecoveryWindows = append(part.RecoveryWindows, window)
			}
		}
		state := newInitialState(part)
		state.IdleMarkTs, parts = log.state.IdleMarkTs, append(parts, state)
	}
	return parts, nil
}

// retireUninitializedReplica deletes the log of rangeID.
func (b *rangeRebuilder) retireUninitializedReplica(rangeID kv.RangeID) error {
	return b.store.host.RetireGroup(rangeID, func(multiraft.StoredLog) error {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "a snapshot has just initialized the replica of range_id=%d", rangeID)
	}, nil)
}

// ensureRange creates rebuilt if it has no source. It fails if the range neither exists nor can be created.
func (b *rangeRebuilder) ensureRange(rebuilt *pb.RebuiltRange) error {
	s, descriptor := b.store, rebuilt.Range
	if s.host.HasSeenGroup(descriptor.RangeId) { // It may have been split or moved since.
		return nil
	}
	if rebuilt.SourceRangeId != 0 {
		return kv.NewError(pb.Code_CODE_CONDITION_FAILED, "node_id=%d no longer has a replica of range_id=%d", s.nodeID, rebuilt.SourceRangeId)
	}
	if conflicting := s.replicas.claimSpan(descriptor); conflicting != nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "range_id=%d on node_id=%d overlaps the new, empty range", conflicting.RangeId, s.nodeID)
	}
	defer s.replicas.releaseSpan(descriptor)
	if s.engine.HasQuarantine() {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot create an empty range until it has released its corrupt replicas", s.nodeID)
	}
	return s.checkEngineError(s.createEmptyRange(descriptor))
}
