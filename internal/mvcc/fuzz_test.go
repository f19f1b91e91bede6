package mvcc

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
)

func FuzzKeyEncodingKeepsOrder(f *testing.F) {
	for index, key := range modelKeys {
		f.Add([]byte(key), uint64(index), []byte(modelKeys[(index+1)%len(modelKeys)]), uint64(5))
	}
	f.Fuzz(func(t *testing.T, firstKey []byte, firstTS uint64, secondKey []byte, secondTS uint64) {
		first := appendRecordKey(nil, columnWrite, firstKey, firstTS)
		second := appendRecordKey(nil, columnWrite, secondKey, secondTS)
		prefix, timestamp := splitRecordKey(first)
		if !bytes.Equal(appendUserKey(nil, prefix), firstKey) || timestamp != firstTS || !isRecordKey(first) ||
			getPrefixSize(first) != len(prefix) || getPrefixSize(prefix) != len(prefix) {
			t.Fatalf("%q does not decode to %q at %d", first, firstKey, firstTS)
		}
		order := cmp.Or(bytes.Compare(firstKey, secondKey), cmp.Compare(secondTS, firstTS))
		if bytes.Compare(first, second) != order {
			t.Fatalf("%q and %q are in the wrong order", first, second)
		}
		separator := appendSeparator(nil, first, second)
		if order < 0 && (bytes.Compare(first, separator) > 0 || bytes.Compare(separator, second) >= 0 ||
			!bytes.Equal(separator, first) && getPrefixSize(separator) != len(separator)) {
			t.Fatalf("%q does not separate %q from %q", separator, first, second)
		}
		if isRecordKey(secondKey) {
			prefix, timestamp := splitRecordKey(secondKey)
			if !bytes.Equal(appendRecordKey(nil, secondKey[0], appendUserKey(nil, prefix), timestamp), secondKey) {
				t.Fatalf("%q is accepted but not canonical", secondKey)
			}
		}
	})
}

// Arbitrary bytes either fail to decode, or leave a lock column that encodes and decodes to the same locks.
func FuzzDecodersRejectMalformedInput(f *testing.F) {
	source := newFixture(f)
	request := newPrewrite(10, newPut("a", "1"), newPut("b", strings.Repeat("v", 300)), newDelete("c"))
	request.BatchIds = []uint64{3, 4}
	source.prewrite(request)
	source.commit([][]byte{[]byte("a")}, 10, 20)
	source.rollback(10, "b")
	log := bytes.Join(source.log, nil)
	for size := range len(log) + 1 {
		f.Add(log[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(commitRecord).decode(data, 100)
		_, _ = decodeLockPage(nil, data)
		(&decoder{data: data}).readCheckpointHeader()
		r := source.engine.newRange(newState(2, "", "", 0), rangeStatistics{})
		defer r.locks.removeLocksFrom(nil)
		if r.Apply([][]byte{data}) != nil {
			return
		}
		var locks []*Lock
		for page := range encodeLockPages(groupLocks(r.locks.tree)) {
			var err error
			locks, err = decodeLockPage(locks, page)
			requireNoError(t, err)
		}
		for _, decoded := range locks {
			if lock := r.GetLock(decoded.Key); lock.StartTS != decoded.StartTS || lock.storedKind != decoded.storedKind ||
				len(lock.BatchIDs) != len(decoded.BatchIDs) || !bytes.Equal(lock.shortValue, decoded.shortValue) {
				t.Fatalf("lock %+v decodes as %+v", lock.Lock, decoded.Lock)
			}
		}
		if len(locks) != r.GetLockCount() {
			t.Fatalf("%d of %d locks decode", len(locks), r.GetLockCount())
		}
	})
}
