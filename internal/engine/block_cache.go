package engine

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// DataBlockSize is the target size of a data block.
	DataBlockSize = 4 << 10
	// baseCacheSizePerProcessor gives each of Pebble's 4 shards for a processor room for a few filters of full tables.
	baseCacheSizePerProcessor = 16 << 20
	minCacheProcessorCount    = 8
	// Filters and indexes take about one indexSizeDivisor-th of the tables. Up to maxIndexSize of that room is added to the
	// base size, although small blocks may take it.
	indexSizeDivisor, maxIndexSize = 32, 512 << 20
	// Tables that fit into residentSizeFactor times the base size get that much, because nearly every read then hits.
	residentSizeFactor = 4
	// maxLimitDuration keeps the metrics current. Under overload each reservation waits for the readers of every shard.
	maxLimitDuration = 100 * time.Millisecond
	// reservationUnit bounds the blocks that are evicted under one shard's mutex, for which nearly every read waits.
	reservationUnit = 1 << 20
	// Blocks leave one slackDivisor-th of the cache even to an empty shared cache, for the allocator's fragmentation.
	slackDivisor = 4
)

// blockCache is Pebble's cache, with reservations that bound the number of its blocks.
//
// An entry is three objects on the Go heap, and a million of them take the collector a CPU-second to mark, during which
// every request is slow. A small block that misses is cheap to read again from the kernel's page cache. Filters, indexes
// and long values are large blocks, so they may take more of the cache. See journal/aged-latency.md.
type blockCache struct {
	*pebble.Cache
	baseSize      int64        // The size that the blocks of an empty engine may have whatever their number.
	getSharedSize func() int64 // See Config.GetSharedCacheSize.
	reservations  []func()     // Each releases one reservationUnit.
}

func newBlockCache(maxSize int64, getSharedSize func() int64) *blockCache {
	baseSize := baseCacheSizePerProcessor * int64(max(runtime.GOMAXPROCS(0), minCacheProcessorCount))
	return &blockCache{Cache: pebble.NewCache(maxSize), baseSize: baseSize, getSharedSize: getSharedSize}
}

// limitBlocks evicts the excess blocks, and reserves the part of the cache that blocks may not use until the next call.
// A memtable that Pebble allocates meanwhile takes its room from the blocks, so that call must follow soon.
func (c *blockCache) limitBlocks(metrics *pebble.Metrics) {
	// Pebble keeps an entry for about as many evicted blocks as cached ones, and counts both.
	const sizePerEntry = DataBlockSize / 2
	minSize := c.baseSize + int64(min(metrics.Table.Local.LiveSize/indexSizeDivisor, maxIndexSize))
	if int64(metrics.Table.Local.LiveSize) < residentSizeFactor*c.baseSize {
		minSize = residentSizeFactor * c.baseSize
	}
	blockSize := minSize + max(metrics.BlockCache.Size-metrics.BlockCache.Count*sizePerEntry, 0)
	allocatedSize := int64(metrics.MemTable.Size + metrics.MemTable.ZombieSize) // Pebble has reserved it.
	unitCount := int(max(c.MaxSize()-allocatedSize-blockSize, c.getSharedSize(), c.MaxSize()/slackDivisor) / reservationUnit)
	for startTime := time.Now(); len(c.reservations) != unitCount && time.Since(startTime) < maxLimitDuration; {
		if count := len(c.reservations); count < unitCount {
			c.reservations = append(c.reservations, c.Reserve(reservationUnit))
		} else {
			c.reservations[count-1]()
			c.reservations = c.reservations[:count-1]
		}
	}
}
