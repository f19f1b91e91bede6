package backup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const lockName = "perkv-backup.lock"

// claimDirectory creates directory, requires it to be empty, and excludes other backups until releaseDirectory is
// called. They would overwrite or delete each other's files. A file system without locks gets no such protection.
func claimDirectory(fs vfs.FS, directory string) (releaseDirectory func(), err error) {
	if err := fsutil.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	lockPath := fs.PathJoin(directory, lockName)
	lock, err := fs.Lock(lockPath)
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return nil, err
	} else if err != nil && !errors.Is(err, syscall.ENOLCK) && !errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("directory %s is in use by another backup (%w): choose another directory", directory, err)
	}
	releaseDirectory = func() { // A leftover lock file has no effect.
		_ = fs.Remove(lockPath)
		if lock != nil {
			_ = lock.Close()
		}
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
