package hotkeys

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/workload"
)

var (
	outageRate = flag.Float64("outage-rate", 0,
		"batch transfers per second of TestBatchesRecoverBesideOverloadedTransactions; 2000 takes a minute, 0 skips it")
	outageDelay = flag.Duration("outage-delay", 5*time.Millisecond, "minimum one-way delay in that test")
)

// runUnverifiedMix returns the samples of a wallet mix, without the final scan of the ledgers.
func runUnverifiedMix(t *testing.T, cluster *testcluster.Cluster, config workload.Config) (samples []workload.Sample) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.OnSample = func(sample workload.Sample) { samples = append(samples, sample) }
	config.OnPhaseProgress = func(phase workload.Phase, _, _ int64) {
		if phase == workload.PhaseVerify {
			cancel()
		}
	}
	if _, err := workload.Run(ctx, cluster.MustNewClient(t), config); ctx.Err() == nil {
		t.Errorf("run the %s mix: %v", config.API, err)
	}
	return samples
}

// After an outage that exceeds their timeout, interactive transfers overload the hottest keys, and many time out while
// they wait for one. See journal/overload.md.
func TestBatchesRecoverBesideOverloadedTransactions(t *testing.T) {
	const leadSeconds, outageSeconds, recoverySeconds, finalSeconds, interactiveRatio = 2, 12, 3, 8, 0.0526
	if *outageRate == 0 {
		t.Skip("set -outage-rate")
	}
	config := testcluster.Config{StoreCount: 5, SyncDelay: 300 * time.Microsecond}
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		mix := workload.Config{WalletCount: 100_000, RangeCount: 20, Rate: 10, Duration: 10 * time.Second}
		runUnverifiedMix(t, cluster, mix) // Loads the wallets, and lets placement spread the ranges.
		cluster.Network.SetDefaultLink(simnet.Link{Latency: *outageDelay, Jitter: *linkJitter})
		mix.Duration, mix.InstanceCount = (leadSeconds+outageSeconds+recoverySeconds+finalSeconds)*time.Second, 3
		batches, transactions := mix, mix
		batches.API, batches.Rate, batches.InstanceIndex, batches.Seed = workload.APIBatch, *outageRate, 1, 1
		transactions.API, transactions.Rate = workload.APIInteractive, interactiveRatio**outageRate
		transactions.InstanceIndex, transactions.Seed = 2, 2
		var samples []workload.Sample
		var mixes sync.WaitGroup
		mixes.Go(func() { samples = runUnverifiedMix(t, cluster, batches) })
		mixes.Go(func() { runUnverifiedMix(t, cluster, transactions) })
		time.Sleep(leadSeconds * time.Second)
		for _, store := range cluster.ListStores() {
			store.CutPower(0)
		}
		time.Sleep(outageSeconds * time.Second)
		for _, store := range cluster.ListStores() {
			if err := store.Start(); err != nil {
				t.Error(err)
			}
		}
		mixes.Wait()
		for index, sample := range samples[leadSeconds+outageSeconds:] {
			t.Logf("%+v", sample)
			if index >= recoverySeconds && (sample.ErrorCount > 0 || float64(sample.TransferCount) < 0.9**outageRate) {
				t.Errorf("expected no error and at least 0.9 of rate=%.0f", *outageRate)
			}
		}
	})
}
