package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
)

// garbageBatchSize bounds the Pebble batches of a pass. Pebble publishes batches in order, so every Apply may wait for
// one of them: about half a millisecond.
const garbageBatchSize = 16 << 10

// errPassInterrupted ends a pass whose captured state is obsolete. The next call starts a new one.
var errPassInterrupted = errors.New("garbage collection was interrupted")

// errYieldDue ends the visit of a section, which garbagePass.deleteSection resumes after the flush.
var errYieldDue = errors.New("garbage collection must yield to a flush")

// isRecordObsolete reports whether no request at or above safePoint needs a lock record or a rollback record.
func isRecordObsolete(column byte, timestamp, safePoint kv.Timestamp) bool {
	return timestamp < safePoint || timestamp == safePoint && column == columnLockRecord
}

// DeleteGarbage deletes the records that no read at or above safePoint needs, and reports whether there were any. It is local
// to this replica, runs beside every other method, and returns at once if the range cannot have garbage, or too little to
// pay for a pass.
func (r *Range) DeleteGarbage(ctx context.Context, safePoint kv.Timestamp) (bool, error) {
	pass, err := r.beginPass(safePoint)
	if pass == nil {
		return false, err
	}
	err = pass.deleteGarbage(ctx)
	if r.endPass(pass, err == nil); errors.Is(err, errPassInterrupted) {
		err = nil
	}
	return pass.deletedSize > 0, err
}

// garbagePass deletes garbage in a range, and reads each key in one captured state. A full pass reads every record. Any
// other pass reads only the keys that the range's garbageQueue has yielded.
type garbagePass struct {
	rangeCapture
	r         *Range
	safePoint kv.Timestamp
	pacer     *engine.GarbagePacer // Nil if the garbage is overdue.
	isFull    bool
	prefixes  [][]byte          // The queued keys that are due, in ascending order.
	covered   timestampInterval // The writes that the schedule no longer tracks while the pass runs.

	outcomes         outcomeWriter
	batch            *pebble.Batch
	batchRecordCount uint64 // The records that batch deletes.
	batchVersions    versionTotals
	visitedVersions  versionTotals
	deletedSize      int64
	removedSize      int64        // The part of deletedSize that belongs to deleted rows.
	oldestGarbageTS  kv.Timestamp // Among the records that stay. Only a full pass sees all of them.

	// The state of the current key in the write column.
	newerTS       kv.Timestamp // Of the previous version, or maxTimestamp.
	pendingMarker []byte       // The key of the newest version at or below safePoint, if that is a delete.
	markerRecord  commitRecord
	markerTotals  versionTotals
}

// beginPass returns nil if no pass is due. The pass takes over the garbage that it covers, until endPass.
func (r *Range) beginPass(safePoint kv.Timestamp) (*garbagePass, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	g := &r.garbage
	isFull := g.isFullPassDue(&r.statistics, safePoint, r.engine.config.IsDiskFull())
	if g.isRunning || !isFull && g.queue.oldestTS > safePoint {
		r.debt.updateIsDue(&r.statistics, safePoint)
		return nil, nil
	}
	captured, err := r.captureLocked()
	if captured.iterator == nil {
		return nil, err
	}
	pass := &garbagePass{rangeCapture: captured, r: r, safePoint: safePoint, isFull: isFull, oldestGarbageTS: maxTimestamp}
	g.isRunning, g.oldestVersionTS = true, maxTimestamp
	pass.covered = timestampInterval{g.queue.oldestTS, safePoint}
	if pass.prefixes = g.queue.takeDuePrefixes(safePoint); isFull {
		pass.covered = timestampInterval{min(g.unqueued.oldestTS, pass.covered.oldestTS), g.unqueued.newestTS}
		g.unqueued = emptyInterval
	}
	if safePoint-pass.covered.oldestTS < 2*maxGarbageAge {
		pass.pacer = r.engine.db.NewGarbagePacer()
	}
	return pass, nil
}

func (r *Range) endPass(pass *garbagePass, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	g := &r.garbage
	g.isRunning = false
	r.debt.recordPass(pass, &r.statistics)
	switch {
	case !isComplete:
		g.unqueued.addInterval(timestampInterval{pass.covered.oldestTS, max(pass.covered.newestTS, pass.safePoint)})
	case pass.isFull:
		// The garbage that remains is due to writes at or above the safe point. They are all queued, unless covered has one.
		if pass.covered.newestTS >= pass.safePoint {
			g.unqueued.addInterval(timestampInterval{pass.oldestGarbageTS, pass.covered.newestTS})
		}
		g.forgetWrites(pass.safePoint)
		// Only a leader measures a range after a split. The result stays an estimate, because a pass that yields sees later writes.
		if s := &r.statistics; s.isEstimate && r.span == pass.span && s.measurementCount == pass.statistics.measurementCount {
			s.versions.subtractTotals(pass.statistics.versions)
			s.versions.addTotals(pass.visitedVersions)
			s.measurementCount++
		}
	}
	r.statistics.oldestGarbageTS = min(g.unqueued.oldestTS, g.queue.oldestTS)
}

func (p *garbagePass) deleteGarbage(ctx context.Context) error {
	err := p.deleteSections(ctx)
	if p.iterator != nil {
		closeIterator(p.iterator, &err)
	}
	return err
}

func (p *garbagePass) deleteSections(ctx context.Context) error {
	if err := p.raiseSafePoint(); err != nil {
		return err
	}
	for section := range p.iterateSections {
		if err := p.deleteSection(ctx, section); err != nil {
			return err
		}
		if p.pacer != nil {
			p.pacer.CheckPause()
		}
	}
	return p.commitBatch(0)
}

// deleteSection deletes the garbage in section. It yields to a flush between two keys.
func (p *garbagePass) deleteSection(ctx context.Context, section keyBounds) error {
	visit := p.visitRecord
	if section.lower[0] == columnWrite {
		visit = p.visitVersion
	}
	for {
		if err := p.yieldToFlush(ctx); err != nil {
			return err
		}
		err := p.visitSection(ctx, section, func(recordKey, value []byte, isNewKey bool) error {
			if isNewKey && p.shouldYieldToFlush() {
				section.lower = bytes.Clone(recordKey)
				return errYieldDue
			}
			return visit(recordKey, value, isNewKey)
		})
		if err != nil && !errors.Is(err, errYieldDue) {
			return err
		}
		if p.deletePendingMarker(); err == nil {
			return nil
		}
	}
}

// shouldYieldToFlush is false on a full disk, where a flush may depend on the deletions of the pass.
func (p *garbagePass) shouldYieldToFlush() bool {
	return p.pacer != nil && p.pacer.ShouldYieldToFlush() && !p.r.engine.config.IsDiskFull()
}

// yieldToFlush closes the iterator, which would keep the flushed memtable in use, and opens another after the flush.
// The new state may have more versions. If one of them is at or below the safe point, commitBatch interrupts the pass.
func (p *garbagePass) yieldToFlush(ctx context.Context) error {
	if !p.shouldYieldToFlush() {
		return nil
	}
	var err error
	closeIterator(p.iterator, &err)
	if p.iterator = nil; err != nil {
		return err
	}
	p.pacer.YieldToFlush(ctx)
	p.r.mutex.Lock()
	defer p.r.mutex.Unlock()
	if p.r.span != p.span {
		return errPassInterrupted
	}
	captured, err := p.r.captureLocked()
	p.iterator = captured.iterator
	return err
}

// iterateSections yields the range's columns in a full pass, and otherwise each queued key from the safe point down.
func (p *garbagePass) iterateSections(yield func(keyBounds) bool) {
	if p.isFull {
		for _, column := range [...]byte{columnWrite, columnLockRecord, columnRollback} {
			if !yield(getColumnSection(column, p.span)) {
				return
			}
		}
		return
	}
	for _, prefix := range p.prefixes {
		upper := p.r.engine.config.Comparer.ImmediateSuccessor(nil, prefix)
		if !yield(keyBounds{appendSuffix(slices.Clip(prefix), p.safePoint), upper}) {
			return
		}
	}
}

// raiseSafePoint precedes the first deletion.
func (p *garbagePass) raiseSafePoint() error {
	err := p.r.engine.RaiseSafePoint(p.safePoint)
	p.outcomes = p.r.engine.newOutcomeWriter()
	return err
}

func (p *garbagePass) visitVersion(recordKey, value []byte, isNewKey bool) error {
	if isNewKey {
		p.deletePendingMarker()
		p.newerTS = maxTimestamp
	}
	prefix, commitTS := splitRecordKey(recordKey)
	var record commitRecord
	if err := record.decode(value, commitTS); err != nil {
		return err
	}
	p.visitedVersions.addVersion(recordKey, value, record.longValueSize)
	switch {
	case !isNewKey && p.newerTS <= p.safePoint:
		p.deleteCommitRecord(recordKey, &record)
		p.batchVersions.addVersion(recordKey, value, record.longValueSize)
		valueSize := int64(len(value)) + int64(record.longValueSize)
		if p.deletedSize += valueSize; len(p.pendingMarker) > 0 {
			p.removedSize += int64(len(recordKey)) + valueSize
		}
		if record.kind == kindLongPut {
			dataKey := appendSuffix(append([]byte{columnData}, prefix[1:]...), record.startTS)
			deleteLongValue(p.batch, dataKey, record.longValueSize)
			p.batchRecordCount++
		}
	case record.kind == kindDelete && commitTS <= p.safePoint:
		// The marker goes last: after a crash or an interruption, it still hides the versions that remain.
		p.pendingMarker, p.markerTotals = append(p.pendingMarker, recordKey...), versionTotals{}
		p.markerTotals.addVersion(recordKey, value, 0)
		p.markerRecord = record
		p.markerRecord.batchIDs = bytes.Clone(record.batchIDs) // The iterator reuses the memory of value.
	case record.kind == kindDelete:
		p.oldestGarbageTS = min(p.oldestGarbageTS, commitTS)
	default:
		p.oldestGarbageTS = min(p.oldestGarbageTS, p.newerTS)
	}
	p.newerTS = commitTS
	return p.finishRecord()
}

func (p *garbagePass) deletePendingMarker() {
	if len(p.pendingMarker) > 0 {
		p.deleteCommitRecord(p.pendingMarker, &p.markerRecord)
		p.batchVersions.addTotals(p.markerTotals)
		p.removedSize += p.markerTotals.size
		p.pendingMarker = p.pendingMarker[:0]
	}
}

func (p *garbagePass) visitRecord(recordKey, value []byte, _ bool) error {
	switch _, timestamp := splitRecordKey(recordKey); {
	case !isRecordObsolete(recordKey[0], timestamp, p.safePoint):
		p.oldestGarbageTS = min(p.oldestGarbageTS, max(timestamp, p.safePoint+1))
	case recordKey[0] == columnRollback:
		p.deleteRecord(recordKey)
	default:
		var record commitRecord
		if err := record.decode(value, timestamp); err != nil {
			return err
		}
		p.deleteCommitRecord(recordKey, &record)
	}
	return p.finishRecord()
}

// deleteCommitRecord atomically replaces record by its outcomes.
func (p *garbagePass) deleteCommitRecord(recordKey []byte, record *commitRecord) {
	p.deleteRecord(recordKey)
	p.outcomes.addOutcomes(p.batch, recordKey, record)
}

func (p *garbagePass) deleteRecord(recordKey []byte) {
	if p.batch == nil {
		p.batch = p.r.engine.db.NewBatch()
	}
	deleteKey(p.batch, recordKey)
	p.batchRecordCount++
	p.deletedSize += int64(len(recordKey))
}

// finishRecord follows the visit of each record.
func (p *garbagePass) finishRecord() error {
	if p.pacer != nil {
		p.pacer.CountRecord()
	}
	return p.commitBatch(garbageBatchSize)
}

// commitBatch commits the batch if it has at least minSize bytes, and the captured state still justifies it.
func (p *garbagePass) commitBatch(minSize int) error {
	if p.batch == nil || p.batch.Len() < minSize {
		return nil
	}
	r, batch, versions, recordCount := p.r, p.batch, p.batchVersions, p.batchRecordCount
	p.batch, p.batchVersions, p.batchRecordCount = nil, versionTotals{}, 0
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Replay can rewrite a collected put that the pass has not seen. Deleting the marker above it would revive it.
	if r.span != p.span || r.garbage.oldestVersionTS <= p.safePoint {
		return errors.Join(errPassInterrupted, batch.Close())
	}
	r.statistics.versions.subtractTotals(versions)
	r.engine.collectedCount.Add(recordCount)
	return r.engine.commitTrackedBatch(batch, &r.flushNumber)
}
