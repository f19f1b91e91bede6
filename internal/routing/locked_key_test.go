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
		ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		for range 100 {
			calls.Go(func() {
				gate := f.router.NewRetryGate()
				defer gate.Close(ctx)
				for ctx.Err() == nil && gate.AdmitRetry(ctx, Retry{Cause: failure, Delay: time.Millisecond, Key: lockedKey}) {
					time.Sleep(time.Second)
				}
			})
		}
		time.Sleep(2 * time.Second)
		gate, startTime := f.router.NewRetryGate(), time.Now()
		defer gate.Close(ctx)
		isAdmitted := gate.AdmitRetry(ctx, Retry{Cause: failure, Delay: time.Millisecond, Key: otherKey})
		if duration := time.Since(startTime); !isAdmitted || duration > time.Millisecond {
			f.t.Errorf("a retry for another key has is_admitted=%t after %v: expected only its backoff", isAdmitted, duration)
		}
	})
}
