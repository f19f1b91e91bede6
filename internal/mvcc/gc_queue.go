package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// maxQueueSize bounds the bytes of a range's queue. A seek costs about as much as 40 records of a full pass, and a
	// record key has about 40 bytes, so the queue also has at most one byte for each version of the range.
	maxQueueSize = 64 << 10
	// minQueueSize is the first allocation of a queue.
	minQueueSize = 256
	// The queues of all ranges may use 1/queueMemoryDivisor of the memory limit.
	queueMemoryDivisor = 128
)

// queueBudget is the memory that the queues of an engine may still allocate.
type queueBudget struct{ availableSize atomic.Int64 }

func (b *queueBudget) reserveSize(size int) bool {
	if b.availableSize.Add(-int64(size)) >= 0 {
		return true
	}
	b.releaseSize(size)
	return false
}

func (b *queueBudget) releaseSize(size int) { b.availableSize.Add(int64(size)) }

// garbageQueue lists the records that were recently written to a range. Only their keys can have new garbage, so a large
// range with few writes needs no full pass. A busy range overflows its queue before the safe point reaches the first
// record. See journal/version-gc.md.
type garbageQueue struct {
	budget     *queueBudget // It is charged the capacity of recordKeys.
	recordKeys []byte       // A list for decoder.readBytes.
	oldestTS   kv.Timestamp // No record is due at a lower safe point.
}

// addRecords appends the records of batch, or returns false if they do not all fit.
func (q *garbageQueue) addRecords(batch *pebble.Batch, versionCount int64) bool {
	if versionCount <= smallVersionCount {
		return false
	}
	for reader := batch.Reader(); ; {
		_, recordKey, _, hasRecord, err := reader.Next()
		if !hasRecord {
			return err == nil
		}
		if column := recordKey[0]; column != columnWrite && column != columnLockRecord && column != columnRollback {
			continue
		}
		size := len(q.recordKeys) + binary.MaxVarintLen32 + len(recordKey)
		if int64(size) > min(versionCount, maxQueueSize) || !q.growCapacity(size) {
			return false
		}
		q.recordKeys = appendBytes(q.recordKeys, recordKey)
	}
}

func (q *garbageQueue) growCapacity(size int) bool {
	if size <= cap(q.recordKeys) {
		return true
	}
	capacity := min(max(2*size, minQueueSize), maxQueueSize)
	if !q.budget.reserveSize(capacity - cap(q.recordKeys)) {
		return false
	}
	q.recordKeys = append(make([]byte, 0, capacity), q.recordKeys...)
	return true
}

func (q *garbageQueue) clearRecords() {
	q.budget.releaseSize(cap(q.recordKeys))
	q.recordKeys, q.oldestTS = nil, maxTimestamp
}

// takeDuePrefixes removes the records that can have garbage at safePoint, and returns their distinct prefixes in order.
func (q *garbageQueue) takeDuePrefixes(safePoint kv.Timestamp) (prefixes [][]byte) {
	d := decoder{data: bytes.Clone(q.recordKeys)}
	q.recordKeys, q.oldestTS = q.recordKeys[:0], maxTimestamp
	for len(d.data) > 0 {
		recordKey := d.readBytes()
		prefix, dueTS := splitRecordKey(recordKey)
		if recordKey[0] == columnRollback && dueTS != maxTimestamp {
			dueTS++ // See isRecordObsolete.
		}
		if dueTS <= safePoint {
			prefixes = append(prefixes, prefix)
		} else {
			q.recordKeys, q.oldestTS = appendBytes(q.recordKeys, recordKey), min(q.oldestTS, dueTS)
		}
	}
	if len(q.recordKeys) == 0 {
		q.clearRecords()
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return slices.CompactFunc(prefixes, bytes.Equal)
}
