package engine

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/retry"
)

// Pebble compacts level 0 by the number of tables at one key. With roughly ascending keys, each table overlaps only its
// predecessor. Such a chain adds a sublevel with each flush, up to the backlog limit, and Pebble never compacts it.

const chainCheckInterval = time.Second

// compactTableChains runs until the engine closes.
func (d *DB) compactTableChains() {
	for retry.Sleep(d.lifetime, chainCheckInterval) == nil && d.health.getFailure() == nil {
		if level := &d.health.metrics.Load().Levels[0]; level.Sublevels < BacklogSublevelCount/2 || level.FillFactor >= 1 {
			continue
		}
		levels, err := d.SSTables()
		if err != nil {
			continue
		}
		// The compaction takes the whole chain from level 0, and from each lower level only the table at this key.
		if key := findLongestChain(levels[0], d.Options.Comparer.Compare); key != nil {
			_ = d.Compact(d.lifetime, key, append(slices.Clip(key), 0), false) // handleBackgroundError receives a failure.
		}
	}
}

// findLongestChain returns the first key of the largest set of transitively overlapping tables, or nil.
func findLongestChain(tables []pebble.SSTableInfo, compare pebble.Compare) (key []byte) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var chainStart, chainEnd []byte
	tableCount, maxTableCount := 0, 0
	for _, table := range tables {
		smallest, largest := table.Smallest.UserKey, table.Largest.UserKey
		if tableCount == 0 || compare(smallest, chainEnd) > 0 {
			tableCount, chainStart, chainEnd = 0, smallest, largest
		} else if compare(largest, chainEnd) > 0 {
			chainEnd = largest
		}
		if tableCount++; tableCount > maxTableCount {
			maxTableCount, key = tableCount, chainStart
		}
	}
	return key
}
