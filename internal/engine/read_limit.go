package engine

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/fsutil"
)

// A read that waits for the disk occupies a thread, and Go ends a process that has 10,000 of them. Further readers wait as
// goroutines. See journal/disk-reads.md.
const (
	// MaxRandomReadCount is the number of concurrent block reads, which is enough to saturate an SSD.
	MaxRandomReadCount = 128
	// maxSequentialReadCount bounds the reads of compactions, snapshots and long scans, which do not queue behind the others.
	maxSequentialReadCount = 64
	maxOpenCount           = 64
	// maxCachedReadCount bounds the reads from the page cache beside those. Even they may wait, to submit a read-ahead.
	maxCachedReadCount = 32
)

// readLimiter bounds the system calls of one kind. They start in the order of their arrival.
type readLimiter struct {
	slots        *semaphore.Weighted
	waitingCount atomic.Int64
	// readTime is a moving average of the reads that have waited for their slots, in nanoseconds.
	readTime atomic.Int64
}

func newReadLimiter(slotCount int64) *readLimiter {
	return &readLimiter{slots: semaphore.NewWeighted(slotCount)}
}

func (l *readLimiter) acquireSlot() {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	_ = l.slots.Acquire(context.Background(), 1) // Only the end of the context is an error.
}

// recordRead follows a read that has begun at startTime. A concurrent update may be lost, which only drops a sample.
func (l *readLimiter) recordRead(startTime time.Time) {
	average := l.readTime.Load()
	l.readTime.Store(average + (int64(time.Since(startTime))-average)/16)
}

// limitedFS bounds the threads that open and read tables.
type limitedFS struct {
	vfs.FS
	opens, randomReads, sequentialReads, cachedReads *readLimiter
}

func newLimitedFS(fs vfs.FS) *limitedFS {
	return &limitedFS{
		fs, newReadLimiter(maxOpenCount), newReadLimiter(MaxRandomReadCount), newReadLimiter(maxSequentialReadCount),
		newReadLimiter(maxCachedReadCount),
	}
}

func (f *limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !IsTableFile(name) {
		return f.FS.Open(name, options...)
	}
	f.opens.acquireSlot()
	defer f.opens.slots.Release(1)
	file, err := f.FS.Open(name, options...)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(options, vfs.SequentialReadsOption):
		return &limitedFile{file, f.sequentialReads, f.cachedReads}, nil
	}
	return &limitedFile{file, f.randomReads, f.cachedReads}, nil
}

func (f *limitedFS) Unwrap() vfs.FS { return f.FS }

type limitedFile struct {
	vfs.File
	reads, cachedReads *readLimiter
}

// ReadAt waits for a slot only if the page cache lacks a part of buffer.
func (f *limitedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.reads.slots.TryAcquire(1) {
		if f.readFromPageCache(buffer, offset) {
			return len(buffer), nil
		}
		f.reads.acquireSlot()
		defer f.reads.recordRead(time.Now())
	}
	defer f.reads.slots.Release(1)
	return f.File.ReadAt(buffer, offset)
}

func (f *limitedFile) readFromPageCache(buffer []byte, offset int64) bool {
	f.cachedReads.acquireSlot()
	defer f.cachedReads.slots.Release(1)
	return fsutil.ReadFromPageCache(f.Fd(), buffer, offset)
}

// GetWaitingReadCount returns the number of block reads that wait for MaxRandomReadCount others. It is cheap.
func (d *DB) GetWaitingReadCount() int64 { return d.limitedFS.randomReads.waitingCount.Load() }

// EstimateReadTime returns how long a new block read would wait for its slot, and then for the disk. Both are 0 unless
// GetWaitingReadCount is positive. It is cheap.
func (d *DB) EstimateReadTime() (queueTime, diskTime time.Duration) {
	waitingCount := d.GetWaitingReadCount()
	if waitingCount == 0 {
		return 0, 0
	}
	diskTime = time.Duration(d.limitedFS.randomReads.readTime.Load())
	return diskTime * time.Duration(waitingCount) / MaxRandomReadCount, diskTime
}
