package engine

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// LiveTables is the content of a manifest, with what is needed to read and write its tables.
type LiveTables struct {
	Tables  []pebble.SSTableInfo
	Options *pebble.Options
	Format  sstable.TableFormat
}

// ListLiveTables reads the manifest of a closed database. It changes no file.
func ListLiveTables(config Config) (LiveTables, error) {
	if err := checkManifest(config.FS, config.Directory); err != nil {
		return LiveTables{}, err
	}
	if _, err := config.FS.Stat(config.Directory); errors.Is(err, os.ErrNotExist) {
		return LiveTables{}, classifyOpenError(pebble.ErrDBDoesNotExist)
	}
	config.OnFailure = nil
	options := NewPebbleOptions(MinMemoryLimit, config.Comparer)
	newHealthMonitor(context.Background(), config).attachOptions(options, config.FS)
	options.ReadOnly, options.DisableTableStats = true, true
	options.Experimental.CompactionScheduler = newCompactionScheduler()
	db, err := pebble.Open(config.Directory, options)
	if err != nil {
		return LiveTables{}, classifyOpenError(err)
	}
	levels, err := db.SSTables()
	if err != nil {
		err = classifyOpenError(err)
	}
	return LiveTables{slices.Concat(levels...), options, db.TableFormat()}, errors.Join(err, db.Close())
}

// GetTableName returns the name of the file of table.
func GetTableName(table *pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }
