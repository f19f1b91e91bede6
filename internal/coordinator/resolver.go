package coordinator

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxBacklogSize bounds the queued resolutions. It admits a transaction of the maximum size.
	maxBacklogSize     = 192 << 20
	resolutionOverhead = 64 // Bytes for each key, in memory and, at most, in a request.
)

// resolution is the decided outcome of one lock. A commitTS of 0 rolls back.
type resolution struct {
	key               []byte
	startTS, commitTS kv.Timestamp
	attempted         chan<- struct{} // If not nil, it receives a value once the first request with key has ended.
}

func describeResolution(r resolution) ([]byte, int) { return r.key, len(r.key) + resolutionOverhead }

// resolutionQueue exists while a request to its range is in flight, and collects the next request.
type resolutionQueue struct {
	route   *routing.Route
	waiting []resolution
}

// lockResolver belongs to the Coordinator's mutex.
type lockResolver struct {
	queues      map[*routing.Route]*resolutionQueue
	backlogSize int
}

// ResolveLocks applies an outcome that was learnt from the primary to the transaction's locks on keys, in any number
// of ranges. A commitTS of 0 rolls back.
func (c *Coordinator) ResolveLocks(ctx context.Context, startTS, commitTS kv.Timestamp, keys [][]byte) error {
	return c.sendKeys(ctx, keys, transport.MethodResolveLocks, func(keys [][]byte) transport.Message {
		return &pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{{StartTs: startTS, CommitTs: commitTS, Keys: keys}}}
	})
}

// ResolveLocksInBackground is ResolveLocks without the wait, for ascending keys whose bytes it retains. Transactions
// share a request if one to their range is already in flight. Keys without a cached route, and keys beyond the bound
// of the backlog, are left to the stores.
func (c *Coordinator) ResolveLocksInBackground(startTS, commitTS kv.Timestamp, keys [][]byte) {
	c.startResolutions(resolution{startTS: startTS, commitTS: commitTS}, keys)
}

// rollBackLocks is ResolveLocksInBackground for a rollback, with a wait for its first requests. That ends early with ctx or after timeout.
func (c *Coordinator) rollBackLocks(ctx context.Context, startTS kv.Timestamp, keys [][]byte, timeout time.Duration) {
	attempted := make(chan struct{}, len(keys))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for range c.startResolutions(resolution{startTS: startTS, attempted: attempted}, keys) {
		select {
		case <-attempted:
		case <-ctx.Done():
			return
		}
	}
}

// startResolutions queues a copy of template for each of keys, and returns the number of those that it has not dropped.
func (c *Coordinator) startResolutions(template resolution, keys [][]byte) (queuedCount int) {
	for len(keys) > 0 {
		route := c.router.GetCachedRoute(keys[0])
		if route == nil {
			keys = keys[1:]
			continue
		}
		count, size := measureRequest(keys, route.Range.EndKey, describeKey)
		queue, isQueued := c.enqueueResolutions(route, template, keys[:count], size)
		if queue != nil {
			c.sendQueue(queue, true)
		}
		if keys = keys[count:]; isQueued {
			queuedCount += count
		}
	}
	return queuedCount
}

// enqueueResolutions returns the queue of route if the caller must start its first request.
func (c *Coordinator) enqueueResolutions(
	route *routing.Route, template resolution, keys [][]byte, keySize int,
) (started *resolutionQueue, isQueued bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := keySize + len(keys)*resolutionOverhead
	if c.isStoppedLocked() || c.resolver.backlogSize+size > maxBacklogSize {
		return nil, false
	}
	c.resolver.backlogSize += size
	queue := c.resolver.queues[route]
	if queue == nil {
		queue = &resolutionQueue{route: route}
		c.resolver.queues[route], started = queue, queue
		c.taskCount++
	}
	queue.waiting = slices.Grow(queue.waiting, len(keys))
	for _, key := range keys {
		template.key = key
		queue.waiting = append(queue.waiting, template)
	}
	return started, true
}

// dequeueResolutions returns the next request's worth of queue. If there is none, it removes queue.
func (c *Coordinator) dequeueResolutions(queue *resolutionQueue) []resolution {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(queue.waiting) == 0 || c.lifetime.Err() != nil {
		delete(c.resolver.queues, queue.route)
		c.finishTaskLocked()
		return nil
	}
	count, size := measureRequest(queue.waiting, nil, describeResolution)
	next := queue.waiting[:count:count]
	queue.waiting = queue.waiting[count:]
	c.resolver.backlogSize -= size
	return next
}

// sendQueue sends the requests of queue one after another. Only a failure needs a goroutine, which regroups and
// retries while the queue keeps collecting. The store may defer only the first request: later ones have already waited, here,
// where no reader of their keys can hasten them.
func (c *Coordinator) sendQueue(queue *resolutionQueue, mayDefer bool) {
	resolutions := c.dequeueResolutions(queue)
	if resolutions == nil {
		return
	}
	call := newResolveCall(resolutions)
	call.Request.(*pb.ResolveLocksRequest).MayDefer = mayDefer
	c.router.StartRoute(queue.route, call.Method, call.Request, call.Response, func(err error) {
		for _, r := range resolutions {
			if r.attempted != nil {
				r.attempted <- struct{}{}
			}
		}
		isRetrying := err != nil && routing.IsTransient(err) && c.startGoroutine(func(ctx context.Context) {
			slices.SortStableFunc(resolutions, func(a, b resolution) int { return bytes.Compare(a.key, b.key) })
			operation := rangeOperation[resolution]{describeItem: describeResolution, newCall: newResolveCall}
			_ = sendByRange(ctx, c.router, resolutions, operation) // Invariant 4.
			c.sendQueue(queue, false)
		})
		if !isRetrying {
			c.sendQueue(queue, false)
		}
	})
}

// newResolveCall gives adjacent keys of one transaction one pb.LockResolution.
func newResolveCall(resolutions []resolution) routing.Call {
	request, keys := &pb.ResolveLocksRequest{}, make([][]byte, len(resolutions))
	firstIndex := 0
	for i, next := range resolutions {
		keys[i] = next.key
		if i+1 == len(resolutions) || resolutions[i+1].startTS != next.startTS {
			request.Resolutions = append(request.Resolutions,
				&pb.LockResolution{StartTs: next.startTS, CommitTs: next.commitTS, Keys: keys[firstIndex : i+1 : i+1]})
			firstIndex = i + 1
		}
	}
	return routing.Call{Method: transport.MethodResolveLocks, Request: request, Response: &pb.Empty{}}
}
