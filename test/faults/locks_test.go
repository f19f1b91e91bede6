package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

const (
	settlementTarget = 5 * time.Second
	// statusDelay is how long the status may take to show a change on a store: two heartbeats.
	statusDelay = 500 * time.Millisecond
)

// measureSettlementTime returns the time until the status shows no lock. It is at least statusDelay.
func (c *cluster) measureSettlementTime() time.Duration {
	startTime := time.Now()
	time.Sleep(statusDelay)
	c.waitUntil("no lock is left", func(ctx context.Context) error {
		status, err := c.session.GetStatus(ctx)
		if err == nil && status.LockCount > 0 {
			err = fmt.Errorf("lock_count=%d", status.LockCount)
		}
		return err
	})
	return time.Since(startTime)
}

func TestOrphanedLocksBarelyDelayReadsOrTransfers(t *testing.T) {
	testtier.RequireIntegration(t)
	c := startMeasuredCluster(t, clusterConfig{})
	database := c.newClient()
	runPair := func(rate float64, skew string) (results [2]*workload.Result) {
		for index, crashRate := range []float64{0, 0.01} {
			config := newMeasuredMix(8 * time.Second)
			config.Rate, config.Skew, config.CrashRate, config.Warmup = rate, skew, crashRate, time.Second
			results[index] = c.startWalletMix(database, config).awaitResult()
			t.Logf("rate=%g skew=%s crash_rate=%g: %s", rate, skew, crashRate, formatResult(results[index]))
		}
		return results
	}
	var violation error
	for _, skew := range []string{workload.SkewUniform, workload.SkewMerchant} {
		if pair := runPair(*transferRate, skew); pair[1].ReadP99MS > 2*pair[0].ReadP99MS || pair[1].ReadMaxMS > 100 {
			violation = fmt.Errorf("skew=%s: expected read_p99_ms to double at most, and read_max_ms to stay within 100", skew)
		}
	}
	if pair := runPair(0, workload.SkewUniform); pair[1].TransfersPerSecond < 0.9*pair[0].TransfersPerSecond {
		violation = errors.Join(violation, errors.New("expected the closed loop to keep 90% of its throughput"))
	}
	requireNoError(t, "compare the runs", violation)
}

func TestTenThousandOrphansAreSettledWithinFiveSeconds(t *testing.T) {
	testtier.RequireIntegration(t)
	const transactionCount = 10_000
	c := startMeasuredCluster(t, clusterConfig{})
	database := c.newClient()
	getKey := func(index int) []byte { return fmt.Appendf(nil, "orphan/%05d", index) }
	var splitKeys [][]byte
	for index := range measuredRangeCount {
		splitKeys = append(splitKeys, getKey(index*2*transactionCount/measuredRangeCount))
	}
	requireNoError(t, "split the ranges", database.SplitRanges(t.Context(), splitKeys))
	var commits errgroup.Group
	commits.SetLimit(1000)
	startTime := time.Now()
	for index := range transactionCount {
		commits.Go(func() error {
			crashPoint := coordinator.CrashAfterSecondaryPrewrite + coordinator.CrashPoint(index%4)
			ctx := coordinator.WithCrashPoint(t.Context(), crashPoint)
			_, err := database.RunTransaction(ctx, func(tx *client.Transaction) error {
				return errors.Join(tx.SetValue(getKey(index), nil), tx.SetValue(getKey(transactionCount+index), nil))
			})
			if !errors.Is(err, client.ErrCommitUnknown) {
				return fmt.Errorf("transaction %d ended with error %v: expected ErrCommitUnknown", index, err)
			}
			return nil
		})
	}
	requireNoError(t, "abandon the transactions", commits.Wait())
	creationTime, settlementTime := time.Since(startTime), c.measureSettlementTime()
	t.Logf("creation_time=%v settlement_time=%v", creationTime, settlementTime)
	if settlementTime > settlementTarget {
		t.Errorf("settlement_time=%v: expected at most %v", settlementTime, settlementTarget)
	}
}

// TestTX7FrequentSplitsAndLeaderChangesLoseNoLock keeps a few hundred wallets locked by live and crashed coordinators.
func TestTX7FrequentSplitsAndLeaderChangesLoseNoLock(t *testing.T) {
	testtier.RequireIntegration(t)
	const walletCount, minChangeCount = 300, 5
	c := startCluster(t, clusterConfig{storeCount: 3, memoryLimit: 512 << 20, maxProcs: 2})
	stores := c.waitUntilHealthy().Stores
	duration := *faultDuration / 3
	mix := c.startWalletMix(c.newClient(), workload.Config{
		WalletCount: walletCount, Concurrency: 16, Duration: duration, Skew: workload.SkewUniform, CrashRate: 0.1,
	})
	var changeCounts [2]int
	var group sync.WaitGroup
	for index, changeRange := range []func(key []byte) error{
		func(key []byte) error { return c.session.SplitRange(t.Context(), key) },
		func(key []byte) error {
			return c.session.TransferLeader(t.Context(), key, stores[rand.IntN(len(stores))].NodeID)
		},
	} {
		group.Go(func() {
			for endTime := time.Now().Add(duration - time.Second); time.Now().Before(endTime); {
				if changeRange(fmt.Appendf(nil, "w/%010d/c%d", rand.IntN(walletCount), rand.Int())) == nil {
					changeCounts[index]++
				}
				time.Sleep(100 * time.Millisecond >> (2 * index))
			}
		})
	}
	group.Wait()
	result := mix.awaitResult()
	t.Logf("splits=%d leader_transfers=%d crashed=%d settlement_time=%v %s", changeCounts[0], changeCounts[1],
		result.CrashedCount, c.measureSettlementTime(), formatResult(result))
	if min(changeCounts[0], changeCounts[1]) < minChangeCount || result.CrashedCount == 0 {
		t.Errorf("the run proves nothing: expected crashed coordinators and %d changes of each kind", minChangeCount)
	}
	c.checkReplicas()
}
