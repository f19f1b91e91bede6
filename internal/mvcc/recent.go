package mvcc

import (
	"cmp"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/internal/kv"
)

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// hashRollback combines a key's hash with the timestamp of a rollback record.
func hashRollback(keyHash uint64, startTS kv.Timestamp) uint64 {
	high, low := bits.Mul64(keyHash^startTS, 0x9e3779b97f4a7c15)
	return high ^ low
}

// recentTable holds, by hash, the highest timestamp of the records that a node has applied since it started.
// Collisions only raise a slot, so the table can prove that a record is absent, never that it is present.
// It knows nothing of the records at or below a range's floor. The length is a power of two.
type recentTable []atomic.Uint64

func (t recentTable) getSlot(hash uint64) *atomic.Uint64 { return &t[hash>>16&uint64(len(t)-1)] }

func (t recentTable) addRecord(hash uint64, timestamp kv.Timestamp) {
	raiseAtomic(t.getSlot(hash), timestamp)
}

// getUpperBound returns a timestamp that no record with hash exceeds, in a range with floor.
func (t recentTable) getUpperBound(hash uint64, floor kv.Timestamp) kv.Timestamp {
	return max(floor, t.getSlot(hash).Load())
}

type atomicNumber[T any] interface {
	Load() T
	CompareAndSwap(previous, next T) bool
}

// raiseAtomic sets number to value if that is higher.
func raiseAtomic[T cmp.Ordered](number atomicNumber[T], value T) {
	for current := number.Load(); current < value && !number.CompareAndSwap(current, value); {
		current = number.Load()
	}
}

// getPowerOfTwo returns the highest power of two that is at most value, limited to [minimum, maximum].
func getPowerOfTwo(value, minimum, maximum int64) int {
	return 1 << (bits.Len64(uint64(min(max(value, minimum), maximum))) - 1)
}
