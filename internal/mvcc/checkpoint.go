package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A checkpoint is page 0, which holds a checkpointHeader, and the lock column in pages 1 and up. Every checkpoint
// overwrites the same keys, so the number of past locks leaves no trace.
const lockPageSize = 256 << 10

// minPresizedLockCount is the number of locks from which a checkpoint measures its pages before it allocates them.
const minPresizedLockCount = 16 << 10

func getCheckpointKey(rangeID kv.RangeID, page int) []byte {
	key := binary.BigEndian.AppendUint64([]byte{columnCheckpoint}, rangeID)
	return append(binary.BigEndian.AppendUint32(key, uint32(page)), 0)
}

type checkpointHeader struct {
	state      *pb.RangeState
	statistics rangeStatistics
	safePoint  kv.Timestamp // The range's records may have been collected at it.
	// outcomeSafePoint is 0 if the engine kept no outcomes. Neither it nor statistics.unwrittenCount is encoded then.
	outcomeSafePoint kv.Timestamp
}

// newCheckpointHeader must follow the capture of the records that the header describes.
func (e *Engine) newCheckpointHeader(state *pb.RangeState, statistics rangeStatistics) checkpointHeader {
	// In this order, a safePoint without an outcomeSafePoint is at most the engine's first outcome safe point.
	safePoint := e.GetSafePoint()
	return checkpointHeader{state, statistics, safePoint, e.GetOutcomeSafePoint()}
}

// getLostOutcomeTS returns the highest commit timestamp whose outcome the range may lack.
func (h *checkpointHeader) getLostOutcomeTS() kv.Timestamp {
	return cmp.Or(h.outcomeSafePoint, h.safePoint)
}

func (h *checkpointHeader) appendTo(buffer []byte) []byte {
	s, isEstimate := &h.statistics, uint64(0)
	if s.isEstimate {
		isEstimate = 1
	}
	buffer = appendUint64s(buffer, h.safePoint, s.maxCommitTS, s.maxRollbackTS, s.oldestGarbageTS,
		uint64(s.versions.size), uint64(s.versions.count), isEstimate)
	state, _ := h.state.MarshalVT() // The message has no field that can fail.
	buffer = appendBytes(buffer, state)
	if h.outcomeSafePoint != 0 {
		buffer = appendUint64s(buffer, h.outcomeSafePoint, uint64(s.unwrittenCount))
	}
	return buffer
}

func (d *decoder) readCheckpointHeader() checkpointHeader {
	header := checkpointHeader{state: new(pb.RangeState), safePoint: d.readUint64(), statistics: rangeStatistics{
		maxCommitTS: d.readUint64(), maxRollbackTS: d.readUint64(), oldestGarbageTS: d.readUint64(),
		versions: versionTotals{int64(d.readUint64()), int64(d.readUint64())}, isEstimate: d.readUint64() != 0,
	}}
	if header.state.UnmarshalVT(d.readBytes()) != nil || header.state.Range == nil {
		d.reject()
	}
	if len(d.data) > 0 {
		header.outcomeSafePoint = d.readUint64()
	}
	if len(d.data) > 0 {
		header.statistics.unwrittenCount = int64(d.readUint64())
	}
	return header
}

// iterateLocks yields the locks of tree in key order.
func iterateLocks(tree *lockTree) iter.Seq[*Lock] {
	return func(yield func(*Lock) bool) { tree.Scan(func(entry lockEntry) bool { return yield(entry.lock) }) }
}

// groupLocks yields the locks of tree so that those that share a long primary key are adjacent. Their pages then hold
// that key about as often as memory does, however the transactions interleave. The order differs between replicas.
func groupLocks(tree *lockTree) iter.Seq[*Lock] {
	return func(yield func(*Lock) bool) {
		groups := map[*byte][]*Lock{}
		for lock := range iterateLocks(tree) {
			if address := lock.getLongPrimaryKey(); address != nil {
				groups[address] = append(groups[address], lock)
			} else if !yield(lock) {
				return
			}
		}
		for _, group := range groups {
			for _, lock := range group {
				if !yield(lock) {
					return
				}
			}
		}
	}
}

// encodeLockPages yields locks as lists of prewrite effects. A page is valid until the next one.
func encodeLockPages(locks iter.Seq[*Lock]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var page Effects
		var writer effectWriter
		isStopped := false
		locks(func(lock *Lock) bool {
			header := &writer.header
			if isFull := len(writer.data) >= lockPageSize; isFull || !writer.hasKeys || len(lock.BatchIDs) > 0 ||
				lock.StartTS != header.startTS || lock.MinCommitTS != header.timestamp || lock.ttlMS != header.ttlMS ||
				lock.IsLeaderTimed != header.isLeaderTimed || !bytes.Equal(lock.PrimaryKey, header.primaryKey) {
				if writer.finish(&page); isFull {
					isStopped, page.Data = !yield(page.Data), page.Data[:0]
				}
				writer = newEffectWriter(&page, operationPrewrite, lock.StartTS, lock.MinCommitTS)
				header.ttlMS, header.primaryKey, header.batchIDs = lock.ttlMS, lock.PrimaryKey, lock.BatchIDs
				header.isLeaderTimed = lock.IsLeaderTimed
			}
			writer.addLock(lock)
			return !isStopped
		})
		if writer.finish(&page); !isStopped && len(page.Data) > 0 {
			yield(page.Data)
		}
	}
}

// decodeLockPage appends the locks of a page from encodeLockPages.
func decodeLockPage(locks []*Lock, page []byte) ([]*Lock, error) {
	d, now := decoder{data: page}, time.Now()
	for len(d.data) > 0 {
		header := d.readEffectHeader()
		if header.operation != operationPrewrite {
			d.reject()
		}
		for effect := (keyEffect{}); d.readKeyEffect(&header, &effect); {
			locks = append(locks, effect.newLock(now))
		}
	}
	return locks, d.getError("lock page")
}

// WriteCheckpoint atomically writes state and the lock column. The next Flush makes them durable.
func (r *Range) WriteCheckpoint(state *pb.RangeState) error {
	if r.deferCheckpoint(state) {
		return nil
	}
	return r.commitCheckpoint(state)
}

func (r *Range) commitCheckpoint(state *pb.RangeState) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.span == nil {
		return r.newClosedError()
	}
	batch := r.newCheckpointBatch()
	r.addCheckpoint(batch, state)
	return r.engine.commitTrackedBatch(batch, &r.flushNumber)
}

// newCheckpointBatch requires the mutex. A batch grows by doubling, which would take up to three times the size of the lock pages.
func (r *Range) newCheckpointBatch() *pebble.Batch {
	if !r.locks.isModified || r.locks.tree.Len() < minPresizedLockCount {
		return r.engine.db.NewBatch()
	}
	size := lockPageSize // For the header.
	for page := range encodeLockPages(groupLocks(r.locks.tree)) {
		size += len(page)
	}
	return r.engine.db.NewBatchWithSize(size + size/64) // The margin covers the keys, and another order of the groups.
}

// addCheckpoint needs the mutex, unless the range is not shared yet.
func (r *Range) addCheckpoint(batch *pebble.Batch, state *pb.RangeState) {
	header := r.engine.newCheckpointHeader(state, r.exportStatistics())
	setKey(batch, getCheckpointKey(r.getRangeID(), 0), header.appendTo(nil))
	if !r.locks.isModified {
		return
	}
	pageCount := 0
	for page := range encodeLockPages(groupLocks(r.locks.tree)) {
		pageCount++
		setKey(batch, getCheckpointKey(r.getRangeID(), pageCount), page)
	}
	for ; r.lockPageCount > pageCount; r.lockPageCount-- {
		deleteKey(batch, getCheckpointKey(r.getRangeID(), r.lockPageCount))
	}
	r.lockPageCount, r.locks.isModified = pageCount, false
}

// restoreLocks adds locks that the checkpoint holds, in pageCount more pages.
func (r *Range) restoreLocks(locks []*Lock, pageCount int) {
	for _, lock := range locks {
		r.locks.setLock(lock)
	}
	r.locks.reportSize()
	r.lockPageCount += pageCount
	r.locks.isModified = false
}

func (e *Engine) loadRanges() (ranges []*Range, err error) {
	quarantinedIDs, err := e.listQuarantinedRanges()
	if err != nil {
		return nil, err
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{
		LowerBound: []byte{columnCheckpoint}, UpperBound: []byte{columnCheckpoint + 1},
	})
	if err != nil {
		return nil, engine.ClassifyError(err)
	}
	defer closeIterator(iterator, &err)
	var current *Range
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if _, isQuarantined := slices.BinarySearch(quarantinedIDs, getCheckpointRangeID(iterator.Key())); isQuarantined {
			continue
		}
		value, err := readValue(iterator)
		if err != nil {
			return nil, err
		}
		if current != nil && bytes.Equal(iterator.Key(), getCheckpointKey(current.getRangeID(), current.lockPageCount+1)) {
			locks, err := decodeLockPage(nil, value)
			if err != nil {
				return nil, err
			}
			current.restoreLocks(locks, 1)
			continue
		}
		d := decoder{data: value}
		header := d.readCheckpointHeader()
		if d.isMalformed || !bytes.Equal(iterator.Key(), getCheckpointKey(header.state.Range.RangeId, 0)) {
			return nil, fmt.Errorf("%w: malformed checkpoint at key %q", ErrCorrupt, iterator.Key())
		}
		if err := e.adoptSafePoints(header.safePoint, header.getLostOutcomeTS()); err != nil {
			return nil, err
		}
		current = e.newRange(header.state, header.statistics)
		ranges = append(ranges, current)
	}
	return ranges, nil
}

// closeIterator closes iterator and adds its error to *err. An iterator that failed looks exhausted until then.
func closeIterator(iterator *pebble.Iterator, err *error) {
	if closeErr := iterator.Close(); closeErr != nil {
		*err = errors.Join(engine.ClassifyError(closeErr), *err)
	}
}
