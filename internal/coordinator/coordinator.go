// Package coordinator runs reads and Percolator's two-phase commit across ranges. Clients, stores and front ends
// share it.
//
// Invariants:
//  1. The primary's commit is sent only after every prewrite has succeeded, except that a one-phase commit carries the prewrite
//     of the primary's range. Its leader fetches the commit timestamp.
//  2. A transaction whose commit was never sent never commits, because only its coordinator commits it.
//  3. Once the commit may have been delivered, a failure is reported, and a lock is rolled back, only if the primary's
//     leader has said that the transaction does not commit.
//  4. Background work is an optimization. Stores resolve the locks that it drops.
package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/routing"
)

const (
	closeTimeout      = time.Second      // Time that Close gives to background work.
	backgroundTimeout = 10 * time.Second // Time for the retries of one background request.
	maxGoroutineCount = 1024             // Background goroutines, which exist only after a failure.
)

// Coordinator is safe for concurrent use.
type Coordinator struct {
	router        *routing.Router
	meta          *metaclient.Client
	commitLatency latencyAverage
	keepAlives    keepAliveSet
	resolver      lockResolver
	outcomeRanges keyedSemaphore[uint64]
	dryRunRanges  keyedSemaphore[uint64]
	outcomeKeys   keyedSemaphore[string]
	bulkDeletes   bulkDeleteHistory

	storeLatencies [256]latencyAverage // By a hash of the node id. See getStoreLatency.
	onePhaseCount  atomic.Int32        // The attempts in progress, from their first prewrite on.
	commitProgress sync.Map            // A *commitProgress for each kv.RangeID that the route cache has had.

	lifetime context.Context
	cancel   context.CancelFunc

	mutex          sync.Mutex
	isClosing      bool
	goroutineCount int
	taskCount      int           // Background goroutines and non-empty resolution queues.
	drained        chan struct{} // Closed when taskCount is 0 after isClosing was set.
	goroutines     sync.WaitGroup
}

// NewCoordinator returns a Coordinator.
func NewCoordinator(router *routing.Router, meta *metaclient.Client) *Coordinator {
	c := &Coordinator{router: router, meta: meta, drained: make(chan struct{})}
	c.resolver.queues = map[*routing.Route]*resolutionQueue{}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close gives background commits a short time to finish, then stops them.
func (c *Coordinator) Close() {
	c.mutex.Lock()
	if !c.isClosing && c.taskCount == 0 {
		close(c.drained)
	}
	c.isClosing = true
	c.mutex.Unlock()
	timer := time.NewTimer(closeTimeout)
	defer timer.Stop()
	select {
	case <-c.drained:
	case <-timer.C:
	}
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.keepAlives.stopTimer()
	c.goroutines.Wait()
}

// isStoppedLocked reports whether background work must not start. While Close waits, a task may start another.
func (c *Coordinator) isStoppedLocked() bool {
	return c.isClosing && (c.taskCount == 0 || c.lifetime.Err() != nil)
}

func (c *Coordinator) finishTaskLocked() {
	if c.taskCount--; c.taskCount == 0 && c.isClosing {
		close(c.drained)
	}
}

// startGoroutine runs task in the background under backgroundTimeout. It returns false if it drops task.
func (c *Coordinator) startGoroutine(task func(ctx context.Context)) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStoppedLocked() || c.goroutineCount >= maxGoroutineCount {
		return false
	}
	c.goroutineCount++
	c.taskCount++
	c.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(c.lifetime, backgroundTimeout)
		defer cancel()
		task(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.goroutineCount--
		c.finishTaskLocked()
	})
	return true
}
