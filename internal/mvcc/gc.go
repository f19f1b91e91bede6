package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A pass reads the whole write column, so it waits until 1/garbageRatio as many records were written below the
	// safe point, or the range is small or idle, or the oldest garbage is maxGarbageAge below the safe point.
	garbageRatio  = 4
	maxGarbageAge = kv.Timestamp(time.Hour/time.Millisecond) << kv.LogicalBits

	// The writes to a range are counted in intervals of 1/intervalRatio of its versions.
	intervalRatio    = 4 * garbageRatio
	maxIntervalCount = 48
	// Pebble publishes batches in order, so every Apply may wait for one of these: about half a millisecond.
	garbageBatchSize = 16 << 10
	// minCompactionSize is the size of deleted records from which a manual compaction may follow.
	minCompactionSize = 128 << 10
	// A compaction follows the deletion of 1/compactionRatio of a range, or of 1/fullDiskCompactionRatio on a full disk.
	compactionRatio, fullDiskCompactionRatio = 2, 256
)

// errPassInterrupted ends a pass whose captured state is obsolete. The next call starts a new one.
var errPassInterrupted = errors.New("garbage collection was interrupted")

// garbageSchedule decides when a pass is worth its cost. The range's mutex guards it.
type garbageSchedule struct {
	intervals    []writeInterval // The writes that no pass has covered, oldest first.
	writtenCount int64           // Records written since the last interval.
	deletedSize  int64           // Of the records that passes or a snapshot have deleted since the last manual compaction.

	isRunning, isCompactionDue bool
	// As in applier, for the writes since the running pass captured the range.
	oldestVersionTS, oldestGarbageTS kv.Timestamp
}

// writeInterval counts records that were written at or below endTS.
type writeInterval struct {
	endTS       kv.Timestamp
	recordCount int64
}

func (g *garbageSchedule) recordWrites(a *applier, versionCount int64) {
	g.oldestVersionTS = min(g.oldestVersionTS, a.oldestVersionTS)
	g.oldestGarbageTS = min(g.oldestGarbageTS, a.oldestGarbageTS)
	if g.writtenCount += a.recordCount; g.writtenCount < max(versionCount, smallVersionCount)/intervalRatio {
		return
	}
	if len(g.intervals) == maxIntervalCount {
		g.intervals[1].recordCount += g.intervals[0].recordCount
		g.intervals = slices.Delete(g.intervals, 0, 1)
	}
	g.intervals = append(g.intervals, writeInterval{max(a.maxCommitTS, a.maxRollbackTS), g.writtenCount})
	g.writtenCount = 0
}

// divideWrites scales the counts to one of the partCount parts of a split.
func (g *garbageSchedule) divideWrites(partCount int64) {
	g.writtenCount, g.deletedSize = g.writtenCount/partCount, g.deletedSize/partCount
	for index := range g.intervals {
		g.intervals[index].recordCount /= partCount
	}
}

// isDue compares the writes below safePoint with the range's present size, which is what a pass reads. A range that
// grows quickly is much larger by then than it was at the time of those writes.
func (g *garbageSchedule) isDue(s *rangeStatistics, safePoint kv.Timestamp, isDiskFull bool) bool {
	if g.isRunning || s.oldestGarbageTS > safePoint {
		return false
	}
	var writtenCount int64
	for _, interval := range g.intervals {
		if interval.endTS <= safePoint {
			writtenCount += interval.recordCount
		}
	}
	return isDiskFull || s.versions.count <= smallVersionCount || s.maxCommitTS <= safePoint ||
		safePoint-s.oldestGarbageTS >= maxGarbageAge || writtenCount >= s.versions.count/garbageRatio
}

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

// IsCompactionDue reports whether one pass has deleted much of the range. On a full disk, the deletions of all passes count,
// and less suffices: without writes, Pebble would keep their space.
func (r *Range) IsCompactionDue() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.garbage.isCompactionDue || r.engine.config.IsDiskFull() &&
		r.garbage.deletedSize >= max(minCompactionSize, r.statistics.versions.size/fullDiskCompactionRatio)
}

// CompactGarbage compacts the range. On a full disk it may block until other ranges have had their passes, because Pebble
// first repeats any automatic compaction that does not fit.
func (r *Range) CompactGarbage(ctx context.Context) error {
	return r.engine.CompactRanges(ctx, []*Range{r})
}

// SelectJointCompaction returns the first run of ranges, which are in key order, whose deletions together justify a compaction
// on a full disk, or nil. Small ranges share tables, and none of them may ever reach minCompactionSize.
func SelectJointCompaction(ranges []*Range) (selected []*Range) {
	var firstIndex int
	var totalDeletedSize, totalSize int64
	for index, r := range ranges {
		r.mutex.Lock()
		deletedSize, size := r.garbage.deletedSize, r.statistics.versions.size
		r.mutex.Unlock()
		totalDeletedSize, totalSize = totalDeletedSize+deletedSize, totalSize+size
		switch isSparse := totalDeletedSize == 0 || totalDeletedSize < totalSize/fullDiskCompactionRatio; {
		case isSparse && selected != nil:
			return selected
		case isSparse:
			firstIndex, totalDeletedSize, totalSize = index+1, 0, 0
		case deletedSize > 0 && totalDeletedSize >= minCompactionSize:
			selected = ranges[firstIndex : index+1]
		}
	}
	return selected
}

// CompactRanges is CompactGarbage for the span from the first to the last of ranges, which are in key order.
func (e *Engine) CompactRanges(ctx context.Context, ranges []*Range) error {
	var span *pb.KeySpan
	deletedSizes := make([]int64, len(ranges))
	for index, r := range ranges {
		r.mutex.Lock()
		deletedSizes[index], r.garbage.isCompactionDue = r.garbage.deletedSize, false
		if r.span != nil {
			span = &pb.KeySpan{StartKey: cmp.Or(span, r.span).StartKey, EndKey: r.span.EndKey}
		}
		r.mutex.Unlock()
	}
	if span == nil {
		return nil
	}
	if err := e.compactSections(ctx, listColumnSections(span)); err != nil {
		return err
	}
	for index, r := range ranges {
		r.mutex.Lock()
		r.garbage.deletedSize = max(r.garbage.deletedSize-deletedSizes[index], 0)
		r.mutex.Unlock()
	}
	return nil
}

// garbagePass deletes the garbage in one captured state of a range.
type garbagePass struct {
	rangeCapture
	r         *Range
	safePoint kv.Timestamp
	pacer     *engine.GarbagePacer // Nil if the garbage is overdue.

	outcomes         outcomeWriter
	batch            *pebble.Batch
	batchRecordCount uint64 // The records that batch deletes.
	batchVersions    versionTotals
	deletedSize      int64
	oldestGarbageTS  kv.Timestamp // Among the records that stay.

	// The state of the current key in the write column.
	newerTS       kv.Timestamp // Of the previous version, or maxTimestamp.
	pendingMarker []byte       // The key of the newest version at or below safePoint, if that is a delete.
	markerRecord  commitRecord
	markerTotals  versionTotals
}

func (r *Range) beginPass(safePoint kv.Timestamp) (*garbagePass, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.garbage.isDue(&r.statistics, safePoint, r.engine.config.IsDiskFull()) {
		return nil, nil
	}
	captured, err := r.captureLocked()
	if captured.iterator == nil {
		return nil, err
	}
	r.garbage.isRunning, r.garbage.oldestVersionTS, r.garbage.oldestGarbageTS = true, maxTimestamp, maxTimestamp
	pass := &garbagePass{rangeCapture: captured, r: r, safePoint: safePoint, oldestGarbageTS: maxTimestamp}
	if safePoint-r.statistics.oldestGarbageTS < 2*maxGarbageAge {
		pass.pacer = r.engine.db.NewGarbagePacer()
	}
	return pass, nil
}

func (r *Range) endPass(pass *garbagePass, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.garbage.isRunning = false
	r.garbage.deletedSize += pass.deletedSize
	if pass.deletedSize >= max(minCompactionSize, pass.statistics.versions.size/compactionRatio) {
		r.garbage.isCompactionDue = true
	}
	if isComplete {
		r.statistics.oldestGarbageTS = min(pass.oldestGarbageTS, r.garbage.oldestGarbageTS)
		r.garbage.intervals = slices.DeleteFunc(r.garbage.intervals,
			func(interval writeInterval) bool { return interval.endTS <= pass.safePoint })
	}
}

func (p *garbagePass) deleteGarbage(ctx context.Context) (err error) {
	defer closeIterator(p.iterator, &err)
	if err := p.raiseSafePoint(); err != nil {
		return err
	}
	if err := p.visitColumn(ctx, columnWrite, p.visitVersion); err != nil {
		return err
	}
	p.deletePendingMarker()
	for _, column := range [...]byte{columnLockRecord, columnRollback} {
		if err := p.visitColumn(ctx, column, p.visitRecord); err != nil {
			return err
		}
	}
	return p.commitBatch(0)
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
	switch {
	case !isNewKey && p.newerTS <= p.safePoint:
		p.deleteCommitRecord(recordKey, &record)
		p.batchVersions.addVersion(recordKey, value, record.longValueSize)
		p.deletedSize += int64(len(value)) + int64(record.longValueSize)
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

// compactSections returns the space of sections that were mostly deleted. Without further writes, Pebble might not.
func (e *Engine) compactSections(ctx context.Context, sections []keyBounds) error {
	if err := e.Flush(); err != nil {
		return err
	}
	var spaceError error
	for _, section := range sections {
		bounds, err := e.db.ListCompactionBounds(section.lower, section.upper)
		if err != nil {
			return err
		}
		for index, upper := range bounds[1:] {
			switch err := engine.ClassifyError(e.db.Compact(ctx, bounds[index], upper, false)); {
			case errors.Is(err, ErrDiskFull): // A later part may free the space for the next attempt.
				spaceError = err
			case err != nil && !errors.Is(err, pebble.ErrCancelledCompaction):
				return err
			}
		}
	}
	return spaceError
}
