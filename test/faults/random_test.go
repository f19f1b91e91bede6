package faults

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var (
	seedFlag      = flag.Uint64("seed", 0, "seed of the faults and the workloads (default: random)")
	faultDuration = flag.Duration("duration", 15*time.Second, "total time with faults")
	roundDuration = flag.Duration("round-duration", time.Minute, "time with faults between two full checks")
	transferRate  = flag.Float64("rate", 200, "wallet transfers per second")
	walletCount   = flag.Int64("wallet-count", 20_000, "number of wallets")
	storeCount    = flag.Int("store-count", 5, "number of stores")
	rangeSize     = flag.Uint64("range-size", 1<<20, "size in bytes at which a range splits")
)

const (
	historyKeyCount = 200
	// batchRate is the fraction of the history's writes that use ExecuteBatch.
	batchRate = 0.4
)

// TestRandomFaultsLoseNoCommit runs rounds of faults on one cluster. After each round it waits for full replication and
// checks the ledgers, the history and the replicas.
func TestRandomFaultsLoseNoCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	seed := cmp.Or(*seedFlag, rand.Uint64N(1<<32))
	t.Logf("-seed %d", seed)
	c := startCluster(t, clusterConfig{
		storeCount: *storeCount, memoryLimit: 512 << 20, maxProcs: 2, hasProxies: true,
		settings: &pb.ClusterSettings{RangeSizeBytes: *rangeSize, GcRetentionMs: 8000, StoreRepairDelayMs: 3000},
	})
	defer testcluster.StartDeclaringLostStores(c.session.Meta)()
	faults := &injector{
		cluster: c, random: rand.New(rand.NewPCG(seed, 0)), faultCounts: map[string]int{}, hadOldDisk: map[*node]bool{},
	}
	clients := []*client.Client{c.newClient(), c.newClient()}
	for index, remaining := 0, *faultDuration; remaining > 0 && !t.Failed(); index++ {
		duration := min(remaining, *roundDuration)
		remaining -= duration
		r := &round{injector: faults, index: index, seed: seed<<20 + uint64(index)<<4, duration: duration}
		r.runRound(clients)
	}
	for _, n := range c.nodes {
		if !faults.hadOldDisk[n] && bytes.Contains(n.readLog(), []byte("under a new ")) {
			t.Errorf("%s discarded a disk that was neither old nor corrupt: see %s", n.name, n.getLogPath())
		}
	}
}

type round struct {
	*injector
	index    int
	seed     uint64
	duration time.Duration
}

func (r *round) runRound(clients []*client.Client) {
	t := r.t
	historyFile, err := os.Create(filepath.Join(r.directory, "history.jsonl"))
	requireNoError(t, "create the history file", err)
	defer historyFile.Close()
	r.recorder = history.NewRecorder(historyFile, "test")
	var drivers []*driver.Driver
	for index, database := range clients {
		drivers = append(drivers, driver.NewDriver(database, r.recorder, driver.Config{
			Seed: r.seed + uint64(index), KeyPrefix: fmt.Sprintf("history/%d/", r.index), KeyCount: historyKeyCount,
			WorkerCount: 6, MeanThinkTime: 10 * time.Millisecond, CallTimeout: 2 * time.Second, ShortTimeoutRate: 0.05,
			CrashRate: 0.05, LongValueRate: 0.1, BatchRate: batchRate,
		}))
	}
	result := r.runWorkloads(clients[0], drivers)

	r.waitUntilHealthy()
	for _, d := range drivers {
		r.waitUntil("the outcomes are resolved", d.ResolveOutcomes)
	}
	r.waitUntil("the final state is read", drivers[0].ReadFinalState)
	records, err := history.ReadFiles(historyFile.Name())
	requireNoError(t, "read the history", err)
	verdict := history.Check(records, history.Options{})
	requireNoError(t, "check the history", verdict.GetError())
	r.checkReplicas()
	status := r.waitUntilHealthy()
	t.Logf("round %d: wallet transfers=%d reads=%d errors=%d; history %v; ranges=%d gc_safe_point=%d; so far %s",
		r.index, result.TransferCount, result.ReadCount, result.ErrorCount, verdict, status.RangeCount, status.GCSafePoint,
		r.formatCounts())
	if result.TransferCount == 0 || verdict.CommitCount == 0 || verdict.CheckedKeyCount == 0 {
		t.Error("the round proves nothing: expected transfers, commits and checked keys")
	}
}

// runWorkloads runs the wallet mix, the drivers, the range changes and the faults at once.
func (r *round) runWorkloads(database *client.Client, drivers []*driver.Driver) *workload.Result {
	ctx, cancel := context.WithCancel(r.t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for _, d := range drivers {
		group.Go(func() {
			if err := d.Run(ctx); err != nil {
				r.t.Errorf("run a history driver: %v", err)
			}
		})
	}
	group.Go(func() {
		r.changeRanges(ctx, rand.New(rand.NewPCG(r.seed, 1)), func(random *rand.Rand) []byte {
			if random.IntN(2) == 0 {
				return drivers[0].GetKey(random.IntN(historyKeyCount))
			}
			return fmt.Appendf(nil, "w/%010d/", random.Int64N(*walletCount))
		})
	})
	mix := r.startWalletMix(database, workload.Config{
		WalletCount: *walletCount, RangeCount: 8, Rate: *transferRate, Duration: r.duration, Timeout: 3 * time.Second,
		API: []string{workload.DefaultAPI, workload.APIInteractive}[r.index%2], CrashRate: 0.01, Seed: r.seed,
	})
	faultContext, stopFaults := context.WithTimeout(ctx, r.duration)
	defer stopFaults()
	r.injectFaults(faultContext)
	return mix.awaitResult()
}
