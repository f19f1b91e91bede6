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
// receives the name under which a file is opened, so a rename does not change its counters. A TruncatableFile remains one.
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
	counting := &countingFile{file, f.selectCounts(name)}
	if truncatable, isTruncatable := file.(TruncatableFile); isTruncatable {
		return &truncatableCountingFile{counting, truncatable}, nil
	}
	return counting, nil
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

// truncatableCountingFile is the countingFile of a TruncatableFile.
type truncatableCountingFile struct {
	*countingFile
	truncatable TruncatableFile
}

func (f *truncatableCountingFile) Truncate(size int64) error { return f.truncatable.Truncate(size) }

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
