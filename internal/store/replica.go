package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// replica is the local copy of one range. A snapshot replaces it with a new one.
type replica struct {
	store    *store
	startKey []byte // Constant, because a split keeps the left half.
	columns  *mvcc.Range
	group    *multiraft.Group // Set before the replica enters the index.
	latches  latchTable
	deferral resolutionDeferral
	load     loadMeter

	viewMutex sync.Mutex // Serializes changes of view.
	view      atomic.Pointer[rangeView]
	voterList atomic.Pointer[voterList] // See getVoterList.

	// suspensionMutex is held during a suspension, or to exclude one. A load acquires loadMutex first, so a split waits for at most one load.
	suspensionMutex, loadMutex syncutil.IOMutex

	// Owned by the group's event loop.
	appliedIndex, appliedTerm uint64
	idleMarkTS                kv.Timestamp
	effects                   [][]byte

	writtenBytes            atomic.Uint64 // Since sizeBytes was estimated.
	sizeBytes               atomic.Uint64
	diskSizeBytes           atomic.Uint64
	diskSizeTime            time.Time // When diskSizeBytes was estimated. Owned by measureRanges.
	isSweeping, isSplitting atomic.Bool
	exhaustionTime          atomic.Pointer[time.Time] // See updateExhaustionDuration.
	remainderProof          atomic.Pointer[remainderProof]
	collectedSafePoint      kv.Timestamp // Owned by collectGarbage.
}

// rangeView is an immutable state of a replica. A request runs against one view and is valid if that view is still
// current afterwards, so a view must be replaced before the data that it describes changes owner.
type rangeView struct {
	*replica
	descriptor       *pb.RangeDescriptor
	leadership       multiraft.Leadership
	leadershipChange time.Time
	termStartIndex   uint64        // While leadership.IsServing, the index of the first entry of its term.
	resumed          chan struct{} // Not nil while requests are suspended, for a split or a bulk load. Closed afterwards.
	resumeTime       time.Time     // When the last suspension ended.
}

func (s *store) newReplica(columns *mvcc.Range) *replica {
	state := columns.GetLoadedState()
	r := &replica{
		store: s, startKey: state.Range.StartKey, columns: columns,
		suspensionMutex: syncutil.NewIOMutex(), loadMutex: syncutil.NewIOMutex(),
		appliedIndex: state.AppliedIndex, appliedTerm: state.AppliedTerm, idleMarkTS: state.IdleMarkTs,
	}
	r.requestSizeEstimate()
	r.view.Store(&rangeView{replica: r, descriptor: state.Range, leadershipChange: time.Now()})
	return r
}

// addReplicas starts a Raft group for each of ranges. The caller is inside replicaIndex.update.
func (s *store) addReplicas(ranges []*mvcc.Range, campaign bool) error {
	for _, columns := range ranges {
		r, state := s.newReplica(columns), columns.GetLoadedState()
		checkpoint := multiraft.Checkpoint{
			Index: state.AppliedIndex, Term: state.AppliedTerm, Membership: state.Range.Membership,
		}
		var err error
		r.group, err = s.host.AddGroup(state.Range.RangeId, checkpoint, r, campaign)
		if errors.Is(err, multiraft.ErrReplicaRemoved) {
			err = columns.Destroy()
		} else if err == nil {
			s.replicas.putReplica(r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) updateView(change func(view *rangeView)) {
	r.viewMutex.Lock()
	view := *r.view.Load()
	change(&view)
	r.view.Store(&view)
	r.viewMutex.Unlock()
	if view.leadership.IsServing {
		r.store.reporter.markChanged(r)
	}
}

// stopServing invalidates the view of a replica whose data is about to be deleted or replaced.
func (r *replica) stopServing() {
	r.updateView(func(view *rangeView) { view.leadership = multiraft.Leadership{Term: view.leadership.Term} })
}

func (v *rangeView) isCurrent() bool { return v.view.Load() == v }

func (v *rangeView) isReady() bool { return v.leadership.IsServing && v.resumed == nil }

// findLeader returns the view of the local serving leader whose range holds all of keys, which is not empty.
func (s *store) findLeader(ctx context.Context, keys ...[]byte) (*rangeView, error) {
	for {
		view, err := s.awaitLeader(ctx, s.replicas.findByKey(keys[0]))
		if err != nil {
			return nil, err
		}
		if !kv.ContainsKey(view.descriptor, keys[0]) { // It split during the wait.
			continue
		}
		for _, key := range keys[1:] {
			if !kv.ContainsKey(view.descriptor, key) {
				return nil, s.newRangeMismatchError(view, s.replicas.findByKey(key))
			}
		}
		return view, nil
	}
}

// awaitLeader returns the view that follows any suspension of view, which may be nil, if that view is serving.
func (s *store) awaitLeader(ctx context.Context, view *rangeView) (*rangeView, error) {
	if view == nil {
		return nil, s.newRangeMismatchError()
	}
	for view.resumed != nil {
		select {
		case <-view.resumed:
			view = view.view.Load()
		case <-ctx.Done():
			return nil, s.convertContextError(ctx)
		}
	}
	if !view.leadership.IsServing {
		return nil, view.newNotLeaderError()
	}
	return view, nil
}

func (v *rangeView) getRoute() *pb.RangeRoute {
	route := &pb.RangeRoute{Range: v.descriptor, LeaderNodeId: v.leadership.LeaderNodeID, Term: v.leadership.Term}
	for _, replicaID := range kv.ListReplicas(v.descriptor.Membership) {
		nodeID := kv.GetNodeID(replicaID)
		if address := v.store.addresses.getAddress(nodeID); address != "" {
			route.Nodes = append(route.Nodes, &pb.NodeAddress{NodeId: nodeID, Address: address})
		}
	}
	return route
}

func (r *replica) newNotLeaderError() error {
	view := r.view.Load()
	err := kv.NewError(pb.Code_CODE_NOT_LEADER, "node_id=%d does not lead range_id=%d: leader_node_id=%d term=%d",
		r.store.nodeID, view.descriptor.RangeId, view.leadership.LeaderNodeID, view.leadership.Term)
	err.Routes = []*pb.RangeRoute{view.getRoute()}
	return err
}

// newRangeMismatchError returns an error with the routes of the non-nil hints.
func (s *store) newRangeMismatchError(hints ...*rangeView) error {
	err := kv.NewError(pb.Code_CODE_RANGE_MISMATCH, "node_id=%d has no range that holds every key of the request", s.nodeID)
	for _, view := range hints {
		if view != nil {
			err.Routes = append(err.Routes, view.getRoute())
		}
	}
	return err
}

// newInterruptedError reports a request that was abandoned, without effect, because its context ended.
func (s *store) newInterruptedError() error {
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "request on node_id=%d was interrupted by a timeout or a shutdown", s.nodeID)
}

// convertContextError is newInterruptedError for a wait that a healthy range can cause. The deadline of one request must then not
// make its client take the route for failed.
func (s *store) convertContextError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), transport.ErrRequestExpired) {
		return transport.ErrRequestExpired
	}
	return s.newInterruptedError()
}

// convertRaftError gives an error of package multiraft its code.
func (r *replica) convertRaftError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, multiraft.ErrNotLeader):
		return r.newNotLeaderError()
	case errors.Is(err, multiraft.ErrOverloaded):
		return kv.NewQueueFullError("range_id=%d: %v", r.view.Load().descriptor.RangeId, err)
	case errors.Is(err, multiraft.ErrOutcomeUnknown):
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "range_id=%d: %v", r.view.Load().descriptor.RangeId, err)
	}
	return err
}

// waiter turns a callback of package multiraft into a blocking call without allocating.
type waiter struct {
	result   chan error
	complete func(error)
}

func newWaiter() any {
	result := make(chan error, 1)
	return &waiter{result: result, complete: func(err error) { result <- err }}
}

// startConfirmation asks a quorum to confirm the view's leadership. The caller must pass the result to awaitResult.
func (v *rangeView) startConfirmation() *waiter {
	pending := v.store.waiters.Get().(*waiter)
	v.group.ConfirmLeadership(v.leadership.Term, pending.complete)
	return pending
}

func (v *rangeView) confirmLeadership() error { return v.awaitResult(v.startConfirmation()) }

// proposeCommand replicates command and waits until it is applied or leadership ends.
func (v *rangeView) proposeCommand(command []byte) error {
	pending := v.store.waiters.Get().(*waiter)
	v.group.Propose(v.leadership.Term, command, pending.complete)
	return v.awaitResult(pending)
}

func (v *rangeView) awaitResult(pending *waiter) error {
	err := <-pending.result
	v.store.waiters.Put(pending)
	return v.convertRaftError(err)
}

func validateKeys(keys [][]byte) error {
	if len(keys) == 0 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "request has no keys")
	}
	for _, key := range keys {
		if err := kv.ValidateKey(key); err != nil {
			return err
		}
	}
	return nil
}
