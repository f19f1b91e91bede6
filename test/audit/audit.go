package audit

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/log"
	"go.uber.org/zap"

	"github.com/perkv/perkv/client"
)

const (
	maxPrintedCount     = 10
	loadedWriteCount    = 500
	backgroundTaskCount = 7
)

// Config describes one run. Several runs may share a cluster: each has its own keys.
type Config struct {
	Endpoints       []string
	Executable      string // The perkv binary, for the gateway, the TiKV front end, backup and restore.
	OutputDirectory string // For backups, and for the history of a round with a violation.
	Seed            uint64
	Rate            float64 // Calls per second. 0 runs a closed loop.
	WorkerCount     int
	BurstInterval   time.Duration // Between two bursts that overload a client. 0 disables them.
	HasBackups      bool          // Each round restores a backup of the whole cluster on this machine.
}

// Audit runs rounds of calls on the same keys. Each round starts from the checked final state of the one before.
type Audit struct {
	recorder
	keySpace
	config       Config
	endpointList string
	frontEnds    map[string]frontEnd
	database     *client.Client
	workers      []*worker     // Config.WorkerCount callers, and then one for each background task.
	latestTS     atomic.Uint64 // A recently issued timestamp.
	heldTS       atomic.Uint64
	roundStartTS uint64
	roundCount   int
	lifetime     context.Context // Ends when Close begins.
	tasks        sync.WaitGroup  // The child processes.
	resolutions  sync.WaitGroup  // See startLateResolution.
	closers      []func()

	mayBeUnfinalized atomic.Bool // Round.StartsUnfinalized of the current round.
}

// Round describes the cluster during one round. Until an upgrade is finalized, it has no feed and its commit tokens expire with GC.
type Round struct {
	StartsUnfinalized, EndsUnfinalized bool
	InjectFaults                       func() // The round makes calls until it returns.
}

// backgroundTask is a kind of call that one worker repeats, with a pause of interval.
type backgroundTask struct {
	interval time.Duration
	run      func()
}

func (w *worker) listBackgroundTasks(ctx context.Context) [backgroundTaskCount]backgroundTask {
	return [...]backgroundTask{
		{loadInterval, w.runLoad}, {w.config.BurstInterval, w.runBurst}, {queuedWaveInterval, func() { w.runQueuedWaves(ctx) }},
		{overlapWaveInterval, w.runOverlapWave}, {uniqueKeyInterval, w.runUniqueKeyCalls}, {revertInterval, w.runRevert},
		{onePhaseWaveInterval, w.runOnePhaseWave},
	}
}

// Open connects to the cluster, and starts a gateway and a TiKV front end as child processes.
func Open(config Config) (_ *Audit, err error) {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevel()})
	ctx, cancel := context.WithCancel(context.Background())
	a := &Audit{
		recorder: recorder{startTime: time.Now(), counts: map[string]int{}},
		keySpace: keySpace(fmt.Sprintf("audit/%08x/", rand.Uint32())), config: config,
		endpointList: strings.Join(config.Endpoints, ","),
	}
	a.history.Initial, a.closers = make([]value, totalKeyCount), []func(){a.tasks.Wait, cancel}
	defer func() {
		if err != nil {
			a.Close()
		}
	}()
	gatewayAddress, gatewayErr := a.startService(ctx, "gateway")
	tikvAddress, tikvErr := a.startService(ctx, "tikv", "--timeout", tikvRequestTimeout.String())
	if err := errors.Join(gatewayErr, tikvErr); err != nil {
		return nil, err
	}
	var closeFrontEnds func()
	a.frontEnds, closeFrontEnds, err = a.connectFrontEnds(config.Endpoints, gatewayAddress, tikvAddress)
	if a.closers = append(a.closers, closeFrontEnds); err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancel(ctx)
	a.lifetime, a.closers = lifetime, append(a.closers, a.resolutions.Wait, endLifetime)
	a.database = a.frontEnds["native"].(nativeFrontEnd).database
	a.closers = append(a.closers, a.releaseHold)
	for index := range config.WorkerCount + backgroundTaskCount {
		random := rand.New(rand.NewPCG(config.Seed, uint64(index)))
		a.workers = append(a.workers, &worker{
			Audit: a, random: random, isMultiHot: index%multiHotStride == 0, timeout: callTimeout,
		})
	}
	_, err = a.readAllKeys()
	return a, err
}

// Close ends the child processes and the connections.
func (a *Audit) Close() {
	for _, closeResource := range slices.Backward(a.closers) {
		closeResource()
	}
}

// DrawKey returns a key of the run, for splits and moves.
func (a *Audit) DrawKey(random *rand.Rand) []byte {
	switch choice := random.IntN(16); {
	case choice < 3:
		return a.drawEntryKey(random)
	case choice < 5:
		return a.getUniqueKey(random.Uint64())
	case choice < 6:
		return a.getRevertKey(random.IntN(revertKeyCount))
	case choice < 8:
		return a.encodeKey(getQueuedKey(random.IntN(queuedKeyCount)))
	}
	return a.encodeKey(random.IntN(totalKeyCount))
}

// WaitForLoad returns once loadedWriteCount more writes are recorded, or ctx ends. A fault that follows it meets a
// cluster that has recovered from the previous one and has commits in flight.
func (a *Audit) WaitForLoad(ctx context.Context) {
	getWriteCount := func() int {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return len(a.history.Writes)
	}
	for goal := getWriteCount() + loadedWriteCount; getWriteCount() < goal && ctx.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
}

// BeginOutage notes that the oracle, or every range, has lost its majority. Call endOutage before any node returns.
func (a *Audit) BeginOutage(isOracle bool) (endOutage func()) {
	startTime := a.getTime()
	return func() {
		appendRecord(&a.recorder, &a.history.Outages, outageRecord{interval{startTime, a.getTime()}, isOracle}, "outages")
	}
}

// RunRound makes calls during round, then settles every write, reads every key and checks the record.
func (a *Audit) RunRound(round Round) error {
	a.roundStartTS = a.latestTS.Load()
	a.updateHold(a.roundStartTS)
	a.mayBeUnfinalized.Store(round.StartsUnfinalized)
	finishFeeds := func(uint64) {}
	if !round.EndsUnfinalized {
		finishFeeds = a.startFeeds()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers, others sync.WaitGroup
	var activeCount atomic.Int64
	var meanInterval time.Duration
	if a.config.Rate > 0 {
		meanInterval = time.Duration(float64(a.config.WorkerCount) / a.config.Rate * float64(time.Second))
	}
	// The count of names is coprime to multiHotStride.
	names := []string{"native", "native2", "gateway", "tikv", "native", "merged", "native2", "json", "tikv_one_phase", "grpc", "native"}
	for index, w := range a.workers {
		w.floorTS.Store(a.roundStartTS)
		activeCount.Add(1)
		workers.Go(func() {
			defer activeCount.Add(-1)
			if taskIndex := index - a.config.WorkerCount; taskIndex >= 0 {
				w.repeatTask(ctx, w.listBackgroundTasks(ctx)[taskIndex])
			} else {
				w.runCalls(ctx, names[index%len(names)], meanInterval)
			}
		})
	}
	workers.Go(func() {
		for ; activeCount.Load() > 0; time.Sleep(holdInterval) {
			minTS := a.latestTS.Load()
			for _, w := range a.workers {
				minTS = min(minTS, w.floorTS.Load())
			}
			a.updateHold(minTS)
		}
	})
	// Either would hide a failure of the other.
	if a.roundCount++; a.roundCount%2 == 1 {
		others.Go(func() { a.readLongSnapshot(ctx) })
	} else {
		others.Go(func() { a.readHeldSnapshot(ctx) })
	}
	if a.config.HasBackups {
		others.Go(func() {
			time.Sleep(time.Second + rand.N(3*time.Second))
			if err := a.auditBackups(ctx, a.roundCount%2 == 0 && !round.EndsUnfinalized); err != nil {
				a.recordFailure(fmt.Sprintf("restore a backup: %v", err))
			}
		})
	}
	round.InjectFaults()
	cancel()
	workers.Wait()
	others.Wait()
	final, err := a.readAllKeys()
	if finishFeeds(final.Timestamp); err == nil {
		err = a.recordAllStatements()
	}
	if err != nil {
		return fmt.Errorf("read the final state: %w", err)
	}
	return a.checkRound(final)
}

func (a *Audit) readAllKeys() (*readRecord, error) {
	read := &readRecord{Interface: "native", EndKey: totalKeyCount}
	return read, a.retryRead(read)
}

// retryRead fills and records read through the Go client.
func (a *Audit) retryRead(read *readRecord) error {
	timestamp := read.Timestamp
	return retryCall(func(ctx context.Context) error {
		read.Timestamp = timestamp
		return a.recordRead(read, func() error { return a.frontEnds["native"].readRows(ctx, read) })
	})
}

// retryGetValues reads keys outside the history, at a new snapshot.
func retryGetValues(database *client.Client, keys [][]byte) (rows map[string][]byte, err error) {
	err = retryCall(func(ctx context.Context) error {
		snapshot, err := database.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		rows, err = snapshot.GetValues(ctx, keys)
		return err
	})
	return rows, err
}

func (a *Audit) checkRound(final *readRecord) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	checked := checkHistory(&a.history)
	for _, write := range a.history.Writes {
		if write.Postings != nil && write.Failure == nil {
			a.ledger.Writes = append(a.ledger.Writes, write)
		}
	}
	checked.checkLedger(&a.ledger)
	a.counts["skipped_comparisons"] += checked.skippedCount
	a.counts["queued_key.shared_commands"] += countQueuedCommits(a.history.Writes)
	for _, feed := range a.history.Feeds {
		for _, batch := range feed.Batches {
			a.counts[feed.Interface+".changes"] += len(batch.Changes)
		}
	}
	if violations := slices.Concat(a.failures, checked.violations); len(violations) > 0 {
		file, err := os.CreateTemp(a.config.OutputDirectory, "history-*.gob")
		if err == nil {
			encoder := gob.NewEncoder(file)
			err = errors.Join(encoder.Encode(&a.history), encoder.Encode(&a.ledger), file.Close())
		}
		return errors.Join(err, fmt.Errorf("%d violations under %q, with the history in %q:\n%s", len(violations),
			a.keySpace, a.config.OutputDirectory, strings.Join(violations[:min(len(violations), maxPrintedCount)], "\n")))
	}
	a.history, a.ledger.Statements = history{Initial: make([]value, totalKeyCount)}, nil
	a.history.Timestamps = []timestampRecord{{final.interval, final.Interface, final.Timestamp}}
	for _, finalRow := range final.Rows {
		a.history.Initial[finalRow.Key] = finalRow.Value
	}
	return nil
}

// CheckRun follows the last round. It makes the checks that span all rounds.
func (a *Audit) CheckRun() error {
	err := errors.Join(a.checkMarkers(), a.checkCoverage())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, failure := range a.failures { // Of late resolutions that ended after the last round.
		err = errors.Join(err, errors.New(failure))
	}
	return err
}

// checkCoverage returns an error if an interface has had no successful call, so that the run proves nothing about it.
func (a *Audit) checkCoverage() (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, name := range []string{
		"native.batch.commits", "native.transaction.commits", "native.reads", "gateway.batch.commits",
		"gateway.transaction.commits", "gateway.reads", "tikv.transaction.commits", "tikv.reads",
		"merged.batch.commits", "merged.transaction.commits", "merged.reads", "load.commits", "native.own.reads",
		"json.batch.commits", "json.transaction.commits", "json.reads",
		"grpc.batch.commits", "grpc.transaction.commits", "grpc.reads", "late_resolutions.answers", "sequenced.commits", "deletions",
		"tikv_one_phase.transaction.commits", "queued_key.commits", "overlap.commits", "unique_keys.reads", "native.changes", "gateway.changes",
	} {
		if a.counts[name] == 0 {
			err = errors.Join(err, fmt.Errorf("%s is 0: expected at least 1", name))
		}
	}
	return err
}

// FormatCounts returns the counters of all rounds so far.
func (a *Audit) FormatCounts() (text string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	merged := map[string]int{}
	for name, count := range a.counts {
		merged[strings.Replace(name, "native2", "native", 1)] += count
	}
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		text += fmt.Sprintf(" %s=%d", name, merged[name])
	}
	return fmt.Sprintf("elapsed=%s%s", a.getTime().Round(time.Second), text)
}
