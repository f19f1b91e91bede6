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
	return &wrappingFS{fs, func(name string, file vfs.File) vfs.File { return &countingFile{file, selectCounts(name)} }}
}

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
