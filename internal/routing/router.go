// Package routing sends requests to range leaders. It caches routes, follows redirects and retries with backoff.
// It reaches a leader to which this process has no connection through a follower, and it confirms reads with the
// followers (read_confirmation.go).
//
// Invariants of the cache:
//  1. Routes are disjoint, and an older descriptor or term never replaces a newer one.
//  2. A key that has a route keeps one. A failure only changes the replica that is tried next and schedules a refresh
//     in the background, so requests for cached keys never wait for the directory.
package routing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxLookupCount     = 4   // Concurrent directory look-ups for cache misses.
	prefetchCount      = 128 // Routes for each look-up.
	refreshQueueLength = 1024
	refreshInterval    = 100 * time.Millisecond // Minimum time between two refreshes of one route.
	lookupFailureDelay = 10 * time.Millisecond  // Minimum time for which a failed look-up occupies its slot.
	initialBackoff     = 2 * time.Millisecond
	maximumBackoff     = 100 * time.Millisecond
)

// Router is safe for concurrent use.
type Router struct {
	// Limiter counts the calls of a client. Requests that a store refuses lower its limit.
	Limiter *admission.Limiter

	pool              *transport.Pool
	meta              *metaclient.Client
	cache             *routeCache
	attester          *attester
	lookupSlots       chan struct{}
	refreshQueue      chan *Route
	pacedRefreshQueue chan *Route
	lowPriorityBudget *rate.Limiter // Any number of calls may wait for it.

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewRouter returns a Router with an empty cache.
func NewRouter(pool *transport.Pool, meta *metaclient.Client) *Router {
	signals := admission.Signals{
		GetCongestionCount: pool.GetCongestionCount, GetRoundTrip: meta.GetRoundTripTime, CheckOracle: meta.CheckOracle,
		GetStoreCount: func() int { return int(meta.GetCluster().StoreCount) },
	}
	r := &Router{
		Limiter:           admission.NewLimiter(signals),
		pool:              pool,
		meta:              meta,
		cache:             newRouteCache(pool),
		attester:          newAttester(),
		lookupSlots:       make(chan struct{}, maxLookupCount),
		refreshQueue:      make(chan *Route, refreshQueueLength),
		pacedRefreshQueue: make(chan *Route, refreshQueueLength),
		lowPriorityBudget: rate.NewLimiter(lowPriorityRetryRate, lowPriorityRetryBurst),
	}
	pool.SetBacklogSignal(r.Limiter.IsBacklogged)
	r.lifetime, r.cancel = context.WithCancel(context.Background())
	r.goroutines.Go(r.runRefreshLoop)
	r.goroutines.Go(r.runPacedRefreshes)
	return r
}

// Close makes calls fail with metaclient.ErrClosed at their next attempt, and waits for the router's goroutines.
func (r *Router) Close() {
	r.cancel()
	r.Limiter.Close()
	r.goroutines.Wait()
}

// NewBackoff returns the backoff for retries during a failover.
func NewBackoff() retry.Backoff {
	return retry.Backoff{Initial: initialBackoff, Maximum: maximumBackoff}
}

// GetCachedRouteCount returns the number of ranges that the cache holds.
func (r *Router) GetCachedRouteCount() int { return r.cache.published.Load().Len() }

// GetCachedRoute returns the route of the range that holds key, or nil. It does not block.
func (r *Router) GetCachedRoute(key []byte) *Route { return r.cache.findRoute(key, false) }

// MayRefuseKey reports whether the cached range of key may refuse a prewrite. It does not block.
func (r *Router) MayRefuseKey(key []byte) bool {
	route := r.GetCachedRoute(key)
	return route != nil && route.MayRefusePrewrite()
}

// IsRouteFailing reports whether the last attempt on the cached range of key found no leader. It does not block.
func (r *Router) IsRouteFailing(key []byte) bool {
	route := r.GetCachedRoute(key)
	return route != nil && route.failureCount.Load() > 0
}

// LocateKey returns the route of the range that holds key, from the cache if possible.
func (r *Router) LocateKey(ctx context.Context, key []byte) (*Route, error) {
	return r.locateRange(ctx, key, false)
}

// locateRange is LocateKey, or if isReverse, locates the keys just below key. An empty key is then the end of the key space.
func (r *Router) locateRange(ctx context.Context, key []byte, isReverse bool) (*Route, error) {
	if route := r.cache.findRoute(key, isReverse); route != nil {
		return route, nil
	}
	defer r.pool.Events.RecordWait(ctx, event.StageDirectory, event.Node{Address: r.meta.GetCluster().LeaderAddress},
		r.pool.Events.ReadClock())
	backoff := NewBackoff()
	var cause error
	for {
		route, err := r.lookUpRoute(ctx, key, isReverse)
		switch {
		case route != nil:
			return route, nil
		case ctx.Err() != nil:
			return nil, retry.NewError(ctx, fmt.Sprintf("locate the range of key %.64q", key), cause)
		case !metaclient.IsTransient(err):
			return nil, err
		}
		cause = err
		_ = backoff.Wait(ctx) // The next iteration reports the end of ctx.
	}
}

// lookUpRoute makes one attempt to fill a cache miss. Callers queue for a few slots and check the cache again once
// they have one, so one answer serves every waiter whose key is in the prefetched ranges.
func (r *Router) lookUpRoute(ctx context.Context, key []byte, isReverse bool) (*Route, error) {
	select {
	case r.lookupSlots <- struct{}{}:
		defer func() { <-r.lookupSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.lifetime.Done():
		return nil, metaclient.ErrClosed
	}
	if route := r.cache.findRoute(key, isReverse); route != nil || ctx.Err() != nil {
		return route, ctx.Err()
	}
	err := r.loadRoutes(ctx, key, isReverse)
	if route := r.cache.findRoute(key, isReverse); route != nil {
		return route, nil
	}
	if err == nil {
		err = kv.NewError(pb.Code_CODE_UNAVAILABLE, "the directory has no current range for key %.64q", key)
	}
	delayLookup(ctx)
	return nil, err
}

// delayLookup bounds the rate of failing look-ups, whatever the number of callers.
func delayLookup(ctx context.Context) {
	_ = retry.Sleep(ctx, lookupFailureDelay+rand.N(lookupFailureDelay))
}

// loadRoutes makes one attempt to cache the directory's routes from key onward.
func (r *Router) loadRoutes(ctx context.Context, key []byte, isReverse bool) error {
	request := &pb.LocateRangesRequest{Key: key, Limit: prefetchCount, IsReverse: isReverse}
	response := &pb.LocateRangesResponse{}
	if err := r.meta.CallOnce(ctx, transport.MethodLocateRanges, request, response); err != nil {
		return err
	}
	r.cache.updateRoutes(response.Routes, true)
	return nil
}

// ListRoutes returns and caches the directory's routes from the range that holds key onward. It returns at least one.
func (r *Router) ListRoutes(ctx context.Context, key []byte) ([]*pb.RangeRoute, error) {
	request, response := &pb.LocateRangesRequest{Key: key, Limit: prefetchCount}, &pb.LocateRangesResponse{}
	if err := r.meta.Call(ctx, transport.MethodLocateRanges, request, response); err != nil {
		return nil, err
	}
	if len(response.Routes) == 0 {
		return nil, kv.NewError(pb.Code_CODE_INTERNAL, "the directory returned no range for key %.64q", key)
	}
	r.cache.updateRoutes(response.Routes, true)
	return response.Routes, nil
}

// scheduleRefresh queues a directory look-up for route, unless one is pending or recent.
func (r *Router) scheduleRefresh(route *Route) {
	route.mutex.Lock()
	defer route.mutex.Unlock()
	if route.isQueued || time.Since(route.refreshTime) < refreshInterval {
		return
	}
	select {
	case r.refreshQueue <- route:
		route.isQueued = true
	default: // The next failure schedules it again.
	}
}

// runRefreshLoop keeps at most one refresh in flight, however many ranges lose their leader together.
func (r *Router) runRefreshLoop() {
	for {
		select {
		case <-r.lifetime.Done():
			return
		case route := <-r.refreshQueue:
			r.refreshRoute(route)
		}
	}
}

func (r *Router) refreshRoute(route *Route) {
	route.mutex.Lock()
	isRecent := time.Since(route.refreshTime) < refreshInterval // A neighbour's look-up has covered it.
	route.mutex.Unlock()
	if !isRecent && r.GetCachedRoute(route.Range.StartKey) == route {
		if err := r.loadRoutes(r.lifetime, route.Range.StartKey, false); err != nil {
			delayLookup(r.lifetime)
		} else {
			if route.hasReverseCall.Swap(false) && len(route.Range.StartKey) > 0 {
				_ = r.loadRoutes(r.lifetime, route.Range.StartKey, true) // The scan's next failure schedules it again.
			}
			r.loadMissingAddresses(route)
		}
	}
	route.mutex.Lock()
	route.isQueued, route.refreshTime = false, time.Now()
	route.mutex.Unlock()
}

// loadMissingAddresses asks for the replicas that a store has named and the directory's route does not list yet.
func (r *Router) loadMissingAddresses(route *Route) {
	request, response := &pb.GetNodesRequest{}, &pb.GetNodesResponse{}
	for _, replica := range route.replicas {
		if replica.endpoint.Load() == nil {
			request.NodeIds = append(request.NodeIds, replica.id)
		}
	}
	if len(request.NodeIds) > 0 && r.meta.CallOnce(r.lifetime, transport.MethodGetNodes, request, response) == nil {
		r.cache.updateAddresses(response.Nodes)
	}
}
