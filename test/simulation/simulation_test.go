package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// All durations are virtual time.
const (
	recoveryTimeout      = 90 * time.Second // From the end of the faults to a healthy cluster.
	settlingDuration     = 2 * time.Second  // For the reconnects and backoffs that the faults began.
	healthyPhaseDuration = time.Second
	callTimeout          = 3 * time.Second
	maxReadLatency       = time.Second
	livenessTimeout      = 15 * time.Second // For each check on the recovered cluster.
	operatorInterval     = 10 * time.Second
	clientCount          = 3
)

// The last seed of each coldSeedPeriod spreads its batches evenly over coldKeyCount keys, so that more take the fast path.
const coldSeedPeriod, coldKeyCount = 10, 1000

// In one seed of each relocationSeedPeriod, the stores keep relocating their Raft logs.
const relocationSeedPeriod = 4

// clusterShape is the initial number of voters in each Raft group.
type clusterShape struct{ replicaCount, metaCount int }

// clusterShapes is indexed by the seed. Its length is coprime with the period of the thread count in runSeedProcess.
var clusterShapes = []clusterShape{{3, 3}, {3, 3}, {5, 5}, {3, 6}, {5, 3}, {3, 5}, {5, 6}}

type simulation struct {
	t         *testing.T
	seed      uint64
	shape     clusterShape
	cluster   *testcluster.Cluster
	network   *simnet.Network
	recorder  *history.Recorder
	link      simnet.Link
	syncDelay time.Duration
	keyCount  int
	clients   []*client.Client
	drivers   []*driver.Driver
	faults    faultState
	upgrade   upgradeState

	faultPhaseDuration time.Duration
	incidentKinds      []pb.IncidentKind // Of the incidents that checkIncidents has accepted.
	settings           settingsHistory
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// Each goroutine has its own random stream, so that the schedule does not change what it draws.
const (
	streamConfig = iota
	streamAdmin
	streamExternalCoordinator
	streamFaults
	streamLoads = streamFaults + maxInjectorCount
)

func (s *simulation) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(s.seed, stream))
}

func createFile(t *testing.T, directory, name string) *os.File {
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

func runSimulation(t *testing.T, seed uint64, directory string) {
	logFile, historyFile := createFile(t, directory, "cluster.log"), createFile(t, directory, "history.jsonl")
	var summary string
	// A failure in the bubble ends the test. The history is checked then too, because a violation may be the cause.
	defer func() {
		result := checkHistory(t, historyFile.Name())
		if result.CommitCount == 0 || result.CheckedKeyCount == 0 {
			t.Errorf("the history proves nothing: %v", result)
		}
		fmt.Printf("%s%s %v\n", summaryPrefix, summary, result)
	}()
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{t: t, seed: seed, network: simnet.New(seed), recorder: history.NewRecorder(historyFile, "write")}
		startTime, random, paths := time.Now(), s.newRandom(streamConfig), new(pathCounts)
		s.network.SetObserver(paths.countFrame)
		s.startCluster(random, logFile)
		defer s.cluster.Close()
		defer testcluster.StartDeclaringLostStores(s.cluster.Admin.Meta)()
		s.createDrivers(random)
		s.runWorkload(random)
		rangeCount := s.checkRecoveredCluster()
		summary = fmt.Sprintf("replicas=%d members=%d virtual_time=%v ranges=%d faults=%d", s.shape.replicaCount,
			s.shape.metaCount, time.Since(startTime).Round(time.Second), rangeCount, s.faults.injectedCount.Load())
		summary += fmt.Sprint(" incidents=", s.incidentKinds)
		if !s.startsUnfinalized() { // The release check has replaced the observer otherwise.
			summary += fmt.Sprint(" ", paths)
		}
	})
}

func (s *simulation) requireNoError(step string, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("%s (at %s): %v\n%s", step, time.Now().UTC().Format("15:04:05.000"), err, s.describeHealth())
	}
}

// describeHealth returns the health of each node and the problems that the status lists.
func (s *simulation) describeHealth() (description string) {
	if s.cluster == nil {
		return ""
	}
	for _, n := range s.cluster.ListNodes() {
		description += fmt.Sprintf("%s: health_error=%v\n", n.Name, n.CheckHealth())
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, err := s.cluster.GetStatus(ctx)
	return description + fmt.Sprintf("status_error=%v problems=%q", err, status.Problems)
}

func (s *simulation) startCluster(random *rand.Rand, logFile *os.File) {
	latency := drawElement(random, 100*time.Microsecond, 500*time.Microsecond, 2*time.Millisecond)
	s.link = simnet.Link{Latency: latency, Jitter: latency * drawElement[time.Duration](random, 0, 1, 2)}
	s.network.SetDefaultLink(s.link)
	s.syncDelay = drawElement(random, 200*time.Microsecond, time.Millisecond, 5*time.Millisecond)
	s.shape = clusterShapes[s.seed%uint64(len(clusterShapes))]
	config := testcluster.Config{
		MetaCount:  s.shape.metaCount,
		StoreCount: s.shape.replicaCount + drawElement(random, 0, 1, 1, 2),
		Settings: &pb.ClusterSettings{
			ReplicaCount:       uint32(s.shape.replicaCount),
			RangeSizeBytes:     drawElement[uint64](random, 64<<10, 256<<10, 64<<20),
			GcRetentionMs:      drawElement[uint64](random, 2000, 5000, 10_000),
			StoreRepairDelayMs: drawElement[uint64](random, 2000, 5000, 60_000),
		},
		Seed: s.seed, SyncDelay: s.syncDelay, Network: s.network, LogOutput: logFile,
		ConfigureNode: func(_ *testcluster.Node, config *node.Config) {
			config.GetWorkTime, config.PrefersLazyFollowers = simulateWorkTime, s.seed%3 != 0
			config.RelocatesAllLogs = s.seed%relocationSeedPeriod == 1
		},
	}
	if s.hasDiscards() {
		config.Settings.RangeSizeBytes = 64 << 20 // The snapshots of small ranges would fit.
	}
	config.IsUnfinalized = s.startsUnfinalized()
	s.startReleaseCheck()
	s.settings.initial = config.Settings
	if *isDebugLog {
		config.LogLevel = slog.LevelDebug
	}
	var err error
	s.cluster, err = testcluster.Start(config)
	s.requireNoError("start the cluster", err)
	s.cluster.Logger.Info("simulation: start", "seed", s.seed, "meta_count", config.MetaCount, "store_count", config.StoreCount,
		"settings", config.Settings, "link", s.link, "sync_delay", s.syncDelay)
}

// simulateWorkTime makes a step of a flush, a compaction or GC take virtual time. The engine pauses after it only if writes
// were applied meanwhile.
func simulateWorkTime(startTime time.Time) time.Duration {
	time.Sleep(rand.N(10 * admission.BackgroundInterval))
	return time.Since(startTime)
}

func getClientHost(index int) string { return fmt.Sprint("client", index) }

func (s *simulation) createDrivers(random *rand.Rand) {
	s.keyCount = drawElement(random, 20, 100, 400)
	config := driver.Config{
		KeyCount:         s.keyCount,
		HotKeyCount:      drawElement(random, 2, 5, 20),
		WorkerCount:      drawElement(random, 2, 4),
		CallTimeout:      callTimeout,
		ShortTimeoutRate: drawElement(random, 0, 0.02, 0.1),
		MaxShortTimeout:  12*s.link.Latency + 3*s.syncDelay,
		CrashRate:        drawElement(random, 0, 0.05, 0.2),
		LongValueRate:    drawElement(random, 0.02, 0.3),
		MaxValueSize:     drawElement(random, 1<<10, 8<<10),
		MaxSnapshotAge:   drawElement(random, time.Second, 6*time.Second),
		BatchRate:        drawElement(random, 0, 0.3, 0.7),
		LoadRate:         drawElement(s.newRandom(streamLoads), 0, 0.02, 0.1),
		SequenceRate:     s.drawSequenceRate(),
	}
	if s.seed%coldSeedPeriod == coldSeedPeriod-1 { // Hot keys would send most batches to their homes.
		s.keyCount = coldKeyCount
		config.KeyCount, config.HotKeyCount, config.BatchRate = coldKeyCount, coldKeyCount, 0.9
	}
	config.LateResolutionDelay, config.KeepsOutcomes = s.getLateResolutionDelay(), s.isFinalized
	// A dense workload finds races between requests, and a long one finds sequences of faults, at the same cost.
	density := drawElement[time.Duration](random, 1, 1, 3)
	config.MeanThinkTime = time.Duration(config.WorkerCount) * 12 * time.Millisecond / density
	s.faultPhaseDuration = 21 * time.Second / density
	s.cluster.Logger.Info("simulation: workload", "config", fmt.Sprintf("%+v", config))
	for index := range clientCount {
		ctx := s.t.Context()
		// Every seed has a client on the fast path. Its contended batches fall back to homes of their own.
		switch {
		case index == 1:
			ctx = batch.WithSharedHomes(ctx)
		case index == 2 && s.seed%2 == 0:
			ctx = batch.WithoutFastPath(ctx)
		case index == 2:
			ctx = batch.WithPairs(ctx, 0.75)
		}
		if index != 1 && s.seed%4 != 0 {
			ctx = batch.WithSequencedRounds(ctx)
		}
		database, err := s.cluster.NewClient(ctx, getClientHost(index))
		s.requireNoError("connect a client", err)
		config.Seed = s.seed*clientCount + uint64(index)
		s.clients = append(s.clients, database)
		s.drivers = append(s.drivers, driver.NewDriver(database, s.recorder, config))
	}
}

// startDrivers runs the workload until the returned function is called.
func (s *simulation) startDrivers() (stopDrivers func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	for _, workload := range s.drivers {
		group.Go(func() {
			if err := workload.Run(ctx); err != nil {
				s.t.Errorf("workload: %v", err)
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// runWorkload runs the drivers through a phase with faults, and through one without, in which reads must be prompt.
func (s *simulation) runWorkload(random *rand.Rand) {
	freeDisks := s.prepareDiscards()
	faultPhase := history.Record{Kind: history.KindFault, InvokeTime: s.recorder.GetTime(), Error: "fault phase"}
	finishFeeds := s.startFeeds()
	finishBackup := s.startBackup()
	stopDrivers := s.startDrivers()
	s.injectFaults(random, freeDisks)
	stopDrivers()
	s.waitUntilRecovered()
	s.finishUpgrade()
	s.injectDirectedFaults()
	time.Sleep(settlingDuration)
	s.recorder.Append(faultPhase)

	s.cluster.Logger.Info("simulation: healthy phase")
	stopDrivers = s.startDrivers()
	time.Sleep(healthyPhaseDuration)
	stopDrivers()
	finishFeeds()
	finishBackup()
}

// waitUntilRecovered restarts failed nodes, as a service manager would, until the cluster is healthy.
func (s *simulation) waitUntilRecovered() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	var operator sync.WaitGroup
	operator.Go(func() {
		for retry.Sleep(ctx, operatorInterval) == nil {
			s.declareWipedMembersLost()
			s.declareCorruptStoresLost()
		}
	})
	err := s.runSupervised(func() error { return s.cluster.WaitUntilHealthy(ctx) })
	cancel()
	operator.Wait()
	s.requireNoError("wait for a healthy cluster", err)
}

func (s *simulation) runCheck(step string, check func(context.Context) error) {
	s.t.Helper()
	s.cluster.Logger.Info("simulation: " + step)
	ctx, cancel := context.WithTimeout(context.Background(), livenessTimeout)
	defer cancel()
	s.requireNoError(step, s.runSupervised(func() error { return check(ctx) }))
}

func (s *simulation) checkRecoveredCluster() (rangeCount uint32) {
	// Nothing reads the orphaned locks now, so the stores must find them.
	s.runCheck("wait until no lock is left", func(ctx context.Context) error {
		time.Sleep(time.Second) // The status must reflect the last writes.
		return retry.WaitUntil(ctx, func() error {
			status, err := s.cluster.GetStatus(ctx)
			if rangeCount = status.RangeCount; err == nil && status.LockCount > 0 {
				err = fmt.Errorf("lock_count=%d", status.LockCount)
			}
			return err
		})
	})
	for index, workload := range s.drivers {
		s.runCheck("resolve the unknown outcomes", workload.ResolveOutcomes)
		s.runCheck("commit on every key", func(ctx context.Context) error {
			_, err := s.clients[index].RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
				for keyIndex := range s.keyCount {
					err = errors.Join(err, transaction.LockKey(workload.GetKey(keyIndex)))
				}
				return err
			})
			return err
		})
	}
	s.runCheck("write into the paused span", s.writeIntoPausedSpan)
	s.runCheck("read the final state", s.drivers[0].ReadFinalState)
	s.runCheck("compare the replicas", s.cluster.CheckAllRanges)
	s.runCheck("wait until the GC safe point advances", s.waitForSafePoint)

	// What was read must also be on the disks.
	restart := history.Record{Kind: history.KindFault, InvokeTime: s.recorder.GetTime(), Error: "final power loss"}
	for _, n := range s.cluster.ListNodes() {
		n.CutPower(0)
	}
	s.startAllNodes()
	s.waitUntilRecovered()
	s.runCheck("read the final state after a power loss", s.drivers[1].ReadFinalState)
	s.runCheck("compare the replicas after a power loss", s.cluster.CheckAllRanges)
	s.runCheck("compare the settings", s.checkSettings)
	s.checkLateResolutions()
	s.runCheck("compare the node ids", s.checkNodeIDs)
	s.runCheck("check the incidents", s.checkIncidents)
	s.recorder.Append(restart)
	return rangeCount
}

func (s *simulation) waitForSafePoint(ctx context.Context) error {
	initial, err := s.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	// While meta's clock is behind, only a request advances the oracle, whose last timestamp the safe point may have reached.
	if _, err := s.cluster.Admin.Meta.GetTimestamp(ctx); err != nil {
		return err
	}
	return retry.WaitUntil(ctx, func() error {
		status, err := s.cluster.GetStatus(ctx)
		if err == nil && status.GcSafePoint <= initial.GcSafePoint {
			err = fmt.Errorf("gc_safe_point=%d read_safe_point=%d holds=%v", status.GcSafePoint, status.ReadSafePoint,
				status.Holds)
		}
		return err
	})
}
