// Package wal is the Raft log that all groups of a node share: recycled, checksummed segments with group fsync.
//
// A mutation is visible to its GroupLog's readers at once, and durable once a later Sync has completed. Recovery
// restores a prefix of the mutations, in the order in which they were made across all groups.
//
// A mutation is one record. The records of one write form a frame, and the frames of one file form a segment.
//
// Invariants:
//  1. At most one frame is unsynced. An invalid frame that is followed by a valid frame header was therefore synced,
//     and is corrupt; one that is not is a torn tail.
//  2. Frames occupy whole blocks, so an append never modifies a block that holds synced records.
//  3. Segment files have consecutive numbers and valid headers. A segment is sealed only after its successor is
//     durable, and the successor is written only after the seal is synced.
//  4. A segment is recycled only after a release record that names it is synced. That record follows the records that
//     drop the segment's entries and the copies of its group states.
//  5. An entry stays in memory until it is synced. Readers use a relocated copy only once that is synced.
//  6. After a failed write or sync, nothing is written or acknowledged. A write that finds no space waits instead.
//  7. A summary describes the log as of the end of the previous frame.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/syncutil"
)

const (
	defaultSegmentSize = 32 << 20
	minSegmentSize     = 32 << 10
	maxSegmentSize     = 1 << 30
	defaultCacheSize   = 64 << 20
)

// ErrCorrupt reports damage to synced records. A torn tail is not corruption.
var ErrCorrupt = errors.New("log is corrupt")

var errClosed = errors.New("log is closed")

// Config configures a Log.
type Config struct {
	FS          vfs.FS
	Directory   string
	ClusterID   uint64
	SegmentSize int64 // 0 selects the default of 32 MiB. At least 32 KiB, at most 1 GiB.
	CacheSize   int64 // Bound on the bytes of durable entries kept in memory. 0 selects the default of 64 MiB.
	Logger      *slog.Logger
	// ReusedSize is the size of the released segments that are kept as spares, as far as it exceeds maxSpareCount segments and
	// the live segments are as large. Deleting them and zero-filling new ones would write those bytes twice.
	ReusedSize int64
	// OnFailure is called once if a write, a sync or the read of an entry fails. No Sync callback runs afterwards.
	// It runs on the goroutine of the Sync callbacks, so it must not block or call Close.
	OnFailure func(error)
	// OnSync, if not nil, receives the latency of each write and sync, on the same goroutine.
	OnSync func(latency time.Duration)
}

// Position identifies how much of the log is synced.
type Position struct{ Incarnation, Nonce, Sequence uint64 }

// Log is safe for concurrent use.
type Log struct {
	syncLatency atomic.Int64 // See TakeSyncLatency.

	config     Config
	recycler   *recycler
	writer     writer
	wakeWriter chan struct{}
	stop       chan struct{} // Closed by Close and on failure.
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	closeError error

	mutex    sync.Mutex // Guards the fields below. It is never held during I/O.
	failure  error      // The reason for which stop is closed.
	groups   map[uint64]*GroupLog
	segments []*liveSegment // Consecutive and never empty. Records are appended to the last.
	cache    entryCache
	summary  summaryState

	frames       []*frame // Not yet taken by the writer. The last accepts further records.
	freeFrames   []*frame
	nextOffset   int64    // The offset that follows the frames that accept no further records.
	lastPosition Position // Of the newest frame.
	unsyncedSize int64

	callbacks       []func()
	pendingSyncTime time.Time // Of the first Sync in callbacks.
	activeSyncTime  time.Time // Of the first Sync that the writer has taken.
	syncedPosition  Position
	syncedEnd       address
}

// Open recovers the log, or creates it in an empty directory, and syncs what it recovered.
// It leaves the position unchanged.
func Open(config Config) (*Log, error) {
	l, err := recoverLog(config, (*recovery).replaySegments)
	if err == nil {
		l.startGoroutines()
	}
	return l, err
}

func recoverLog(config Config, replay func(*recovery, []uint32) error) (*Log, error) {
	config.SegmentSize = alignToBlock(cmp.Or(config.SegmentSize, defaultSegmentSize))
	config.CacheSize = cmp.Or(config.CacheSize, defaultCacheSize)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.SegmentSize < minSegmentSize || config.SegmentSize > maxSegmentSize {
		return nil, fmt.Errorf("open log: SegmentSize=%d: expected %d to %d",
			config.SegmentSize, minSegmentSize, maxSegmentSize)
	}
	l := &Log{
		config:     config,
		wakeWriter: make(chan struct{}, 1),
		stop:       make(chan struct{}),
		groups:     make(map[uint64]*GroupLog),
	}
	l.recycler = &recycler{config: &l.config, stop: l.stop, wake: make(chan struct{}, 1), spaceFailures: make(chan struct{}, 1)}
	if err := l.recoverSegments(replay); err != nil {
		return nil, fmt.Errorf("open log in %q: %w", config.Directory, errors.Join(err, l.closeFiles()))
	}
	return l, nil
}

func (l *Log) startGoroutines() {
	l.writer.stop = l.stop
	l.goroutines.Go(l.runWriter)
	l.goroutines.Go(func() { _ = l.stopWithError(l.recycler.runLoop()) })
}

// Close stops the log. Pending Sync callbacks may not run, and mutations that are not synced may be lost.
func (l *Log) Close() error {
	l.closeOnce.Do(func() {
		isIntact := errors.Is(l.stopWithError(errClosed), errClosed)
		l.goroutines.Wait()
		if isIntact && !l.writer.hasFailed {
			l.closeError = l.writer.writeMarker(frameEnd, l.takeFinalSummary())
		}
		l.closeError = errors.Join(l.closeError, l.closeFiles())
	})
	return l.closeError
}

func (l *Log) closeFiles() error {
	err := l.recycler.closeSpares()
	if l.writer.segment.file != nil {
		err = errors.Join(err, l.writer.segment.file.Close())
	}
	return err
}

// stopWithError stops the background goroutines, and returns the error of its first call.
func (l *Log) stopWithError(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = err
		close(l.stop)
	}
	return l.failure
}

// GetPosition returns the synced position. It covers every Sync whose callback has started, and a recovery of an
// intact disk never returns a lower one.
func (l *Log) GetPosition() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncedPosition
}

// StartIncarnation durably increments the incarnation and draws a new nonce.
func (l *Log) StartIncarnation() error {
	l.mutex.Lock()
	last := l.reserveSpace(0)
	l.lastPosition.Incarnation++
	l.lastPosition.Nonce = rand.Uint64() | 1
	last.position = l.lastPosition
	l.mutex.Unlock()

	synced := make(chan struct{})
	l.Sync(func() { close(synced) })
	select {
	case <-synced:
		return nil
	case <-l.stop:
		return fmt.Errorf("start incarnation: %w", l.stopWithError(errClosed))
	}
}

// Sync calls done once every earlier mutation is durable. Callbacks run in order on one goroutine and must not block.
func (l *Log) Sync(done func()) {
	l.mutex.Lock()
	isFirst := len(l.callbacks) == 0
	if isFirst {
		l.pendingSyncTime = time.Now()
	}
	l.callbacks = append(l.callbacks, done)
	l.mutex.Unlock()
	if isFirst {
		syncutil.SendSignal(l.wakeWriter)
	}
}

// GetSyncDelay returns the age of the oldest Sync that has not completed, or 0.
func (l *Log) GetSyncDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !l.activeSyncTime.IsZero():
		return time.Since(l.activeSyncTime)
	case !l.pendingSyncTime.IsZero():
		return time.Since(l.pendingSyncTime)
	}
	return 0
}

// GetUnsyncedSize returns the bytes that wait for a write or sync. The log accepts every mutation, so the caller
// bounds this size by applying backpressure.
func (l *Log) GetUnsyncedSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unsyncedSize
}

// GetSize returns the bytes in live segments.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getEndOffset() - l.segments[0].logOffset
}

// ListGroups returns the ids of the groups that have state, tombstones included, in ascending order.
func (l *Log) ListGroups() []uint64 {
	l.mutex.Lock()
	var groupIDs []uint64
	for groupID, g := range l.groups {
		if !g.isDetached() && (g.state != (groupState{}) || len(g.locations) > 0) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	l.mutex.Unlock()
	slices.Sort(groupIDs)
	return groupIDs
}

// VisitLogEnds passes the last entry of each replica to visit, which must not call the log. isLost means that only a
// detached log has that end. Any goroutine may call it.
func (l *Log) VisitLogEnds(visit func(groupID, replicaID, term, index uint64, isLost bool)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for groupID, g := range l.groups {
		if g.state.replicaID != 0 {
			term, index := g.getReportedEnd()
			lastTerm, lastIndex := g.GetEnd()
			visit(groupID, g.state.replicaID, term, index, term != lastTerm || index != lastIndex)
		}
	}
}

// GetGroup returns the log of groupID, which is empty for a new group.
func (l *Log) GetGroup(groupID uint64) *GroupLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getOrCreateGroup(groupID)
}

func (l *Log) getOrCreateGroup(groupID uint64) *GroupLog {
	g := l.groups[groupID]
	if g == nil {
		g = &GroupLog{log: l, id: groupID, firstIndex: 1}
		l.groups[groupID] = g
		if g.isDetached() {
			owner := l.getOrCreateGroup(groupID % detachedIDStep)
			owner.detachedLogs = append(owner.detachedLogs, g)
		}
	}
	return g
}

// IsOutOfSpace reports whether the disk has no space for a new segment.
func (l *Log) IsOutOfSpace() bool { return l.recycler.isOutOfSpace.Load() }

// GetSpaceFailures returns a channel that is signalled whenever a new segment has found no space, so also when the log takes a spare
// on a full disk. A truncation must then precede the end of the last spare, since its own record needs space.
func (l *Log) GetSpaceFailures() <-chan struct{} { return l.recycler.spaceFailures }

// ListPinningGroups returns, for each group with entries older than the newest retainedSize bytes of the log, the
// index to which it must truncate to release them. The log recycles released segments itself, and carries hard
// states and tombstones forward. While the disk has no space for a new segment, the log can only continue in recycled
// ones, so retainedSize is then limited to half a segment.
func (l *Log) ListPinningGroups(retainedSize int64) map[uint64]uint64 {
	if l.recycler.isOutOfSpace.Load() {
		retainedSize = min(retainedSize, l.config.SegmentSize/2)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	indexes := make(map[uint64]uint64)
	cutoff := l.getEndOffset() - retainedSize
	if cutoff <= l.segments[0].logOffset {
		return indexes
	}
	for groupID, g := range l.groups {
		isRetained := func(i int) bool {
			location := &g.locations[i]
			return l.getSegment(location.segment).logOffset+int64(location.offset) >= cutoff
		}
		count := len(g.locations) // Of the entries up to the last one that is not retained.
		if g.isUnordered {
			for count > 0 && isRetained(count-1) {
				count--
			}
		} else {
			count = sort.Search(count, isRetained)
		}
		if count > 0 {
			indexes[groupID] = g.firstIndex + uint64(count) - 1
		}
	}
	return indexes
}
