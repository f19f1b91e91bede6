package engine

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// maxMemTableSize bounds the replay after a crash. See journal/long-run.md.
	maxMemTableSize = 512 << 20
	// maxBaseLevelSize is the largest size of the level below level 0. It must fit into the reserve of a full disk.
	maxBaseLevelSize = 1 << 30
	// MaxMemTableCount is the number of memtables at which writes stall.
	MaxMemTableCount = 6

	// BacklogSublevelCount is the size of level 0 at which new transactions are rejected, long before it stalls the writes of the running ones.
	BacklogSublevelCount = 40
	stallSublevelCount   = 400

	// pebbleStallThreshold is never reached, because writeStall delays writes first.
	pebbleStallThreshold = 1 << 20
)

func getMemTableSize(memoryLimit int64) int64 {
	return min(max(memoryLimit/16, 512<<10), maxMemTableSize)
}

// NewPebbleOptions trades read time for fewer compactions: every replica writes, and only the leader reads.
// journal/wide-workloads.md has the measurements.
func NewPebbleOptions(memoryLimit int64, comparer *pebble.Comparer) *pebble.Options {
	memTableSize := getMemTableSize(memoryLimit)
	maxCompactionCount := min(max(runtime.GOMAXPROCS(0)/2, 2), 8)
	options := &pebble.Options{
		Comparer:                    comparer,
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		DisableWAL:                  true,
		DisableConsistencyCheck:     true,                  // It would reject a repaired table.
		CacheSize:                   memoryLimit / 20 * 19, // Pebble charges the memtables to it.
		MemTableSize:                uint64(memTableSize),
		MemTableStopWritesThreshold: pebbleStallThreshold,
		L0CompactionThreshold:       8, // Compaction starts at half as many sublevels.
		L0StopWritesThreshold:       pebbleStallThreshold,
		LBaseMaxBytes:               min(4*memTableSize, maxBaseLevelSize),
		MaxOpenFiles:                16384,
		FlushDelayDeleteRange:       10 * time.Second, // Returns the space of a destroyed range without further writes.
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      DataBlockSize,
			IndexBlockSize: 256 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			// Pebble supports MinLZ only with columnar blocks.
			Compression: func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
		// A table has one filter block, so larger tables would make a miss in the block cache expensive.
		options.TargetFileSizes[level] = min(max(memTableSize/8, 2<<20)<<level, 32<<20)
	}
	options.Experimental.L0CompactionConcurrency = 6
	options.Experimental.CompactionDebtConcurrency = uint64(2 * options.LBaseMaxBytes)
	options.Experimental.ReadSamplingMultiplier = -1 // Uniform reads would trigger compactions that gain nothing.
	// Garbage collection spreads tombstones over all keys, so compactions by their density would rewrite whole levels.
	// Package mvcc compacts the spans in which it has deleted much.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.FileCacheShards = min(runtime.GOMAXPROCS(0), int(memoryLimit/MinMemoryLimit))
	// Old versions are short, so moving their values to separate blocks would save nothing and cost a block read.
	// A table ends with its column: one that spanned a bulk load in another column would make a compaction rewrite it.
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, []byte{startKey[0] + 1}, nil
	}
	// Without the write-ahead log, an ingestion that is queued as a memtable is not durable when it returns.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.EnableColumnarBlocks = func() bool { return false } // Row blocks are cheaper to write.
	options.EnsureDefaults()
	return options
}
