package mvcc

import (
	"errors"

	"github.com/perkv/perkv/internal/engine"
)

// EstimateTableSize returns the disk space of the snapshot if all of it compresses like chunk, which it writes to a table in memory.
// isKnown is false for a page of locks, which precedes the records and takes no disk space before Finish.
func (s *SnapshotSink) EstimateTableSize(chunk []byte) (size int64, isKnown bool, err error) {
	if len(chunk) < 9 || chunk[0] != chunkRecords {
		return 0, len(chunk) == 0 || chunk[0] != chunkLocks, nil // WriteChunk refuses anything but the end marker.
	}
	payload, table := chunk[1:len(chunk)-8], &memoryTable{}
	table.writer = s.engine.newTableWriter(table)
	for d := (decoder{data: payload}); len(d.data) > 0 && err == nil; {
		if recordKey, value := d.readBytes(), d.readBytes(); d.isMalformed || !isRecordKey(recordKey) {
			err = s.newDamageError("malformed record")
		} else {
			err = table.writer.Set(recordKey, value)
		}
	}
	if err := errors.Join(err, table.closeWriter()); err != nil {
		return 0, false, engine.ClassifyError(err)
	}
	sampleSize := int64(max(len(payload), 1))
	return int64(float64(len(table.data)) * float64(max(s.GetSize(), sampleSize)) / float64(sampleSize)), true, nil
}
