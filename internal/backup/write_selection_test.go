package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

// A write that is wrongly taken for the newest change of its key would cause a false gap.
func TestLastWritesMarkExactlyTheReplacedChangesUnderChangingRanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var writes lastWrites
	var commitTS kv.Timestamp
	newestTS := map[string]kv.Timestamp{}
	for range 2000 {
		changes := make([]kv.Change, random.IntN(30))
		for index := range changes {
			commitTS++
			changes[index] = kv.Change{Key: fmt.Append(nil, random.IntN(40)), CommitTS: commitTS}
			if newestTS[string(changes[index].Key)] = commitTS; random.IntN(3) == 0 {
				changes[index].Value = []byte{}
			}
		}
		writes = writes.addChanges(changes, func([]byte) kv.RangeID { return random.Uint64N(6) })
		for _, write := range writes {
			if write.IsReplaced != (newestTS[string(write.Key)] > write.CommitTS) {
				t.Fatalf("write=%+v, and the newest change of its key has commit_ts=%d", write, newestTS[string(write.Key)])
			}
		}
	}
}

func listRangeChanges(keySize, changeCount int) (changes []kv.Change) {
	for index := range changeCount {
		key := append([]byte{byte(index), byte(index >> 8)}, make([]byte, keySize-2)...)
		changes = append(changes, kv.Change{Key: key, Value: make([]byte, 16), CommitTS: 1<<63 + uint64(index)})
	}
	return changes
}

func findTestRangeID(key []byte) kv.RangeID { return 1<<63 + uint64(key[0]) + uint64(key[1]%4)<<8 }

func TestEndRecordWithTheWritesOfManyRangesFitsItsLimit(t *testing.T) {
	for _, keySize := range []int{2, kv.MaxKeySize} {
		writes := lastWrites{}.addChanges(listRangeChanges(keySize, 2*maxLastWriteCount), findTestRangeID)
		recorded := writes.trimForRecord()
		if size := len(encodeJSON(recorded)); len(writes) != maxLastWriteCount || len(recorded) < newestWriteCount || size > maxRecordedWriteSize {
			t.Errorf("keySize=%d: %d of %d writes are recorded in %d bytes", keySize, len(recorded), len(writes), size)
		}
	}
}

func BenchmarkAddChangesOf1024Ranges(b *testing.B) {
	changes := listRangeChanges(24, 10_000)
	var writes lastWrites
	for b.Loop() {
		writes = writes.addChanges(changes, findTestRangeID)
	}
}
