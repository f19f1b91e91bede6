package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersThatRepeatRejectionsAtOnceAreDelayed(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		const callerCount, duration = 1000, 200 * time.Millisecond
		const maxRejectionCount = 2 * int64(duration/rejectionInterval)
		startWaiters(t, l, 512)
		var rejectionCount atomic.Int64
		var callers sync.WaitGroup
		endTime := time.Now().Add(duration)
		for range callerCount {
			callers.Go(func() {
				for time.Now().Before(endTime) && rejectionCount.Load() <= maxRejectionCount {
					ctx, cancel := context.WithTimeout(t.Context(), 60*time.Millisecond) // Shorter than the predicted wait.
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

func TestRejectionsAreDelayedOnlyWhileThatAddsNoGoroutines(t *testing.T) {
	for _, isOpenLoop := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const callCount = 2 * maxAddedGoroutineCount
			var arrivalCount atomic.Int64
			delay := rejectionDelay{countGoroutines: func() int {
				if isOpenLoop {
					return int(arrivalCount.Add(1))
				}
				return callCount
			}}
			var callers sync.WaitGroup
			defer callers.Wait()
			for range callCount {
				callers.Go(func() { delay.wait(t.Context()) })
			}
			synctest.Wait()
			startTime := time.Now()
			if delay.wait(t.Context()); time.Since(startTime) == 0 != isOpenLoop {
				t.Errorf("is_open_loop=%t: the next rejection took %v", isOpenLoop, time.Since(startTime))
			}
		})
	}
}

func TestTrialWithoutDelaysIsExtendedOnlyIfGoroutinesEnd(t *testing.T) {
	for _, isOpenLoop := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var goroutineCount atomic.Int64
			delay := rejectionDelay{countGoroutines: func() int { return int(goroutineCount.Load()) }}
			var callers sync.WaitGroup
			for !delay.isInTrial.Load() {
				goroutineCount.Add(1)
				callers.Go(func() { delay.wait(t.Context()) })
				synctest.Wait()
			}
			if isOpenLoop {
				goroutineCount.Store(0)
			}
			delay.wait(t.Context())
			callers.Wait()
			time.Sleep(trialTime)
			startTime := time.Now()
			if delay.wait(t.Context()); time.Since(startTime) == 0 != isOpenLoop {
				t.Errorf("is_open_loop=%t: a rejection after the trial took %v", isOpenLoop, time.Since(startTime))
			}
		})
	}
}

func TestTrialsLengthenWhileAPoolOfWorkersGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, intervalCount, arrivalsPerInterval = 10 * time.Millisecond, 500, 400
		var busyCount, workerCount atomic.Int64
		delay := rejectionDelay{countGoroutines: func() int { return int(workerCount.Load()) }}
		var callers sync.WaitGroup
		for range intervalCount {
			for range arrivalsPerInterval {
				callers.Go(func() {
					busyCount.Add(1)
					delay.wait(t.Context())
					busyCount.Add(-1)
				})
			}
			synctest.Wait()
			workerCount.Store(max(workerCount.Load(), busyCount.Load()))
			time.Sleep(interval)
		}
		// With trials of trialTime, the pool grows until the delays reach maxRejectionDelay.
		const maxWorkerCount = 3 * int64(arrivalsPerInterval*maxRejectionDelay/interval) / 4
		if callers.Wait(); workerCount.Load() > maxWorkerCount {
			t.Errorf("worker_count=%d: expected at most %d", workerCount.Load(), maxWorkerCount)
		}
	})
}
