package routing

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestKeyWithAnUnavailablePrimaryDelaysNoRetryInItsRange(t *testing.T) {
	runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(1, time.Minute)
		lockedKey, otherKey := []byte(formatKey(0)), []byte(formatKey(0)+"/other")
		route, failure := f.router.GetCachedRoute(lockedKey), kv.NewError(pb.Code_CODE_UNAVAILABLE, "the primary gave no status")
		failure.Key = lockedKey
		if _ = f.router.recordResult(route, route.target.Load(), failure); route.HasFailed() {
			f.t.Fatal("the route has failed: expected it to keep its leader")
		}
		defer f.startBlockedRetries(100, Retry{Cause: failure, Delay: time.Millisecond, Key: lockedKey})()
		time.Sleep(2 * time.Second)
		f.requireRetryWithin(time.Millisecond, Retry{Cause: failure, Delay: time.Millisecond, Key: otherKey})
	})
}

func TestRetriesThatBlockAfterAFailoverDelayNoOtherRetry(t *testing.T) {
	runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
		const blockedCount = 40
		f.readKeys(1, time.Minute)
		next := Retry{Cause: kv.NewError(pb.Code_CODE_NOT_LEADER, "no leader"), Delay: time.Millisecond, Key: []byte(formatKey(0))}
		route := f.router.GetCachedRoute(next.Key)
		route.skipTarget(route.target.Load())
		defer f.startBlockedRetries(blockedCount, next)()
		time.Sleep(10 * time.Millisecond)
		var reads sync.WaitGroup
		defer reads.Wait()
		reads.Go(func() {
			for range blockedCount {
				time.Sleep(2 * time.Millisecond)
				f.readKeys(1, time.Minute)
			}
		})
		f.requireRetryWithin(500*time.Millisecond, next)
	})
}

// startBlockedRetries starts callCount calls that repeat next, with attempts of a second.
func (f *fixture) startBlockedRetries(callCount int, next Retry) (stopCalls func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			gate := f.router.NewRetryGate()
			defer gate.Close(ctx)
			for ctx.Err() == nil && gate.AdmitRetry(ctx, next) == nil {
				time.Sleep(time.Second)
			}
		})
	}
	return func() {
		cancel()
		calls.Wait()
	}
}

func (f *fixture) requireRetryWithin(maxDuration time.Duration, next Retry) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	gate, startTime := f.router.NewRetryGate(), time.Now()
	defer gate.Close(ctx)
	if err := gate.AdmitRetry(ctx, next); err != nil || time.Since(startTime) > maxDuration {
		f.t.Errorf("a retry has err=%v after %v: expected its start within %v", err, time.Since(startTime), maxDuration)
	}
}
