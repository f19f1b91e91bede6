package engine

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// MinMemoryLimit is the lowest Config.MemoryLimit.
const MinMemoryLimit = 8 << 20

// Config configures a DB.
type Config struct {
	FS          vfs.FS
	Directory   string
	Comparer    *pebble.Comparer // The first byte of a key is its column. No table spans two columns.
	MemoryLimit int64            // At least MinMemoryLimit. The memtables and the caches take 19/20 of it.
	Logger      *slog.Logger
	// BlockPropertyCollectors summarize the keys of each new table and of its blocks.
	BlockPropertyCollectors []func() pebble.BlockPropertyCollector
	// GetSharedCacheSize, if not nil, returns the size of the caller's own cache, by which the block cache shrinks.
	GetSharedCacheSize func() int64
	// OnFlushEnd, if not nil, is called under Pebble's mutex.
	OnFlushEnd func(pebble.FlushInfo)
	// OnFailure is called once, when the engine cannot continue. It must not block or call the engine.
	// The engine never exits the process.
	OnFailure func(error)
	// IsBusy reports whether requests wait for the CPUs. Background work is paced then, and while writes are applied.
	// If IsBusy is nil, flushes and compactions are never paced.
	IsBusy func() bool
	// GetWorkTime returns the duration of the background work since startTime, for pacing. Nil selects time.Since.
	GetWorkTime func(startTime time.Time) time.Duration
	// WasOverloaded, if not nil, reports a present or recent overload. Compactions pause less then,
	// and reads warm the version cache themselves.
	WasOverloaded func() bool
	// IsDiskFull, if not nil, reports that garbage must be collected and compacted whatever that costs.
	IsDiskFull func() bool
	// ReserveSize is the space that a full disk still has for compactions. 0 selects defaultReserveSize.
	ReserveSize int64
	// MaxOpenTableCount bounds the file descriptors of the tables that no read or compaction uses. 0 selects a default.
	MaxOpenTableCount int
	// AdjustOptions, if not nil, changes Pebble's options before Open. Benchmarks compare and scale trees with it.
	AdjustOptions func(*pebble.Options)
}

// SetDefaults fills the optional fields that every user of c reads.
func (c *Config) SetDefaults() {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	c.ReserveSize = cmp.Or(c.ReserveSize, defaultReserveSize)
	if c.GetSharedCacheSize == nil {
		c.GetSharedCacheSize = func() int64 { return 0 }
	}
	if c.GetWorkTime == nil {
		c.GetWorkTime = time.Since
	}
	if c.WasOverloaded == nil {
		c.WasOverloaded = func() bool { return false }
	}
	if c.IsDiskFull == nil {
		c.IsDiskFull = func() bool { return false }
	}
}
