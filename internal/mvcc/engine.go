// Package mvcc stores the lock, data and write columns of a node's ranges and evaluates requests against them.
//
// Versions live in Pebble, without its write-ahead log. Locks live in memory and reach Pebble only in a checkpoint.
// Recovery loads each range's last flushed checkpoint, and the Raft log replays the effects after it. Pebble may be
// ahead of the checkpoint; replay then rewrites the same records.
//
// Locks and versions share no engine snapshot, so order matters: a read checks locks and then reads versions, and
// Apply publishes a version before it removes the lock.
//
// A *pb.Error is a deterministic answer to a request. Any other error is a failure of the local disk.
package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var (
	// ErrCorrupt reports damaged files.
	ErrCorrupt = errors.New("storage engine is corrupt")
	// ErrDiskFull reports that an operation found no disk space. The engine stays usable, and the caller may retry.
	// It satisfies fsutil.IsOutOfSpace, by which package multiraft tells it from a fatal error.
	ErrDiskFull = fmt.Errorf("storage engine: %w", syscall.ENOSPC)
)

const (
	// FormatVersion covers the commands in a store's log too. Each version is a superset of the previous one: 2 adds
	// leader-timed locks and ingestions, and 3 the command that raises the safe point.
	FormatVersion  = 3
	minMemoryLimit = 8 << 20
	// MaxLockSize is the GetLockSize from which the caller must refuse prewrites, whatever its memory. The checkpoint of a
	// range is one Pebble batch, and Pebble panics at 4 GiB.
	MaxLockSize = 2 << 30

	identityKey  = string(rune(columnEngine)) + "identity\x00"
	safePointKey = string(rune(columnEngine)) + "safe_point\x00"
)

// Config configures an Engine.
type Config struct {
	FS          vfs.FS
	Directory   string
	ClusterID   uint64
	MemoryLimit int64 // Budget for memtables, block cache, version cache and recent-write tables; at least 8 MiB.
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// OnFailure is called once, when the engine cannot continue. It must not block or call the engine.
	// The engine never exits the process.
	OnFailure func(error)
	// IsBusy reports whether requests wait for the CPUs. Background work is paced then, and while writes are applied.
	// If IsBusy is nil, flushes and compactions are never paced.
	IsBusy func() bool
	// WasOverloaded, if not nil, reports a present or recent overload. Compactions pause less then.
	WasOverloaded func() bool
	// IsDiskFull, if not nil, reports that garbage must be collected and compacted whatever that costs.
	IsDiskFull func() bool
	// ReserveSize is the space that a full disk still has for compactions. 0 selects defaultReserveSize.
	ReserveSize int64
	// MaxOpenTableCount bounds the file descriptors of the tables that no read or compaction uses. 0 selects a default.
	MaxOpenTableCount int
}

func (c *Config) setDefaults() {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	c.ReserveSize = cmp.Or(c.ReserveSize, defaultReserveSize)
	if c.IsDiskFull == nil {
		c.IsDiskFull = func() bool { return false }
	}
}

// Engine is the storage of one store. It is safe for concurrent use.
type Engine struct {
	config  Config
	options *pebble.Options
	tableFS *bufferedFS
	db      *pebble.DB
	health  *healthMonitor

	cache                                              *versionCache
	recentVersions, recentLockRecords, recentRollbacks recentTable
	lockFilter                                         lockFilter
	memTableFilter                                     memTableFilter
	readerPool                                         syncutil.Pool[pointReader]
	batchIndexes                                       batchIndexCache

	deferredSize        atomic.Int64 // Bytes of the deferred effects of all ranges.
	deferredCheckpoints sync.Map     // The keys are the done channels of those that are not written yet.

	safePoint          atomic.Uint64
	safePointMutex     syncutil.IOMutex
	persistedSafePoint kv.Timestamp // Guarded by safePointMutex.

	flushMutex sync.Mutex
	lastFlush  *<-chan struct{} // Guarded by flushMutex.
	flushCount atomic.Uint64    // The number of lastFlush. Written under flushMutex.

	lastGeneration     atomic.Uint32
	lastSnapshotNumber atomic.Uint64
	layoutFlushNumber  atomic.Uint64 // Of the flush that covers the last split or removal of a range.
	isMeasuring        atomic.Bool   // A background goroutine measures a range.
	hasQuarantine      atomic.Bool
	collectedCount     atomic.Uint64

	collectors []prometheus.Collector
	background sync.WaitGroup
	lifetime   context.Context
	cancel     context.CancelFunc
}

// OpenEngine opens or creates the engine and returns its ranges, as of their checkpoints.
func OpenEngine(config Config) (*Engine, []*Range, error) {
	if config.MemoryLimit < minMemoryLimit {
		return nil, nil, fmt.Errorf("storage memory limit is %d bytes: expected at least %d",
			config.MemoryLimit, minMemoryLimit)
	}
	config.setDefaults()
	if err := config.checkTables(); err != nil {
		return nil, nil, fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	slotCount := getPowerOfTwo(config.MemoryLimit>>11, 1<<12, 1<<19)
	e := &Engine{
		config:            config,
		safePointMutex:    syncutil.NewIOMutex(),
		cache:             newVersionCache(config.MemoryLimit / 5 * 2),
		recentVersions:    make(recentTable, slotCount),
		recentLockRecords: make(recentTable, slotCount/4),
		recentRollbacks:   make(recentTable, slotCount/4),
	}
	e.lockFilter.counts = make([]atomic.Int32, min(slotCount, 1<<16))
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	e.health = newHealthMonitor(e.lifetime, config)
	e.tableFS = newBufferedFS(config.FS)
	e.options = newPebbleOptions(config.MemoryLimit, e.tableFS, e.health)
	e.options.MaxOpenFiles = cmp.Or(config.MaxOpenTableCount, e.options.MaxOpenFiles)
	config.limitCompactions(e.options)
	e.memTableFilter.initialize(int64(e.options.MemTableSize))
	e.options.AddEventListener(pebble.EventListener{FlushEnd: e.memTableFilter.handleFlushEnd})
	blocks := newBlockCache(e.options.CacheSize, int64(e.options.MemTableSize))
	defer blocks.Unref() // Pebble holds its own reference.
	e.options.Cache = blocks.Cache
	scheduler := newCompactionScheduler()
	e.options.Experimental.CompactionScheduler = scheduler

	var err error
	if e.db, err = pebble.Open(config.Directory, e.options); err != nil {
		e.cancel()
		if failure := e.health.getFailure(); failure != nil {
			err = classifyError(failure) // Pebble's error is a consequence.
		} else {
			err = classifyOpenError(err)
		}
		if errors.Is(err, ErrDiskFull) {
			_ = config.deleteLeftovers() // The caller's next attempt reports any other fault.
		}
		return nil, nil, fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	e.background.Go(func() { scheduler.run(e.lifetime) })
	e.health.sampleMetrics(e.db)
	e.background.Go(func() { e.health.runSampler(e.db, blocks.limitEntryCount) })
	e.background.Go(e.compactTableChains)
	ranges, err := e.recoverState()
	if err = errors.Join(err, e.health.getFailure()); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open storage engine in %s: %w", config.Directory, err), e.Close())
	}
	e.registerMetrics()
	return e, ranges, nil
}

func (e *Engine) recoverState() ([]*Range, error) {
	if err := e.checkIdentity(); err != nil {
		return nil, err
	}
	if err := e.config.FS.RemoveAll(e.getStagingDirectory()); err != nil {
		return nil, err
	}
	if err := e.config.FS.MkdirAll(e.getStagingDirectory(), 0o755); err != nil {
		return nil, err
	}
	values, err := e.readUint64s(safePointKey, 1)
	if err != nil {
		return nil, err
	}
	if values != nil {
		e.persistedSafePoint = values[0]
		e.safePoint.Store(values[0])
	}
	if err := e.applyLossRecords(); err != nil {
		return nil, err
	}
	return e.loadRanges()
}

// readUint64s returns the first count numbers of key's value, or nil if key is absent.
func (e *Engine) readUint64s(key string, count int) ([]uint64, error) {
	value, closer, err := e.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	defer closer.Close()
	d := decoder{data: value}
	return decodeTimestampList(d.readFixed(8 * uint64(count))), d.getError("engine record")
}

// checkIdentity verifies the format version and cluster id, or stores them in an engine that is new or of an older version.
func (e *Engine) checkIdentity() error {
	identity, err := e.readUint64s(identityKey, 2)
	if err != nil {
		return err
	}
	if identity != nil && (identity[0] == 0 || identity[0] >= FormatVersion) {
		return e.compareIdentity(identity[0], identity[1])
	}
	if identity != nil {
		if err := e.compareIdentity(FormatVersion, identity[1]); err != nil {
			return err
		}
	}
	if err := e.writeRecord(identityKey, e.appendIdentity(nil)); err != nil {
		return err
	}
	return e.Flush()
}

func (e *Engine) appendIdentity(buffer []byte) []byte {
	return appendUint64s(buffer, FormatVersion, e.config.ClusterID)
}

func (e *Engine) compareIdentity(version, clusterID uint64) error {
	if version != FormatVersion {
		return fmt.Errorf("storage format version is %d: this binary supports version %d", version, FormatVersion)
	}
	if clusterID != e.config.ClusterID {
		return kv.NewError(pb.Code_CODE_WRONG_CLUSTER, "data belongs to cluster %016x: expected cluster %016x",
			clusterID, e.config.ClusterID)
	}
	return nil
}

// BeginClose makes the engine fail at the next flush or compaction that finds no space. That ends the writes and
// ingestions that wait for one, which would otherwise keep the caller from calling Close. It also shortens the
// delay of each read of a failed engine.
func (e *Engine) BeginClose() { e.health.isClosing.Store(true) }

// Close closes the engine without flushing. No other call may be running. It does not repeat a reported failure.
func (e *Engine) Close() error {
	for _, collector := range e.collectors {
		e.config.Metrics.Unregister(collector)
	}
	e.cancel()
	e.background.Wait()
	hasFailed := e.health.getFailure() != nil
	if err := e.db.Close(); !hasFailed {
		return classifyError(err)
	}
	return nil
}

// Flush makes every earlier write durable. It returns ErrDiskFull instead of waiting for disk space.
func (e *Engine) Flush() error {
	if err := e.awaitDeferredCheckpoints(); err != nil {
		return err
	}
	// While an earlier flush is slow or failing, another would only add a memtable to the queue, and stall writes.
	e.flushMutex.Lock()
	previous := e.lastFlush
	e.flushMutex.Unlock()
	running := e.health.getRunningFlush()
	if previous != nil {
		if err := e.health.waitForFlush(*previous); err != nil {
			return err
		}
	}
	// Pebble keeps one spare memtable, which a running flush occupies. Every write would wait for the allocation of another.
	if running != nil {
		if err := e.health.waitForFlush(running); err != nil {
			return err
		}
	}
	flushed, err := e.startFlushAfter(previous)
	if err != nil {
		return err
	}
	return e.health.waitForFlush(flushed)
}

// WaitForSpareMemTable precedes a Flush that is not urgent. If a large memtable has filled up by itself, it waits until
// Pebble can probably reuse that one. Every write would otherwise wait while a new one is zeroed, which takes up to a
// second in a virtual machine. See journal/garbage-collector.md.
func (e *Engine) WaitForSpareMemTable() {
	if running := e.health.getRunningFlush(); running != nil {
		_ = e.health.waitForFlush(running) // Flush reports a failure.
	}
	if delay := time.Until(e.health.getSpareTime()); delay > 0 {
		_ = retry.Sleep(e.lifetime, delay)
	}
}

// startFlushAfter returns the end of a flush that began after previous. Concurrent callers share one.
func (e *Engine) startFlushAfter(previous *<-chan struct{}) (<-chan struct{}, error) {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	if e.lastFlush == previous {
		e.flushCount.Add(1)
		flushed, err := e.db.AsyncFlush()
		if err != nil {
			return nil, classifyError(err)
		}
		e.lastFlush = &flushed
	}
	return *e.lastFlush, nil
}

// commitTrackedBatch is commitBatch, and raises flushNumber to the first flush that is certain to cover batch.
func (e *Engine) commitTrackedBatch(batch *pebble.Batch, flushNumber *atomic.Uint64) error {
	err := e.commitBatch(batch)
	raiseAtomic(flushNumber, e.flushCount.Load()+1)
	return err
}

// completeFlush returns once the flush with flushNumber has ended, and starts it if necessary.
func (e *Engine) completeFlush(flushNumber uint64) error {
	e.flushMutex.Lock()
	lastFlush, flushCount := e.lastFlush, e.flushCount.Load()
	e.flushMutex.Unlock()
	switch {
	case flushNumber > flushCount:
		return e.Flush()
	case flushNumber == flushCount && lastFlush != nil:
		return e.health.waitForFlush(*lastFlush)
	}
	return nil
}

// writeRecord sets a key of columnEngine.
func (e *Engine) writeRecord(key string, value []byte) error {
	batch := e.db.NewBatch()
	setKey(batch, []byte(key), value)
	return e.commitBatch(batch)
}

// commitBatch applies and closes batch.
func (e *Engine) commitBatch(batch *pebble.Batch) error {
	if err := e.health.admitBatch(batch); err != nil {
		return errors.Join(err, batch.Close())
	}
	if err := errors.Join(e.memTableFilter.commitBatch(batch), batch.Close()); err != nil {
		return classifyError(err)
	}
	return e.health.getFailure()
}

// GetSafePoint returns the highest safe point at which data of this engine, received snapshots included, may have
// been collected. It rises before the data is deleted, and survives a restart if a deletion does.
func (e *Engine) GetSafePoint() kv.Timestamp { return e.safePoint.Load() }

// RaiseSafePoint writes safePoint ahead of the deletions and checkpoints that follow. Memtables flush in order.
func (e *Engine) RaiseSafePoint(safePoint kv.Timestamp) error {
	e.safePointMutex.Lock()
	defer e.safePointMutex.Unlock()
	if safePoint <= e.persistedSafePoint {
		return nil
	}
	raiseAtomic(&e.safePoint, safePoint)
	if err := e.writeRecord(safePointKey, appendUint64s(nil, safePoint)); err != nil {
		return err
	}
	e.persistedSafePoint = safePoint
	return nil
}

// GetLockSize returns the memory that the locks of all ranges use.
func (e *Engine) GetLockSize() int64 { return e.lockFilter.memorySize.Load() }

// GetDiskSize returns the size of the engine's files, as of the last flush, compaction or second.
func (e *Engine) GetDiskSize() uint64 { return e.health.metrics.Load().DiskSpaceUsage() }

// GetUnflushedSize estimates the uncompressed bytes of the writes that are not in tables yet.
func (e *Engine) GetUnflushedSize() int64 {
	flushedSize := e.health.flushedSize.Load()
	return e.health.stall.admittedSize.Load() - flushedSize + e.deferredSize.Load()
}

// GetUnwrittenSize is GetUnflushedSize without the bytes that the running flush has written, which already take disk space.
func (e *Engine) GetUnwrittenSize() int64 {
	outputSize := e.health.flushOutputSize.Load()
	return max(e.GetUnflushedSize()-outputSize, 0)
}

// IsBacklogged reports whether flushes or compactions lag so much that new transactions should be refused.
// It is cheap.
func (e *Engine) IsBacklogged() bool { return e.health.isBacklogged() }

// classifyError marks Pebble's reports of damaged files with ErrCorrupt, and of a full disk with ErrDiskFull.
func classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case fsutil.IsOutOfSpace(err):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}
