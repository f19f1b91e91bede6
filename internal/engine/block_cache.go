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
)

// blockCache is Pebble's cache with a bound on its number of entries.
//
// Without cgo an entry is three objects on the Go heap, and a million of them take the collector a CPU-second to mark.
// A small block that misses is cheap to read again from the kernel's page cache. Filters, indexes and long values are
// large blocks, so they may still fill the whole cache. See journal/garbage-collector.md.
type blockCache struct {
	*pebble.Cache
	minSize            int64 // Of the blocks, whatever their number.
	memTableSize       int64
	releaseReservation func()
}

func newBlockCache(maxSize, memTableSize int64) *blockCache {
	minSize := minCacheSizePerProcessor * int64(max(runtime.GOMAXPROCS(0), minCacheProcessorCount))
	return &blockCache{pebble.NewCache(maxSize), minSize, memTableSize, func() {}}
}

// limitEntryCount evicts the excess blocks, and reserves the part of the cache that blocks may not use until the next
// call. It leaves room for a new memtable, for which Pebble would otherwise evict blocks while every write waits.
func (c *blockCache) limitEntryCount(metrics *pebble.Metrics) {
	// Pebble keeps an entry for about as many evicted blocks as cached ones, and counts both.
	const sizePerEntry = DataBlockSize / 2
	blockSize := max(c.minSize, metrics.BlockCache.Size+c.minSize-metrics.BlockCache.Count*sizePerEntry)
	// Pebble has reserved the memtables itself.
	excessSize := c.MaxSize() - int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize) - blockSize
	c.releaseReservation()
	c.releaseReservation = c.Reserve(int(max(excessSize-c.memTableSize, 0)))
	if excessSize > 0 {
		c.Reserve(int(min(excessSize, c.memTableSize)))()
	}
}
