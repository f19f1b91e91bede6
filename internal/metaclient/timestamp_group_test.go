package metaclient_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

const burstCallerCount = 200

// Each burst leaves groups with free timestamps, which the next burst must not get.
func TestGroupsOfASentRequestAcceptNoCaller(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		var issued sync.Map
		for range 20 {
			var callers sync.WaitGroup
			floorTS := cluster.GetState().LastTS
			for range burstCallerCount {
				callers.Go(func() {
					ts := mustGetTimestamp(t, client)
					if _, isDuplicate := issued.LoadOrStore(ts, true); isDuplicate || ts <= floorTS {
						t.Errorf("ts=%d is_duplicate=%t: expected a new timestamp above %d", ts, isDuplicate, floorTS)
					}
				})
			}
			callers.Wait()
		}
	})
}

func TestGroupedCallersObserveTheirContexts(t *testing.T) {
	const shortTimeout, longTimeout = retry.MaxCancellationDelay / 5, 6 * retry.MaxCancellationDelay
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		cluster.Network.SetFilter(func(string, string, simnet.FrameInfo) simnet.Action { return simnet.Action{Hold: true} })
		var abandoningCallers, remainingCallers sync.WaitGroup
		for range 12 { // These fill the requests in flight, so that the burst's request stays in the queue.
			remainingCallers.Go(func() { mustGetTimestamp(t, client) })
			time.Sleep(fakecluster.RoundTripTime)
		}
		startTime := time.Now()
		requireError := func(ctx context.Context, expected error, maxDuration time.Duration) {
			if _, err := client.GetTimestamp(ctx); !errors.Is(err, expected) || time.Since(startTime) > maxDuration {
				t.Errorf("err=%v after %v: expected %v within %v", err, time.Since(startTime), expected, maxDuration)
			}
		}
		canceledContext, cancel := context.WithCancel(t.Context())
		for index := range burstCallerCount {
			abandoningCallers.Go(func() { requireError(canceledContext, context.Canceled, retry.MaxCancellationDelay) })
			for _, timeout := range []time.Duration{shortTimeout, longTimeout} {
				abandoningCallers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					requireError(ctx, context.DeadlineExceeded, timeout)
				})
			}
			if synctest.Wait(); index == burstCallerCount/2 { // The request must outlast the other members of this caller's group.
				remainingCallers.Go(func() { mustGetTimestamp(t, client) })
			}
		}
		cancel()
		abandoningCallers.Wait()
		cluster.Network.SetFilter(nil)
		cluster.Network.ReleaseHeldFrames()
		remainingCallers.Wait()
	})
}
