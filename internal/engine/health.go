package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
)

const (
	// RetryDelay spaces Pebble's retries of a failed flush, compaction or read of table statistics, which have no backoff.
	RetryDelay = 500 * time.Millisecond
	// closingRetryDelay replaces RetryDelay once a failed engine is closing. Pebble serializes the readers of a block, and
	// the caller waits for all of them.
	closingRetryDelay = time.Millisecond
	// diskFullDuration is how long after a write that found no space another is not logged.
	diskFullDuration = 3 * RetryDelay
	// iteratorLifetime is the usual duration of a scan of a whole range, whose iterator keeps a flushed memtable in use.
	iteratorLifetime = 3 * time.Second
	// minSlowMemTableSize is the size from which a memtable is slow to allocate.
	minSlowMemTableSize = 256 << 20
	// readSizePerSample is the size of the table reads after which the metrics are sampled.
	readSizePerSample = 64 << 20
)

// healthMonitor turns Pebble's events into a failure or a backlog. It implements pebble.Logger.
type healthMonitor struct {
	lifetime      context.Context
	logger        *slog.Logger
	onFailure     func(error)
	isBusy        func() bool
	getWorkTime   func(startTime time.Time) time.Duration
	wasOverloaded func() bool
	isDiskFull    func() bool
	yieldCPU      func()

	failure   atomic.Pointer[error]
	failed    chan struct{} // Closed once failure is set.
	isClosing atomic.Bool   // See DB.BeginClose.

	// A flush or a compaction has found no space, so the next one of its kind waits for RetryDelay.
	isFlushDelayDue, isCompactionDelayDue atomic.Bool

	lastDiskFull    atomic.Pointer[time.Time] // Reset to nil after diskFullDuration.
	flushMutex      sync.Mutex
	flushDiskFull   chan struct{} // Closed and replaced when a flush finds no space. Guarded by flushMutex.
	flushEnded      chan struct{} // Nil unless a flush is running. Guarded by flushMutex.
	spareTime       time.Time     // When the last full memtable is likely to be reusable. Guarded by flushMutex.
	flushingSize    int64         // stall.admittedSize when the last flush began. Guarded by flushMutex.
	flushedSize     atomic.Int64  // flushingSize of the last flush that succeeded.
	flushOutputSize atomic.Int64  // Written by the running flush.
	ingestionCount  atomic.Int32  // In progress.
	applyCount      atomic.Uint64 // Batches of applied writes.
	stall           writeStall
	fill            memTableFill
	yield           flushYield
	metrics         atomic.Pointer[pebble.Metrics]
	metricsChanged  chan struct{}
	readSize        atomic.Int64 // Of all reads of tables.
}

func newHealthMonitor(lifetime context.Context, config Config) *healthMonitor {
	config.SetDefaults()
	return &healthMonitor{
		lifetime: lifetime, logger: config.Logger, onFailure: config.OnFailure, isBusy: config.IsBusy,
		getWorkTime:   config.GetWorkTime,
		wasOverloaded: config.WasOverloaded, isDiskFull: config.IsDiskFull, yieldCPU: process.YieldCPU,
		failed: make(chan struct{}), flushDiskFull: make(chan struct{}), metricsChanged: make(chan struct{}, 1),
		stall: writeStall{maxMemTableSize: MaxMemTableCount * config.GetMemTableSize()},
		fill:  memTableFill{memTableSize: config.GetMemTableSize()},
	}
}

func (h *healthMonitor) Infof(format string, arguments ...any) {
	h.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (h *healthMonitor) Errorf(format string, arguments ...any) {
	h.logger.Warn(fmt.Sprintf(format, arguments...))
}

// Fatalf returns, although Pebble does not expect that. From then on guardedFS keeps Pebble from changing its files.
func (h *healthMonitor) Fatalf(format string, arguments ...any) {
	h.reportFailure(fmt.Errorf(format, arguments...))
}

func (h *healthMonitor) reportFailure(cause error) {
	err := fmt.Errorf("storage engine failed: %w", cause)
	if !h.failure.CompareAndSwap(nil, &err) {
		return
	}
	close(h.failed)
	h.logger.Error("storage engine failed", "error", cause)
	if h.onFailure != nil {
		h.onFailure(err)
	}
}

func (h *healthMonitor) getFailure() error {
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// attachOptions makes h receive the events of the database with options, and guard its files on fs.
func (h *healthMonitor) attachOptions(options *pebble.Options, fs vfs.FS) {
	options.FS, options.Logger, options.EventListener = &guardedFS{fs, h}, h, h.newEventListener()
	options.EnsureDefaults()
}

func (h *healthMonitor) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: h.handleBackgroundError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			h.reportFailure(&TableError{info.Path, info.Details})
		},
		FlushBegin:    h.handleFlushBegin,
		FlushEnd:      h.handleFlushEnd,
		CompactionEnd: h.handleCompactionEnd,
		TableIngested: func(pebble.TableIngestInfo) { syncutil.SendSignal(h.metricsChanged) },
	}
}

func (h *healthMonitor) handleBackgroundError(err error) {
	switch {
	case errors.Is(err, pebble.ErrCancelledCompaction), h.lifetime.Err() != nil:
	case fsutil.IsOutOfSpace(err) && !h.isClosing.Load():
		if h.lastDiskFull.Swap(new(time.Now())) == nil {
			h.logger.Warn("flush or compaction found no disk space and will be retried", "error", err)
		}
	default:
		h.reportFailure(ClassifyError(err))
	}
}

func (h *healthMonitor) handleCompactionEnd(info pebble.CompactionInfo) {
	syncutil.SendSignal(h.metricsChanged)
	if fsutil.IsOutOfSpace(info.Err) {
		h.isCompactionDelayDue.Store(true)
	}
}

func (h *healthMonitor) handleFlushBegin(pebble.FlushInfo) {
	h.fill.resetSize()
	syncutil.SendSignal(h.metricsChanged) // A new memtable may have taken the room of the cached blocks.
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	if h.flushingSize = h.stall.admittedSize.Load(); h.flushEnded == nil {
		h.flushEnded = make(chan struct{})
	}
	h.yield.recordFlushBegin()
}

func (h *healthMonitor) handleFlushEnd(info pebble.FlushInfo) {
	syncutil.SendSignal(h.metricsChanged)
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	defer h.flushOutputSize.Store(0)
	h.yield.recordFlushEnd()
	if info.Err != nil && fsutil.IsOutOfSpace(info.Err) {
		h.handleBackgroundError(info.Err)
		h.isFlushDelayDue.Store(true)
		close(h.flushDiskFull)
		h.flushDiskFull = make(chan struct{})
	}
	if info.Err == nil {
		h.flushedSize.Store(h.flushingSize)
	}
	// A checkpoint flushes a memtable before it is 31/32 full.
	if info.Err == nil && int64(info.InputBytes) >= max(h.fill.memTableSize, minSlowMemTableSize)/32*31 {
		h.spareTime = time.Now().Add(iteratorLifetime)
	}
	if h.flushEnded != nil {
		close(h.flushEnded)
		h.flushEnded = nil
	}
}

// getRunningFlush returns the end of the flush that Pebble is running, whether it succeeds or not, or nil.
func (h *healthMonitor) getRunningFlush() <-chan struct{} {
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	return h.flushEnded
}

func (h *healthMonitor) getSpareTime() time.Time {
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	return h.spareTime
}

func (h *healthMonitor) waitForFlush(flushed <-chan struct{}) error {
	h.flushMutex.Lock()
	flushDiskFull := h.flushDiskFull
	h.flushMutex.Unlock()
	select {
	case <-flushed:
	case <-h.failed:
	case <-flushDiskFull:
		return ErrDiskFull
	case <-h.lifetime.Done():
		return h.lifetime.Err()
	}
	return h.getFailure()
}

func (h *healthMonitor) isBacklogged() bool {
	return h.stall.isStalled.Load() || h.metrics.Load().Levels[0].Sublevels >= BacklogSublevelCount
}

func (h *healthMonitor) sampleMetrics(db *pebble.DB) {
	admittedSize := h.stall.admittedSize.Load()
	metrics := db.Metrics()
	h.metrics.Store(metrics)
	h.stall.updateLimit(admittedSize, metrics)
	if last := h.lastDiskFull.Load(); last != nil && time.Since(*last) > diskFullDuration {
		h.lastDiskFull.CompareAndSwap(last, nil)
	}
}

// runSampler keeps metrics current and passes them to onSample. Pebble holds its mutex during events, so they cannot
// read the metrics themselves.
func (h *healthMonitor) runSampler(db *pebble.DB, onSample func(*pebble.Metrics)) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-h.lifetime.Done():
			return
		case <-ticker.C:
		case <-h.metricsChanged:
		}
		h.sampleMetrics(db)
		onSample(h.metrics.Load())
	}
}

// countTableRead makes the sampler follow the misses of the block cache. Pebble does not report a memtable that it allocates
// during a flush, which may leave no room for blocks.
func (h *healthMonitor) countTableRead(size int) {
	if h.readSize.Add(int64(size))%readSizePerSample < int64(size) {
		syncutil.SendSignal(h.metricsChanged)
	}
}

// delayRetry sleeps if isRetry is set or the engine has failed, and returns the engine's failure.
func (h *healthMonitor) delayRetry(isRetry bool) error {
	switch hasFailed := h.getFailure() != nil; {
	case hasFailed && h.isClosing.Load():
		_ = retry.Sleep(h.lifetime, closingRetryDelay)
	case hasFailed || isRetry:
		_ = retry.Sleep(h.lifetime, RetryDelay)
	}
	return h.getFailure()
}

// admitTableRead returns the engine's failure, after a delay. Pebble's collector of table statistics starts again at
// once after any error. It cannot be delayed in BackgroundError, which flushes and compactions call under Pebble's mutex.
func (h *healthMonitor) admitTableRead() error { return h.delayRetry(false) }

// admitTableWrite delays only the first table of a retry. A failed compaction delays no flush, whose tombstones it may need.
func (h *healthMonitor) admitTableWrite(category vfs.DiskWriteCategory) error {
	if category == fsutil.FlushCategory {
		return h.delayRetry(h.isFlushDelayDue.Swap(false))
	}
	return h.delayRetry(h.isCompactionDelayDue.Swap(false))
}
