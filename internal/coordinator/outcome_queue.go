package coordinator

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
)

// An outage leaves thousands of unknown outcomes, and stores never refuse their resolution. Sent at once, they would
// occupy a store's handlers and a hot key's latch for longer than an attempt lasts, and their retries would do the same.
const (
	maxOutcomeRequestsPerRange = 1024
	// Each rollback of a transaction holds the latch of its primary for one replication. Batches share one.
	maxOutcomeRequestsPerKey = 8
)

// keyedSemaphore bounds the concurrent holders of each key. The zero value is ready to use.
type keyedSemaphore[Key comparable] struct {
	mutex      sync.Mutex
	semaphores map[Key]*countedSemaphore
}

type countedSemaphore struct {
	slots       chan struct{}
	callerCount int // Holders and waiters.
}

// runWithSlot calls action once fewer than limit callers hold key, in the order of arrival.
func (k *keyedSemaphore[Key]) runWithSlot(ctx context.Context, key Key, limit int, action func() error) error {
	k.mutex.Lock()
	if k.semaphores == nil {
		k.semaphores = map[Key]*countedSemaphore{}
	}
	semaphore := k.semaphores[key]
	if semaphore == nil {
		semaphore = &countedSemaphore{slots: make(chan struct{}, limit)}
		k.semaphores[key] = semaphore
	}
	semaphore.callerCount++
	k.mutex.Unlock()
	defer func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if semaphore.callerCount--; semaphore.callerCount == 0 {
			delete(k.semaphores, key)
		}
	}()
	select {
	case semaphore.slots <- struct{}{}:
		defer func() { <-semaphore.slots }()
		return action()
	case <-ctx.Done():
		return retry.NewError(ctx, "wait for earlier requests to the same range", nil)
	}
}

// requestOutcome is Router.CallKey behind the queue of key's range. An unavailable range delays no other.
func (c *Coordinator) requestOutcome(
	ctx context.Context, key []byte, method transport.Method, request, response transport.Message,
) error {
	route, err := c.router.LocateKey(ctx, key)
	if err != nil {
		return err
	}
	return c.outcomeRanges.runWithSlot(ctx, route.Range.RangeId, maxOutcomeRequestsPerRange, func() error {
		return c.router.CallKey(ctx, key, method, request, response)
	})
}
