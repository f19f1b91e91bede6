package fsutil

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteCounts holds the totals of one kind of file.
type WriteCounts struct {
	ByteCount atomic.Uint64
	SyncCount atomic.Uint64 // Calls of fsync and fdatasync.
}

// NewCountingFS returns fs with counters on every file and directory that can be written or synced. selectCounts
// receives the name under which a file is opened, so a rename does not change its counters.
func NewCountingFS(fs vfs.FS, selectCounts func(name string) *WriteCounts) vfs.FS {
	return &countingFS{fs, selectCounts}
}

type countingFS struct {
	vfs.FS
	selectCounts func(name string) *WriteCounts
}

func (f *countingFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &countingFile{file, f.selectCounts(name)}, nil
}

func (f *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file, err)
}

func (f *countingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return f.wrapFile(newName, file, err)
}

func (f *countingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	return f.wrapFile(name, directory, err)
}

func (f *countingFS) Unwrap() vfs.FS { return f.FS }

type countingFile struct {
	vfs.File
	counts *WriteCounts
}

func (f *countingFile) Write(data []byte) (int, error) {
	size, err := f.File.Write(data)
	f.counts.ByteCount.Add(uint64(size))
	return size, err
}

func (f *countingFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.File.WriteAt(data, offset)
	f.counts.ByteCount.Add(uint64(size))
	return size, err
}

func (f *countingFile) Sync() error {
	f.counts.SyncCount.Add(1)
	return f.File.Sync()
}

func (f *countingFile) SyncData() error {
	f.counts.SyncCount.Add(1)
	return f.File.SyncData()
}

func (f *countingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	if isFullSync {
		f.counts.SyncCount.Add(1)
	}
	return isFullSync, err
}
