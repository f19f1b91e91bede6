// Package mvcc stores the locks, versions and commit outcomes of a node's ranges, and evaluates requests against them.
//
// Versions live in Pebble, which package engine runs without a write-ahead log. Locks live in memory and reach Pebble
// only in a checkpoint. Recovery loads each range's last flushed checkpoint, and the Raft log replays the effects after it.
// Pebble may be ahead of the checkpoint; replay then rewrites the same records.
//
// Locks and versions share no engine snapshot, so order matters: a read checks locks and then reads versions, and
// Apply publishes a version before it removes the lock.
//
// A *pb.Error is a deterministic answer to a request. Any other error is a failure of the local disk.
package mvcc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The errors of the local disk that callers tell apart.
var (
	ErrCorrupt  = engine.ErrCorrupt
	ErrDiskFull = engine.ErrDiskFull
)

const (
	// FormatVersion covers the commands in a store's log too. Each version is a superset of the previous one: 2 adds
	// leader-timed locks and ingestions, 3 the command that raises the safe point, and 4 the outcome column.
	FormatVersion = 4
	// baseFormatVersion is the version of an engine until it keeps outcomes.
	baseFormatVersion = 3
	// MaxLockSize is the GetLockSize from which the caller must refuse prewrites, whatever its memory. The checkpoint of a
	// range is one Pebble batch, and Pebble panics at 4 GiB.
	MaxLockSize = 2 << 30

	identityKey  = string(rune(columnEngine)) + "identity\x00"
	safePointKey = string(rune(columnEngine)) + "safe_point\x00"
)

// Config configures an Engine. MemoryLimit also covers the version cache and the recent-write tables, and OpenEngine
// sets Comparer, BlockPropertyCollectors, GetSharedCacheSize and OnFlushEnd.
type Config struct {
	engine.Config
	ClusterID uint64
	Metrics   prometheus.Registerer
	// GetFenceTS, if not nil, returns RecoveryEpochs.fence_ts. A leader marks the rollback records of the transactions that started up to it.
	GetFenceTS func() kv.Timestamp
}

func (c *Config) setDefaults() {
	c.SetDefaults()
	c.Comparer = newComparer()
	c.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{newCommitTimeCollector}
}

// Engine is the storage of one store. It is safe for concurrent use.
type Engine struct {
	config Config
	db     *engine.DB

	cache                                              *versionCache
	recentVersions, recentLockRecords, recentRollbacks recentTable
	lockFilter                                         lockFilter
	memTableFilter                                     memTableFilter
	readerPool                                         syncutil.Pool[pointReader]
	batchIndexes                                       batchIndexCache
	emptySpanPolicy                                    emptySpanPolicy
	readAheads                                         readAheadLimiter
	keyFilters                                         keyFilterBuilder
	probes                                             chan spanProbe
	changeLogs                                         changeLogSet

	deferredSize        atomic.Int64 // Bytes of the deferred effects of all ranges.
	deferredCheckpoints sync.Map     // The keys are the done channels of those that are not written yet.

	queueBudget queueBudget

	safePoint          atomic.Uint64
	safePointMutex     syncutil.IOMutex
	persistedSafePoint kv.Timestamp // Guarded by safePointMutex.
	outcomes           outcomeColumn

	lastGeneration     atomic.Uint32
	lastSnapshotNumber atomic.Uint64
	layoutFlushNumber  atomic.Uint64    // Of the flush that covers the last split or removal of a range.
	isMeasuring        atomic.Bool      // A background goroutine measures a range.
	measurementMutex   syncutil.IOMutex // Lets one measurement of a large range run at a time.
	hasQuarantine      atomic.Bool
	scannedCount       atomic.Uint64
	collectedCount     atomic.Uint64

	collectors []prometheus.Collector
	background sync.WaitGroup
	lifetime   context.Context
	cancel     context.CancelFunc
}

// OpenEngine opens or creates the engine and returns its ranges, as of their checkpoints.
func OpenEngine(config Config) (*Engine, []*Range, error) {
	if config.MemoryLimit < engine.MinMemoryLimit {
		return nil, nil, fmt.Errorf("storage memory limit is %d bytes: expected at least %d",
			config.MemoryLimit, engine.MinMemoryLimit)
	}
	config.setDefaults()
	if err := config.checkTables(); err != nil {
		return nil, nil, fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	slotCount := getPowerOfTwo(config.MemoryLimit>>11, 1<<12, 1<<19)
	e := &Engine{
		config:            config,
		emptySpanPolicy:   defaultEmptySpanPolicy,
		probes:            make(chan spanProbe, maxQueuedProbeCount),
		measurementMutex:  syncutil.NewIOMutex(),
		safePointMutex:    syncutil.NewIOMutex(),
		cache:             newVersionCache(config.MemoryLimit / 5 * 2),
		recentVersions:    make(recentTable, slotCount),
		recentLockRecords: make(recentTable, slotCount/4),
		recentRollbacks:   make(recentTable, slotCount/4),
	}
	e.lockFilter.counts = make([]atomic.Int32, min(slotCount, 1<<16))
	e.queueBudget.availableSize.Store(config.MemoryLimit / queueMemoryDivisor)
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	e.readAheads.initialize()
	e.keyFilters.initialize(config.MemoryLimit)
	e.memTableFilter.initialize(config.GetMemTableSize())
	config.OnFlushEnd = e.memTableFilter.handleFlushEnd
	cache := e.cache // Tests replace the field while the sampler runs.
	config.GetSharedCacheSize = func() int64 { return int64(cache.getStatistics().allocatedSize) }

	var err error
	if e.db, err = engine.Open(e.lifetime, config.Config); err != nil {
		e.cancel()
		return nil, nil, fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	ranges, err := e.recoverState()
	if err == nil && e.HasQuarantine() {
		err = e.compactDiscardedRanges()
	}
	if err = errors.Join(err, e.db.GetFailure()); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open storage engine in %s: %w", config.Directory, err), e.Close())
	}
	e.registerMetrics()
	e.background.Go(e.runProbes)
	return e, ranges, nil
}

func (e *Engine) recoverState() ([]*Range, error) {
	if err := e.loadOutcomeColumn(); err != nil {
		return nil, err
	}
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
		return nil, engine.ClassifyError(err)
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
	version := getFormatVersion(e.GetOutcomeSafePoint())
	if identity != nil {
		if err := e.compareIdentity(identity[0], identity[1]); err != nil || identity[0] >= version {
			return err
		}
	}
	if err := e.writeRecord(identityKey, e.appendIdentity(nil, version)); err != nil {
		return err
	}
	return e.Flush()
}

// getFormatVersion returns the version of an engine or snapshot with outcomeSafePoint.
func getFormatVersion(outcomeSafePoint kv.Timestamp) uint64 {
	if outcomeSafePoint == 0 {
		return baseFormatVersion
	}
	return FormatVersion
}

func (e *Engine) appendIdentity(buffer []byte, version uint64) []byte {
	return appendUint64s(buffer, version, e.config.ClusterID)
}

func (e *Engine) compareIdentity(version, clusterID uint64) error {
	if version == 0 || version > FormatVersion {
		return fmt.Errorf("storage format version is %d: this binary supports versions 1 to %d", version, FormatVersion)
	}
	if clusterID != e.config.ClusterID {
		return kv.NewError(pb.Code_CODE_WRONG_CLUSTER, "data belongs to cluster %016x: expected cluster %016x",
			clusterID, e.config.ClusterID)
	}
	return nil
}

// BeginClose calls engine.DB.BeginClose.
func (e *Engine) BeginClose() { e.db.BeginClose() }

// Close closes the engine without flushing. No other call may be running. It does not repeat a reported failure.
func (e *Engine) Close() error {
	for _, collector := range e.collectors {
		e.config.Metrics.Unregister(collector)
	}
	e.cancel()
	e.background.Wait()
	return e.db.Close()
}

// Flush makes every earlier write durable. It returns ErrDiskFull instead of waiting for disk space.
func (e *Engine) Flush() error {
	if err := e.awaitDeferredCheckpoints(); err != nil {
		return err
	}
	return e.db.FlushWrites()
}

// WaitForSpareMemTable calls engine.DB.WaitForSpareMemTable.
func (e *Engine) WaitForSpareMemTable() { e.db.WaitForSpareMemTable() }

// IsMemTableNearlyFull calls engine.DB.IsMemTableNearlyFull.
func (e *Engine) IsMemTableNearlyFull() bool { return e.db.IsMemTableNearlyFull() }

// commitTrackedBatch is commitBatch, and raises flushNumber to the first flush that is certain to cover batch.
func (e *Engine) commitTrackedBatch(batch *pebble.Batch, flushNumber *atomic.Uint64) error {
	err := e.commitBatch(batch)
	raiseAtomic(flushNumber, e.db.GetFlushCount()+1)
	return err
}

// completeFlush returns once the flush with flushNumber has ended, and starts it if necessary.
func (e *Engine) completeFlush(flushNumber uint64) error {
	if hasStarted, err := e.db.WaitForFlush(flushNumber); hasStarted {
		return err
	}
	return e.Flush()
}

// writeRecord sets a key of columnEngine.
func (e *Engine) writeRecord(key string, value []byte) error {
	batch := e.db.NewBatch()
	setKey(batch, []byte(key), value)
	return e.commitBatch(batch)
}

// commitBatch applies and closes batch.
func (e *Engine) commitBatch(batch *pebble.Batch) error {
	if err := e.db.AdmitBatch(batch); err != nil {
		return errors.Join(err, batch.Close())
	}
	if err := errors.Join(e.memTableFilter.commitBatch(batch), batch.Close()); err != nil {
		return engine.ClassifyError(err)
	}
	return e.db.GetFailure()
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
func (e *Engine) GetDiskSize() uint64 { return e.db.GetSampledMetrics().DiskSpaceUsage() }

// GetUnflushedSize estimates the uncompressed bytes of the writes that are not in tables yet.
func (e *Engine) GetUnflushedSize() int64 {
	return e.db.GetUnflushedSize() + e.deferredSize.Load()
}

// GetUnwrittenSize is GetUnflushedSize without the bytes that the running flush has written, which already take disk space.
func (e *Engine) GetUnwrittenSize() int64 {
	outputSize := e.db.GetFlushOutputSize()
	return max(e.GetUnflushedSize()-outputSize, 0)
}

// GetWaitingReadCount calls engine.DB.GetWaitingReadCount.
func (e *Engine) GetWaitingReadCount() int64 { return e.db.GetWaitingReadCount() }

// EstimateReadTime calls engine.DB.EstimateReadTime.
func (e *Engine) EstimateReadTime() (queueTime, diskTime time.Duration) {
	return e.db.EstimateReadTime()
}

// IsBacklogged reports whether flushes or compactions lag so much that new transactions should be refused.
// It is cheap.
func (e *Engine) IsBacklogged() bool { return e.db.IsBacklogged() }
