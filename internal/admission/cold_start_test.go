package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// startCalls starts callCount calls with timeout in calls. Each runs executeCall once l has admitted it.
func startCalls(t *testing.T, l *Limiter, calls *errgroup.Group, callCount int, timeout time.Duration, executeCall func()) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	for range callCount {
		calls.Go(func() error {
			err := l.AdmitCall(ctx)
			if err == nil {
				executeCall()
				l.FinishCall()
			}
			return err
		})
	}
}

// The calls all finish within 100 ms after setupTime, during which the client connects and finishes none.
func TestFirstBurstOfAClientFailsNoCall(t *testing.T) {
	testtier.RequireIntegration(t)
	const latency = 10 * time.Millisecond
	for name, c := range map[string]struct {
		earlierCallCount, callCount int
		timeout, setupTime          time.Duration
	}{
		"new client":          {0, 20_000, 2 * time.Second, 0},
		"short timeout":       {0, minCeiling + 100, 200 * time.Millisecond, 0},
		"slow first requests": {0, 20_000, 2 * time.Second, time.Second},
		"after a light load":  {2 * minLimit, 20_000, 2 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			var calls errgroup.Group
			for range 10 {
				startCalls(t, l, &calls, c.earlierCallCount, c.timeout, func() { time.Sleep(controlInterval) })
				time.Sleep(controlInterval)
			}
			readyTime := time.Now().Add(c.setupTime)
			startCalls(t, l, &calls, c.callCount, c.timeout, func() { time.Sleep(max(time.Until(readyTime), 0) + latency) })
			if err := calls.Wait(); err != nil {
				t.Errorf("%s: err=%v: expected every call to start", name, err)
			}
		})
	}
}

func TestOverloadOfANewClientCausesRejectionsAfterTheWarmUp(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		startWaiters(t, l, 1000)
		for range 2 * measuredStandingTime / controlInterval {
			l.FinishCall()
			time.Sleep(controlInterval)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := l.AdmitCall(ctx); !errors.Is(err, ErrRejected) || ctx.Err() != nil {
			t.Errorf("err=%v context_error=%v: expected ErrRejected before the deadline", err, ctx.Err())
		}
	})
}
