package engine

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestMemTableIsNearlyFullShortlyBeforePebbleFlushesIt(t *testing.T) {
	for _, valueSize := range []int{8, 100, 2000} {
		db, err := Open(t.Context(), newTestConfig())
		if err != nil {
			t.Fatal(err)
		}
		var keyCount uint64
		// writeUntil returns the number of records that it has written.
		writeUntil := func(isDone func() bool) (recordCount int) {
			for ; !isDone(); recordCount++ {
				batch := db.NewBatch()
				keyCount++
				err := batch.Set(binary.BigEndian.AppendUint64(nil, keyCount), make([]byte, valueSize), nil)
				if err := errors.Join(err, db.AdmitBatch(batch), batch.Commit(pebble.NoSync), batch.Close()); err != nil {
					t.Fatal(err)
				}
			}
			return recordCount
		}
		for range 3 { // Pebble's first memtables are smaller.
			writeUntil(db.IsMemTableNearlyFull)
			if err := db.FlushWrites(); err != nil {
				t.Fatal(err)
			}
		}
		flushCount := db.Metrics().Flush.Count
		recordCount := writeUntil(db.IsMemTableNearlyFull)
		if err := db.FlushWrites(); err != nil {
			t.Fatal(err)
		}
		addedCount, minCount := db.Metrics().Flush.Count-flushCount, int(db.Options.MemTableSize)*2/3/(valueSize+64)
		if addedCount != 1 || recordCount < minCount {
			t.Errorf("value_size=%d flush_count=%d record_count=%d: expected 1 flush of at least %d records", valueSize, addedCount, recordCount, minCount)
		}
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
