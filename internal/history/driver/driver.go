// Package driver runs a random workload on a client and records it for history.Check.
//
// Drivers in any number of processes may share one KeyPrefix, if their recorders have distinct names. Nothing else may
// write under that prefix. A test calls Run under faults, heals them, then calls ResolveOutcomes on every driver and
// ReadFinalState on one.
package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

// Config describes a workload. Rates are probabilities for one operation.
type Config struct {
	Seed              uint64        // Must differ between the drivers of one history: it makes the values unique.
	KeyPrefix         string        // Default "key/".
	KeyCount          int           // Default 200.
	HotKeyCount       int           // These keys, spread over the key space, take half of the accesses. Default 4.
	WorkerCount       int           // Default 8.
	MeanThinkTime     time.Duration // Sleep between a worker's operations. Must be positive on virtual time.
	CallTimeout       time.Duration // Default 5 s.
	ShortTimeoutRate  float64       // Calls whose timeout is random, up to MaxShortTimeout.
	MaxShortTimeout   time.Duration // Default 10 ms.
	CrashRate         float64       // Commits whose coordinator stops at a random step.
	LongValueRate     float64       // Values of up to MaxValueSize bytes.
	MaxValueSize      int           // Default 4 KiB.
	MaxSnapshotAge    time.Duration // Limit on the age of past snapshots. Default 5 s.
	BatchRate         float64       // Writes that use ExecuteBatch instead of an interactive transaction.
	LoadRate          float64       // Calls of LoadRows.
	SequenceRate      float64       // Sequenced batches, and reads of their statements.
	MaxResolutionWait time.Duration // Limit on the random sleep before ResolveCommit. Default 1 s.
	// LateResolutionDelay, if positive, is the time after which each resolved token is resolved again. It should exceed the GC
	// retention.
	LateResolutionDelay time.Duration
	// KeepsOutcomes, if not nil, reports whether the token of a write that starts now lasts until the end of the run. Its expiry
	// is then a violation.
	KeepsOutcomes func() bool
}

// Driver is one client's workload.
type Driver struct {
	client   *client.Client
	recorder *history.Recorder
	config   Config

	workerCount atomic.Uint64 // Of all runs.

	mutex      sync.Mutex
	unresolved []unknownOutcome

	lateResolutions lateResolutionQueue
	rowCounts       [walletCount]atomic.Int64 // A recent counter of each wallet.
}

// unknownOutcome is a write on which ResolveCommit is due.
type unknownOutcome struct {
	id         string
	token      client.CommitToken
	dueTime    time.Time
	isLate     bool // The token has resolved before.
	isRetained bool // See Config.KeepsOutcomes.
}

// NewDriver returns a Driver that records on recorder.
func NewDriver(database *client.Client, recorder *history.Recorder, config Config) *Driver {
	config.KeyPrefix = cmp.Or(config.KeyPrefix, "key/")
	config.KeyCount = cmp.Or(config.KeyCount, 200)
	config.HotKeyCount = cmp.Or(config.HotKeyCount, 4)
	config.WorkerCount = cmp.Or(config.WorkerCount, 8)
	config.CallTimeout = cmp.Or(config.CallTimeout, 5*time.Second)
	config.MaxShortTimeout = cmp.Or(config.MaxShortTimeout, 10*time.Millisecond)
	config.MaxValueSize = cmp.Or(config.MaxValueSize, 4<<10)
	config.MaxSnapshotAge = cmp.Or(config.MaxSnapshotAge, 5*time.Second)
	config.MaxResolutionWait = cmp.Or(config.MaxResolutionWait, time.Second)
	return &Driver{client: database, recorder: recorder, config: config}
}

// GetKey returns the key with index, from 0 to KeyCount.
func (d *Driver) GetKey(index int) []byte {
	return fmt.Appendf(nil, "%s%08d", d.config.KeyPrefix, index)
}

// Run starts operations until ctx ends, and waits for them. A call in progress ends by its own timeout.
// It returns an error only if the client refuses a valid call; failed requests are part of the history.
func (d *Driver) Run(ctx context.Context) error {
	var group sync.WaitGroup
	errs := make([]error, d.config.WorkerCount)
	for index, w := range d.newWorkers(len(errs)) {
		group.Go(func() { errs[index] = w.runOperations(ctx) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (d *Driver) newWorkers(count int) (workers []*worker) {
	for range count {
		id := d.workerCount.Add(1) - 1
		workers = append(workers, &worker{Driver: d, id: id, random: rand.New(rand.NewPCG(d.config.Seed, id)), lastValues: map[history.Key][]byte{}})
	}
	return workers
}

// ResolveOutcomes calls ResolveCommit on every write whose outcome is still unknown.
func (d *Driver) ResolveOutcomes(ctx context.Context) error {
	for {
		unknown, isFound := d.takeUnknownOutcome(false)
		if !isFound {
			return nil
		}
		if err := d.resolveOutcome(ctx, unknown); err != nil {
			return fmt.Errorf("resolve id=%s: %w", unknown.id, err)
		}
	}
}

// ReadFinalState scans every key at a new snapshot.
func (d *Driver) ReadFinalState(ctx context.Context) error {
	snapshot, err := d.openSnapshot(ctx)
	if err != nil {
		return fmt.Errorf("open the final snapshot: %w", err)
	}
	defer snapshot.Close()
	if err := d.readFinalStatements(ctx, snapshot); err != nil {
		return err
	}
	return d.scanAllKeys(ctx, snapshot, true)
}

// ReadStateAt scans every key at ts.
func (d *Driver) ReadStateAt(ctx context.Context, ts client.Timestamp) error {
	snapshot, err := d.client.OpenSnapshotAt(ctx, ts)
	if err != nil {
		return fmt.Errorf("open the snapshot at %d: %w", ts, err)
	}
	defer snapshot.Close()
	return d.scanAllKeys(ctx, snapshot, false)
}

func (d *Driver) scanAllKeys(ctx context.Context, snapshot *client.Snapshot, isFinal bool) error {
	scan := history.Scan{StartKey: history.Key(d.GetKey(0)), EndKey: history.Key(d.GetKey(d.config.KeyCount))}
	if err := d.readKeys(ctx, snapshot, history.Record{Scan: &scan, IsFinal: isFinal}); err != nil {
		return fmt.Errorf("scan the snapshot at %d: %w", snapshot.GetTimestamp(), err)
	}
	return d.recorder.GetError()
}

func (d *Driver) addUnknownOutcome(unknown unknownOutcome) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unresolved = append(d.unresolved, unknown)
}

func (d *Driver) takeUnknownOutcome(mustBeDue bool) (unknown unknownOutcome, isFound bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.unresolved) == 0 || mustBeDue && time.Now().Before(d.unresolved[0].dueTime) {
		return unknownOutcome{}, false
	}
	unknown, d.unresolved = d.unresolved[0], d.unresolved[1:]
	return unknown, true
}

// resolveOutcome records one call of ResolveCommit, and queues unknown again if another call may succeed.
func (d *Driver) resolveOutcome(ctx context.Context, unknown unknownOutcome) error {
	record := history.Record{Kind: history.KindOutcome, ID: unknown.id, InvokeTime: d.recorder.GetTime()}
	record.IsRetained = unknown.isRetained
	commitTS, isCommitted, err := d.client.ResolveCommit(ctx, unknown.token)
	switch {
	case err != nil:
		record.Status, record.Error = history.StatusUnknown, err.Error()
		record.IsFinal = errors.Is(err, client.ErrSnapshotTooOld)
	case isCommitted:
		record.Status, record.Timestamp = history.StatusCommitted, uint64(commitTS)
	default:
		record.Status = history.StatusAborted
	}
	d.recorder.Append(record)
	switch {
	case record.IsFinal:
		return nil
	case err == nil && d.config.LateResolutionDelay > 0 && !unknown.isLate:
		d.lateResolutions.addToken(unknown, d.config.LateResolutionDelay)
	case err != nil && unknown.isLate:
		d.lateResolutions.addToken(unknown, d.config.LateResolutionDelay)
	case err != nil:
		d.addUnknownOutcome(unknown)
	}
	return err
}

func (d *Driver) openSnapshot(ctx context.Context) (*client.Snapshot, error) {
	invokeTime := d.recorder.GetTime()
	snapshot, err := d.client.OpenSnapshot(ctx)
	if err == nil {
		d.recordTimestamp(invokeTime, snapshot)
	}
	return snapshot, err
}

func (d *Driver) recordTimestamp(invokeTime int64, reader client.Reader) {
	d.recorder.Append(history.Record{
		Kind: history.KindTimestamp, InvokeTime: invokeTime, Timestamp: uint64(reader.GetTimestamp()),
	})
}

// readKeys performs the get, multi-get or scan that record describes, and appends record with the result.
func (d *Driver) readKeys(ctx context.Context, reader client.Reader, record history.Record) error {
	record.Kind, record.Timestamp = history.KindRead, uint64(reader.GetTimestamp())
	record.InvokeTime = d.recorder.GetTime()
	err := fetchRows(ctx, reader, &record)
	if err != nil {
		record.Rows, record.Error = nil, err.Error()
	}
	d.recorder.Append(record)
	return err
}

func fetchRows(ctx context.Context, reader client.Reader, record *history.Record) error {
	addRow := func(key, value []byte) {
		record.Rows = append(record.Rows, history.Row{Key: history.Key(key), Value: history.NewValue(value)})
	}
	if scan := record.Scan; scan != nil {
		options := client.ScanOptions{Limit: scan.Limit, Reverse: scan.IsReverse}
		for row, err := range reader.ScanRange(ctx, []byte(scan.StartKey), []byte(scan.EndKey), options) {
			if err != nil {
				return err
			}
			addRow(row.Key, row.Value)
		}
		return nil
	}
	keys := make([][]byte, len(record.Keys))
	for index, key := range record.Keys {
		keys[index] = []byte(key)
	}
	if len(keys) == 1 {
		value, isFound, err := reader.GetValue(ctx, keys[0])
		if isFound {
			addRow(keys[0], value)
		}
		return err
	}
	values, err := reader.GetValues(ctx, keys)
	for key, value := range values {
		addRow([]byte(key), value)
	}
	return err
}
