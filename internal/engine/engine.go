// Package engine adapts Pebble to a store: it never exits the process, survives a full disk, and paces background work.
// It knows nothing of versions, locks or ranges.
//
// Invariants:
//  1. Pebble runs without its write-ahead log, so a write is durable only after a flush.
//  2. After the first failure no file changes. Pebble's success then proves nothing, so callers check GetFailure.
//  3. A write waits in AdmitBatch, never inside Pebble.
package engine

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// DB is an open Pebble database. It is safe for concurrent use.
type DB struct {
	*pebble.DB
	Options *pebble.Options // Must not be modified.
	TableFS vfs.FS          // Config.FS, with buffers for the tables that the caller writes.

	config    Config
	health    *healthMonitor
	limitedFS *limitedFS

	flushMutex sync.Mutex
	lastFlush  *<-chan struct{} // Guarded by flushMutex.
	flushCount atomic.Uint64    // The number of lastFlush. Written under flushMutex.

	background sync.WaitGroup
	lifetime   context.Context
	cancel     context.CancelFunc
}

// Open opens or creates a database. The end of ctx ends its background work and every wait for it; Close is still required.
func Open(ctx context.Context, config Config) (*DB, error) {
	config.SetDefaults()
	d := &DB{config: config, TableFS: NewBufferedFS(config.FS)}
	d.lifetime, d.cancel = context.WithCancel(ctx)
	d.health = newHealthMonitor(d.lifetime, config)
	d.health.fill.resetSize()
	d.Options = NewPebbleOptions(config.MemoryLimit, config.Comparer)
	d.Options.BlockPropertyCollectors = config.BlockPropertyCollectors
	d.limitedFS = newLimitedFS(config.FS)
	d.health.attachOptions(d.Options, NewBufferedFS(d.limitedFS))
	d.Options.MaxOpenFiles = cmp.Or(config.MaxOpenTableCount, d.Options.MaxOpenFiles)
	config.limitCompactions(d.Options)
	if config.AdjustOptions != nil {
		config.AdjustOptions(d.Options)
	}
	d.Options.AddEventListener(pebble.EventListener{FlushEnd: config.OnFlushEnd})
	blocks := newBlockCache(d.Options.CacheSize, config.GetSharedCacheSize)
	defer blocks.Unref() // Pebble holds its own reference.
	d.Options.Cache = blocks.Cache
	scheduler := newCompactionScheduler()
	d.Options.Experimental.CompactionScheduler = scheduler

	db, err := pebble.Open(config.Directory, d.Options)
	if err != nil {
		d.cancel()
		if failure := d.GetFailure(); failure != nil {
			err = ClassifyError(failure) // Pebble's error is a consequence.
		} else {
			err = classifyOpenError(err)
		}
		if errors.Is(err, ErrDiskFull) {
			_ = config.deleteLeftovers() // The caller's next attempt reports any other fault.
		}
		return nil, err
	}
	d.DB = db
	d.background.Go(func() { scheduler.run(d.lifetime) })
	d.health.sampleMetrics(db)
	blocks.limitBlocks(d.GetSampledMetrics()) // Its thousands of steps would each wait for the readers of a cold cache.
	d.background.Go(func() { d.health.runSampler(db, blocks.limitBlocks) })
	d.background.Go(d.compactTableChains)
	return d, nil
}

// BeginClose makes the engine fail at the next flush or compaction that finds no space. That ends the writes and
// ingestions that wait for one, which would otherwise keep the caller from calling Close. It also shortens the
// delay of each read of a failed engine.
func (d *DB) BeginClose() { d.health.isClosing.Store(true) }

// Close closes the database without flushing. No other call may be running. It does not repeat a reported failure.
func (d *DB) Close() error {
	d.cancel()
	d.background.Wait()
	hasFailed := d.GetFailure() != nil
	if err := d.DB.Close(); !hasFailed {
		return ClassifyError(err)
	}
	return nil
}

// ReportFailure fails the engine with cause, unless it has already failed.
func (d *DB) ReportFailure(cause error) { d.health.reportFailure(cause) }

// GetFailure returns the first failure, or nil.
func (d *DB) GetFailure() error { return d.health.getFailure() }

// GetFailureSignal returns a channel that is closed once GetFailure is not nil.
func (d *DB) GetFailureSignal() <-chan struct{} { return d.health.failed }

// GetSampledMetrics returns Pebble's metrics as of the last flush, compaction or second. It takes no mutex.
func (d *DB) GetSampledMetrics() *pebble.Metrics { return d.health.metrics.Load() }

// IsBacklogged reports whether flushes or compactions lag so much that new transactions should be rejected.
func (d *DB) IsBacklogged() bool { return d.health.isBacklogged() }

// HasFoundNoSpace reports whether a flush or a compaction has failed on a full disk within diskFullDuration.
func (d *DB) HasFoundNoSpace() bool { return d.health.lastDiskFull.Load() != nil }
