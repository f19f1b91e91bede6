package routing

import (
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Timeouts of one attempt. The transport detects a silent peer sooner; these cover one that answers only pings.
const (
	requestTimeout        = 2 * time.Second
	backgroundTimeout     = 10 * time.Second
	administrationTimeout = 2 * time.Minute
)

// A prewrite beyond bulkPrewriteSize travels on LaneBulk, where it cannot delay its own keep-alives or small requests.
const bulkPrewriteSize = 128 << 10

// isBackground reports whether request is a bulk read.
func isBackground(request transport.Message) bool {
	read, ok := request.(interface{ GetIsBackground() bool })
	return ok && read.GetIsBackground()
}

// selectPeer returns the connection and the timeout for an attempt on target.
func (r *Router) selectPeer(
	target *node, method transport.Method, request transport.Message,
) (*transport.Peer, time.Duration, error) {
	endpoint := target.endpoint.Load()
	switch {
	case r.lifetime.Err() != nil:
		return nil, 0, metaclient.ErrClosed
	case endpoint == nil:
		return nil, 0, kv.NewError(pb.Code_CODE_NOT_SENT, "the address of store %d is unknown", target.id)
	case isBackground(request), method == transport.MethodLoadRows,
		(method == transport.MethodPrewrite || method == transport.MethodCommitOnePhase) && request.SizeVT() > bulkPrewriteSize:
		return r.pool.GetPeer(endpoint.address, transport.LaneBulk), backgroundTimeout, nil
	}
	switch method {
	case transport.MethodSplitRange:
		return endpoint.peer, backgroundTimeout, nil
	case transport.MethodChangeReplicas, transport.MethodCheckRange:
		return endpoint.peer, administrationTimeout, nil
	}
	return endpoint.peer, requestTimeout, nil
}

// CallRoute makes one attempt on the presumed leader of route, and updates the cache from the result.
func (r *Router) CallRoute(
	ctx context.Context, route *Route, method transport.Method, request, response transport.Message,
) error {
	return r.callRoute(ctx, route, method, request, response, 1)
}

func (r *Router) callRoute(
	ctx context.Context, route *Route, method transport.Method, request, response transport.Message, timeoutFactor int,
) error {
	target := route.target.Load()
	wait := r.startWait(target, method, request)
	peer, timeout, err := r.selectPeer(target, method, request)
	if err == nil {
		err = peer.CheckReachable()
	}
	if err == nil {
		err = peer.Call(ctx, method, request, response, timeout*time.Duration(timeoutFactor))
	}
	r.recordWait(ctx, wait, err)
	r.recordExpiry(route, wait, err)
	route.recordPrewrite(request, err)
	return r.recordResult(route, target, err)
}

// StartRoute is CallRoute without the wait. It invokes done exactly once, possibly before it returns; done must not
// block.
func (r *Router) StartRoute(
	route *Route, method transport.Method, request, response transport.Message, done func(error),
) {
	r.StartTracedRoute(context.Background(), route, method, request, response, done)
}

// StartTracedRoute is StartRoute for an attempt that is a stage of the call under ctx. The store drops it after the deadline of ctx,
// whose end has no other effect.
func (r *Router) StartTracedRoute(
	ctx context.Context, route *Route, method transport.Method, request, response transport.Message, done func(error),
) {
	target := route.target.Load()
	wait := r.startWait(target, method, request)
	complete := func(err error) {
		r.recordWait(ctx, wait, err)
		r.recordExpiry(route, wait, err)
		route.recordPrewrite(request, err)
		if err != nil || method != transport.MethodReleaseKeys { // A follower also accepts a release.
			err = r.recordResult(route, target, err)
		}
		done(err)
	}
	peer, timeout, err := r.selectPeer(target, method, request)
	if err == nil {
		err = peer.CheckReachable()
	}
	if err != nil {
		complete(err)
		return
	}
	peer.StartCallWithDeadline(ctx, method, request, response, timeout, complete)
}

// recordExpiry treats the rejection of an expired request like the timeout that it has preceded, because a store with a blocked event
// loop sends it even after another one has become the leader. The short deadline of one caller does not change the target for the others.
func (r *Router) recordExpiry(route *Route, wait attemptWait, err error) {
	if !transport.IsRequestExpired(err) {
		return
	}
	if time.Duration(r.pool.Events.ReadClock()-wait.start) >= transport.GetCommitDeadline(requestTimeout) {
		route.skipTarget(wait.target)
	}
	r.schedulePacedRefresh(route)
}

// recordResult updates the cache from the result of an attempt on target, and returns the error for the caller.
func (r *Router) recordResult(route *Route, target *node, err error) error {
	if err == nil {
		if route.failureCount.Load() != 0 {
			route.failureCount.Store(0)
			route.unansweredCount.Store(0)
		}
		if route.awaitsPacedRefresh.Load() {
			route.awaitsPacedRefresh.Store(false)
		}
		r.Limiter.RecordRangeSuccess(route.Range.RangeId)
		return nil
	}
	if errors.Is(err, transport.ErrSendQueueFull) { // Sending the request to a follower would only load the link.
		return err
	}
	err = r.pool.ConvertHandshakeError(err, route.listAddresses)
	if coded, ok := errors.AsType[*pb.Error](err); ok {
		r.recordFailure(route, target, coded)
		// A silent store may be one of a zone. The look-up names the new leaders of the following ranges too.
		if endpoint := target.endpoint.Load(); endpoint != nil && endpoint.peer.CheckReachable() != nil {
			r.schedulePacedRefresh(route)
		}
	} else if errors.Is(err, context.DeadlineExceeded) {
		r.schedulePacedRefresh(route) // The caller's deadlines may all be shorter than the timeout of an attempt.
	}
	return err
}

func (r *Router) recordFailure(route *Route, target *node, coded *pb.Error) {
	if len(coded.Routes) > 0 {
		r.cache.updateRoutes(coded.Routes, false)
		r.offerProxy(route, coded.Routes[0].LeaderNodeId, target)
	}
	if coded.Code == pb.Code_CODE_UNAVAILABLE && len(coded.Key) > 0 { // The leader works, and another range is unavailable.
		return
	}
	switch coded.Code {
	case pb.Code_CODE_NOT_SENT, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_NOT_LEADER, pb.Code_CODE_RANGE_MISMATCH,
		pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_WRONG_CLUSTER, pb.Code_CODE_NODE_REMOVED, pb.Code_CODE_INTERNAL:
	default:
		return
	}
	route.skipTarget(target) // Has no effect if a hint has named another leader.
	if coded.Code == pb.Code_CODE_NOT_LEADER || coded.Code == pb.Code_CODE_UNAVAILABLE {
		route.unansweredCount.Store(0)
	}
	switch {
	case coded.Code == pb.Code_CODE_RANGE_MISMATCH, target.endpoint.Load() == nil, int(route.unansweredCount.Load()) >= len(route.replicas):
		r.scheduleRefresh(route) // Only the directory can tell where the range is.
	case int(route.failureCount.Load()) >= len(route.replicas):
		r.schedulePacedRefresh(route)
	}
}

// offerProxy lets follower, which has named the leader of route, forward the calls to it if this process cannot reach it.
func (r *Router) offerProxy(route *Route, leaderID kv.NodeID, follower *node) {
	for _, replica := range route.replicas {
		if leader := replica.endpoint.Load(); replica.id == leaderID && leader != nil {
			r.pool.OfferProxy(leader.address, follower.endpoint.Load().address)
		}
	}
}
