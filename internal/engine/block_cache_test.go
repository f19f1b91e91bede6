package engine

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// readThroughBlockCache reads 64 MiB of values through a cache of that size, and returns the cache.
func readThroughBlockCache(t *testing.T, minSize, sharedSize int64, valueSize int) *blockCache {
	const dataSize, memTableSize = 64 << 20, 1 << 20
	cache := newBlockCache(dataSize, memTableSize, func() int64 { return sharedSize })
	cache.minSize, cache.minSharedSize = minSize, 0
	t.Cleanup(cache.Unref)
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Cache: cache.Cache, DisableWAL: true,
		MemTableSize: memTableSize, DisableAutomaticCompactions: true, L0StopWritesThreshold: pebbleStallThreshold})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	keys, value := make([][]byte, dataSize/valueSize), make([]byte, valueSize)
	for index := range keys {
		keys[index] = binary.BigEndian.AppendUint64(nil, uint64(index))
		if err := db.Set(keys[index], value, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	if err := db.Flush(); err != nil {
		t.Fatal(err)
	}
	for index, key := range keys {
		if index%(len(keys)/64) == 0 {
			cache.limitBlocks(db.Metrics())
		}
		_, closer, err := db.Get(key)
		if err != nil {
			t.Fatal(err)
		}
		_ = closer.Close()
	}
	return cache
}

func TestBlockCacheHoldsFewSmallBlocksButFillsWithLargeOnes(t *testing.T) {
	const minSize = 8 << 20
	const maxEntryCount = 2 * minSize / DataBlockSize * 5 / 4
	if metrics := readThroughBlockCache(t, minSize, 0, DataBlockSize).Metrics(); metrics.Count > maxEntryCount || metrics.Size < minSize/2 {
		t.Errorf("cache has %d entries and %d bytes of small blocks: expected at most %d entries and at least %d bytes",
			metrics.Count, metrics.Size, maxEntryCount, minSize/2)
	}
	if metrics := readThroughBlockCache(t, minSize, 0, 64<<10).Metrics(); metrics.Size < 5*minSize {
		t.Errorf("cache has %d bytes of large blocks: expected at least %d", metrics.Size, 5*minSize)
	}
}

func TestBlockCacheLeavesRoomForTheSharedCache(t *testing.T) {
	const sharedSize, maxSize = 40 << 20, 24 << 20
	if metrics := readThroughBlockCache(t, 8<<20, sharedSize, 64<<10).Metrics(); metrics.Size > maxSize || metrics.Size < maxSize/2 {
		t.Errorf("cache has %d bytes of blocks: expected %d to %d", metrics.Size, maxSize/2, maxSize)
	}
}

func TestFullBlockCacheMakesRoomForAMemTableUntilPebbleHasASpare(t *testing.T) {
	const memTableSize = 16 << 20
	for allocatedSize, expectsRoom := range map[uint64]bool{memTableSize: true, 2 * memTableSize: false} {
		cache, metrics := readThroughBlockCache(t, 64<<20, 0, 64<<10), new(pebble.Metrics)
		cache.memTableSize, metrics.MemTable.Size = memTableSize, allocatedSize
		cache.Reserve(int(allocatedSize))
		cache.limitBlocks(metrics)
		initialSize := cache.Size()
		cache.Reserve(memTableSize)
		if evictedSize := initialSize - cache.Size(); evictedSize < memTableSize/2 != expectsRoom {
			t.Errorf("allocated_size=%d: a memtable evicted %d bytes: expected has_room=%t", allocatedSize, evictedSize, expectsRoom)
		}
	}
}
