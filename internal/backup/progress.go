package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// progressClock holds the time of a job's last progress. The workers share it, because on a slow link the request of one
// waits behind those of the others.
type progressClock struct {
	startTime    time.Time
	progressTime atomic.Int64 // In nanoseconds since startTime.
}

func (c *progressClock) recordProgress() { c.progressTime.Store(int64(time.Since(c.startTime))) }

// newContext returns a context whose deadline is timeout after this call or after the last progress, whichever is later.
func (c *progressClock) newContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for remainingTime := timeout; remainingTime > 0; {
			select {
			case <-time.After(remainingTime):
			case <-ctx.Done():
				return
			}
			remainingTime = time.Duration(c.progressTime.Load()) + timeout - time.Since(c.startTime)
		}
		cancel(context.DeadlineExceeded)
	}()
	return &progressContext{parent, ctx}, func() { cancel(nil) }
}

// progressContext ends with cancelable, and reports its expiry as a deadline instead of a cancellation.
type progressContext struct {
	context.Context
	cancelable context.Context
}

func (c *progressContext) Done() <-chan struct{} { return c.cancelable.Done() }

func (c *progressContext) Err() error {
	err := c.cancelable.Err()
	if err != nil && errors.Is(context.Cause(c.cancelable), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
