package mvcc

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// pointReader looks up records of single keys in one state of Pebble, which it captures at its first lookup.
// The record of a lookup is valid until the next lookup.
type pointReader struct {
	engine   *Engine
	iterator *pebble.Iterator
	key      []byte
	record   commitRecord
	misses   []cacheMiss // Scratch memory of GetValues.

	skipsMemTables bool // See restrictToVersions.
	absence        absenceProbe
}

func (e *Engine) acquireReader() *pointReader {
	reader := e.readerPool.Get()
	reader.engine = e
	return reader
}

// resetIterator makes the next lookup capture a new state. Each lookup has already returned its own error.
func (p *pointReader) resetIterator() {
	p.skipsMemTables = false
	p.absence.closeIterator()
	if p.iterator != nil {
		_ = p.iterator.Close()
		p.iterator = nil
	}
}

// restrictToVersions precedes the first lookup. Until resetIterator, the caller reads only the versions of key and their
// long values, which are written first and so reach the tables no later.
func (p *pointReader) restrictToVersions(key []byte) {
	p.key = appendPrefix(p.key[:0], columnWrite, key)
	p.skipsMemTables = !p.engine.memTableFilter.mayContain(p.key)
}

func (p *pointReader) release() {
	p.resetIterator()
	p.record = commitRecord{}
	p.engine.readerPool.Put(p)
}

// seekRecord positions the iterator at the newest record of key in column that is at or below timestamp.
// It returns the record's timestamp.
func (p *pointReader) seekRecord(column byte, key []byte, timestamp kv.Timestamp) (kv.Timestamp, bool, error) {
	p.key = appendRecordKey(p.key[:0], column, key, timestamp)
	return p.seekKey()
}

// seekKey is seekRecord for the record key p.key.
func (p *pointReader) seekKey() (kv.Timestamp, bool, error) {
	if p.iterator == nil {
		var err error
		// Without a write-ahead log, the durable state is exactly that of the tables.
		options := pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: p.skipsMemTables}
		if p.iterator, err = p.engine.db.NewIter(&options); err != nil {
			return 0, false, engine.ClassifyError(err)
		}
	}
	if !p.iterator.SeekPrefixGE(p.key) {
		return 0, false, engine.ClassifyError(p.iterator.Error())
	}
	_, recordTS := splitRecordKey(p.iterator.Key())
	return recordTS, true, nil
}

// findCommitRecord loads the newest commit record at or below timestamp. Without one, p.record is the zero value.
func (p *pointReader) findCommitRecord(column byte, key []byte, timestamp kv.Timestamp) error {
	commitTS, found, err := p.seekRecord(column, key, timestamp)
	if !found {
		p.record = commitRecord{}
		return err
	}
	return p.record.load(p.iterator, commitTS)
}

// readValue returns the value at iterator, which is valid until the iterator moves. It may read a block.
func readValue(iterator *pebble.Iterator) ([]byte, error) {
	value, err := iterator.ValueAndErr()
	return value, engine.ClassifyError(err)
}

// load decodes the record at iterator, whose key has commitTS.
func (c *commitRecord) load(iterator *pebble.Iterator, commitTS kv.Timestamp) error {
	value, err := readValue(iterator)
	if err != nil {
		return err
	}
	return c.decode(value, commitTS)
}

func (p *pointReader) hasRecord(column byte, key []byte, timestamp kv.Timestamp) (bool, error) {
	recordTS, found, err := p.seekRecord(column, key, timestamp)
	return found && recordTS == timestamp, err
}

// findVersion returns the version of key that a read at readTS sees, with its value copied to arena.
func (p *pointReader) findVersion(key []byte, readTS kv.Timestamp, arena *byteArena) (version, error) {
	if err := p.findCommitRecord(columnWrite, key, readTS); err != nil {
		return version{}, err
	}
	return p.loadVersion(key, arena)
}

// loadVersion returns p.record as a version, with its value copied to arena.
func (p *pointReader) loadVersion(key []byte, arena *byteArena) (result version, err error) {
	result = version{commitTS: p.record.commitTS, hasValue: p.record.hasValue()}
	switch p.record.kind {
	case kindShortPut:
		result.value = arena.copyBytes(p.record.shortValue)
	case kindLongPut:
		result.value, err = p.readLongValue(key, &p.record, arena)
	}
	return result, err
}

func (p *pointReader) readLongValue(key []byte, record *commitRecord, arena *byteArena) ([]byte, error) {
	if err := checkPageSize(arena.retiredSize+len(arena.block), int(record.longValueSize), arena.maxSize); err != nil {
		return nil, err
	}
	found, err := p.hasRecord(columnData, key, record.startTS)
	switch safePoint := p.engine.GetSafePoint(); {
	case err != nil:
		return nil, err
	case found:
		value, err := readValue(p.iterator)
		return arena.copyBytes(value), err
	case record.commitTS < safePoint: // Replay rewrote a commit record that was collected with its value.
		return nil, newTooOldError(safePoint)
	}
	return nil, fmt.Errorf("%w: key=%q commit_ts=%d has no value", ErrCorrupt, key, record.commitTS)
}

func newTooOldError(safePoint kv.Timestamp) error {
	err := kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD, "snapshot is too old: versions were collected at safe_point=%d",
		safePoint)
	err.Timestamp = safePoint
	return err
}

// visitRecordsAfter loads key's commit records above timestamp, oldest first, until visit returns false.
// The iterator must be at such a record, so that it cannot run over the tombstones of other keys.
func (p *pointReader) visitRecordsAfter(column byte, key []byte, timestamp kv.Timestamp, visit func() bool) error {
	newestTS := p.record.commitTS
	p.key = appendRecordKey(p.key[:0], column, key, timestamp)
	for p.iterator.SeekLT(p.key); p.iterator.Valid(); p.iterator.Prev() {
		prefix, commitTS := splitRecordKey(p.iterator.Key())
		if !bytes.HasPrefix(p.key, prefix) {
			break
		}
		if err := p.record.load(p.iterator, commitTS); err != nil || !visit() || commitTS == newestTS {
			return err
		}
	}
	return engine.ClassifyError(p.iterator.Error())
}

// findOwnCommit returns the commit timestamp of the transaction that started at startTS, or 0. p.record is key's
// newest record in column. By invariant 3, only the oldest record above startTS can belong to the transaction, unless key is its
// queued key. A newer record of a queued key may have any start timestamp.
func (p *pointReader) findOwnCommit(column byte, key []byte, startTS kv.Timestamp) (kv.Timestamp, error) {
	if p.record.commitTS > startTS && p.record.startTS != startTS {
		if err := p.visitRecordsAfter(column, key, startTS, func() bool { return false }); err != nil {
			return 0, err
		}
	}
	if p.record.startTS != startTS {
		return 0, nil
	}
	return p.record.commitTS, nil
}

// visitAllRecordsAfter is visitRecordsAfter for an iterator at any position.
func (p *pointReader) visitAllRecordsAfter(column byte, key []byte, timestamp kv.Timestamp, visit func() bool) error {
	if err := p.findCommitRecord(column, key, maxTimestamp); err != nil || p.record.commitTS <= timestamp {
		return err
	}
	return p.visitRecordsAfter(column, key, timestamp, visit)
}
