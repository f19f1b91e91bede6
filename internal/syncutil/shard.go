package syncutil

import (
	"sync"
	"sync/atomic"
)

// ShardCount bounds the results of GetShardIndex.
const ShardCount = 32

// CacheLinePadding keeps the fields before and after it out of one cache line.
type CacheLinePadding [64]byte

var (
	lastShardIndex atomic.Uint32
	// shardIndexes has one index for each processor, because a sync.Pool returns the value that the processor put last.
	shardIndexes = sync.Pool{New: func() any { return uint8(lastShardIndex.Add(1) % ShardCount) }}
)

// GetShardIndex returns an index that usually depends only on the caller's processor, so that the shard stays in that processor's
// cache. Several processors can have the same index, so a shard still needs synchronization.
func GetShardIndex() int {
	index := shardIndexes.Get()
	shardIndexes.Put(index)
	return int(index.(uint8))
}
