package engine

import (
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// readThroughBlockCache reads 64 MiB of values through a cache of that size, and returns the cache.
func readThroughBlockCache(t *testing.T, baseSize, sharedSize int64, valueSize int) *blockCache {
	const dataSize, memTableSize = 64 << 20, 1 << 20
	cache := newBlockCache(dataSize, func() int64 { return sharedSize })
	cache.baseSize = baseSize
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
			metrics := db.Metrics()
			metrics.Table.Local.LiveSize = uint64(residentSizeFactor * baseSize)
			synctest.Test(t, func(*testing.T) { cache.limitBlocks(metrics) }) // Virtual time never reaches maxLimitDuration.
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
	const baseSize = 8 << 20
	const maxEntryCount = 2 * baseSize / DataBlockSize * 5 / 4
	if metrics := readThroughBlockCache(t, baseSize, 0, DataBlockSize).Metrics(); metrics.Count > maxEntryCount || metrics.Size < baseSize/2 {
		t.Errorf("cache has %d entries and %d bytes of small blocks: expected at most %d entries and at least %d bytes",
			metrics.Count, metrics.Size, maxEntryCount, baseSize/2)
	}
	if metrics := readThroughBlockCache(t, baseSize, 0, 64<<10).Metrics(); metrics.Size < 5*baseSize {
		t.Errorf("cache has %d bytes of large blocks: expected at least %d", metrics.Size, 5*baseSize)
	}
}

func TestBlockCacheGrowsWithTheIndexesOfTheTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Virtual time never reaches maxLimitDuration.
		const maxSize, baseSize = 1 << 30, 128 << 20
		cache, metrics := newBlockCache(maxSize, func() int64 { return 0 }), new(pebble.Metrics)
		defer cache.Unref()
		cache.baseSize = baseSize
		for tableSize, expectedSize := range map[uint64]int{1 << 20: 4 * baseSize, 4 << 30: baseSize + 128<<20, 100 << 30: baseSize + maxIndexSize} {
			metrics.Table.Local.LiveSize = tableSize
			cache.limitBlocks(metrics)
			if size := maxSize - len(cache.reservations)*reservationUnit; size != expectedSize {
				t.Errorf("table_size=%d: blocks may take %d bytes: expected %d", tableSize, size, expectedSize)
			}
		}
	})
}

func TestSlowReservationsAreLeftToTheNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reservationCount = 100
		cache := newBlockCache(reservationUnit, func() int64 { return 0 })
		defer cache.Unref()
		cache.reservations = slices.Repeat([]func(){func() { time.Sleep(maxLimitDuration / 10) }}, reservationCount)
		if cache.limitBlocks(new(pebble.Metrics)); len(cache.reservations) != reservationCount-10 {
			t.Errorf("reservation_count=%d: expected %d", len(cache.reservations), reservationCount-10)
		}
	})
}

func TestManyTableReadsRequestASampleOfTheMetrics(t *testing.T) {
	health := newHealthMonitor(t.Context(), newTestConfig())
	for index, expectsRequest := range []bool{false, false, true, false, true} {
		health.countTableRead(readSizePerSample/5*2 + 2)
		if hasRequest := len(health.metricsChanged) > 0; hasRequest != expectsRequest {
			t.Fatalf("read_index=%d: has_request=%t: expected %t", index, hasRequest, expectsRequest)
		} else if hasRequest {
			<-health.metricsChanged
		}
	}
}

func TestBlockCacheLeavesRoomForTheSharedCache(t *testing.T) {
	const sharedSize, maxSize = 40 << 20, 24 << 20
	if metrics := readThroughBlockCache(t, 8<<20, sharedSize, 64<<10).Metrics(); metrics.Size > maxSize || metrics.Size < maxSize/2 {
		t.Errorf("cache has %d bytes of blocks: expected %d to %d", metrics.Size, maxSize/2, maxSize)
	}
}
