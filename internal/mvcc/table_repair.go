package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
)

// A repair replaces a damaged table by one with its readable records, so that reads and compactions succeed again.
// Pebble's Excise cannot be used: it drops the rest of a table if the block after the excised span is damaged.
//
// The repair directory has a lossRecord for each repaired table, which is durable before the table is replaced. Its
// name is that of the table with one of these suffixes, in this order.
const (
	pendingSuffix     = ".pending"     // OpenEngine has yet to quarantine the ranges that lost records.
	quarantinedSuffix = ".quarantined" // Until ReleaseQuarantine.
	repairedSuffix    = ".repaired"    // It only explains why the table's size differs from the manifest.

	originalSuffix = ".original" // Of the damaged file, which is kept until ReleaseQuarantine.
	blocksSuffix   = ".blocks"   // Of its damaged data blocks, which a full disk keeps instead.
)

// lossRecord describes what a repaired table lacks.
type lossRecord struct {
	// safePoint and outcomeSafePoint replace the engine's records of them, if those are in spans.
	safePoint, outcomeSafePoint kv.Timestamp
	spans                       []lostSpan
}

// outcomeSafePointTag precedes an outcomeSafePoint other than 0, at the position of an earlier release's safePoint.
const outcomeSafePointTag = maxTimestamp

func (r *lossRecord) hasOverlap(lower, upper []byte) bool {
	return slices.ContainsFunc(r.spans, func(span lostSpan) bool { return span.hasOverlap(lower, upper) })
}

func (r *lossRecord) encode() []byte {
	var content []byte
	if r.outcomeSafePoint != 0 {
		content = appendUint64s(content, outcomeSafePointTag, r.outcomeSafePoint)
	}
	content = appendUint64s(content, r.safePoint)
	for _, span := range r.spans {
		content = appendBytes(appendBytes(content, span.lower), span.upper)
	}
	return append(appendUint64s(nil, xxhash.Sum64(content)), content...)
}

// readLossRecord returns an empty record if path is absent.
func readLossRecord(fs vfs.FS, path string) (record lossRecord, err error) {
	content, err := fsutil.ReadOptionalFile(fs, path)
	if content == nil || err != nil {
		return record, err
	}
	d := decoder{data: content}
	if checksum := d.readUint64(); d.isMalformed || checksum != xxhash.Sum64(d.data) {
		return record, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, path)
	}
	record.safePoint = d.readUint64()
	if record.safePoint == outcomeSafePointTag {
		record.outcomeSafePoint, record.safePoint = d.readUint64(), d.readUint64()
	}
	for len(d.data) > 0 {
		record.spans = append(record.spans, lostSpan{d.readBytes(), d.readBytes()})
	}
	return record, d.getError(path)
}

// readTable returns the content of the table name, with zeros for its bad sectors, or nil if it is absent.
func (c *Config) readTable(name string) ([]byte, error) {
	file, err := c.FS.Open(c.FS.PathJoin(c.Directory, name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	_, err = fsutil.ReadAroundBadSectors(file, content)
	return content, err
}

func (c *Config) getRepairPath(name string) string { return c.FS.PathJoin(c.Directory, "repair", name) }

// listRepairedTables returns the names of the tables that have a file with suffix in the repair directory.
func (c *Config) listRepairedTables(suffix string) (tableNames []string, err error) {
	names, err := c.FS.List(c.getRepairPath(""))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if tableName, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix {
			tableNames = append(tableNames, tableName)
		}
	}
	return tableNames, err
}

// renameFile durably renames oldPath.
func (c *Config) renameFile(oldPath, newPath string) error {
	if err := c.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return fsutil.SyncDirectory(c.FS, c.FS.PathDir(newPath))
}

// replaceFile atomically and durably replaces path.
func (c *Config) replaceFile(path string, content []byte) error {
	temporaryPath := c.FS.PathJoin(c.FS.PathDir(path), "repair.tmp")
	if err := writeTableFile(c.FS, temporaryPath, content); err != nil {
		return err
	}
	return c.renameFile(temporaryPath, path)
}

// checkTableSize returns a *engine.TableError if table has another size than in the manifest and was not repaired. It
// replaces Pebble's consistency check.
func (c *Config) checkTableSize(table *pebble.SSTableInfo) error {
	name := engine.GetTableName(table)
	path := c.FS.PathJoin(c.Directory, name)
	info, err := c.FS.Stat(path)
	if err != nil || uint64(info.Size()) == table.Size {
		return err
	}
	for _, suffix := range []string{pendingSuffix, quarantinedSuffix, repairedSuffix} {
		if _, err := c.FS.Stat(c.getRepairPath(name + suffix)); !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return &engine.TableError{Path: path, Cause: fmt.Errorf("size=%d: expected %d", info.Size(), table.Size)}
}

// checkTables compares the tables with the manifest. It precedes pebble.Open, which deletes the tables that the
// manifest does not list.
func (c *Config) checkTables() error {
	live, err := engine.ListLiveTables(c.Config)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil
	}
	for _, table := range live.Tables {
		if err == nil {
			err = c.checkTableSize(&table)
		}
	}
	return err
}

// RepairTables repairs the tables of a closed engine that has failed with cause, an ErrCorrupt. OpenEngine then
// quarantines the ranges that lost records. safePoint is at least every safe point that the engine has had.
// outcomeSafePoint is at least every commit timestamp whose outcome it has lost, or 0 if the cluster keeps no outcomes.
//
// It returns ErrCorrupt, and changes nothing, if the manifest is damaged or a table is missing: the operator may still
// have that file. It returns another error if every table is intact, because a record that passes its checksum and
// cannot be decoded is probably the same on every replica.
func RepairTables(config Config, cause error, safePoint, outcomeSafePoint kv.Timestamp) error {
	config.setDefaults()
	live, err := engine.ListLiveTables(config.Config)
	if err != nil {
		return fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	salvager := &tableSalvager{options: live.Options, format: live.Format}
	reported, hasReport := errors.AsType[*engine.TableError](cause)
	repairedCount := 0
	for _, table := range live.Tables {
		name := engine.GetTableName(&table)
		if hasReport && config.FS.PathBase(reported.Path) != name && config.checkTableSize(&table) == nil {
			continue
		}
		salvager.bounds = lostSpan{table.Smallest.UserKey, table.Largest.UserKey}
		if !table.Largest.IsExclusiveSentinel() {
			salvager.bounds.upper = getNextEngineKey(table.Largest.UserKey)
		}
		if salvager.content, err = config.readTable(name); err != nil {
			return err
		}
		salvaged, lostSpans, err := salvager.salvageTable()
		if err == nil && salvaged != nil {
			repairedCount++
			err = config.replaceTable(name, salvaged, salvager.unsalvaged, lossRecord{safePoint, outcomeSafePoint, lostSpans})
		}
		if err != nil {
			return fmt.Errorf("repair table %s in %s: %w", name, config.Directory, err)
		}
	}
	if repairedCount == 0 {
		return fmt.Errorf("no damaged block in %s explains this error, so every file is kept: %v", config.Directory, cause)
	}
	return nil
}

// replaceTable replaces the damaged table name by salvaged. It deletes no data: unsalvaged holds the rest of its records.
func (c *Config) replaceTable(name string, salvaged, unsalvaged []byte, loss lossRecord) error {
	if err := fsutil.CreateDirectory(c.FS, c.getRepairPath("")); err != nil {
		return err
	}
	path, recordPath := c.FS.PathJoin(c.Directory, name), c.getRepairPath(name+pendingSuffix)
	earlier, err := readLossRecord(c.FS, recordPath)
	if err != nil {
		return err
	}
	loss.spans = append(loss.spans, earlier.spans...)
	originalPath, err := c.keepDamagedData(name, unsalvaged)
	if err != nil {
		return err
	}
	if err := c.replaceFile(recordPath, loss.encode()); err != nil {
		return err
	}
	c.Logger.Error("replacing a corrupt table by its readable blocks", "path", path, "original_path", originalPath,
		"lost_span_count", len(loss.spans))
	return c.replaceFile(path, salvaged)
}

// keepDamagedData gives the table name a second name, and returns that path. A full disk keeps only unsalvaged, so that the
// repair takes no lasting space: the other blocks have passed their checksums, and their copy is durable before it replaces them.
func (c *Config) keepDamagedData(name string, unsalvaged []byte) (string, error) {
	path := c.FS.PathJoin(c.Directory, name)
	info, err := c.FS.Stat(path)
	if err == nil && int64(len(unsalvaged)) < info.Size() && c.IsDiskFull() {
		blocksPath := c.getRepairPath(name + blocksSuffix)
		earlier, err := fsutil.ReadOptionalFile(c.FS, blocksPath)
		if err != nil || bytes.Contains(earlier, unsalvaged) { // A repair that found no space is repeated.
			return blocksPath, err
		}
		return blocksPath, c.replaceFile(blocksPath, append(earlier, unsalvaged...))
	}
	originalPath := c.getRepairPath(name + originalSuffix)
	if err = vfs.LinkOrCopy(c.FS, path, originalPath); errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrExist) {
		err = nil
	}
	return originalPath, err
}
