package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// probeTimeout bounds a call that reads no replica, and inspectionTimeout one that may open a store's files.
	probeTimeout      = 2 * time.Second
	inspectionTimeout = time.Minute
	retryInterval     = 200 * time.Millisecond
	maxParallelCalls  = 32
)

// ErrNothingToRecover means that every range has a majority without the lost stores.
var ErrNothingToRecover = errors.New("every range has a majority without these stores, so no recovery is needed: run " +
	"`perkv node remove` for each, or `perkv node declare-lost` if `perkv status` advises that")

// Ranges recovers the ranges of a cluster whose meta group has a leader.
type Ranges struct {
	cluster *connection.Connection
	// pool has learned no epoch, so it also reaches the stores that are fenced or have yet to register.
	pool *transport.Pool
}

// OpenRanges returns a Ranges for cluster. poolConfig configures its further connections. The caller must call Close.
func OpenRanges(cluster *connection.Connection, poolConfig transport.PoolConfig) *Ranges {
	r := &Ranges{cluster: cluster, pool: transport.NewPool(poolConfig)}
	r.pool.SetClusterID(cluster.Meta.GetCluster().ClusterId)
	return r
}

// Close releases the connections that OpenRanges has added.
func (r *Ranges) Close() { r.pool.Close() }

// retryTransient repeats attempt until it succeeds, fails for good, or ctx ends.
func retryTransient(ctx context.Context, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if _, isCoded := errors.AsType[*pb.Error](err); err == nil || ctx.Err() == nil && (!isCoded || !metaclient.IsTransient(err)) {
			return err
		}
		if retry.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
	}
}

// callEach calls call for each of values, in parallel, and returns the first error.
func callEach[Value any](values []Value, call func(index int, value Value) error) error {
	var calls errgroup.Group
	calls.SetLimit(maxParallelCalls)
	for index, value := range values {
		calls.Go(func() error { return call(index, value) })
	}
	return calls.Wait()
}

func inspectStore(ctx context.Context, pool *transport.Pool, address string, includesReplicas bool) (*pb.InspectStoreResponse, error) {
	request, response, timeout := &pb.InspectStoreRequest{IncludesReplicas: includesReplicas}, &pb.InspectStoreResponse{}, probeTimeout
	if includesReplicas {
		timeout = inspectionTimeout
	}
	return response, pool.GetPeer(address, transport.LaneBulk).Call(ctx, transport.MethodInspectStore, request, response, timeout)
}

func (r *Ranges) fetchStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	status := &pb.GetStatusResponse{}
	if err := r.cluster.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, status); err != nil {
		return nil, fmt.Errorf("ask the meta leader, which `perkv recover meta` brings back if its majority is lost too: %w", err)
	}
	if !version.DecodePair(status.ClusterVersion).Active.Includes(version.RecoveryFence) {
		return nil, errors.New("a recovery needs a finalized upgrade: run `perkv node declare-lost` for each lost store, restart the other " +
			"nodes with this binary, and run `perkv upgrade finalize`")
	}
	return status, nil
}

// CreatePlan inspects every store other than lostIDs, and changes nothing. It waits, until ctx ends, for the lost stores to count as
// down and for the others to respond.
func (r *Ranges) CreatePlan(ctx context.Context, lostIDs []kv.NodeID) (plan *Plan, err error) {
	lostIDs = slices.Compact(slices.Sorted(slices.Values(lostIDs)))
	err = retryTransient(ctx, func() error {
		status, err := r.fetchStatus(ctx)
		if err != nil {
			return err
		}
		if err := r.checkLostStores(ctx, status, lostIDs); err != nil {
			return err
		}
		stores, err := r.inspectSurvivors(ctx, listSurvivors(status, lostIDs), true)
		if err != nil {
			return err
		}
		plan = &Plan{ClusterID: admin.FormatClusterID(status.ClusterId), Epoch: status.Epochs.GetStoreEpoch() + 1, LostStoreIDs: lostIDs}
		if bounds := status.RangeRecovery.GetUnreportedBounds(); bounds != nil {
			plan.Unfinished, plan.FirstUnreportedEpoch = &Bounds{bounds.CompleteTs, bounds.LastCommitTs}, bounds.FirstEpoch
		}
		return r.fillPlan(ctx, plan, stores, status)
	})
	if err != nil {
		return nil, err
	}
	if len(plan.Ranges) == 0 && len(plan.RetiredRangeIDs) == 0 && plan.Unfinished == nil {
		return nil, ErrNothingToRecover
	}
	plan.Digest = plan.computeDigest()
	return plan, nil
}

// checkLostStores fails unless each of lostIDs is a store that neither responds nor sends heartbeats.
func (r *Ranges) checkLostStores(ctx context.Context, status *pb.GetStatusResponse, lostIDs []kv.NodeID) error {
	return callEach(lostIDs, func(_ int, nodeID kv.NodeID) error {
		index := slices.IndexFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.NodeId == nodeID })
		if index < 0 && status.RangeRecovery.GetUnreportedBounds() != nil { // Meta removes the stores that this recovery has fenced.
			return nil
		} else if index < 0 {
			return fmt.Errorf("%d is not the id of a store of this cluster: `perkv status` lists the ids", nodeID)
		}
		store := status.Stores[index]
		if store.Address != "" && !store.IsFenced {
			if response, err := inspectStore(ctx, r.pool, store.Address, false); err == nil && response.Store.GetNodeId() == nodeID {
				return fmt.Errorf("store %d is not lost: it runs at %s with its data directory: remove it from --lost-stores, or stop it",
					nodeID, store.Address)
			}
		}
		if store.IsLive {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %d is not lost: it sends heartbeats to meta from %s: remove it from "+
				"--lost-stores, or stop it", nodeID, store.Address)
		}
		return nil
	})
}

func listSurvivors(status *pb.GetStatusResponse, lostIDs []kv.NodeID) []*pb.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.Stores), func(store *pb.NodeStatus) bool {
		return store.IsFenced || slices.Contains(lostIDs, store.NodeId)
	})
}

// inspectSurvivors needs a response from each of stores, because any may have the best log of a range.
func (r *Ranges) inspectSurvivors(ctx context.Context, stores []*pb.NodeStatus, includesReplicas bool) ([]*pb.InspectStoreResponse, error) {
	if len(stores) == 0 {
		return nil, errors.New("no store is left for the ranges: run `perkv node declare-lost` for each lost store, and start a store " +
			"on a new, empty directory")
	}
	responses := make([]*pb.InspectStoreResponse, len(stores))
	return responses, callEach(stores, func(index int, store *pb.NodeStatus) (err error) {
		if store.Address == "" {
			err = errors.New("its address is unknown")
		} else if responses[index], err = inspectStore(ctx, r.pool, store.Address, includesReplicas); err == nil {
			if nodeID := responses[index].Store.GetNodeId(); nodeID == 0 {
				return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %d at %s does not report its replicas, because it runs on an empty data "+
					"directory and has not joined: if it replaces a lost store, run `perkv node declare-lost ID` for each lost store, so that "+
					"it can join; otherwise start it with its data directory or, if that is lost for good, add it to --lost-stores of a new plan",
					store.NodeId, store.Address)
			} else if nodeID != store.NodeId {
				err = fmt.Errorf("the directory at its address has node_id=%d", nodeID)
			}
		}
		if err == nil || kv.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) {
			return err
		}
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %d at %s does not report its replicas (%v): start it with its data directory, "+
			"or, if that is lost for good, add it to --lost-stores of a new plan", store.NodeId, store.Address, err)
	})
}

func (r *Ranges) fillPlan(ctx context.Context, plan *Plan, stores []*pb.InspectStoreResponse, status *pb.GetStatusResponse) (err error) {
	var directory []*pb.RangeStatus
	if err := r.visitDirectory(ctx, func(entry *pb.RangeStatus) error {
		directory = append(directory, entry)
		return nil
	}); err != nil {
		return err
	}
	surviving := newSurvivors(stores, directory)
	if plan.Ranges, plan.ExcludedReplicas, err = surviving.selectRanges(); err != nil {
		return err
	}
	plan.RetiredRangeIDs, plan.Warnings = surviving.listRetiredRanges(), listWarnings(plan, stores)
	if isWindowCollected(plan.getBounds(math.MaxUint64).CompleteTS, status) {
		plan.Warnings = append(plan.Warnings, collectedWindowWarning)
	}
	for _, entry := range directory {
		descriptor := entry.Route.Range
		index := findOverlap(plan.Ranges, descriptor)
		// The stores were inspected at different times, between which a live range can split and move.
		_, isRetired := slices.BinarySearch(plan.RetiredRangeIDs, descriptor.RangeId)
		isPlanned := index >= 0
		if entry.IsAvailable && (isRetired || isPlanned) {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "range %d has a leader, although the stores report no majority for it", descriptor.RangeId)
		}
		if isPlanned && plan.Ranges[index].IsEmpty && plan.Ranges[index].SourceRangeID == 0 {
			plan.Ranges[index].SourceRangeID = descriptor.RangeId
		}
	}
	return nil
}

// listWarnings names an unfinished recovery, and the copies that the plan does not use and that the stores delete once every range is available.
func listWarnings(plan *Plan, stores []*pb.InspectStoreResponse) (warnings []string) {
	if plan.Unfinished != nil {
		warnings = append(warnings, fmt.Sprintf("the recovery of epoch %d has not finished, so the report of this plan also lists the "+
			"spans that it has rebuilt", plan.Epoch-1))
	}
	for _, store := range stores {
		if len(store.FormerNodeIds) > 0 {
			warnings = append(warnings, fmt.Sprintf("store %d at %s keeps the old or corrupt data of its former ids %v, which the plan does "+
				"not use and the recovery deletes: copy its data directory first", store.Store.NodeId, store.Store.Address, store.FormerNodeIds))
		}
		if store.HasQuarantine && slices.ContainsFunc(plan.Ranges, func(planned PlannedRange) bool { return planned.IsEmpty }) {
			warnings = append(warnings, fmt.Sprintf("store %d at %s has corrupt replicas, which may hold rows of the empty ranges and which "+
				"the recovery deletes: copy its data directory first", store.Store.NodeId, store.Store.Address))
		}
	}
	return warnings
}

// visitDirectory calls visit for each range that meta knows, in key order.
func (r *Ranges) visitDirectory(ctx context.Context, visit func(*pb.RangeStatus) error) error {
	for request := (&pb.ListRangesRequest{}); ; {
		response := &pb.ListRangesResponse{}
		if err := r.cluster.Meta.Call(ctx, transport.MethodListRanges, request, response); err != nil {
			return err
		}
		request.StartKey = nil
		for _, entry := range response.Ranges {
			if err := visit(entry); err != nil {
				return err
			}
			request.StartKey = entry.Route.Range.EndKey
		}
		if len(request.StartKey) == 0 {
			return nil
		}
	}
}
