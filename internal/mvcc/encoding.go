package mvcc

import (
	"encoding/binary"
	"fmt"

	"github.com/perkv/perkv/internal/kv"
)

// maxShortValueSize is the size up to which a value travels in the lock and the commit record.
const maxShortValueSize = kv.MaxShortValueSize

// decoder reads fields from data. After a malformed field it is empty and returns zero values.
type decoder struct {
	data        []byte
	isMalformed bool
}

func (d *decoder) reject() { d.data, d.isMalformed = nil, true }

func (d *decoder) readFixed(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.reject()
		return nil
	}
	field := d.data[:size:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) readByte() byte {
	if field := d.readFixed(1); len(field) == 1 {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if field := d.readFixed(8); len(field) == 8 {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.reject()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBytes() []byte { return d.readFixed(d.readUvarint()) }

// readTimestampList returns the still encoded elements of a list that appendTimestampList wrote.
func (d *decoder) readTimestampList() []byte { return d.readFixed(8 * min(d.readUvarint(), 1<<32)) }

// getError returns ErrCorrupt, with the name of the encoded object, if a field was malformed.
func (d *decoder) getError(objectName string) error {
	if d.isMalformed {
		return fmt.Errorf("%w: malformed %s", ErrCorrupt, objectName)
	}
	return nil
}

func appendBytes(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func appendTimestampList(buffer []byte, timestamps []kv.Timestamp) []byte {
	return appendUint64s(binary.AppendUvarint(buffer, uint64(len(timestamps))), timestamps...)
}

func decodeTimestampList(encoded []byte) []kv.Timestamp {
	if len(encoded) == 0 {
		return nil
	}
	timestamps := make([]kv.Timestamp, len(encoded)/8)
	for index := range timestamps {
		timestamps[index] = binary.LittleEndian.Uint64(encoded[8*index:])
	}
	return timestamps
}

// recordKind is the stored kind of a lock or commit record.
type recordKind = byte

const (
	kindShortPut recordKind = iota + 1 // The value is inline.
	kindLongPut                        // The value is in the data column.
	kindDelete
	kindLock

	flagBatchIDs  = 0x80
	flagSecondary = 0x40 // The record decides no transaction, so GC saves no outcome for it. It needs FormatVersion.
)

// commitRecord is a decoded record of the write or lock record column. Its slices alias the encoded record.
type commitRecord struct {
	kind              recordKind
	isSecondary       bool
	startTS, commitTS kv.Timestamp
	batchIDs          []byte // For decodeTimestampList.
	shortValue        []byte
	longValueSize     uint64
}

func (c *commitRecord) hasValue() bool { return c.kind == kindShortPut || c.kind == kindLongPut }

// appendCommitRecord appends: kind and flags, commitTS - startTS, the batch ids if flagged, the value or its size.
func appendCommitRecord(buffer []byte, lock *Lock, commitTS kv.Timestamp, isSecondary bool) []byte {
	header := lock.storedKind
	if isSecondary {
		header |= flagSecondary
	}
	if len(lock.BatchIDs) == 0 {
		buffer = binary.AppendUvarint(append(buffer, header), commitTS-lock.StartTS)
	} else {
		buffer = binary.AppendUvarint(append(buffer, header|flagBatchIDs), commitTS-lock.StartTS)
		buffer = appendTimestampList(buffer, lock.BatchIDs)
	}
	if lock.storedKind == kindLongPut {
		return binary.AppendUvarint(buffer, uint64(lock.longValueSize))
	}
	return append(buffer, lock.shortValue...)
}

func (c *commitRecord) decode(encoded []byte, commitTS kv.Timestamp) error {
	// Scans spend much of their time here, so a short value without batch ids bypasses the decoder.
	if len(encoded) > 1 && encoded[0]&^flagSecondary == kindShortPut {
		if duration, size := binary.Uvarint(encoded[1:]); size > 0 && commitTS-duration < commitTS {
			c.kind, c.isSecondary, c.startTS, c.commitTS = kindShortPut, encoded[0] != kindShortPut, commitTS-duration, commitTS
			c.batchIDs, c.shortValue, c.longValueSize = nil, encoded[1+size:], 0
			return nil
		}
	}
	d := decoder{data: encoded}
	header := d.readByte()
	*c = commitRecord{
		kind: header &^ (flagBatchIDs | flagSecondary), isSecondary: header&flagSecondary != 0,
		startTS: commitTS - d.readUvarint(), commitTS: commitTS,
	}
	if header&flagBatchIDs != 0 {
		c.batchIDs = d.readTimestampList()
	}
	if c.kind == kindLongPut {
		c.longValueSize = d.readUvarint()
	}
	if c.shortValue = d.data; c.kind < kindShortPut || c.kind > kindLock || c.startTS >= commitTS {
		d.reject()
	}
	return d.getError("commit record")
}

// byteArena carves many small slices from few allocations.
type byteArena struct {
	block       []byte
	retiredSize int // Of the earlier blocks.
	maxSize     int // ReadOptions.MaxSize, which readLongValue checks.
}

// reserve returns an empty slice with capacity size.
func (a *byteArena) reserve(size int) []byte {
	if size > cap(a.block)-len(a.block) || a.block == nil {
		a.retiredSize += len(a.block)
		a.block = make([]byte, 0, max(size, min(4*cap(a.block), 64<<10)))
	}
	offset := len(a.block)
	a.block = a.block[:offset+size]
	return a.block[offset : offset : offset+size]
}

// reuseMemory invalidates the slices of a, and prepares one block that would have held them, up to twice a page.
func (a *byteArena) reuseMemory() {
	size := min(a.retiredSize+len(a.block), 2*pageSize)
	if a.block, a.retiredSize = a.block[:0], 0; size > cap(a.block) || cap(a.block) > 4*pageSize {
		a.block = make([]byte, 0, size+size/4)
	}
}

func (a *byteArena) copyBytes(source []byte) []byte { return append(a.reserve(len(source)), source...) }
