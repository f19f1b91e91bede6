package engine

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// skiplistNodeSize is the mean size of a memtable's node, without its key and value.
	skiplistNodeSize = 40
	// A memtable is nearly full at a random percentage in this interval. Replicas apply the same bytes, so a fixed one
	// would make them flush together. The rest of the memtable takes the writes until the checkpoint has begun its flush.
	minFullPercent, maxFullPercent = 80, 92
)

// memTableFill estimates how full the mutable memtable is. Pebble reports only the capacity.
type memTableFill struct {
	memTableSize  int64
	remainingSize atomic.Int64 // The memtable is nearly full at 0.
}

// resetSize follows the replacement of the mutable memtable.
func (f *memTableFill) resetSize() {
	f.remainingSize.Store(f.memTableSize * (minFullPercent + rand.Int64N(maxFullPercent-minFullPercent)) / 100)
}

func (f *memTableFill) addBatch(batch *pebble.Batch) {
	f.remainingSize.Add(-int64(batch.Len()) - skiplistNodeSize*int64(batch.Count()))
}

// IsMemTableNearlyFull reports whether Pebble will soon flush by itself. A checkpoint at that time causes no additional
// flush. Each flush adds a sublevel, whatever its size, and the number of sublevels decides when the base level is rewritten.
func (d *DB) IsMemTableNearlyFull() bool { return d.health.fill.remainingSize.Load() <= 0 }
