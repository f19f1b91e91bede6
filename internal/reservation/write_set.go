package reservation

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// ttlPerKey covers the reservation and the prewrite of one key.
	ttlPerKey = 100 * time.Microsecond
	// maxLeasedTTL bounds the wait of an older writer. The lease protects the keys from younger ones.
	maxLeasedTTL          = 400 * time.Millisecond
	maxParallelChunkCount = 8
	renewalInterval       = MaxTTL / 5
	outageCheckInterval   = 100 * time.Millisecond
)

// reserveWriteSet reserves every one of w.heldKeys for ttl, plus the time that their number needs. It keeps each key that
// it gets while it waits for the others, so the oldest writer finishes. The wait is bounded, because it delays those keys.
func (w *Writer) reserveWriteSet(ctx context.Context, ttl time.Duration) error {
	ttl += time.Duration(len(w.heldKeys)) * ttlPerKey
	w.startRenewals(ctx, MaxTTL+ttl)
	waitContext, cancel := context.WithTimeout(routing.WithOutageTimeout(ctx, w.OutageTimeout), MaxTTL+ttl)
	defer cancel()
	for { // An older writer may have taken a key during a wait, so only a pass without a refusal counts.
		hadRefusal, err := w.reserveChunks(waitContext, min(ttl, maxLeasedTTL))
		if err != nil {
			w.ReleaseKeys(nil)
			return err
		}
		if !hadRefusal {
			w.stopRenewals()
			w.startRenewals(ctx, ttl)
			return nil
		}
	}
}

// reserveChunks requests each key until it is granted.
func (w *Writer) reserveChunks(ctx context.Context, ttl time.Duration) (hadRefusal bool, err error) {
	var refusedCount atomic.Int64
	chunks, ctx := errgroup.WithContext(ctx)
	chunks.SetLimit(maxParallelChunkCount)
	for keys := range slices.Chunk(w.heldKeys, maxRequestKeyCount) {
		chunks.Go(func() (err error) {
			for err == nil && len(keys) > 0 {
				keys, err = w.sendReservation(ctx, &pb.ReserveKeysRequest{
					Keys: keys, Owner: w.Owner, Priority: w.Owner, TtlMs: kv.ConvertToMilliseconds(ttl), HasLease: true,
				})
				refusedCount.Add(int64(len(keys)))
			}
			return err
		})
	}
	err = chunks.Wait()
	return refusedCount.Load() > 0, err
}

// startRenewals renews the lease for duration, or until ReleaseKeys. A process that dies thus delays the keys by MaxTTL,
// and one whose transaction hangs by duration more.
func (w *Writer) startRenewals(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	keys, endTime := w.heldKeys, time.Now().Add(duration)
	renewals.Go(func() {
		for ctx.Err() == nil && time.Now().Before(endTime) {
			sendRenewal(w.Router, keys, w.Owner)
			_ = retry.Sleep(ctx, renewalInterval) // The loop condition reports the end of ctx.
		}
	})
	if w.OutageTimeout > 0 {
		renewals.Go(func() {
			if w.waitForOutage(ctx, keys) {
				cancel()
				SendRelease(w.Router, keys, w.Owner)
			}
		})
	}
	w.stopRenewals = func() {
		cancel()
		renewals.Wait()
	}
}

// waitForOutage returns true once the requests to a range of the ascending keys have found no leader for w.OutageTimeout,
// and false if ctx ends first. The attempt may be waiting for that range in a read, which has no such timeout.
func (w *Writer) waitForOutage(ctx context.Context, keys [][]byte) bool {
	for healthyTime := time.Now(); retry.Sleep(ctx, outageCheckInterval) == nil; {
		isFailing := false
		for route := range groupByCachedRoute(w.Router, keys) {
			isFailing = isFailing || route.IsFailing()
		}
		if !isFailing {
			healthyTime = time.Now()
		} else if time.Since(healthyTime) >= w.OutageTimeout {
			return true
		}
	}
	return false
}
