package batch

import (
	"bytes"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A sequenced insert increments the counter at its key, and inserts a row at its key prefix followed by the new count. The
// counter is an ordinary key of the Plan. The row's key is known only after Evaluate, so it is never a primary or a home key, and the
// caller of Evaluate must lock it together with the other keys. See journal/sequenced-values.md.

// keyBufferSize is the size up to which a temporary key needs no allocation.
const keyBufferSize = 64

// SequencedRow is a key outside Plan.Keys that a sequenced insert writes.
type SequencedRow struct{ Key, Value []byte }

// GetKeyPrefix returns r.Key without its sequence number.
func (r SequencedRow) GetKeyPrefix() []byte { return r.Key[:len(r.Key)-int64Size] }

// RowReader supplies the keys that Evaluate derives from counters.
type RowReader interface {
	// GetRowValue returns the value of key before the batch. It may assume an absent key, if the caller of Evaluate verifies
	// that before it commits the batch or reports its failure.
	GetRowValue(key []byte) Value
}

// sequenceState is the part of a Plan that only sequenced inserts need.
type sequenceState struct {
	insertCount int
	// overlaps has the keys of Plan.Keys that a sequenced insert of the same batch may produce.
	overlaps map[string]overlappingKey
	// rowIndexes indexes Plan.Rows if insertCount exceeds maxUnindexedCount.
	rowIndexes map[string]int
}

type overlappingKey struct {
	keyIndex  int
	isWritten bool // By the operations that name the key.
}

func isSequenced(operation *pb.BatchOperation) bool {
	return operation.Kind == pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED
}

// CountSequencedInserts returns the number of rows that a successful evaluation inserts, at most.
func (p *Plan) CountSequencedInserts() int { return p.sequences.insertCount }

// appendTailKey appends the key that a sequenced insert produces at the highest count. It stands for the next row in routing,
// because a range splits only at existing rows by itself.
func appendTailKey(buffer, keyPrefix []byte) []byte {
	return appendInt64(append(buffer, keyPrefix...), math.MaxInt64)
}

// listExpectedRows returns the rows of the last evaluation, or before that a row at the tail key of each sequenced insert.
func (p *Plan) listExpectedRows() []SequencedRow {
	if len(p.Rows) > 0 || p.sequences.insertCount == 0 {
		return p.Rows
	}
	rows := make([]SequencedRow, 0, p.sequences.insertCount)
	for _, operation := range p.operations {
		if isSequenced(operation) {
			rows = append(rows, SequencedRow{appendTailKey(nil, operation.KeyPrefix), operation.Value})
		}
	}
	return rows
}

// HasFailingRow reports whether one of listExpectedRows is in a range that may refuse its prewrite.
func (p *Plan) HasFailingRow(router *routing.Router) bool {
	if len(p.Rows) > 0 || p.sequences.insertCount == 0 {
		return slices.ContainsFunc(p.Rows, func(row SequencedRow) bool { return router.MayRefuseKey(row.Key) })
	}
	var buffer [keyBufferSize]byte
	return slices.ContainsFunc(p.operations, func(operation *pb.BatchOperation) bool {
		return isSequenced(operation) && router.MayRefuseKey(appendTailKey(buffer[:0], operation.KeyPrefix))
	})
}

// findOverlappingKeys fills p.sequences.overlaps. An insert may depend on the previous value of such a key, so it is read.
func (p *Plan) findOverlappingKeys() {
	hasPrefix := func(prefix []byte) bool {
		return slices.ContainsFunc(p.operations, func(o *pb.BatchOperation) bool { return isSequenced(o) && bytes.Equal(o.KeyPrefix, prefix) })
	}
	if len(p.operations) > maxUnindexedCount {
		prefixes := map[string]bool{}
		for _, operation := range p.operations {
			if isSequenced(operation) {
				prefixes[string(operation.KeyPrefix)] = true
			}
		}
		hasPrefix = func(prefix []byte) bool { return prefixes[string(prefix)] }
	}
	for index := range p.Keys {
		key := &p.Keys[index]
		if len(key.Key) < int64Size || !hasPrefix(key.Key[:len(key.Key)-int64Size]) {
			continue
		}
		if p.sequences.overlaps == nil {
			p.sequences.overlaps = map[string]overlappingKey{}
		}
		key.IsRead, p.sequences.overlaps[string(key.Key)] = true, overlappingKey{index, key.IsWritten}
	}
}

// resetRows undoes what an earlier evaluation has recorded in p.
func (p *Plan) resetRows() {
	p.Rows, p.sequences.rowIndexes = make([]SequencedRow, 0, p.sequences.insertCount), nil
	if p.sequences.insertCount > maxUnindexedCount {
		p.sequences.rowIndexes = make(map[string]int, p.sequences.insertCount)
	}
	for _, overlap := range p.sequences.overlaps {
		p.Keys[overlap.keyIndex].IsWritten = overlap.isWritten
	}
}

// insertRow inserts value at key. If key has a value, it changes nothing and returns that value.
func (p *Plan) insertRow(key, value []byte, values []Value, reader RowReader) (existing Value) {
	if overlap, isNamed := p.sequences.overlaps[string(key)]; isNamed {
		if existing = values[overlap.keyIndex]; !existing.Found {
			values[overlap.keyIndex], p.Keys[overlap.keyIndex].IsWritten = Value{value, true}, true
		}
		return existing
	}
	rowIndex, isInserted := p.sequences.rowIndexes[string(key)]
	if p.sequences.rowIndexes == nil {
		rowIndex = slices.IndexFunc(p.Rows, func(row SequencedRow) bool { return bytes.Equal(row.Key, key) })
		isInserted = rowIndex >= 0
	}
	if isInserted {
		return Value{p.Rows[rowIndex].Value, true}
	}
	if existing = reader.GetRowValue(key); existing.Found {
		return existing
	}
	if p.sequences.rowIndexes != nil {
		p.sequences.rowIndexes[string(key)] = len(p.Rows)
	}
	p.Rows = append(p.Rows, SequencedRow{key, value})
	return Value{}
}

// areSequencesLocal reports whether the range routes[routeIndexes[i]] of each sequenced insert i contains every key that the insert
// may produce, and no other of routes contains one. Cached ranges can overlap.
func areSequencesLocal(operations []*pb.BatchOperation, routeIndexes []int, routes []*routing.Route) bool {
	for index, operation := range operations {
		if !isSequenced(operation) {
			continue
		}
		var firstBuffer, lastBuffer [keyBufferSize]byte
		firstKey := appendInt64(append(firstBuffer[:0], operation.KeyPrefix...), 0)
		lastKey := appendInt64(append(lastBuffer[:0], operation.KeyPrefix...), -1)
		for routeIndex, route := range routes {
			if routeIndex == routeIndexes[index] {
				if !kv.ContainsKey(route.Range, firstKey) || !kv.ContainsKey(route.Range, lastKey) {
					return false
				}
			} else if bytes.Compare(route.Range.StartKey, lastKey) <= 0 && kv.IsBeforeEnd(firstKey, route.Range.EndKey) {
				return false
			}
		}
	}
	return true
}

// validateKeyPrefix checks the key prefix of a sequenced insert.
func validateKeyPrefix(keyPrefix []byte) error {
	if len(keyPrefix)+int64Size > kv.MaxKeySize {
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "key prefix has %d bytes: the limit is %d bytes (4 KiB less the sequence number)",
			len(keyPrefix), kv.MaxKeySize-int64Size)
	}
	return nil
}

// NeedsSequenceSupport reports whether operations require version.SequencedValues. An older store would ignore ResultIndexes.
func NeedsSequenceSupport(operations []*pb.BatchOperation) bool {
	return slices.ContainsFunc(operations, func(o *pb.BatchOperation) bool { return isSequenced(o) || len(o.ResultIndexes) > 0 })
}
