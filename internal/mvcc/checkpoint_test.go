package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

func TestInterleavedLocksWithLongPrimaryKeysTakeNoMoreSpaceThanTheirMemory(t *testing.T) {
	const transactionCount, keyCount = 3, 2000
	f := newFixture(t)
	for number := range transactionCount {
		request := newPrewrite(uint64(10+number), newPut(fmt.Sprint(number, strings.Repeat("p", kv.MaxKeySize-1)), "value"))
		for index := range keyCount {
			request.Mutations = append(request.Mutations, newPut(fmt.Sprint("key", index, "/", number), "value"))
		}
		f.prewrite(request)
	}
	lockSize, admittedSize := f.engine.GetLockSize(), f.engine.db.GetAdmittedSize()
	f.flushCheckpoint()
	checkpointSize := f.engine.db.GetAdmittedSize() - admittedSize
	header, chunks := readSnapshot(t, f.Range, f.getState())
	if snapshotSize := int64(len(slices.Concat(chunks...))); max(checkpointSize, snapshotSize) > lockSize {
		t.Fatalf("checkpoint_size=%d snapshot_size=%d: expected at most lock_size=%d", checkpointSize, snapshotSize, lockSize)
	}
	receiver := newFixture(t)
	installed, err := installSnapshot(receiver.engine, header, chunks, receiver.Range)
	requireNoError(t, err)
	for _, restored := range []*Range{installed, f.crashAndReplay().Range} {
		if getChecksum(t, restored, 0) != getChecksum(t, f.Range, 0) {
			t.Fatal("the restored locks have another checksum")
		}
	}
}

func TestLockSizeIncludesEachLongPrimaryKeyOnce(t *testing.T) {
	f, primaryKey := newFixture(t), bytes.Repeat([]byte("p"), kv.MaxKeySize)
	request := newPrewrite(10, newPut("a", "value"), newPut("b", "value"))
	request.PrimaryKey = primaryKey
	f.prewrite(request)
	for _, key := range []string{"a", "b"} {
		if lockSize := f.engine.GetLockSize(); lockSize < kv.MaxKeySize || lockSize >= 2*kv.MaxKeySize {
			t.Fatalf("lock_size=%d: expected one primary key of %d bytes", lockSize, kv.MaxKeySize)
		}
		f.rollback(10, key)
	}
	if lockSize := f.engine.GetLockSize(); lockSize != 0 {
		t.Fatalf("lock_size=%d: expected 0", lockSize)
	}
}
