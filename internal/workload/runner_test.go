package workload

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"

	"github.com/perkv/perkv/internal/retry"
)

func requireNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= relativeTolerance*expected) {
		t.Errorf("%s is %g: expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestMixHasItsDefinedProportions(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, rate := range []float64{0, 2000} {
		synctest.Test(t, func(t *testing.T) {
			var statementCount, snapshotCount atomic.Int64
			database := &memoryDatabase{latency: 2 * time.Millisecond, beforeRead: func(method string, _ *memoryView) {
				switch method {
				case "ScanStatement":
					statementCount.Add(1)
				case "OpenSnapshot":
					snapshotCount.Add(1)
				}
			}}
			config := newTestConfig()
			// 19 closed-loop clients that spend 4.75 * 2 ms on a transfer and its reads also make 2,000 a second.
			config.Rate, config.Concurrency, config.Warmup, config.Duration = rate, 19, time.Second, 4*time.Second
			startTime := time.Now()
			config.ReadClientCounters = func() (time.Duration, uint64) {
				return time.Since(startTime) / 10, uint64(time.Since(startTime).Milliseconds())
			}
			config.ReadServerCounters = func(context.Context) map[string]map[string]float64 {
				seconds := time.Since(startTime).Seconds()
				return map[string]map[string]float64{
					"new": {seriesCPUSeconds: seconds, seriesSyncs: 100 * seconds, seriesLogBytes: seconds},
					"old": {seriesCPUSeconds: seconds, seriesSyncs: 300 * seconds},
				}
			}
			result := runTestWorkload(t, database, config)
			requireNoViolation(t, result)
			requireNear(t, "transfers_per_second", result.TransfersPerSecond, 2000, 0.01)
			requireNear(t, "reads_per_second", result.ReadsPerSecond, 7500, 0.01)
			requireNear(t, "statement fraction", float64(statementCount.Load())/float64(snapshotCount.Load()), 0.1, 0.1)
			requireNear(t, "report_wallets_per_transfer", result.ReportWalletsPerTransfer, 1.67, 0.1)
			requireNear(t, "report_count", float64(result.ReportCount), 4, 0)
			requireNear(t, "transfer_p99_ms", result.TransferP99MS, 2, 0.1)
			requireNear(t, "busiest_merchant_p99_ms", result.MerchantP99MS, 2, 0.1)
			requireNear(t, "client_cpu_us_per_transfer", result.ClientCPUPerTransfer, 50, 0.01)
			requireNear(t, "server_cpu_us_per_transfer", result.ServerCPUPerTransfer, 1000, 0.01)
			requireNear(t, "client_socket_writes_per_transfer", *result.ClientSocketWrites, 0.5, 0.01)
			requireNear(t, "syncs_per_transfer", *result.Syncs, 0.2, 0.01)
			if result.LogBytes != nil {
				t.Errorf("log_bytes_per_transfer is %g: expected null, because one node lacks the series", *result.LogBytes)
			}
			requireNear(t, "timeline length", float64(len(result.Timeline)), 4, 0)
			requireNear(t, "transfer_count of second 1", float64(result.Timeline[0].TransferCount), 2000, 0.02)
		})
	}
}

// newStallingDatabase blocks the transactions that begin between 1 s and 4 s from now until the latter.
func newStallingDatabase() *memoryDatabase {
	startTime := time.Now()
	return &memoryDatabase{latency: time.Millisecond, beforeTransaction: func(ctx context.Context) error {
		if elapsed := time.Since(startTime); elapsed > time.Second && retry.Sleep(ctx, 4*time.Second-elapsed) != nil {
			return ctx.Err()
		}
		return nil
	}}
}

func TestOpenLoopTimesAStallFromTheScheduledArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Duration, config.Concurrency = 5*time.Second, 64
		result := runTestWorkload(t, newStallingDatabase(), config)
		requireNoViolation(t, result)
		// Only 64 transfers are in flight during the stall, but 3,000 arrive.
		requireNear(t, "transfer_p50_ms", result.TransferP50MS, 550, 0.1)
		requireNear(t, "transfer_max_ms", result.TransferMaxMS, 3000, 0.01)
		requireNear(t, "longest_commit_gap_ms", result.LongestCommitGapMS, 3000, 0.01)
		requireNear(t, "transfers_per_second", result.TransfersPerSecond, 1000, 0.01)
		requireNear(t, "transfer_count of second 3", float64(result.Timeline[2].TransferCount), 0, 0)
	})
}

func TestTimeoutsAndErrorsCountAsMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Duration, config.Timeout = 5*time.Second, 100*time.Millisecond
		result := runTestWorkload(t, newStallingDatabase(), config)
		requireNoViolation(t, result)
		requireNear(t, "error_count", float64(result.ErrorCount), 2890, 0.01)
		requireNear(t, "transfers_per_second", result.TransfersPerSecond, 420, 0.02)

		database := &memoryDatabase{latency: time.Millisecond}
		database.commitTransfer = func(int, []client.KeyValue) error { return client.ErrOverloaded }
		result = runTestWorkload(t, database, config)
		requireNoViolation(t, result)
		requireNear(t, "transfer_p50_ms", result.TransferP50MS, 100, 0.01)
		requireNear(t, "longest_commit_gap_ms", result.LongestCommitGapMS, 5000, 0)
	})
}

func TestConcurrentInstancesLoadOnceAndMerge(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, instanceCount := range []int{0, 3} {
		synctest.Test(t, func(t *testing.T) {
			database := &memoryDatabase{latency: time.Millisecond}
			results := make([]*Result, 3)
			var group sync.WaitGroup
			for index := range results {
				config := newTestConfig()
				config.RangeCount, config.InstanceCount, config.InstanceIndex = 4, instanceCount, index*instanceCount/3
				group.Go(func() {
					result, err := runOnDatabase(t.Context(), database, config)
					if err != nil {
						t.Error(err)
						return
					}
					encoded, encodeErr := result.Encode()
					if results[index], err = DecodeResult(encoded); err != nil || encodeErr != nil {
						t.Error(encodeErr, err)
					}
				})
			}
			if group.Wait(); t.Failed() {
				return
			}
			merged, err := MergeResults(results)
			if err != nil {
				t.Fatal(err)
			}
			requireNoViolation(t, merged)
			requireNear(t, "transfers_per_second", merged.TransfersPerSecond, 3000, 0.01)
			requireNear(t, "read_p99_ms", merged.ReadP99MS, 1, 0.25)
			requireNear(t, "transfer_count of second 2", float64(merged.Timeline[1].TransferCount), 3000, 0.01)
			requireNear(t, "row count", float64(database.rows.Len()), 1+5000+3*2000*2, 0)
			if len(database.splitKeys) != 3 || string(database.splitKeys[0]) != "w/0000001250/" {
				t.Errorf("split keys are %q: expected 3, from w/0000001250/", database.splitKeys)
			}
		})
	}
}

func TestConsecutiveRunsMayChangeTheWalletCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, config := &memoryDatabase{latency: time.Millisecond}, newTestConfig()
		var results []*Result
		for _, config.WalletCount = range []int64{5000, 9001, 2} {
			config.InitialBalance += 1e6 // Only the first value applies.
			results = append(results, runTestWorkload(t, database, config))
			time.Sleep(time.Minute)
		}
		merged, err := MergeResults(results)
		if err != nil {
			t.Fatal(err)
		}
		requireNoViolation(t, merged)
		requireNear(t, "transfers_per_second", merged.TransfersPerSecond, 1000, 0.01)
		requireNear(t, "row count", float64(database.rows.Len()), 1+9001+3*2000*2, 0)
	})
}

func TestInterruptedLoadResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var transactionCount atomic.Int64
		errInjected := errors.New("injected failure")
		database := &memoryDatabase{beforeTransaction: func(context.Context) error {
			if transactionCount.Add(1) == 3 {
				time.Sleep(time.Second) // The other chunk is loaded first.
				return errInjected
			}
			return nil
		}}
		config := newTestConfig()
		config.WalletCount = walletsPerLoadChunk + 1000
		if _, err := runOnDatabase(t.Context(), database, config); !errors.Is(err, errInjected) {
			t.Fatalf("error is %v: expected the injected one", err)
		}
		if rowCount := database.rows.Len(); rowCount <= 1 || int64(rowCount) > config.WalletCount {
			t.Fatalf("row count is %d: expected a partial load", rowCount)
		}
		requireNoViolation(t, runTestWorkload(t, database, config))
	})
}

func TestForeignWalletsAreRefused(t *testing.T) {
	database := &memoryDatabase{}
	database.applyWrites(client.KeyValue{Key: newBalanceKey(3), Value: encodeBalance(1)})
	_, err := runOnDatabase(t.Context(), database, newTestConfig())
	if err == nil || !strings.Contains(err.Error(), "w/0000000003/b") || database.rows.Len() != 1 {
		t.Fatalf("err=%v row_count=%d: expected a refusal that names the key", err, database.rows.Len())
	}
}

func TestCancellationEndsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		config, startTime := newTestConfig(), time.Now()
		config.Duration = time.Hour
		_, err := runOnDatabase(ctx, newStallingDatabase(), config)
		if elapsed := time.Since(startTime); !errors.Is(err, context.DeadlineExceeded) || elapsed > 3*time.Second {
			t.Fatalf("err=%v after %s: expected the context's error after 2s", err, elapsed)
		}
	})
}
