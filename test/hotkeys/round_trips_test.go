package hotkeys

import (
	"context"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/workload"
)

var (
	mixRate        = flag.Float64("mix-rate", 500, "transfers per second of the wallet mix on 3 stores")
	mixSkew        = flag.String("mix-skew", workload.SkewSingle, "skew of that mix")
	mixWalletCount = flag.Int64("mix-wallet-count", 100_000, "wallets of that mix")
	roundTrip      = flag.Duration("round-trip", 3500*time.Microsecond, "mean round trip under that mix")
	mixJitter      = flag.Duration("mix-jitter", 700*time.Microsecond, "width of the one-way delay's distribution under that mix")
)

// runMix runs the wallet mix on 3 stores. It calls probe every 2 ms of the measured interval, in a new goroutine.
func runMix(t *testing.T, cluster *testcluster.Cluster, skew string, probe func(*client.Client)) {
	database := cluster.MustNewClient(t)
	config := workload.Config{WalletCount: *mixWalletCount, RangeCount: 12, Rate: 1, Duration: 10 * time.Second, Skew: skew}
	if _, err := workload.Run(t.Context(), database, config); err != nil { // Loads, and lets placement spread the leaders.
		t.Fatal(err)
	}
	cluster.Network.SetDefaultLink(simnet.Link{Latency: (*roundTrip - *mixJitter) / 2, Jitter: *mixJitter})
	config.Rate, config.Warmup, config.Duration = *mixRate, *warmupDuration, *loadDuration
	config.StartTime, config.Concurrency = time.Now().Add(time.Second), 8192
	var prewriteCount atomic.Int64
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() {
		time.Sleep(time.Until(config.StartTime) + config.Warmup)
		cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodPrewrite && !frame.IsReply() {
				prewriteCount.Add(1)
			}
			return simnet.Action{}
		})
		for endTime := time.Now().Add(config.Duration); time.Now().Before(endTime); time.Sleep(2 * time.Millisecond) {
			probes.Go(func() { probe(database) })
		}
	})
	result, err := workload.Run(t.Context(), database, config)
	if err != nil {
		t.Fatal(err)
	}
	if result.ErrorCount+result.ViolationCount > 0 {
		t.Fatalf("errors=%q violations=%q: expected none", result.Errors, result.Violations)
	}
	t.Logf("%s: transfer p50 %.1f ms, p99 %.1f ms, busiest payee's p99 %.1f ms; read p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms",
		skew, result.TransferP50MS, result.TransferP99MS, result.MerchantP99MS,
		result.ReadP50MS, result.ReadP99MS, result.ReadP999MS)
	t.Logf("%.2f prewrites between stores for each transfer", float64(prewriteCount.Load())/float64(result.TransferCount))
}

func TestReadOfAHotWalletNeedsNoExtraRoundTrip(t *testing.T) {
	testtier.RequireIntegration(t)
	readBalance := func(key string) func(context.Context, *client.Snapshot) error {
		return func(ctx context.Context, snapshot *client.Snapshot) error {
			_, _, err := snapshot.GetValue(ctx, []byte(key))
			return err
		}
	}
	reads := map[string]func(context.Context, *client.Snapshot) error{
		"absent key": readBalance("w/0000000001/a"), "hot balance": readBalance("w/0000000000/b"),
		"hot statement": func(ctx context.Context, snapshot *client.Snapshot) error {
			for _, err := range snapshot.ScanRange(ctx, []byte("w/0000000000/"), []byte("w/0000000001/"), client.ScanOptions{Limit: 11}) {
				if err != nil {
					return err
				}
			}
			return nil
		},
	}
	config := testcluster.Config{SyncDelay: 300 * time.Microsecond}
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		var mutex sync.Mutex
		latencies := map[string][]time.Duration{}
		runMix(t, cluster, *mixSkew, func(database *client.Client) {
			for class, read := range reads {
				startTime := time.Now()
				snapshot, err := database.OpenSnapshot(t.Context())
				if err == nil {
					err = read(t.Context(), snapshot)
					snapshot.Close()
				}
				if err != nil {
					t.Error(err)
				}
				mutex.Lock()
				latencies[class] = append(latencies[class], time.Since(startTime))
				mutex.Unlock()
			}
		})
		getPercentile := func(class string, percent int) float64 {
			sorted := slices.Sorted(slices.Values(latencies[class]))
			return float64(sorted[len(sorted)*percent/100]) / float64(*roundTrip)
		}
		// A read of a hot key may wait for the replication of a commit, but ends before one that the leader confirms, whose p99 is 4.1.
		for class, limit := range map[string]float64{"absent key": 3, "hot balance": 4, "hot statement": 4} {
			t.Logf("%s: p50 %.2f, p90 %.2f, p99 %.2f round trips", class,
				getPercentile(class, 50), getPercentile(class, 90), getPercentile(class, 99))
			if p99 := getPercentile(class, 99); p99 > limit {
				t.Errorf("%s: p99 is %.2f round trips: expected at most %g", class, p99, limit)
			}
		}
	})
}
