package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestOverloadedKeyGivesNoTurnToATransactionThatIsAboutToExpire(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		const timeout, measuredDuration, overloadFactor = time.Second, 2 * time.Second, 5
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 2 * time.Millisecond})
		capacity := f.runLoad(8, time.Second, func(int) error { return f.incrementInteractively("hot") }).getRate()
		var commitCount atomic.Int64
		var calls sync.WaitGroup
		startTime := time.Now().Add(2 * timeout)
		for endTime := startTime.Add(measuredDuration); time.Now().Before(endTime); time.Sleep(time.Duration(float64(time.Second) / overloadFactor / capacity)) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(f.ctx, timeout)
				defer cancel()
				_, err := f.client.RunTransaction(ctx, func(transaction *client.Transaction) error { return incrementCounter(ctx, transaction, "hot") })
				if now := time.Now(); err == nil && now.After(startTime) && now.Before(endTime) {
					commitCount.Add(1)
				} else if err != nil && !errors.Is(err, context.DeadlineExceeded) {
					f.Errorf("err=%v: expected the end of the context", err)
				}
			})
		}
		calls.Wait()
		if rate := float64(commitCount.Load()) / measuredDuration.Seconds(); rate < 0.85*capacity {
			f.Errorf("rate=%.0f/s of virtual time at %d times capacity=%.0f/s: expected 85%% of the capacity", rate, overloadFactor, capacity)
		}
	})
}
