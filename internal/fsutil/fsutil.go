// Package fsutil makes directory operations on a vfs.FS durable.
package fsutil

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Categories of files whose writes matter less than others when the disk is full.
const (
	// OptionalCategory is for a file without which the node continues unchanged.
	OptionalCategory vfs.DiskWriteCategory = "optional"
	// CompactionCategory and FlushCategory are Pebble's names.
	CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	FlushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %q: %w", path, err)
	}
	return nil
}

// CreateDirectory creates path and its missing ancestors durably. It syncs the ancestors of an existing directory too,
// because an earlier process may have exited between the creation and the sync.
func CreateDirectory(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o750); err != nil {
		return fmt.Errorf("create directory %q: %w", path, err)
	}
	for parent := fs.PathDir(path); parent != path; path, parent = parent, fs.PathDir(parent) {
		err := SyncDirectory(fs, parent)
		if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil // The ancestor is inaccessible or read-only, so this process created nothing in it.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsOutOfSpace reports whether err was caused by a full disk or an exhausted quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
