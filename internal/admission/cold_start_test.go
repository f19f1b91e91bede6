package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// The calls would all finish within 100 ms.
func TestFirstBurstOfAClientFailsNoCall(t *testing.T) {
	testtier.RequireIntegration(t)
	const callCount, latency, timeout = 20_000, 10 * time.Millisecond, 2 * time.Second
	knownbug.ExpectFailure(t, "a new client predicts its queue from assumedThroughput", func() (err error) {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			l.rejectionDelay.countGoroutines = func() int { return 0 }
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var calls errgroup.Group
			for range callCount {
				calls.Go(func() error {
					err := l.AdmitCall(ctx)
					if err == nil {
						time.Sleep(latency)
						l.FinishCall()
					}
					return err
				})
			}
			err = calls.Wait()
		})
		return err
	})
}
