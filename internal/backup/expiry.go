package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

// temporarySuffix ends the name of a file that a killed write has left in a directory.
const temporarySuffix = ".tmp"

// expireObjects deletes everything before the usable base kept. One object that cannot be deleted does not keep the others.
func (c *catalog) expireObjects(ctx context.Context, kept *manifest) (firstErr error) {
	var directories []string
	for _, entry := range slices.Backward(c.bases) {
		if entry.timestamp < kept.Timestamp && entry.directory != "" {
			directories = append(directories, entry.directory)
		}
	}
	if kept.directory != "" { // An adopted single backup is the oldest base.
		directories = append(directories, "")
	}
	for _, directory := range directories {
		if firstErr = cmp.Or(firstErr, c.deleteBase(ctx, directory)); isTransient(firstErr) {
			return firstErr
		}
	}
	return cmp.Or(firstErr, c.expireLog(ctx, kept.Timestamp))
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
	return c.deleteBaseFiles(ctx, directory, names)
}

// deleteBaseFiles deletes those of names that a base has beside its manifest, and then the directory if it is empty.
func (c *catalog) deleteBaseFiles(ctx context.Context, directory string, names []string) error {
	err := c.deleteObjects(ctx, directory, slices.DeleteFunc(names, func(name string) bool {
		return path.Ext(name) != dataSuffix && (directory == "" || path.Ext(name) != temporarySuffix && name != uptimeRecordName)
	})...)
	if err == nil && directory != "" {
		c.deleteEmptyDirectory(ctx, directory)
	}
	return err
}

// deleteEmptyDirectory ignores a failure, because the directory may have entries of another program, and the next expiry tries again.
func (o *Options) deleteEmptyDirectory(ctx context.Context, directory string) {
	_ = o.Store.DeleteObject(ctx, directory)
}

// deleteUnfinishedBases deletes the bases that began before maxTS, and whose manifest both a listing and a read find absent.
func (c *catalog) deleteUnfinishedBases(ctx context.Context, maxTS kv.Timestamp) (firstErr error) {
	for _, entry := range c.bases {
		if entry.timestamp >= maxTS || entry.directory == "" {
			continue
		}
		if firstErr = cmp.Or(firstErr, c.deleteUnfinishedBase(ctx, entry.directory)); isTransient(firstErr) {
			break
		}
	}
	return firstErr
}

func (c *catalog) deleteUnfinishedBase(ctx context.Context, directory string) error {
	if err := c.requireObject(ctx, directory+manifestName); !errors.Is(err, ErrDamaged) {
		return err
	}
	names, err := c.listDirectory(ctx, directory, "")
	if err != nil || slices.Contains(names, manifestName) {
		return err
	}
	return c.deleteBaseFiles(ctx, directory, names)
}

// expireLog deletes the log objects that end before baseTS.
func (c *catalog) expireLog(ctx context.Context, baseTS kv.Timestamp) error {
	hours, firstErr := c.listHours(ctx, "")
	for _, hour := range hours {
		if hour > formatHour(baseTS) || isTransient(firstErr) {
			break
		}
		names, err := c.listDirectory(ctx, logDirectory+hour, "")
		if err == nil {
			err = c.deleteObjects(ctx, logDirectory+hour, slices.DeleteFunc(names, func(name string) bool {
				return name >= fmt.Sprintf("%020d", baseTS) || path.Ext(name) != logSuffix && path.Ext(name) != temporarySuffix
			})...)
		}
		if firstErr = cmp.Or(firstErr, err); err == nil && hour < formatHour(baseTS) {
			c.deleteEmptyDirectory(ctx, logDirectory+hour)
		}
	}
	return firstErr
}
