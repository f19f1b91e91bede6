package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const lockName = "perkv-backup.lock"

// NewDiskFS returns the operating system's file system, for Options.FS.
func NewDiskFS() vfs.FS { return diskFS{vfs.Default} }

type diskFS struct{ vfs.FS }

// Lock creates path exclusively. A network file system may have no file locks, or keep them local to each host.
func (diskFS) Lock(path string) (io.Closer, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// claimDirectory creates directory, requires it to be empty, and excludes other backups until releaseDirectory is
// called. They would overwrite or delete each other's files.
func claimDirectory(fs vfs.FS, directory string) (releaseDirectory func(), err error) {
	if err := fsutil.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	lockPath := fs.PathJoin(directory, lockName)
	lock, err := fs.Lock(lockPath)
	if errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("directory %s is in use by another backup: choose another directory, "+
			"or empty it if that backup was killed (%w)", directory, err)
	} else if err != nil {
		return nil, err
	}
	releaseDirectory = func() { // A restore ignores a leftover lock file.
		_ = lock.Close()
		_ = fs.Remove(lockPath)
	}
	names, err := fs.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return name == lockName || name == "lost+found" })
	if err == nil && len(names) > 0 {
		err = fmt.Errorf("directory %s holds %q: expected an empty or absent directory", directory, names[0])
	}
	if err != nil {
		releaseDirectory()
		return nil, err
	}
	return releaseDirectory, nil
}
