package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Range holds the columns of one replica.
//
// Reads are safe for concurrent use. The Evaluate methods are too, if the caller holds the latches of the keys until
// the effects are applied. The caller checks range bounds, leadership and the safe point, for a read also afterwards.
// Apply, DeferEffects, WriteCheckpoint, Split, OpenSnapshot, OpenChecksum and Destroy must not run concurrently
// with each other.
type Range struct {
	engine      *Engine
	loadedState *pb.RangeState
	generation  atomic.Uint32 // Of its entries in the version cache.
	// The records that the recent-write tables have not seen are at or below these timestamps.
	commitFloor   atomic.Uint64 // An ingestion raises it.
	rollbackFloor kv.Timestamp

	locks              lockTable
	commitOrder        commitOrder
	emptySpans         emptySpanTable
	keyFilter          keyFilterSlot
	applier            applier
	deferred           deferredEffects
	lockPageCount      int    // In the last checkpoint.
	sampledDeleteCount uint64 // Only Apply uses it.
	// publishedCommitTS is the highest commit timestamp of the effects whose locks readers can see.
	publishedCommitTS  atomic.Uint64
	flushNumber        atomic.Uint64             // Of the flush that covers the range's last write.
	smallMissCount     atomic.Uint64             // Since the last read-ahead that added nothing.
	readAheadResumeKey atomic.Pointer[[]byte]    // See runReadAhead.
	changeLog          atomic.Pointer[changeLog] // Nil unless a change feed reads the range.

	// mutex orders the writes of Apply and garbage collection, and changes of span. It guards the fields below.
	mutex      syncutil.IOMutex
	span       *pb.KeySpan // Replaced by a split, and nil once the range is destroyed or replaced.
	statistics rangeStatistics
	garbage    garbageSchedule
	debt       compactionDebt
}

// rangeStatistics summarizes a range's records. Checkpoints and snapshots carry it.
type rangeStatistics struct {
	maxCommitTS, maxRollbackTS kv.Timestamp
	oldestGarbageTS            kv.Timestamp // No lower safe point finds garbage.
	versions                   versionTotals
	isEstimate                 bool // versions is a share of the totals before a split.
	measurementCount           int  // Detects concurrent measurements. It is not stored.
	// unwrittenCount is versions.count less the weight of the writes that no full pass has covered, or 0 if that is
	// unknown. Only Range.exportStatistics updates it.
	unwrittenCount int64
}

// exportStatistics returns the statistics for a checkpoint or a snapshot. The caller holds the mutex.
func (r *Range) exportStatistics() rangeStatistics {
	statistics := r.statistics
	statistics.unwrittenCount = max(statistics.versions.count-r.garbage.getTotalWeight(), 0)
	return statistics
}

// versionTotals counts versions, and their uncompressed bytes with long values included.
type versionTotals struct{ size, count int64 }

func (t *versionTotals) addVersion(recordKey, encodedRecord []byte, longValueSize uint64) {
	t.size += int64(len(recordKey)+len(encodedRecord)) + int64(longValueSize)
	t.count++
}

func (t *versionTotals) addTotals(other versionTotals) {
	t.size, t.count = t.size+other.size, t.count+other.count
}

func (t *versionTotals) subtractTotals(other versionTotals) {
	t.size, t.count = t.size-other.size, t.count-other.count
}

func (e *Engine) newRange(state *pb.RangeState, statistics rangeStatistics) *Range {
	r := &Range{
		engine: e, loadedState: state, rollbackFloor: statistics.maxRollbackTS,
		locks: lockTable{filter: &e.lockFilter, tree: newLockTree(), memoryTree: newLockTree()},
		mutex: syncutil.NewIOMutex(), span: getSpan(state), statistics: statistics,
	}
	r.garbage = newGarbageSchedule(&statistics, &e.queueBudget)
	r.generation.Store(e.lastGeneration.Add(1))
	r.commitFloor.Store(statistics.maxCommitTS)
	r.publishedCommitTS.Store(statistics.maxCommitTS)
	return r
}

func getSpan(state *pb.RangeState) *pb.KeySpan {
	return &pb.KeySpan{StartKey: state.GetRange().GetStartKey(), EndKey: state.GetRange().GetEndKey()}
}

// CreateRange checkpoints a new, empty range.
func (e *Engine) CreateRange(state *pb.RangeState) (*Range, error) {
	r := e.newRange(state, rangeStatistics{oldestGarbageTS: maxTimestamp})
	if err := r.WriteCheckpoint(state); err != nil {
		return nil, err
	}
	return r, nil
}

// GetLoadedState returns the checkpoint with which the range was opened or created.
func (r *Range) GetLoadedState() *pb.RangeState { return r.loadedState }

func (r *Range) getRangeID() kv.RangeID { return r.loadedState.GetRange().GetRangeId() }

func (r *Range) newClosedError() error {
	return fmt.Errorf("range %d was destroyed or replaced", r.getRangeID())
}

// Split narrows the range to left, moves the other locks to one new range for each element of right, and checkpoints
// all of them atomically. right is in key order.
func (r *Range) Split(left *pb.RangeState, right []*pb.RangeState) ([]*Range, error) {
	if err := r.FinishDeferredEffects(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkPartition(append([]*pb.RangeState{left}, right...)); err != nil {
		return nil, err
	}
	r.setSpan(getSpan(left))
	partCount := int64(len(right) + 1)
	r.statistics.versions = versionTotals{r.statistics.versions.size / partCount, r.statistics.versions.count / partCount}
	r.statistics.isEstimate = true
	r.garbage.dropQueue(&r.statistics)
	r.garbage.divideWrites(partCount)
	r.debt.deletedSize, r.debt.removedSize = r.debt.deletedSize/partCount, r.debt.removedSize/partCount

	batch := r.engine.db.NewBatch()
	ranges := make([]*Range, len(right))
	for index, state := range slices.Backward(right) {
		part := r.splitOffPart(state)
		part.addCheckpoint(batch, state)
		ranges[index] = part
	}
	r.addCheckpoint(batch, left)
	return ranges, r.engine.commitTrackedBatch(batch, &r.engine.layoutFlushNumber)
}

// splitOffPart returns a new range with state, which takes the locks from its start key on. The caller holds the mutex.
func (r *Range) splitOffPart(state *pb.RangeState) *Range {
	part := r.engine.newRange(state, r.statistics)
	part.generation.Store(r.generation.Load())
	part.commitFloor.Store(r.commitFloor.Load())
	part.rollbackFloor = r.rollbackFloor
	part.garbage.intervals, part.garbage.writtenWeight = slices.Clone(r.garbage.intervals), r.garbage.writtenWeight
	part.debt = r.debt
	for _, lock := range r.locks.removeLocksFrom(part.span.StartKey) {
		// A commit that began under r's latches can no longer apply, and must not change the mark of a later attempt.
		moved := lock.clone()
		moved.commitTS.Store(0)
		part.locks.setLock(moved)
	}
	part.locks.reportSize()
	return part
}

// checkPartition returns an error unless parts are not empty and cover the range's span in order.
func (r *Range) checkPartition(parts []*pb.RangeState) error {
	if r.span == nil {
		return r.newClosedError()
	}
	startKey := r.span.StartKey
	for index, part := range parts {
		span, isLast := getSpan(part), index == len(parts)-1
		if !bytes.Equal(span.StartKey, startKey) || !kv.IsBeforeEnd(startKey, span.EndKey) ||
			isLast && !bytes.Equal(span.EndKey, r.span.EndKey) || !isLast && len(span.EndKey) == 0 {
			return fmt.Errorf("split of range %d: part %d is [%q, %q): expected consecutive parts of [%q, %q)",
				r.getRangeID(), index, span.StartKey, span.EndKey, r.span.StartKey, r.span.EndKey)
		}
		startKey = span.EndKey
	}
	return nil
}

// loadSpan returns the span, which is immutable, or nil if the range is destroyed or replaced.
func (r *Range) loadSpan() *pb.KeySpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.span
}

// swapSpan sets the span and returns the previous one. Garbage collection writes nothing more for that one.
func (r *Range) swapSpan(span *pb.KeySpan) *pb.KeySpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.garbage.dropQueue(&r.statistics)
	previous := r.span
	r.setSpan(span)
	return previous
}

// setSpan is the only function that changes the span. The caller holds the mutex.
func (r *Range) setSpan(span *pb.KeySpan) {
	r.dropKeyFilter()
	r.span = span
}

// Destroy atomically deletes the range's checkpoint, locks, versions and outcomes. The next Flush makes that durable.
func (r *Range) Destroy() error {
	if err := r.FinishDeferredEffects(); err != nil {
		return err
	}
	span := r.swapSpan(nil)
	if span == nil {
		return nil
	}
	batch := r.engine.db.NewBatch()
	for page := range r.lockPageCount + 1 {
		deleteKey(batch, getCheckpointKey(r.getRangeID(), page))
	}
	e := r.engine
	deleteKeys(batch, e.listSections(span)...)
	r.locks.removeLocksFrom(nil)
	if err := e.commitTrackedBatch(batch, &e.layoutFlushNumber); err != nil {
		return err
	}
	// Pebble drops the tables that lie inside the span by itself. The others matter only on a store with little data.
	if e.config.IsDiskFull() || r.getStatistics().versions.size >= max(minCompactionSize, int64(e.GetDiskSize()/4)) {
		e.startCompaction(span)
	}
	return nil
}

// startCompaction returns the space of a deleted span in the background.
func (e *Engine) startCompaction(span *pb.KeySpan) {
	e.background.Go(func() {
		if err := e.compactSections(e.lifetime, e.listSections(span)); err != nil && e.lifetime.Err() == nil {
			e.config.Logger.Warn("cannot compact a deleted range", "error", err)
		}
	})
}

// setKey adds a write to batch. Only an indexed batch can refuse one.
func setKey(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }

func deleteKey(batch *pebble.Batch, key []byte) { _ = batch.Delete(key, nil) }

// deleteLongValue tells Pebble how much space a compaction of the tombstone returns.
func deleteLongValue(batch *pebble.Batch, dataKey []byte, size uint64) {
	_ = batch.DeleteSized(dataKey, uint32(size), nil)
}
