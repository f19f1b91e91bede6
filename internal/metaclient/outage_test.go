package metaclient

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALongOutageInALargeClusterSlowsTheRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var small, large Client
		small.SetCallerCount(callersPerSlowdown - 1)
		large.SetCallerCount(200)
		for _, step := range []struct{ delay, expectedFactor time.Duration }{
			{0, 1}, {time.Second, 1}, {time.Second, 13}, {time.Second, 13}, {failoverDuration + time.Second, 1},
		} {
			time.Sleep(step.delay)
			if factor := small.outage.recordFailure(); factor != 1 {
				t.Errorf("factor=%d in a small cluster: expected 1", factor)
			}
			if factor := large.outage.recordFailure(); factor != step.expectedFactor {
				t.Errorf("factor=%d after delay=%v: expected %d", factor, step.delay, step.expectedFactor)
			}
		}
	})
}
