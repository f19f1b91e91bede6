package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallersThatRepeatRejectionsAtOnceAreDelayed(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		const callerCount, duration = 1000, 200 * time.Millisecond
		const maxRejectionCount = 2 * int64(duration/rejectionInterval)
		startWaiters(t, l, 1)
		var rejectionCount atomic.Int64
		var callers sync.WaitGroup
		endTime := time.Now().Add(duration)
		for range callerCount {
			callers.Go(func() {
				for time.Now().Before(endTime) && rejectionCount.Load() <= maxRejectionCount {
					ctx, cancel := context.WithTimeout(t.Context(), 80*time.Millisecond) // Shorter than the predicted wait.
					if err := l.AdmitCall(ctx); !errors.Is(err, ErrRejected) {
						t.Errorf("err=%v: expected ErrRejected", err)
					}
					cancel()
					rejectionCount.Add(1)
				}
			})
		}
		if callers.Wait(); rejectionCount.Load() > maxRejectionCount {
			t.Errorf("rejection_count=%d in %v: expected at most %d", rejectionCount.Load(), duration, maxRejectionCount)
		}
	})
}
