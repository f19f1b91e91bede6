package engine

import (
	"errors"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/fsutil"
)

// StagingName is the subdirectory for tables that wait for their ingestion. A restart discards it.
const StagingName = "staging"

// deleteLeftovers deletes the files that a failed engine has left, whose space the next pebble.Open may need. Pebble
// deletes them too, but only after it has written a manifest.
func (c *Config) deleteLeftovers() error {
	live, err := ListLiveTables(*c)
	if err != nil {
		return err
	}
	database, err := pebble.Peek(c.Directory, c.FS)
	if err != nil {
		return err
	}
	manifestName := c.FS.PathBase(database.ManifestFilename)
	info, statError := c.FS.Stat(database.ManifestFilename)
	extent, extentError := readManifestExtent(c.FS, c.Directory)
	names, listError := c.FS.List(c.Directory)
	if err := errors.Join(statError, extentError, listError, fsutil.SyncDirectory(c.FS, c.Directory)); err != nil {
		return err
	}
	// A power loss can undo an unsynced record, and so need the tables that the record drops.
	isSynced := extent.nameHash == xxhash.Sum64String(manifestName) && extent.size == uint64(info.Size())
	isListed := map[string]bool{}
	for _, table := range live.Tables {
		isListed[GetTableName(&table)] = true
	}
	for _, name := range names {
		if name == StagingName || strings.HasSuffix(name, ".dbtmp") || strings.HasPrefix(name, "MANIFEST-") && name != manifestName ||
			isSynced && IsTableFile(name) && !isListed[name] {
			err = errors.Join(err, c.FS.RemoveAll(c.FS.PathJoin(c.Directory, name)))
		}
	}
	return err
}
