package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/kv"
)

// expireObjects deletes what no restore at or after cutoffTS needs: everything before the newest usable base at or before it.
func (c *catalog) expireObjects(ctx context.Context, cutoffTS kv.Timestamp) error {
	kept, err := c.findOptionalBase(ctx, cutoffTS)
	if kept == nil {
		return err
	}
	for _, entry := range slices.Backward(c.bases) {
		if entry.timestamp < kept.Timestamp && entry.directory != "" {
			if err := c.deleteBase(ctx, entry.directory); err != nil {
				return err
			}
		}
	}
	if kept.directory != "" { // An adopted single backup is the oldest base.
		if err := c.deleteBase(ctx, ""); err != nil {
			return err
		}
	}
	return c.expireLog(ctx, kept.Timestamp)
}

// deleteBase deletes the manifest first, so that a base never seems whole without its files.
func (c *catalog) deleteBase(ctx context.Context, directory string) error {
	names, err := c.listDirectory(ctx, directory, "")
	if err == nil && slices.Contains(names, manifestName) {
		err = c.deleteObjects(ctx, directory, manifestName)
	}
	if err != nil {
		return err
	}
	if directory == "" {
		return c.deleteObjects(ctx, "", slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, dataSuffix) })...)
	}
	if err := c.deleteObjects(ctx, directory, names...); err != nil {
		return err
	}
	return c.deleteObjects(ctx, "", directory)
}

// deleteUnfinishedBases deletes the bases without a manifest that began before maxTS.
func (c *catalog) deleteUnfinishedBases(ctx context.Context, maxTS kv.Timestamp) error {
	for _, entry := range c.bases {
		if entry.timestamp >= maxTS {
			continue
		}
		// The names of the data files precede that of the manifest.
		names, err := c.listDirectory(ctx, entry.directory, manifestName[:1])
		if err == nil && !slices.Contains(names, manifestName) {
			err = c.deleteBase(ctx, entry.directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expireLog deletes the log objects that end before baseTS.
func (c *catalog) expireLog(ctx context.Context, baseTS kv.Timestamp) error {
	hours, err := c.listHours(ctx, "")
	if err != nil {
		return err
	}
	for _, hour := range hours {
		if hour > formatHour(baseTS) {
			break
		}
		names, err := c.listDirectory(ctx, logDirectory+hour, "")
		if err != nil {
			return err
		}
		expiredCount, _ := slices.BinarySearch(names, fmt.Sprintf("%020d", baseTS))
		if err := c.deleteObjects(ctx, logDirectory+hour, names[:expiredCount]...); err != nil {
			return err
		}
		if expiredCount == len(names) && hour < formatHour(baseTS) {
			if err := c.deleteObjects(ctx, logDirectory, hour); err != nil {
				return err
			}
		}
	}
	return nil
}
