package testcluster

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// exhaustibleFile rejects a WriteAt past the end of the file while the disk is exhausted. An errorfs.Op has no length for that.
type exhaustibleFile struct {
	vfs.File
	mount *mount
}

// OpenReadWrite implements vfs.FS.
func (m *mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return exhaustibleFile{file, m}, nil
}

func (f exhaustibleFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.mount.faults.isExhausted.Load() && !f.mount.isDetached() {
		if info, err := f.Stat(); err == nil && offset+int64(len(data)) > info.Size() {
			return 0, syscall.ENOSPC
		}
	}
	return f.File.WriteAt(data, offset)
}
