package engine

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// DataBlockSize is the target size of a data block.
	DataBlockSize = 4 << 10
	// minCacheSizePerProcessor gives each of Pebble's 4 shards for a processor room for several filters of full tables.
	minCacheSizePerProcessor = 64 << 20
	minCacheProcessorCount   = 8
	// reservationUnit bounds the blocks that are evicted under one shard's mutex, for which nearly every read waits.
	reservationUnit = 1 << 20
	// With cgo, blocks leave a mallocSlackDivisor-th of the cache even to an empty shared cache, because the runtime's
	// memory limit counts neither them nor the fragmentation of malloc.
	mallocSlackDivisor = 4
)

// blockCache is Pebble's cache, with reservations that bound its blocks.
//
// Without cgo an entry is three objects on the Go heap, and a million of them take the collector a CPU-second to mark.
// A small block that misses is cheap to read again from the kernel's page cache. Filters, indexes and long values are
// large blocks, so they may still fill the whole cache. See journal/garbage-collector.md.
type blockCache struct {
	*pebble.Cache
	// minSize is the size that the blocks may have whatever their number. With cgo it is the whole cache, because
	// evictions cost more than entries. See journal/long-run.md.
	minSize       int64
	minSharedSize int64
	memTableSize  int64
	getSharedSize func() int64 // See Config.GetSharedCacheSize.
	reservations  []func()     // Each releases one reservationUnit.
}

func newBlockCache(maxSize, memTableSize int64, getSharedSize func() int64) *blockCache {
	c := &blockCache{Cache: pebble.NewCache(maxSize), memTableSize: memTableSize, getSharedSize: getSharedSize}
	if isCacheInGoHeap {
		c.minSize = minCacheSizePerProcessor * int64(max(runtime.GOMAXPROCS(0), minCacheProcessorCount))
	} else {
		c.minSize, c.minSharedSize = maxSize, maxSize/mallocSlackDivisor
	}
	return c
}

// limitBlocks evicts the excess blocks, and reserves the part of the cache that blocks may not use until the next call.
// Until Pebble has two memtables of the full size, which it then reuses, limitBlocks also makes room for the next one.
// Pebble would otherwise evict as many bytes while every write waits.
func (c *blockCache) limitBlocks(metrics *pebble.Metrics) {
	// Pebble keeps an entry for about as many evicted blocks as cached ones, and counts both.
	const sizePerEntry = DataBlockSize / 2
	blockSize := max(c.minSize, metrics.BlockCache.Size+c.minSize-metrics.BlockCache.Count*sizePerEntry)
	allocatedSize := int64(metrics.MemTable.Size + metrics.MemTable.ZombieSize) // Pebble has reserved it.
	var freeSize int64
	if allocatedSize < 2*c.memTableSize {
		freeSize = min(2*allocatedSize, c.memTableSize) // Each memtable is at most twice as large as the previous one.
	}
	reservedSize := max(c.MaxSize()-allocatedSize-blockSize, max(c.getSharedSize(), c.minSharedSize)+freeSize)
	c.setReservedSize(reservedSize)
	c.setReservedSize(reservedSize - freeSize)
}

func (c *blockCache) setReservedSize(size int64) {
	unitCount := int(size / reservationUnit)
	for len(c.reservations) < unitCount {
		c.reservations = append(c.reservations, c.Reserve(reservationUnit))
	}
	for _, release := range c.reservations[unitCount:] {
		release()
	}
	c.reservations = c.reservations[:unitCount]
}
