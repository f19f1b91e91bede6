package recovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// epochVersionShift gives a rebuilt range a version above that of every range from an earlier epoch, so that it replaces them in
// every directory and cache.
const epochVersionShift = 32

// Report describes a completed recovery of ranges.
type Report struct {
	Epoch        uint32         `json:"epoch"`
	LostStoreIDs []kv.NodeID    `json:"lost_store_ids"`
	Ranges       []PlannedRange `json:"ranges"` // The spans in doubt, in key order.
	// A snapshot at CompleteTS has every commit. It is 0 if a span is lost entirely, or if GC has passed that snapshot.
	CompleteTS kv.Timestamp `json:"complete_ts,string"`
	// A transaction that wrote to a span in doubt may be lost, or incomplete, if it committed after that span's CompleteTS and started
	// before RecoveryTS.
	RecoveryTS kv.Timestamp `json:"recovery_ts,string"`
	Warnings   []string     `json:"warnings"` // Mostly those of the plan.
	Audit
}

// ApplyPlan fences the lost stores, rebuilds the ranges, and returns once every key is served. It continues an interrupted call with
// the same plan. onStep receives a description of each step before it starts.
func (r *Ranges) ApplyPlan(ctx context.Context, plan *Plan, onStep func(description string)) (*Report, error) {
	onStep("Comparing the plan with the stores")
	if err := r.checkPlan(ctx, plan); err != nil {
		return nil, err
	}
	onStep(fmt.Sprintf("Fencing the stores %v", plan.LostStoreIDs))
	if _, err := r.recordRecovery(ctx, plan, 0, nil); err != nil {
		return nil, err
	}
	// The search also needs the rollback records of the transactions that started before the window.
	if err := r.holdWindow(ctx, plan, 0); err != nil {
		return nil, fmt.Errorf("hold the timestamps in doubt: %w", err)
	}
	onStep(fmt.Sprintf("Rebuilding %d ranges", len(plan.Ranges)))
	err := r.rebuildRanges(ctx, plan)
	if err != nil {
		return nil, err
	}
	onStep("Waiting until every key is served")
	if err := r.waitUntilServed(ctx); err != nil {
		return nil, err
	}
	report := &Report{Epoch: plan.Epoch, LostStoreIDs: plan.LostStoreIDs}
	if report.RecoveryTS, err = r.cluster.Meta.GetTimestamp(ctx); err != nil {
		return nil, err
	}
	onStep("Searching every range for incomplete transactions")
	if err := r.fillReport(ctx, plan, report); err != nil {
		return nil, fmt.Errorf("every key is served, but the search for incomplete transactions has not finished: %w", err)
	}
	if err := r.holdWindow(ctx, plan, report.CompleteTS); err != nil {
		return nil, fmt.Errorf("hold the timestamps in doubt: %w", err)
	}
	_, err = r.recordRecovery(ctx, plan, 0, report)
	return report, err
}

// checkPlan returns nil if meta has recorded plan, or if the stores yield the same plan again.
func (r *Ranges) checkPlan(ctx context.Context, plan *Plan) error {
	if clusterID := admin.FormatClusterID(r.cluster.Meta.GetCluster().ClusterId); plan.ClusterID != clusterID {
		return fmt.Errorf("the plan is for the cluster %s, but the endpoints belong to the cluster %s: correct --endpoints or --input",
			plan.ClusterID, clusterID)
	}
	status, err := r.fetchStatus(ctx)
	if err != nil {
		return err
	}
	switch last := status.RangeRecovery; {
	case last.GetStoreEpoch() == plan.Epoch && last.GetPlanDigest() == plan.Digest:
		return nil
	case last.GetStoreEpoch()+1 != plan.Epoch:
		return newStaleError("it is for epoch %d, and another recovery has reached epoch %d", plan.Epoch, last.GetStoreEpoch())
	}
	current, err := r.CreatePlan(ctx, plan.LostStoreIDs)
	if err != nil {
		return fmt.Errorf("the plan is not applied: %w", err)
	}
	return plan.checkCurrent(current)
}

// recordRecovery fences the lost stores and records the incident. Until the recovery has finished, it raises the fence of transactions to
// fenceTS. With a report, it finishes the recovery, and completes the incident's summary.
func (r *Ranges) recordRecovery(ctx context.Context, plan *Plan, fenceTS kv.Timestamp, report *Report) (*pb.RangeRecovery, error) {
	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_RANGES_RECOVERED, 0, time.Now(), uint64(plan.Epoch), plan.Digest)
	record.Summary = summarizeRecovery(plan, report)
	for _, planned := range plan.Ranges {
		affected := &pb.AffectedRange{
			RangeId: planned.SourceRangeID, Span: &pb.KeySpan{StartKey: planned.StartKey, EndKey: planned.EndKey}, StoreIds: []kv.NodeID{planned.StoreID},
		}
		if !planned.IsEmpty {
			affected.FirstIndex = planned.LastIndex + 1
		}
		incident.AddRange(record, affected)
	}
	request, response := &pb.RecordRecoveryRequest{
		StoreEpoch: plan.Epoch, PlanDigest: plan.Digest, LostNodeIds: plan.LostStoreIDs, RangeCount: uint32(len(plan.Ranges)), Incident: record,
		FenceTs: fenceTS,
	}, &pb.RangeRecovery{}
	if bounds := plan.getBounds(math.MaxUint64); report == nil {
		request.UnreportedBounds = &pb.RecoveryBounds{CompleteTs: bounds.CompleteTS, LastCommitTs: bounds.LastCommitTS, FirstEpoch: plan.getFirstEpoch()}
	}
	return response, explainConflict(r.cluster.Meta.Call(ctx, transport.MethodRecordRecovery, request, response))
}

// explainConflict turns a failed condition of a node into a stale plan.
func explainConflict(err error) error {
	if kv.HasCode(err, pb.Code_CODE_CONDITION_FAILED) {
		return newStaleError("%s", kv.ConvertError(err).Message)
	}
	return err
}

// summarizeRecovery takes a nil report while the recovery is in progress.
func summarizeRecovery(plan *Plan, report *Report) string {
	parts := []string{fmt.Sprintf("`perkv recover apply` gave up the stores %v and rebuilt %d ranges in epoch %d", plan.LostStoreIDs,
		len(plan.Ranges), plan.Epoch)}
	if emptyCount := len(slices.DeleteFunc(slices.Clone(plan.Ranges), func(planned PlannedRange) bool { return !planned.IsEmpty })); emptyCount > 0 {
		parts = append(parts, fmt.Sprintf("%d of them empty", emptyCount))
	} else if report != nil && report.CompleteTS == 0 {
		parts = append(parts, "which leave no complete snapshot")
	} else if completeTS := plan.getBounds(math.MaxUint64).CompleteTS; len(plan.Ranges) > 0 {
		if report != nil {
			completeTS = report.CompleteTS
		}
		parts = append(parts, fmt.Sprintf("which are complete up to the timestamp %d", completeTS))
	}
	if report == nil {
		return strings.Join(append(parts, "but has not finished, so repeat it"), ", ")
	}
	parts = append(parts, fmt.Sprintf("with transactions in doubt up to the start timestamp %d, of which it found %d incomplete and could not "+
		"verify %d", report.RecoveryTS, len(report.IncompleteTransactions), report.UnverifiedTransactionCount))
	if report.IsAuditTruncated {
		parts = append(parts, "but its search could not cover them all")
	}
	return strings.Join(parts, ", ")
}

// rebuildRanges ends the transactions in flight, and creates the ranges of plan that do not exist yet. The stores that supply data go
// first, so that an outdated copy outlasts the rebuild of the best one.
func (r *Ranges) rebuildRanges(ctx context.Context, plan *Plan) error {
	if _, err := r.waitForSurvivors(ctx, plan.Epoch, 0); err != nil {
		return err
	}
	rebuildTS, err := r.cluster.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	record, err := r.recordRecovery(ctx, plan, rebuildTS, nil)
	if err != nil {
		return err
	}
	stores, err := r.waitForSurvivors(ctx, plan.Epoch, record.FenceTs)
	if err != nil {
		return err
	}
	restoreState, err := r.fetchRestoreState(ctx)
	if err != nil {
		return err
	}
	requests := map[kv.NodeID]*pb.RebuildRangesRequest{}
	for _, store := range stores {
		requests[store.NodeId] = &pb.RebuildRangesRequest{
			NodeId: store.NodeId, Epoch: plan.Epoch, RetiredRangeIds: plan.RetiredRangeIDs, ExcludedReplicaIds: map[kv.RangeID]kv.ReplicaID{},
			FirstUnreportedEpoch: plan.getFirstEpoch(),
		}
	}
	for _, excluded := range plan.ExcludedReplicas {
		if request := requests[kv.GetNodeID(excluded.ReplicaID)]; request != nil {
			request.ExcludedReplicaIds[excluded.RangeID] = excluded.ReplicaID
		}
	}
	for index, planned := range plan.Ranges {
		rebuilt := &pb.RebuiltRange{Range: planned.getDescriptor()}
		rebuilt.Range.RangeId, rebuilt.Range.Version = record.FirstRangeId+kv.RangeID(index), uint64(plan.Epoch)<<epochVersionShift
		rebuilt.Range.Restore = restoreState
		rebuilt.Range.RecoveryWindows = []*pb.RecoveryWindow{{
			CompleteTs: planned.CompleteTS, LastCommitTs: planned.LastCommitTS, RebuildTs: rebuildTS, Epoch: plan.Epoch, IsEmpty: planned.IsEmpty,
		}}
		if rebuilt.Range.Membership = kv.NewMembership(planned.StoreID); !planned.IsEmpty {
			rebuilt.SourceRangeId, rebuilt.SourceEntry = planned.SourceRangeID, &pb.EntryId{Term: planned.LastTerm, Index: planned.LastIndex}
			rebuilt.ReplacedIndex, rebuilt.IsSourceMember = planned.ReplacedIndex, planned.IsSourceMember
		}
		if request := requests[planned.StoreID]; request != nil { // Otherwise the store was drained after an earlier call.
			request.Ranges = append(request.Ranges, rebuilt)
		}
	}
	for _, hasRanges := range []bool{true, false} {
		if err := callEach(stores, func(_ int, store *pb.NodeStatus) error {
			if request := requests[store.NodeId]; len(request.Ranges) > 0 == hasRanges {
				return retryTransient(ctx, func() error {
					return r.pool.GetPeer(store.Address, transport.LaneBulk).Call(ctx, transport.MethodRebuildRanges, request, &pb.Empty{}, 0)
				})
			}
			return nil
		}); err != nil {
			return explainConflict(err)
		}
	}
	return nil
}

// fetchRestoreState returns the latest protection by a restore or a promotion of which meta knows, or nil. A source may have missed it.
func (r *Ranges) fetchRestoreState(ctx context.Context) (*pb.RestoreState, error) {
	status, err := r.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	if status.Lineage.GetSuccessorClusterId() != 0 {
		return kv.NewReplacedState(), nil
	}
	latest := status.Restore.GetState()
	err = r.visitDirectory(ctx, func(entry *pb.RangeStatus) error { // A recovery of meta loses the record.
		latest = slices.MaxFunc([]*pb.RestoreState{latest, entry.Route.Range.Restore}, kv.CompareRestoreStates)
		return nil
	})
	return latest, err
}

// waitForSurvivors returns the stores that are not fenced, once each serves in epoch and has learned fenceTS.
func (r *Ranges) waitForSurvivors(ctx context.Context, epoch uint32, fenceTS kv.Timestamp) (stores []*pb.NodeStatus, err error) {
	err = retryTransient(ctx, func() error {
		status, err := r.fetchStatus(ctx)
		if err != nil {
			return err
		}
		stores = listSurvivors(status, nil)
		responses, err := r.inspectSurvivors(ctx, stores, false)
		if err != nil {
			return err
		}
		for _, response := range responses {
			if !response.IsServing || response.Epochs.GetStoreEpoch() < epoch || response.Epochs.GetFenceTs() < fenceTS {
				return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %d at %s does not serve in epoch %d yet: see its /health and its log",
					response.Store.NodeId, response.Store.Address, epoch)
			}
		}
		return nil
	})
	return stores, err
}

// waitUntilServed returns once leaders that can commit have reported ranges that tile the key space.
func (r *Ranges) waitUntilServed(ctx context.Context) error {
	return retryTransient(ctx, func() error {
		status, err := r.fetchStatus(ctx)
		if err == nil && (!status.IsDirectoryComplete || status.UnavailableRangeCount > 0) {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "%d ranges are still unavailable: repeat the command, and if that lasts, see "+
				"`perkv status` and run `perkv recover plan` again", max(status.UnavailableRangeCount, 1))
		}
		return err
	})
}
