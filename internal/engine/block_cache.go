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
)

// blockCache is Pebble's cache with a bound on its number of entries.
//
// Without cgo an entry is three objects on the Go heap, and a million of them take the collector a CPU-second to mark.
// A small block that misses is cheap to read again from the kernel's page cache. Filters, indexes and long values are
// large blocks, so they may still fill the whole cache. See journal/garbage-collector.md.
type blockCache struct {
	*pebble.Cache
	minSize       int64 // Of the blocks, whatever their number.
	memTableSize  int64
	getSharedSize func() int64 // See Config.GetSharedCacheSize.
	reservations  []func()     // Each releases one reservationUnit.
}

func newBlockCache(maxSize, memTableSize int64, getSharedSize func() int64) *blockCache {
	minSize := minCacheSizePerProcessor * int64(max(runtime.GOMAXPROCS(0), minCacheProcessorCount))
	return &blockCache{Cache: pebble.NewCache(maxSize), minSize: minSize, memTableSize: memTableSize, getSharedSize: getSharedSize}
}

// limitEntryCount evicts the excess blocks, and reserves the part of the cache that blocks may not use until the next
// call. It leaves room for a new memtable, for which Pebble would otherwise evict blocks while every write waits.
func (c *blockCache) limitEntryCount(metrics *pebble.Metrics) {
	// Pebble keeps an entry for about as many evicted blocks as cached ones, and counts both.
	const sizePerEntry = DataBlockSize / 2
	blockSize := max(c.minSize, metrics.BlockCache.Size+c.minSize-metrics.BlockCache.Count*sizePerEntry)
	// Pebble has reserved the memtables itself.
	excessSize := c.MaxSize() - int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize) - blockSize
	sharedSize := c.getSharedSize()
	c.setReservedSize(max(excessSize, sharedSize))
	c.setReservedSize(max(excessSize-c.memTableSize, sharedSize))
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
