package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recordsPerYield keeps requests from waiting for a whole chunk, which takes milliseconds.
const recordsPerYield = 128

// stagedTableSize is the size at which a staged table ends, at the next user key.
const stagedTableSize = 32 << 20

// SnapshotSink stages a received range in table files. Each table deletes the previous contents of its bounds.
// An error of WriteChunk or Finish concerns the snapshot, not the engine: the caller closes the sink.
type SnapshotSink struct {
	engine   *Engine
	header   checkpointHeader
	span     *pb.KeySpan
	digest   *xxhash.Digest
	number   uint64
	category vfs.DiskWriteCategory // Of the staged tables.

	locks     []*Lock
	lockPages [][]byte
	paths     []string
	tableSize int64 // Of the completed tables.

	columns                  string          // Those that have no table yet.
	buckets                  []outcomeBucket // Those that have a table, ascending.
	writer                   *sstable.Writer // Of the current table, or nil.
	tableLower, sectionUpper []byte
	lastPrefix               []byte
	isComplete, isFinished   bool
}

func (e *Engine) getStagingDirectory() string {
	return e.config.FS.PathJoin(e.config.Directory, engine.StagingName)
}

// ReceiveSnapshot starts to stage the snapshot that has header.
func (e *Engine) ReceiveSnapshot(header []byte) (*SnapshotSink, error) {
	d := decoder{data: header}
	if err := e.compareIdentity(d.readUint64(), d.readUint64()); err != nil {
		return nil, fmt.Errorf("snapshot header: %w", err)
	}
	sink := &SnapshotSink{
		engine: e, header: d.readCheckpointHeader(), digest: xxhash.New(), number: e.lastSnapshotNumber.Add(1),
		columns: recordColumns, category: fsutil.OptionalCategory,
	}
	if sink.span = getSpan(sink.header.state); d.isMalformed || !kv.IsBeforeEnd(sink.span.StartKey, sink.span.EndKey) {
		return nil, errors.New("snapshot header is malformed")
	}
	_, _ = sink.digest.Write(header) // A hash accepts every write.
	return sink, nil
}

// GetState returns the sender's state.
func (s *SnapshotSink) GetState() *pb.RangeState { return s.header.state }

// GetSize returns the sender's result of Range.EstimateSize.
func (s *SnapshotSink) GetSize() int64 { return s.header.statistics.versions.size }

// GetStagedSize returns the disk space of the staged tables, including the buffered part of the current one.
func (s *SnapshotSink) GetStagedSize() int64 {
	if s.writer == nil {
		return s.tableSize
	}
	return s.tableSize + int64(s.writer.Raw().EstimatedSize())
}

// AllowReserve lets the staged tables take the disk space that a compaction may, because the snapshot frees more.
func (s *SnapshotSink) AllowReserve() { s.category = fsutil.CompactionCategory }

func (s *SnapshotSink) newDamageError(cause string) error {
	return fmt.Errorf("snapshot of range %d is damaged: %s", s.header.state.Range.RangeId, cause)
}

// WriteChunk stages the next chunk.
func (s *SnapshotSink) WriteChunk(chunk []byte) error {
	if len(chunk) < 9 || s.isComplete {
		return s.newDamageError("a chunk is truncated or follows the end marker")
	}
	content, checksum := chunk[:len(chunk)-8], binary.LittleEndian.Uint64(chunk[len(chunk)-8:])
	if _, _ = s.digest.Write(content); s.digest.Sum64() != checksum {
		return s.newDamageError("checksum mismatch")
	}
	switch payload := content[1:]; content[0] {
	case chunkLocks:
		return s.addLockPage(payload)
	case chunkRecords:
		for d, count := (decoder{data: payload}), 1; len(d.data) > 0; count++ {
			if count%recordsPerYield == 0 {
				runtime.Gosched()
			}
			recordKey, value := d.readBytes(), d.readBytes()
			if d.isMalformed || !isRecordKey(recordKey) {
				return s.newDamageError("malformed record")
			}
			if err := s.addRecord(recordKey, value); err != nil {
				return engine.ClassifyError(err)
			}
		}
		return nil
	case chunkEnd:
		s.isComplete = true
		return nil
	}
	return s.newDamageError("unknown chunk type")
}

func (s *SnapshotSink) addLockPage(page []byte) error {
	locks, err := decodeLockPage(nil, page)
	isOutside := func(lock *Lock) bool { return !kv.ContainsKey(s.header.state.Range, lock.Key) }
	if err != nil || slices.ContainsFunc(locks, isOutside) {
		return s.newDamageError("a lock is malformed or outside the range")
	}
	s.locks, s.lockPages = append(s.locks, locks...), append(s.lockPages, bytes.Clone(page))
	return nil
}

func (s *SnapshotSink) addRecord(recordKey, value []byte) error {
	for bytes.Compare(recordKey, s.sectionUpper) >= 0 && s.columns != "" {
		if err := s.beginNextColumn(); err != nil {
			return err
		}
	}
	if bytes.Compare(recordKey, s.sectionUpper) >= 0 {
		if err := s.beginOutcomeBucket(recordKey); err != nil {
			return err
		}
	}
	if bytes.Compare(recordKey, s.tableLower) < 0 || bytes.Compare(recordKey, s.sectionUpper) >= 0 {
		return s.newDamageError("a record is outside the range")
	}
	if prefix, _ := splitRecordKey(recordKey); !bytes.Equal(prefix, s.lastPrefix) {
		if s.writer.Raw().EstimatedSize() >= uint64(min(stagedTableSize, s.engine.config.GetMaxTableSize())) {
			if err := s.endTable(prefix); err != nil {
				return err
			}
			if err := s.beginTable(bytes.Clone(prefix)); err != nil {
				return err
			}
		}
		s.lastPrefix = append(s.lastPrefix[:0], prefix...)
	}
	return s.writer.Set(recordKey, value)
}

func (s *SnapshotSink) beginNextColumn() error {
	bounds := getColumnSection(s.columns[0], s.span)
	s.columns = s.columns[1:]
	return s.beginSection(bounds)
}

func (s *SnapshotSink) beginSection(bounds keyBounds) error {
	if err := s.endTable(s.sectionUpper); err != nil {
		return err
	}
	s.sectionUpper = bounds.upper
	return s.beginTable(bounds.lower)
}

func (s *SnapshotSink) beginTable(lower []byte) error {
	e := s.engine
	path := e.config.FS.PathJoin(e.getStagingDirectory(), fmt.Sprintf("%d-%d.sst", s.number, len(s.paths)))
	file, err := e.db.TableFS.Create(path, s.category)
	if err != nil {
		return err
	}
	// Syncing in steps keeps one large sync from delaying those of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.db.Options.BytesPerSync})
	s.paths, s.tableLower = append(s.paths, path), lower
	s.writer = e.newTableWriter(objstorageprovider.NewFileWritable(file))
	return nil
}

// endTable completes and syncs the current table, if there is one.
func (s *SnapshotSink) endTable(upper []byte) error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	if err := errors.Join(writer.DeleteRange(s.tableLower, upper), writer.Close()); err != nil {
		return err
	}
	metadata, err := writer.Metadata()
	if err == nil {
		s.tableSize += int64(metadata.Size)
	}
	return err
}

// stageTable stages a table that replaces [lower, upper) with values, at the keys that getKey returns.
func (s *SnapshotSink) stageTable(lower, upper []byte, getKey func(index int) []byte, values [][]byte) error {
	if err := s.beginTable(lower); err != nil {
		return err
	}
	for index, value := range values {
		if err := s.writer.Set(getKey(index), value); err != nil {
			return err
		}
	}
	return s.endTable(upper)
}

func (s *SnapshotSink) stageCheckpoint(rangeID kv.RangeID, pages [][]byte) error {
	getKey := func(page int) []byte { return getCheckpointKey(rangeID, page) }
	return s.stageTable(getKey(0), getKey(math.MaxInt32), getKey, pages)
}

// Finish syncs the staged files. It then flushes the last split or removal, which a crash could otherwise replay over the
// installed data, and the writes of replaced, which may be nil. Install would wait for that flush, with every write of
// the engine behind it.
func (s *SnapshotSink) Finish(replaced *Range) error {
	if !s.isComplete {
		return s.newDamageError("the end marker is missing")
	}
	for s.columns != "" {
		if err := s.beginNextColumn(); err != nil {
			return engine.ClassifyError(err)
		}
	}
	if err := s.endTable(s.sectionUpper); err != nil {
		return engine.ClassifyError(err)
	}
	pages := append([][]byte{s.header.appendTo(nil)}, s.lockPages...)
	if err := s.stageCheckpoint(s.header.state.Range.RangeId, pages); err != nil {
		return engine.ClassifyError(err)
	}
	flushNumber := s.engine.layoutFlushNumber.Load()
	if s.header.outcomeSafePoint != 0 {
		if err := s.engine.enableOutcomes(); err != nil {
			return err
		}
		flushNumber = max(flushNumber, s.engine.outcomes.formatFlushNumber.Load())
	}
	s.isFinished = true
	if replaced != nil {
		flushNumber = max(flushNumber, replaced.flushNumber.Load())
	}
	return s.engine.completeFlush(flushNumber)
}

// Install atomically and durably replaces the snapshot's span, and the whole span of replaced if that is not nil.
// replaced must not be used for writes afterwards, and its garbage collection stops first.
func (s *SnapshotSink) Install(replaced *Range) (*Range, error) {
	if !s.isFinished {
		return nil, errors.New("snapshot is not finished, or is already installed")
	}
	s.isFinished, s.category = false, vfs.WriteCategoryUnspecified // A failure from here on stops the node.
	var replacedSpan *pb.KeySpan
	if replaced != nil {
		if err := replaced.FinishDeferredEffects(); err != nil {
			return nil, err
		}
		replacedSpan = replaced.swapSpan(nil)
	}
	if err := s.ingestTables(replaced, replacedSpan); err != nil {
		if replacedSpan != nil {
			replaced.swapSpan(replacedSpan.CloneVT())
		}
		return nil, engine.ClassifyError(err)
	}
	r := s.engine.newRange(s.header.state, s.header.statistics)
	if replaced != nil {
		r.debt.deletedSize = replaced.getStatistics().versions.size + replaced.GetLockedSize()
		replaced.locks.removeLocksFrom(nil)
	}
	if replacedSpan != nil && s.engine.config.IsDiskFull() {
		s.engine.startCompaction(replacedSpan) // It may be wider than r.
	} else if s.engine.HasQuarantine() && s.engine.config.IsDiskFull() {
		s.engine.startCompaction(s.span)
	}
	r.restoreLocks(s.locks, len(s.lockPages))
	return r, nil
}

func (s *SnapshotSink) ingestTables(replaced *Range, replacedSpan *pb.KeySpan) error {
	e := s.engine
	if replacedSpan != nil {
		if err := s.stageRemoval(replaced.getRangeID(), replacedSpan); err != nil {
			return err
		}
	}
	if err := s.stageOutcomeRemoval(replacedSpan); err != nil {
		return err
	}
	// The snapshot's checkpoint makes both safe points durable together with its records.
	if err := e.adoptSafePoints(s.header.safePoint, s.header.getLostOutcomeTS()); err != nil {
		return err
	}
	for _, bucket := range s.buckets {
		e.outcomes.buckets.addBucket(bucket)
	}
	// Pebble first flushes the memtables that overlap the tables, so no earlier write to their bounds can be lost
	// while the ingestion survives.
	if err := e.db.IngestFiles(s.paths); err != nil {
		return err
	}
	s.paths = nil
	return e.db.GetFailure()
}

// stageRemoval stages the deletion of what a replaced range has outside the snapshot.
func (s *SnapshotSink) stageRemoval(rangeID kv.RangeID, span *pb.KeySpan) error {
	if rangeID != s.header.state.Range.RangeId {
		if err := s.stageCheckpoint(rangeID, nil); err != nil {
			return err
		}
	}
	for _, column := range []byte(recordColumns) {
		for _, bounds := range getColumnSection(column, span).subtractBounds(getColumnSection(column, s.span)) {
			if err := s.stageTable(bounds.lower, bounds.upper, nil, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close deletes the staged files. OpenEngine deletes any that remain.
func (s *SnapshotSink) Close() {
	if s.writer != nil {
		_ = s.writer.Close() // The file is deleted anyway.
	}
	for _, path := range s.paths {
		if err := s.engine.config.FS.Remove(path); err != nil {
			s.engine.config.Logger.Warn("cannot delete a staged table", "path", path, "error", err)
		}
	}
	s.writer, s.paths, s.isFinished = nil, nil, false
}
