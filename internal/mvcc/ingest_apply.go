package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
)

const (
	// The commit records of an ingestion have flagSecondary from markedIngestionVersion on. A load has no commit token.
	baseIngestionVersion, markedIngestionVersion = 1, 2
	// minIngestedSize is the uncompressed size below which records go to the memtable, because the syncs of a file would
	// take longer.
	minIngestedSize = 256 << 10
)

// ingestion is the replicated form of a bulk load: Pebble tables with new versions that share one commit timestamp.
type ingestion struct {
	commitTS              kv.Timestamp
	versions              versionTotals
	isMarked, fillsCache  bool
	lastPrefix            []byte // Of the last record of writeTable.
	writeTable, dataTable []byte // dataTable is empty without long values.
}

func (i *ingestion) appendTo(buffer []byte) []byte {
	version, fillsCache := byte(baseIngestionVersion), byte(0)
	if i.isMarked {
		version = markedIngestionVersion
	}
	if i.fillsCache {
		fillsCache = 1
	}
	buffer = append(buffer, version, fillsCache)
	buffer = appendUint64s(buffer, i.commitTS, uint64(i.versions.size), uint64(i.versions.count))
	return appendBytes(appendBytes(appendBytes(buffer, i.lastPrefix), i.writeTable), i.dataTable)
}

func decodeIngestion(encoded []byte) (*ingestion, error) {
	d := decoder{data: encoded}
	version := d.readByte()
	if version != baseIngestionVersion && version != markedIngestionVersion {
		return nil, fmt.Errorf("ingestion format version is %d: this binary supports versions %d and %d",
			version, baseIngestionVersion, markedIngestionVersion)
	}
	return &ingestion{
		isMarked: version == markedIngestionVersion, fillsCache: d.readByte() != 0, commitTS: d.readUint64(),
		versions:   versionTotals{int64(d.readUint64()), int64(d.readUint64())},
		lastPrefix: d.readBytes(), writeTable: d.readBytes(), dataTable: d.readBytes(),
	}, d.getError("ingestion")
}

func (i *ingestion) listTables() [][]byte {
	if len(i.dataTable) == 0 {
		return [][]byte{i.writeTable}
	}
	return [][]byte{i.dataTable, i.writeTable}
}

// ApplyIngestion applies the result of EvaluateIngestion, under the rules of Apply. Replaying it is idempotent.
// It publishes in the same order as Apply: the empty spans, Pebble, the version cache, publishedCommitTS.
func (r *Range) ApplyIngestion(encoded []byte) error {
	if err := r.FinishDeferredEffects(); err != nil {
		return err
	}
	return r.applyIngestion(encoded)
}

func (r *Range) applyIngestion(encoded []byte) error {
	decoded, err := decodeIngestion(encoded)
	if err == nil && decoded.isMarked {
		err = r.engine.enableOutcomes()
	}
	if err != nil {
		return err
	}
	bounds, err := r.engine.getIngestionBounds(decoded)
	if err != nil {
		return err
	}
	r.emptySpans.beginWrite(pendingVersions{ingested: bounds})
	defer r.emptySpans.endWrite()
	defer r.suspendKeyFilter()()
	isIngested, err := r.engine.ingestTables(decoded, bounds)
	if err != nil {
		return err
	}
	a, batch := &r.applier, r.getPendingBatch()
	if !isIngested {
		for _, table := range decoded.listTables() {
			if err := r.engine.visitTable(table, func(recordKey, value []byte) error {
				setKey(batch, recordKey, value)
				return nil
			}); err != nil {
				return err
			}
		}
	}
	// A load makes no garbage. It skips the keys that have a value, and the older versions of the others go with their deletes.
	a.versions, a.maxCommitTS, a.oldestVersionTS = decoded.versions, decoded.commitTS, decoded.commitTS
	if err := r.commitPendingBatch(); err != nil {
		return err
	}
	*a = applier{}
	raiseAtomic(&r.commitFloor, decoded.commitTS) // The recent-write table does not see these versions.
	if isIngested && !decoded.fillsCache {
		r.invalidateCache()
	} else if err := r.updateCache(decoded); err != nil {
		return err
	}
	raiseAtomic(&r.publishedCommitTS, decoded.commitTS)
	return nil
}

// invalidateCache drops the range's entries from the version cache, which may record that a new key is absent. It first
// refuses the fills that may have read Pebble too early, so that none of them gets the new generation.
func (r *Range) invalidateCache() {
	r.engine.cache.rejectRunningFills()
	r.generation.Store(r.engine.lastGeneration.Add(1))
}

// updateCache replaces or removes the entry of each new version in the version cache.
func (r *Range) updateCache(decoded *ingestion) error {
	var key []byte
	var record commitRecord
	return r.engine.visitTable(decoded.writeTable, func(recordKey, value []byte) error {
		prefix, commitTS := splitRecordKey(recordKey)
		if err := record.decode(value, commitTS); err != nil {
			return err
		}
		key = appendUserKey(key[:0], prefix)
		r.engine.cache.updateVersion(&cacheKey{key, hashKey(key), r.generation.Load()},
			&version{record.shortValue, commitTS, true}, record.kind == kindLongPut || !decoded.fillsCache)
		return nil
	})
}

var errVisitStopped = errors.New("visit of a table was stopped")

// ingestTables adds the tables to Pebble as files. It returns false if their records must go to the memtable instead:
// they are small, the disk is full, or their span has versions, so that Pebble might first flush the whole memtable.
func (e *Engine) ingestTables(decoded *ingestion, bounds keyBounds) (isIngested bool, err error) {
	if decoded.versions.size < minIngestedSize {
		return false, nil
	}
	// An ingested file is durable at once, so it must not precede the record of its format version.
	if decoded.isMarked {
		if err := e.flushFormatVersion(); errors.Is(err, ErrDiskFull) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	if hasVersions, err := e.hasRecords(bounds); hasVersions || err != nil {
		return false, err
	}
	var paths []string
	for _, table := range decoded.listTables() {
		path := e.config.FS.PathJoin(e.getStagingDirectory(), fmt.Sprintf("%d.sst", e.lastSnapshotNumber.Add(1)))
		if paths = append(paths, path); err == nil {
			err = writeTableFile(e.config.FS, path, table)
		}
	}
	if err == nil {
		err = e.db.IngestFiles(paths)
	}
	if err == nil {
		return true, e.db.GetFailure()
	}
	for _, path := range paths {
		_ = e.config.FS.Remove(path) // OpenEngine deletes any that remain.
	}
	if fsutil.IsOutOfSpace(err) {
		return false, e.db.GetFailure()
	}
	return false, engine.ClassifyError(err)
}

// getIngestionBounds returns the engine keys that enclose the keys of decoded.writeTable, or the zero value if it is empty.
func (e *Engine) getIngestionBounds(decoded *ingestion) (bounds keyBounds, _ error) {
	if err := e.visitTable(decoded.writeTable, func(recordKey, _ []byte) error {
		prefix, _ := splitRecordKey(recordKey)
		bounds = keyBounds{bytes.Clone(prefix), appendPrefixEnd(nil, decoded.lastPrefix)}
		return errVisitStopped
	}); !errors.Is(err, errVisitStopped) {
		return keyBounds{}, err
	}
	return bounds, nil
}

func writeTableFile(fs vfs.FS, path string, table []byte) error {
	file, err := fs.Create(path, fsutil.CompactionCategory)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(table, 0); err == nil { // Unlike Write, it may not modify its argument.
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// visitTable calls visit with each record of table, until that returns an error.
func (e *Engine) visitTable(table []byte, visit func(recordKey, value []byte) error) (err error) {
	reader, err := sstable.NewReader(e.lifetime, &tableReader{table}, e.db.Options.MakeReaderOptions())
	if err != nil {
		return engine.ClassifyError(err)
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return engine.ClassifyError(err)
	}
	defer func() { err = errors.Join(err, engine.ClassifyError(iterator.Close())) }()
	for record := iterator.First(); record != nil; record = iterator.Next() {
		if err := visit(record.K.UserKey, record.InPlaceValue()); err != nil {
			return err
		}
	}
	return nil
}

// tableReader implements objstorage.Readable for a table in memory.
type tableReader struct{ data []byte }

func (t *tableReader) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	if offset < 0 || offset+int64(len(buffer)) > t.Size() {
		return fmt.Errorf("%w: read of %d bytes at offset=%d of an ingested table of %d bytes",
			ErrCorrupt, len(buffer), offset, t.Size())
	}
	copy(buffer, t.data[offset:])
	return engine.VerifyTableRead(buffer, offset, t.Size(), func(data []byte, offset int64) error { return t.ReadAt(ctx, data, offset) })
}

func (t *tableReader) Close() error { return nil }

func (t *tableReader) Size() int64 { return int64(len(t.data)) }

func (t *tableReader) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(t))
}
