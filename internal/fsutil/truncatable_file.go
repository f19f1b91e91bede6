package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// TruncatableFile is a file whose blocks can be freed. vfs.File lacks Truncate, so a wrapper of a file must forward it: a data
// directory has no ballast on a file system whose files do not implement it.
type TruncatableFile interface {
	vfs.File
	Truncate(size int64) error
}
