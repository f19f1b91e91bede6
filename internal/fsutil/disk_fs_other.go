//go:build !linux

package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// NewDiskFS returns the file system of the operating system.
func NewDiskFS() vfs.FS { return vfs.Default }
