package placement

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	transferTimeout = 3 * time.Second
	// A step times out after stepTimeout plus the time to copy the range at minCopyBytesPerSecond, unless the
	// leader reports that the copy advances.
	stepTimeout           = 15 * time.Second
	minCopyBytesPerSecond = 1 << 20
	// reportTimeout bounds the wait for the directory to show the result of an action.
	reportTimeout    = 2 * time.Second
	pollInterval     = 10 * time.Millisecond
	maxRedirectCount = 20
	// A range whose action failed is deferred for minRetryDelay, doubled after each further failure.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 16 * time.Second
	// A store to which a copy has not advanced for stepTimeout gets only the repairs that no other store can take, until
	// stalledTargetDelay after that call has ended. An empty store has no voter that a leader could report as stuck.
	stalledTargetDelay = time.Minute
)

// ExecutorConfig configures an Executor.
type ExecutorConfig struct {
	Directory *directory.Directory
	// CallStore sends request to the store nodeID. The method's response is Empty.
	CallStore func(ctx context.Context, nodeID kv.NodeID, method transport.Method, request transport.Message) error
	// OfferProxies names the stores that may forward later calls to nodeID.
	OfferProxies func(nodeID kv.NodeID, proxyIDs []kv.NodeID)
	// OnResult is called after each action.
	OnResult func(reason Reason, err error)
	Logger   *slog.Logger
}

// Executor plans and runs the actions of one meta leader. It is safe for concurrent use, but one goroutine runs rounds.
type Executor struct {
	config     ExecutorConfig
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	inFlight map[kv.RangeID]runningAction
	failures map[kv.RangeID]*failure
	scatters []*scatter

	endedActions []endedAction // Of the last spaceReportDelay. Guarded by mutex.
	// copyCalls are the running calls that add a replica, and those that have stalled recently. Guarded by mutex.
	copyCalls map[*copyCall]struct{}
}

type copyCall struct {
	sourceID, targetID kv.NodeID
	startTime, endTime time.Time
}

type runningAction struct {
	Action
	cancel context.CancelFunc
}

type failure struct {
	descriptor *pb.RangeDescriptor
	count      int
	retryTime  time.Time
	targets    []kv.NodeID // The stores that the failed actions were to add.
}

// NewExecutor returns an Executor without actions.
func NewExecutor(config ExecutorConfig) *Executor {
	return &Executor{
		config: config, inFlight: map[kv.RangeID]runningAction{}, failures: map[kv.RangeID]*failure{},
		copyCalls: map[*copyCall]struct{}{},
	}
}

// RunRound plans and starts actions, which run until ctx ends at the latest. It reports whether there is work, in
// which case the next round should follow soon.
func (e *Executor) RunRound(ctx context.Context, stores []Store, layout *pb.PlacementLayout, settings *pb.ClusterSettings) bool {
	cluster := &Cluster{
		Now: time.Now(), ReplicaCount: int(settings.ReplicaCount), RangeSizeBytes: settings.RangeSizeBytes,
		Stores: stores, Layout: layout, InFlight: map[kv.RangeID]Action{}, Deferred: map[kv.RangeID]bool{},
		FailedTargets: map[kv.RangeID][]kv.NodeID{},
	}
	isTarget, unreachablePeers := map[kv.NodeID]bool{0: true}, map[kv.NodeID][]kv.NodeID{}
	for _, store := range stores {
		isTarget[store.NodeID], unreachablePeers[store.NodeID] = store.IsUp && !store.IsInMaintenance, store.UnreachablePeers
	}
	e.mutex.Lock()
	for rangeID, running := range e.inFlight {
		cluster.InFlight[rangeID] = running.Action
		if slices.ContainsFunc(running.Steps, func(step Step) bool {
			return !isTarget[step.AddNodeID] || slices.Contains(unreachablePeers[running.Range.Leader], step.AddNodeID)
		}) {
			running.cancel()
		}
	}
	maps.DeleteFunc(
		e.failures,
		func(_ kv.RangeID, f *failure) bool { return cluster.Now.Sub(f.retryTime) > time.Minute },
	)
	for rangeID, failure := range e.failures {
		cluster.Deferred[rangeID], cluster.FailedTargets[rangeID] = cluster.Now.Before(failure.retryTime), failure.targets
	}
	e.endedActions = slices.DeleteFunc(e.endedActions, func(a endedAction) bool { return cluster.Now.Sub(a.endTime) > spaceReportDelay })
	cluster.endedActions = slices.Clone(e.endedActions)
	e.excludeStalledTargets(cluster)
	scatters := e.listActiveScatters(cluster.Now)
	e.mutex.Unlock()
	for _, scatter := range scatters {
		cluster.ScatterSpans = append(cluster.ScatterSpans, scatter.span)
	}
	cluster.HasGap = e.config.Directory.HasGap()
	// An action that is not in InFlight has been reported, because the ranges are read afterwards.
	cluster.Ranges = e.config.Directory.ListAllRanges()
	actions := Plan(cluster)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, action := range actions {
		cluster.InFlight[action.Range.Descriptor.RangeId] = action
		e.startAction(ctx, action)
	}
	for _, scatter := range scatters {
		e.updateScatter(scatter, cluster)
	}
	return len(cluster.InFlight) > 0 || len(scatters) > 0
}

// excludeStalledTargets clears AcceptsReplicas of the targets of stalled copies, unless a fault of the source explains
// the stall. The caller holds mutex.
func (e *Executor) excludeStalledTargets(cluster *Cluster) {
	isStalled, isReplicating := map[kv.NodeID]bool{}, map[kv.NodeID]bool{}
	for _, store := range cluster.Stores {
		isReplicating[store.NodeID] = store.IsReplicating()
	}
	for call := range e.copyCalls {
		endTime := cmp.Or(call.endTime, cluster.Now)
		if !isReplicating[call.sourceID] {
			delete(e.copyCalls, call)
		} else if endTime.Sub(call.startTime) >= stepTimeout && cluster.Now.Sub(endTime) < stalledTargetDelay {
			isStalled[call.targetID] = true
		} else if !call.endTime.IsZero() {
			delete(e.copyCalls, call)
		}
	}
	for index := range cluster.Stores {
		if store := &cluster.Stores[index]; isStalled[store.NodeID] {
			store.AcceptsReplicas = false
		}
	}
}

// beginCopyCall records a call that adds a replica on targetID. A leader ends it within stepTimeout if the copy advances.
func (e *Executor) beginCopyCall(sourceID, targetID kv.NodeID) (endCall func()) {
	call := &copyCall{sourceID: sourceID, targetID: targetID, startTime: time.Now()}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.copyCalls[call] = struct{}{}
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		call.endTime = time.Now()
	}
}

// Wait waits for the actions of all rounds.
func (e *Executor) Wait() { e.goroutines.Wait() }

// IsRaisingDependenceOn reports whether an action in flight makes nodeID the leader of a range, or one of fewer voters.
func (e *Executor) IsRaisingDependenceOn(nodeID kv.NodeID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, running := range e.inFlight {
		if running.Leader == nodeID && running.Range.Leader != nodeID ||
			len(running.Voters) < len(running.Range.Voters) && slices.Contains(running.Voters, nodeID) {
			return true
		}
	}
	return false
}

// IsCopyingTo reports whether an action in flight adds a replica on nodeID.
func (e *Executor) IsCopyingTo(nodeID kv.NodeID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, running := range e.inFlight {
		if slices.ContainsFunc(running.Steps, func(step Step) bool { return step.AddNodeID == nodeID }) {
			return true
		}
	}
	return false
}

// startAction runs action on a new goroutine. The caller holds mutex.
func (e *Executor) startAction(roundContext context.Context, action Action) {
	descriptor := action.Range.Descriptor
	ctx, cancel := context.WithCancel(roundContext)
	e.inFlight[descriptor.RangeId] = runningAction{action, cancel}
	e.goroutines.Go(func() {
		defer cancel()
		err := e.runAction(ctx, action)
		if roundContext.Err() != nil {
			return
		}
		e.config.OnResult(action.Reason, err)
		e.config.Logger.Debug("placement action ended", "range_id", descriptor.RangeId, "reason", action.Reason,
			"from_voters", action.Range.Voters, "to_voters", action.Voters, "leader", action.Leader, "error", err)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.inFlight, descriptor.RangeId)
		e.endedActions = append(e.endedActions, endedAction{action, time.Now()})
		if err == nil {
			delete(e.failures, descriptor.RangeId)
			return
		}
		for _, scatter := range e.scatters {
			scatter.failureCounts[descriptor.RangeId]++
		}
		failureCount, targets := 1, subtractNodes(action.Voters, action.Range.Voters)
		if previous := e.failures[descriptor.RangeId]; previous != nil {
			failureCount += previous.count
			if len(subtractNodes(targets, previous.targets)) > 0 || len(targets) == 0 { // Otherwise a new cycle begins.
				targets = append(subtractNodes(previous.targets, targets), targets...)
			}
		}
		delay := min(minRetryDelay<<min(failureCount-1, 16), maxRetryDelay)
		e.failures[descriptor.RangeId] = &failure{descriptor, failureCount, time.Now().Add(delay), targets}
	})
}

func getMaxCopyTime(entry *directory.Range) time.Duration {
	return time.Duration(entry.SizeBytes/minCopyBytesPerSecond) * time.Second
}

func (e *Executor) runAction(ctx context.Context, action Action) error {
	key, leader := action.Range.Descriptor.StartKey, action.Range.Leader
	copyTimeout := stepTimeout + getMaxCopyTime(action.Range)
	for _, step := range action.Steps {
		request := &pb.ChangeReplicasRequest{Key: key, AddNodeId: step.AddNodeID, RemoveNodeId: step.RemoveNodeID}
		for {
			endCall := e.beginCopyCall(leader, step.AddNodeID)
			err := e.callLeader(ctx, action, &leader, transport.MethodChangeReplicas, request, copyTimeout)
			if endCall(); err == nil {
				break
			}
			if !kv.HasCode(err, pb.Code_CODE_OVERLOADED) || retry.Sleep(ctx, minRetryDelay) != nil {
				return err
			}
		}
	}
	if action.Leader != 0 && action.Leader != action.Range.Leader && action.Leader != leader {
		request := &pb.TransferLeaderRequest{Key: key, NodeId: action.Leader}
		if err := e.callLeader(ctx, action, &leader, transport.MethodTransferLeader, request, transferTimeout); err != nil {
			return err
		}
		leader = action.Leader
	}
	for deadline := time.Now().Add(reportTimeout); time.Now().Before(deadline); {
		entry := e.config.Directory.FindRange(key)
		if entry.Leader == leader && slices.Equal(entry.Voters, action.Voters) && !hasPendingChange(entry) {
			return nil
		}
		if action.Reason == ReasonLeader && entry.Term > action.Range.Term {
			return nil
		}
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "no report showed the result within %s", reportTimeout)
}

// callLeader sends request to *leader, and updates *leader when the store redirects. It returns nil instead if action has ReasonLeader
// and another store leads by now. That plan is outdated, and would undo the handover of a stopping store.
func (e *Executor) callLeader(
	ctx context.Context, action Action, leader *kv.NodeID, method transport.Method, request transport.Message,
	timeout time.Duration,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	key := action.Range.Descriptor.StartKey
	for redirectCount := 0; ; redirectCount++ {
		err := e.config.CallStore(ctx, *leader, method, request)
		if kv.HasCode(err, pb.Code_CODE_NOT_SENT) {
			e.config.OfferProxies(*leader, e.config.Directory.FindRange(key).Voters)
		}
		isRedirect := kv.HasCode(err, pb.Code_CODE_NOT_LEADER) || kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH)
		if !isRedirect || redirectCount == maxRedirectCount {
			return err
		}
		if err := retry.Sleep(ctx, time.Millisecond+time.Duration(redirectCount)*pollInterval); err != nil {
			return err
		}
		entry := e.config.Directory.FindRange(key)
		term := entry.Term
		*leader = entry.Leader
		for _, route := range kv.ConvertError(err).Routes {
			if route.LeaderNodeId != 0 && route.Term >= term && route.Range != nil && kv.ContainsKey(route.Range, key) {
				*leader, term = route.LeaderNodeId, route.Term
			}
		}
		if action.Reason == ReasonLeader && *leader != action.Range.Leader {
			return nil
		}
	}
}

// hasPendingChange reports whether entry has a learner or is in a joint change.
func hasPendingChange(entry *directory.Range) bool {
	return len(entry.Descriptor.Membership.Learners)+len(entry.Descriptor.Membership.OutgoingVoters) > 0
}
