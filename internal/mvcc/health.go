package mvcc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
)

const (
	// retryDelay spaces Pebble's retries of a failed flush, compaction or read of table statistics, which have no backoff.
	retryDelay = 500 * time.Millisecond
	// closingRetryDelay replaces retryDelay once a failed engine is closing. Pebble serializes the readers of a block, and
	// the caller waits for all of them.
	closingRetryDelay = time.Millisecond
	// diskFullDuration is how long after a write that found no space another is not logged.
	diskFullDuration = 3 * retryDelay
	// iteratorLifetime is the usual duration of a garbage collection pass, whose iterator keeps a flushed memtable in use.
	iteratorLifetime = 3 * time.Second
	// fullMemTableSize is above the size that a checkpoint flushes, and of a memtable that is slow to allocate.
	fullMemTableSize = maxMemTableSize / 32 * 31
)

// healthMonitor turns Pebble's events into a failure or a backlog. It implements pebble.Logger.
type healthMonitor struct {
	lifetime      context.Context
	logger        *slog.Logger
	onFailure     func(error)
	isBusy        func() bool
	wasOverloaded func() bool

	failure   atomic.Pointer[error]
	failed    chan struct{} // Closed once failure is set.
	isClosing atomic.Bool   // See Engine.BeginClose.

	// A flush or a compaction has found no space, so the next one of its kind waits for retryDelay.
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
	metrics         atomic.Pointer[pebble.Metrics]
	metricsChanged  chan struct{}
}

func newHealthMonitor(lifetime context.Context, config Config) *healthMonitor {
	return &healthMonitor{
		lifetime: lifetime, logger: config.Logger, onFailure: config.OnFailure, isBusy: config.IsBusy,
		wasOverloaded: config.WasOverloaded,
		failed:        make(chan struct{}), flushDiskFull: make(chan struct{}), metricsChanged: make(chan struct{}, 1),
		stall: writeStall{maxMemTableSize: maxMemTableCount * config.getLimitedMemTableSize()},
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

func (h *healthMonitor) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: h.handleBackgroundError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			h.reportFailure(&tableError{info.Path, info.Details})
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
		h.reportFailure(classifyError(err))
	}
}

func (h *healthMonitor) handleCompactionEnd(info pebble.CompactionInfo) {
	syncutil.SendSignal(h.metricsChanged)
	if fsutil.IsOutOfSpace(info.Err) {
		h.isCompactionDelayDue.Store(true)
	}
}

func (h *healthMonitor) handleFlushBegin(pebble.FlushInfo) {
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	if h.flushingSize = h.stall.admittedSize.Load(); h.flushEnded == nil {
		h.flushEnded = make(chan struct{})
	}
}

func (h *healthMonitor) handleFlushEnd(info pebble.FlushInfo) {
	syncutil.SendSignal(h.metricsChanged)
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	defer h.flushOutputSize.Store(0)
	if info.Err != nil && fsutil.IsOutOfSpace(info.Err) {
		h.handleBackgroundError(info.Err)
		h.isFlushDelayDue.Store(true)
		close(h.flushDiskFull)
		h.flushDiskFull = make(chan struct{})
	}
	if info.Err == nil {
		h.flushedSize.Store(h.flushingSize)
	}
	if info.Err == nil && info.InputBytes >= fullMemTableSize {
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
	return h.stall.isStalled.Load() || h.metrics.Load().Levels[0].Sublevels >= backlogSublevelCount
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
		onSample(h.metrics.Load())
		select {
		case <-h.lifetime.Done():
			return
		case <-ticker.C:
		case <-h.metricsChanged:
		}
		h.sampleMetrics(db)
	}
}

// delayRetry sleeps if isRetry is set or the engine has failed, and returns the engine's failure.
func (h *healthMonitor) delayRetry(isRetry bool) error {
	switch hasFailed := h.getFailure() != nil; {
	case hasFailed && h.isClosing.Load():
		_ = retry.Sleep(h.lifetime, closingRetryDelay)
	case hasFailed || isRetry:
		_ = retry.Sleep(h.lifetime, retryDelay)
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

// guardedFS delays Pebble's retries, and freezes its files after a failure. A manifest record whose sync failed may
// be on disk or not, so neither a further record nor the deletion of a table that it names is safe.
//
// An error on a directory or on any file but a table fails the engine and is hidden from Pebble, which would panic or
// retry forever, even inside Open. So Pebble's success proves nothing: callers check getFailure afterwards.
type guardedFS struct {
	vfs.FS
	health *healthMonitor
}

// runUnlessFailed runs operation unless the engine has failed, and fails the engine on its error.
func (h *healthMonitor) runUnlessFailed(operation func() error) {
	if h.getFailure() == nil {
		if err := operation(); err != nil {
			h.reportFailure(err)
		}
	}
}

func isTableFile(name string) bool { return strings.HasSuffix(name, ".sst") }

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if isTableFile(name) {
		switch err := g.health.admitTableWrite(category); {
		case err == nil:
			if file, err = g.FS.Create(name, category); err == nil && g.health.isBusy != nil {
				file = &pacedFile{file, g.health.newPacer(), category == fsutil.FlushCategory}
			}
			return file, err
		case category == fsutil.FlushCategory:
			// An ingestion waits for a flush and cannot be interrupted, so the flush ends without writing.
			return &guardedFile{vfs.NewMemFile(nil), g.health}, nil
		default:
			return nil, err
		}
	}
	if strings.HasPrefix(g.PathBase(name), "marker.") {
		// Pebble syncs the directory only after it has created both a manifest and the marker that names it. A power
		// loss in between could keep the marker alone, and the engine would not open again.
		g.health.runUnlessFailed(func() error { return fsutil.SyncDirectory(g.FS, g.PathDir(name)) })
	}
	g.health.runUnlessFailed(func() (err error) {
		file, err = g.FS.Create(name, category)
		return err
	})
	if file == nil {
		file = vfs.NewMemFile(nil)
	} else if strings.HasPrefix(g.PathBase(name), "MANIFEST-") {
		file = newManifestFile(file, g.FS, name)
	}
	return &guardedFile{file, g.health}, nil
}

// Open presents Pebble's options file as empty, so that damage to it cannot prevent a start. Pebble replaces it on each
// start, and the manifest names the comparer too.
func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(g.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	if !isTableFile(name) {
		return g.FS.Open(name, options...)
	}
	if err := g.health.admitTableRead(); err != nil {
		return nil, err
	}
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &guardedTable{file, g.health, name}, nil
}

func (g *guardedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedFile{directory, g.health}, nil
}

func (g *guardedFS) Remove(name string) error {
	if err := g.health.getFailure(); err != nil {
		return err
	}
	return g.FS.Remove(name)
}

func (g *guardedFS) Rename(oldName, newName string) error {
	if err := g.health.getFailure(); err != nil {
		return err
	}
	return g.FS.Rename(oldName, newName)
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	health *healthMonitor
}

func (g *guardedFile) Write(data []byte) (int, error) {
	g.health.runUnlessFailed(func() error {
		_, err := g.File.Write(data)
		return err
	})
	return len(data), nil
}

func (g *guardedFile) Sync() error {
	g.health.runUnlessFailed(g.File.Sync)
	return nil
}

// guardedTable is a table that is open for reading.
type guardedTable struct {
	vfs.File
	health *healthMonitor
	path   string
}

func (g *guardedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := g.health.admitTableRead(); err != nil {
		return 0, err
	}
	size, err := g.File.ReadAt(buffer, offset)
	// Pebble marks neither a block past the end of its file nor a bad sector as corruption. RepairTables verifies both.
	if size < len(buffer) && errors.Is(err, io.EOF) {
		g.health.reportFailure(&tableError{g.path, err})
	} else if errors.Is(err, syscall.EIO) {
		g.health.reportFailure(fmt.Errorf("%w: %w", &tableError{g.path, fmt.Errorf("read at offset=%d", offset)}, err))
	} else if err == nil {
		err = verifyLargeBlock(buffer, offset)
	}
	return size, err
}

// classifyOpenError also counts a missing file as corruption, which Pebble does not mark as such.
func classifyOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return classifyError(err)
}
