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
		method == transport.MethodPrewrite && request.SizeVT() > bulkPrewriteSize:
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
	peer, timeout, err := r.selectPeer(target, method, request)
	if err == nil {
		err = peer.Call(ctx, method, request, response, timeout*time.Duration(timeoutFactor))
	}
	r.recordResult(route, target, err)
	return err
}

// StartRoute is CallRoute without the wait. It invokes done exactly once, possibly before it returns; done must not
// block.
func (r *Router) StartRoute(
	route *Route, method transport.Method, request, response transport.Message, done func(error),
) {
	target := route.target.Load()
	complete := func(err error) {
		r.recordResult(route, target, err)
		done(err)
	}
	peer, timeout, err := r.selectPeer(target, method, request)
	if err != nil {
		complete(err)
		return
	}
	peer.StartCall(method, request, response, timeout, complete)
}

// recordResult updates the cache from the result of an attempt on target.
func (r *Router) recordResult(route *Route, target *node, err error) {
	if err == nil {
		if route.failureCount.Load() != 0 {
			route.failureCount.Store(0)
		}
		return
	}
	coded, ok := errors.AsType[*pb.Error](err)
	if !ok { // The caller's context ended.
		return
	}
	if len(coded.Routes) > 0 {
		r.cache.updateRoutes(coded.Routes, false)
	}
	switch coded.Code {
	case pb.Code_CODE_NOT_SENT, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_NOT_LEADER, pb.Code_CODE_RANGE_MISMATCH,
		pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_WRONG_CLUSTER, pb.Code_CODE_NODE_REMOVED, pb.Code_CODE_INTERNAL:
	default:
		return
	}
	route.skipTarget(target) // Has no effect if a hint has named another leader.
	if coded.Code == pb.Code_CODE_RANGE_MISMATCH || target.endpoint.Load() == nil ||
		int(route.failureCount.Load()) >= len(route.replicas) {
		r.scheduleRefresh(route)
	}
}
