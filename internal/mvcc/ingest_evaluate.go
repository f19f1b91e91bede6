package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/percolator"
)

// maxIngestionSize is the size of the tables at which an ingestion ends. With one more row of the largest size, and the
// filters, it still fits in a Raft command.
const maxIngestionSize = 6 << 20

// IngestionOptions are the parameters of EvaluateIngestion.
type IngestionOptions struct {
	ReadTS            kv.Timestamp // A key with a value at ReadTS, or with a later version, is skipped.
	StartTS, CommitTS kv.Timestamp // Unique, ascending, and above every commit timestamp of the range.
	FillsCache        bool
}

// EvaluateIngestion appends to effects the argument of ApplyIngestion for a non-empty prefix of rows, which is a valid
// row block, and returns the other rows. It appends nothing if it skips every row, or if it returns a lock: one on a key
// that it would write, or one that may commit at or before options.ReadTS. The caller keeps every other request away
// from the range from before it fetches the timestamps until the ingestion is applied.
func (r *Range) EvaluateIngestion(effects *Effects, rows []byte, options IngestionOptions) (
	remainder []byte, lock *Lock, err error,
) {
	firstKey, _, _ := kv.CutRow(rows)
	lower, upper := getColumnBounds(columnWrite, firstKey, nil)
	iterator, err := r.engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, nil, engine.ClassifyError(err)
	}
	defer closeIterator(iterator, &err)
	iterator.First()
	builder := ingestionBuilder{engine: r.engine, options: options, inputSize: min(len(rows), maxIngestionSize)}
	builder.isMarked = r.engine.keepsOutcomes()
	defer builder.closeTables() //nolint:errcheck // Only after a failure are the tables still open.
	hasLocks := r.GetLockCount() > 0
	var prefix []byte
	for len(rows) > 0 && !builder.isFull() {
		var key, value []byte
		key, value, rows = kv.CutRow(rows)
		prefix = appendPrefix(prefix[:0], columnWrite, key)
		if hasLocks {
			lock = r.GetLock(key)
		}
		isSkipped, err := hasValueOrLaterVersion(iterator, prefix, options.ReadTS)
		switch {
		case err != nil:
			return nil, nil, err
		case lock != nil && lock.CanChangeSnapshot(options.ReadTS): // The versions may lack a committed write.
			return nil, lock, nil
		case isSkipped:
			continue
		case lock != nil:
			return nil, lock, nil
		}
		if err := builder.addRow(prefix, value); err != nil {
			return nil, nil, err
		}
	}
	return rows, nil, builder.finish(effects)
}

// hasValueOrLaterVersion examines the newest version of the key with prefix. It moves iterator only forward.
func hasValueOrLaterVersion(iterator *pebble.Iterator, prefix []byte, readTS kv.Timestamp) (bool, error) {
	if iterator.Valid() && bytes.Compare(iterator.Key(), prefix) < 0 {
		iterator.SeekGE(prefix)
	}
	if !iterator.Valid() || !bytes.HasPrefix(iterator.Key(), prefix) {
		return false, engine.ClassifyError(iterator.Error())
	}
	_, commitTS := splitRecordKey(iterator.Key())
	var newest commitRecord
	err := newest.load(iterator, commitTS)
	return newest.hasValue() || commitTS > readTS, err
}

// newTableWriter returns a writer of a table for Pebble's lowest level.
func (e *Engine) newTableWriter(output objstorage.Writable) *sstable.Writer {
	options := e.db.Options.MakeWriterOptions(len(e.db.Options.Levels)-1, e.db.TableFormat())
	options.DisableValueBlocks = true // As in engine.NewPebbleOptions.
	return sstable.NewWriter(output, options)
}

// memoryTable is a table that is written to memory. It implements objstorage.Writable.
type memoryTable struct {
	writer *sstable.Writer // Nil before the first record and after closeWriter.
	data   []byte
}

func (t *memoryTable) Write(data []byte) error {
	t.data = append(t.data, data...)
	return nil
}

func (t *memoryTable) Finish() error { return nil }

func (t *memoryTable) Abort() {}

func (t *memoryTable) estimateSize() uint64 {
	if t.writer == nil {
		return 0
	}
	return t.writer.Raw().EstimatedSize()
}

func (t *memoryTable) closeWriter() error {
	writer := t.writer
	if t.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// ingestionBuilder turns rows into the records that a transaction would have written.
type ingestionBuilder struct {
	engine                *Engine
	options               IngestionOptions
	isMarked              bool
	inputSize             int
	writeTable, dataTable memoryTable
	versions              versionTotals
	recordKey, record     []byte
}

func (b *ingestionBuilder) isFull() bool {
	const maxRowCount = 1 << 18 // Bounds the filter, and the time of ApplyIngestion.
	return b.versions.count >= maxRowCount || b.versions.size >= maxIngestionSize/2 &&
		b.writeTable.estimateSize()+b.dataTable.estimateSize() >= maxIngestionSize
}

// addRow adds the row whose key has prefix in the write column.
func (b *ingestionBuilder) addRow(prefix, value []byte) error {
	lock := Lock{Lock: percolator.Lock{StartTS: b.options.StartTS}, storedKind: kindShortPut, shortValue: value}
	if len(value) > maxShortValueSize {
		lock.storedKind, lock.longValueSize = kindLongPut, uint32(len(value))
		b.recordKey = appendSuffix(append(append(b.recordKey[:0], columnData), prefix[1:]...), b.options.StartTS)
		if err := b.addRecord(&b.dataTable, value); err != nil {
			return err
		}
	}
	b.recordKey = appendSuffix(append(b.recordKey[:0], prefix...), b.options.CommitTS)
	b.record = appendCommitRecord(b.record[:0], &lock, b.options.CommitTS, b.isMarked)
	b.versions.addVersion(b.recordKey, b.record, uint64(lock.longValueSize))
	return b.addRecord(&b.writeTable, b.record)
}

func (b *ingestionBuilder) addRecord(table *memoryTable, value []byte) error {
	if table.writer == nil {
		table.writer = b.engine.newTableWriter(table)
		if table == &b.dataTable || b.dataTable.writer == nil { // The first row predicts which table is the large one.
			table.data = make([]byte, 0, b.inputSize+b.inputSize/8)
		}
	}
	return table.writer.Set(b.recordKey, value)
}

func (b *ingestionBuilder) closeTables() error {
	return errors.Join(b.writeTable.closeWriter(), b.dataTable.closeWriter())
}

func (b *ingestionBuilder) finish(effects *Effects) error {
	if err := b.closeTables(); err != nil || b.versions.count == 0 {
		return err
	}
	encoded := ingestion{
		commitTS: b.options.CommitTS, versions: b.versions, isMarked: b.isMarked, fillsCache: b.options.FillsCache,
		writeTable: b.writeTable.data, dataTable: b.dataTable.data,
	}
	encoded.lastPrefix, _ = splitRecordKey(b.recordKey)
	effects.Data = encoded.appendTo(slices.Grow(effects.Data,
		64+len(encoded.lastPrefix)+len(encoded.writeTable)+len(encoded.dataTable)))
	return nil
}
