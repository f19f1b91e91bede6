package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
)

// The fee wallet "q" has no entries, so the counter of a payer in its range becomes the companion. An undecided transaction locks that counter.
func TestLockedCounterDelaysNoBatchWithoutIt(t *testing.T) {
	for _, usesSequencedRounds := range []bool{false, true} {
		t.Run(fmt.Sprint("uses_sequenced_rounds=", usesSequencedRounds), func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				const maxLatency = 100 * time.Millisecond
				if usesSequencedRounds {
					var err error
					f.client, err = f.cluster.NewClient(batch.WithSequencedRounds(f.ctx), "client")
					f.requireSuccess(err)
				}
				f.makeQueuedKeyHot()
				f.lockKeysForAMinute("q/payer/count", "q/payer/balance", "q/payer/count")
				ctx, cancel := context.WithCancel(f.ctx)
				var blockedCall sync.WaitGroup
				defer blockedCall.Wait()
				defer cancel()
				blockedCall.Go(func() {
					time.Sleep(200 * time.Millisecond)
					_, _ = f.client.ExecuteBatch(ctx, append(newPosting("q/payer", -1, "", 0), client.AddInt64([]byte("q"), 1))...)
				})
				var nextID atomic.Int64
				load := f.runLoad(4, 3*time.Second, func(int) error {
					defer time.Sleep(5 * time.Millisecond)
					_, err := f.client.ExecuteBatch(f.newDeadline(10*time.Second), newQueuedTransfer(fmt.Sprint(nextID.Add(1)))...)
					return err
				})
				if load.maxLatency > maxLatency {
					f.Errorf("max_latency=%v for batches without a locked key: expected at most %v", load.maxLatency, maxLatency)
				}
			})
		})
	}
}
