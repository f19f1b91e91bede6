package admission

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// firstWaiterTimeout replaces the timeout of the first waiter of a MemoryQueue. In an overload that one is always close to
// its timeout, and a large one would never collect its bytes.
const firstWaiterTimeout = 5 * time.Second

// MemoryQueue is a budget whose callers wait for their bytes, in the order of arrival.
type MemoryQueue struct{ firstPosition, bytes *semaphore.Weighted }

// NewMemoryQueue returns a MemoryQueue of size bytes.
func NewMemoryQueue(size int64) *MemoryQueue {
	return &MemoryQueue{semaphore.NewWeighted(1), semaphore.NewWeighted(size)}
}

// Acquire waits up to timeout for the first position, and returns the part of timeout that is left.
func (q *MemoryQueue) Acquire(ctx context.Context, size int64, timeout time.Duration) (time.Duration, error) {
	if !q.firstPosition.TryAcquire(1) {
		deadline := time.Now().Add(timeout)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := q.firstPosition.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		timeout = time.Until(deadline)
	}
	defer q.firstPosition.Release(1)
	ctx, cancel := context.WithTimeout(ctx, firstWaiterTimeout)
	defer cancel()
	return timeout, q.bytes.Acquire(ctx, size)
}

// Release returns size acquired bytes.
func (q *MemoryQueue) Release(size int64) { q.bytes.Release(size) }
