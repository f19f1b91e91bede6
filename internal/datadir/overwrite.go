package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const (
	sparePrefix    = "spare-"    // Of the previous version of a file, which OverwriteFile reuses.
	previousPrefix = "previous-" // Of that version while it is being replaced.
)

// GetSpareCapacity returns the size of the content that OverwriteFile can write to name without new disk space.
func (d *Directory) GetSpareCapacity(name string) int { return d.getContentSize(sparePrefix + name) }

// GetOverwriteCapacity is GetSpareCapacity for any number of writes, which alternate between two files. It can be 0 during a write.
func (d *Directory) GetOverwriteCapacity(name string) int {
	return min(d.getContentSize(name), d.GetSpareCapacity(name))
}

func (d *Directory) getContentSize(name string) int {
	info, err := d.fs.Stat(d.GetNodePath(name))
	if err != nil {
		return 0
	}
	return max(int(info.Size())-fileHeaderSize, 0)
}

// OverwriteFile is WriteFile for a file that must be replaced on a full disk. It writes into the blocks of the previous
// version, and exchanges the two. It cannot shrink a file, so content has at least GetSpareCapacity bytes.
func (d *Directory) OverwriteFile(name string, content []byte) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	data, err := d.encodeFile(name, content)
	if err != nil {
		return err
	}
	path, sparePath := d.GetNodePath(name), d.GetNodePath(sparePrefix+name)
	file, err := d.fs.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err == nil {
		if _, err = file.WriteAt(data, 0); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		err = d.exchangeFiles(path, sparePath, d.GetNodePath(previousPrefix+name))
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	return nil
}

// exchangeFiles atomically and durably renames sparePath to path. The replaced file becomes sparePath, unless it is
// absent or the file system has no hard links.
func (d *Directory) exchangeFiles(path, sparePath, previousPath string) error {
	_ = d.fs.Remove(previousPath) // A crash may have left it. If it remains, Link fails.
	isLinked := d.fs.Link(path, previousPath) == nil
	if err := d.fs.Rename(sparePath, path); err != nil {
		return err
	}
	if err := fsutil.SyncDirectory(d.fs, d.fs.PathDir(path)); err != nil || !isLinked {
		return err
	}
	return d.fs.Rename(previousPath, sparePath)
}
