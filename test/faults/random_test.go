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
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/kv"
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
	isSequenced   = flag.Bool("sequenced", false, "run the wallet mix with sequenced transfers under random faults")
	storeCount    = flag.Int("store-count", 0, "number of stores (default: 2 more than -replica-count)")
	replicaCount  = flag.Int("replica-count", 3, "replicas of each range under random faults")
	metaCount     = flag.Int("meta-count", defaultMetaCount, "meta members under random faults")
	rangeSize     = flag.Uint64("range-size", 1<<20, "size in bytes at which a range splits")
)

const (
	historyKeyCount = 200
	// batchRate is the fraction of the history's writes that use ExecuteBatch.
	batchRate   = 0.4
	gcRetention = 8 * time.Second
)

// TestRandomFaultsLoseNoCommit runs rounds of faults on one cluster. After each round it waits for full replication and
// checks the ledgers, the history and the replicas.
func TestRandomFaultsLoseNoCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	runRounds(t, newFaultyClusterConfig(*replicaCount, *metaCount), listFaultKinds(), *faultDuration)
}

// TestTwoOldDisksOfFiveLoseNoCommit restores recent images on two stores, on two meta members, or usually on both.
func TestTwoOldDisksOfFiveLoseNoCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newFaultyClusterConfig(5, 5)
	config.storeCount = 5                // Every range then has a replica on both old disks.
	config.settings.GcRetentionMs = 2000 // It shortens waitForGC.
	faults := runRounds(t, config, []faultKind{recentStoreImages, recentMetaImages}, *faultDuration/2)
	if counts := faults.disks.oldCounts; counts[roleStore] < 2 && counts[roleMeta] < 2 {
		t.Errorf("the run proves nothing: old_disk_counts=%v: expected 2 of one role", counts)
	}
}

func newFaultyClusterConfig(replicaCount, metaCount int) clusterConfig {
	return clusterConfig{
		metaCount: metaCount, storeCount: cmp.Or(*storeCount, replicaCount+2), memoryLimit: 512 << 20, maxProcs: 2, hasProxies: true,
		settings: &pb.ClusterSettings{
			ReplicaCount: uint32(replicaCount), RangeSizeBytes: *rangeSize, GcRetentionMs: uint64(gcRetention.Milliseconds()),
			StoreRepairDelayMs: 3000,
		},
	}
}

func runRounds(t *testing.T, config clusterConfig, kinds []faultKind, totalDuration time.Duration) *injector {
	seed := cmp.Or(*seedFlag, rand.Uint64N(1<<32))
	t.Logf("-seed %d", seed)
	c := startCluster(t, config)
	faults := newInjector(c, seed, kinds)
	clients := []*client.Client{c.newClient(), c.newClient()}
	for index, remaining := 0, totalDuration; remaining > 0 && !t.Failed(); index++ {
		duration := min(remaining, *roundDuration)
		remaining -= duration
		r := &round{injector: faults, index: index, seed: seed<<20 + uint64(index)<<4, duration: duration}
		r.runRound(clients)
	}
	for _, n := range c.nodes {
		if !faults.disks.hadOldDisk[n] && bytes.Contains(n.readLog(), []byte("under a new ")) {
			t.Errorf("%s discarded a disk that was neither old nor corrupt: see %s", n.name, n.getLogPath())
		}
	}
	return faults
}

type round struct {
	*injector
	index    int
	seed     uint64
	duration time.Duration

	knownGapCount atomic.Int64 // Of the round's backup.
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
			CrashRate: 0.05, LongValueRate: 0.1, BatchRate: batchRate, SequenceRate: 0.2,
			LateResolutionDelay: 2 * gcRetention, KeepsOutcomes: func() bool { return true },
		}))
	}
	finishFeeds := r.startFeeds(drivers)
	finishBackup := r.startBackup(drivers[0])
	result := r.runWorkloads(clients[0], drivers)

	r.waitUntilHealthy()
	finishFeeds()
	finishBackup()
	for _, d := range drivers {
		r.waitUntil("the outcomes are resolved", d.ResolveOutcomes)
	}
	r.waitForGC()
	for _, d := range drivers {
		r.waitUntil("the outcomes are resolved again after GC", d.ResolveLateOutcomes)
	}
	r.waitUntil("the final state is read", drivers[0].ReadFinalState)
	records, err := history.ReadFiles(historyFile.Name())
	requireNoError(t, "read the history", err)
	verdict := history.Check(records, history.Options{})
	requireNoError(t, "check the history", verdict.GetError())
	r.checkReplicas()
	status := r.waitUntilHealthy()
	r.checkIncidents(status)
	t.Logf("round %d: wallet transfers=%d reads=%d errors=%d; history records=%d %v; replica_count=%d ranges=%d; so far incidents=%d %s",
		r.index, result.TransferCount, result.ReadCount, result.ErrorCount, len(records), verdict, status.Settings.ReplicaCount,
		status.RangeCount, len(status.Incidents), r.formatCounts())
	if result.TransferCount == 0 || verdict.CommitCount == 0 || verdict.CheckedKeyCount == 0 || verdict.ChangeCount == 0 ||
		verdict.SequencedRowCount == 0 {
		t.Error("the round proves nothing: expected transfers, commits, checked keys, changes and sequenced rows")
	}
}

// waitForGC waits until the GC safe point has passed every write so far.
func (r *round) waitForGC() {
	var endTS kv.Timestamp
	r.waitUntil("the oracle answers", func(ctx context.Context) (err error) {
		endTS, err = r.session.Meta.GetTimestamp(ctx)
		return err
	})
	r.waitUntil("the GC safe point has passed the round", func(ctx context.Context) error {
		status, err := r.session.GetStatus(ctx)
		if err == nil && status.GCSafePoint < endTS {
			err = fmt.Errorf("gc_safe_point=%d holds=%+v: expected at least %d", status.GCSafePoint, status.Holds, endTS)
		}
		return err
	})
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
			if random.IntN(5) == 0 {
				return drivers[0].DrawWalletSplitKey(random)
			}
			if random.IntN(2) == 0 {
				return drivers[0].GetKey(random.IntN(historyKeyCount))
			}
			return fmt.Appendf(nil, "w/%010d/", random.Int64N(*walletCount))
		})
	})
	api := []string{workload.DefaultAPI, workload.APIInteractive}[r.index%2]
	if *isSequenced {
		api = workload.APISequenced
	}
	mix := r.startWalletMix(database, workload.Config{
		WalletCount: *walletCount, RangeCount: 8, Rate: *transferRate, Duration: r.duration, Timeout: 3 * time.Second,
		API: api, CrashRate: 0.01, Seed: r.seed,
	})
	faultContext, stopFaults := context.WithTimeout(ctx, r.duration)
	defer stopFaults()
	awaitChange := r.startReplicaCountChange(faultContext, r.index, r.duration)
	r.injectFaults(faultContext)
	awaitChange()
	return mix.awaitResult()
}
