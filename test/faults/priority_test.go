package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

// runDeleteJob deletes consecutive keys at low priority until ctx ends, and returns their number.
func (c *cluster) runDeleteJob(ctx context.Context, database *client.Client) int64 {
	const workerCount, keysPerTransaction = 8, 4000
	ctx = client.WithPriority(ctx, client.PriorityLow)
	var nextIndex, deletedCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				endIndex := nextIndex.Add(keysPerTransaction)
				_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
					for index := endIndex - keysPerTransaction; index < endIndex; index++ {
						err = errors.Join(err, transaction.DeleteKey(fmt.Appendf(nil, "expired/%010d", index)))
					}
					return err
				})
				if err == nil {
					deletedCount.Add(keysPerTransaction)
				} else if ctx.Err() == nil {
					c.t.Errorf("delete keys: %v", err)
					return
				}
			}
		})
	}
	workers.Wait()
	return deletedCount.Load()
}

func getMedianP99(samples []workload.Sample) float64 {
	var latencies []float64
	for _, sample := range samples {
		latencies = append(latencies, sample.TransferP99MS)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

func TestLowPriorityDeleteJobBarelyDelaysTransfers(t *testing.T) {
	testtier.RequireIntegration(t)
	const phaseSeconds, maxRatio, minDeletesPerSecond = 7, 1.5, 2000
	c := startMeasuredCluster(t, clusterConfig{})
	database, jobDatabase := c.newClient(), c.newClient()
	c.startWalletMix(database, newMeasuredMix(2*time.Second)).awaitResult() // Loads the wallets.
	config := newMeasuredMix(2 * phaseSeconds * time.Second)
	config.StartTime = time.Now().Add(time.Second)
	mix := c.startWalletMix(database, config)
	ctx, cancel := context.WithDeadline(t.Context(), config.StartTime.Add(config.Duration))
	defer cancel()
	requireNoError(t, "wait for the job's start", retry.Sleep(ctx, time.Until(config.StartTime.Add(phaseSeconds*time.Second))))
	deletesPerSecond := c.runDeleteJob(ctx, jobDatabase) / phaseSeconds
	timeline := mix.awaitResult().Timeline
	beforeMS, duringMS := getMedianP99(timeline[:phaseSeconds]), getMedianP99(timeline[phaseSeconds:2*phaseSeconds])
	t.Logf("transfer_p99_ms=%.1f before and %.1f beside the job: deletes_per_second=%d", beforeMS, duringMS, deletesPerSecond)
	if duringMS > maxRatio*beforeMS || deletesPerSecond < minDeletesPerSecond {
		t.Errorf("expected at most %g times the earlier p99, and at least %d deletes/s", maxRatio, minDeletesPerSecond)
	}
}
