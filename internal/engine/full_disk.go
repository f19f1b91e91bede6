package engine

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction frees its inputs only after it has written all outputs. Deletes therefore free a full disk only if each
// compaction fits into its reserve.
const (
	defaultReserveSize = 1 << 30
	// The compaction of one table rewrites about ten of the next level, and that of level 0 up to the whole base level.
	reserveTableCount, reserveBaseLevelCount = 32, 4
	minTableSize                             = 32 << 10
	// reservePartCount parts of a manual compaction fill the reserve.
	reservePartCount = 8
)

// GetMemTableSize keeps all memtables within 3/8 of a reserve below the default. Their flush then fits into the
// ballast, even if another program has taken the reserve.
func (c *Config) GetMemTableSize() int64 {
	if c.ReserveSize == 0 || c.ReserveSize >= defaultReserveSize {
		return getMemTableSize(c.MemoryLimit)
	}
	return getMemTableSize(min(c.MemoryLimit, c.ReserveSize))
}

// limitCompactions runs one compaction at a time on a full disk, and scales the memtables and tables to a reserve below
// the default.
func (c *Config) limitCompactions(options *pebble.Options) {
	getConcurrencyRange := options.CompactionConcurrencyRange
	options.CompactionConcurrencyRange = func() (int, int) {
		if c.IsDiskFull() {
			return 1, 1
		}
		return getConcurrencyRange()
	}
	if c.ReserveSize >= defaultReserveSize {
		return
	}
	options.MemTableSize = uint64(c.GetMemTableSize())
	for level, size := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(size, max(c.GetMaxTableSize(), minTableSize))
	}
	options.MaxManifestFileSize = max(c.GetMaxTableSize(), minTableSize)
	options.FlushSplitBytes = 2 * options.TargetFileSizes[0]
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, max(c.ReserveSize/reserveBaseLevelCount, minTableSize))
	// Pebble does not limit the size of level 0, and tables of ascending keys add no sublevel. Once tombstones overlap them,
	// they can only be compacted together.
	tableCount := max(c.ReserveSize/options.TargetFileSizes[0], reserveTableCount) / reserveBaseLevelCount
	options.L0CompactionFileThreshold = min(options.L0CompactionFileThreshold, int(tableCount))
}

// GetMaxTableSize returns the size up to which the compaction of a table fits into the reserve.
func (c *Config) GetMaxTableSize() int64 { return c.ReserveSize / reserveTableCount }

// ListCompactionBounds returns the ascending bounds of the parts in which to compact [lower, upper]. There is one part
// unless the disk is full.
func (d *DB) ListCompactionBounds(lower, upper []byte) ([][]byte, error) {
	bounds := [][]byte{lower}
	if !d.config.IsDiskFull() {
		return append(bounds, upper), nil
	}
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var size int64
	for _, table := range tables {
		if key := table.Smallest.UserKey; size >= d.config.ReserveSize/reservePartCount && bytes.Compare(key, bounds[len(bounds)-1]) > 0 {
			bounds, size = append(bounds, key), 0
		}
		size += int64(table.Size)
	}
	return append(bounds, upper), ClassifyError(err)
}
