package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/syncutil"
)

const (
	minSpareCount = 2 // Below this count, new files are zero-filled.
	maxSpareCount = 8 // At this count, released files are deleted, unless Config.ReusedSize allows more.
	// temporaryName is the name of a file while it has no valid header.
	temporaryName = "spare.tmp"
	fillChunkSize = 32 << 10
	// fillSyncSize bounds the disk queue that zero-filling puts in front of the writer's syncs.
	fillSyncSize            = 2 << 20
	outOfSpaceRetryInterval = time.Second
)

// recycler turns released segments and new files into spares: segments with a durable name and header, and no frames.
// It syncs the directory after each step, so that a crash leaves consecutive segment numbers.
type recycler struct {
	config           *Config
	stop             <-chan struct{}
	wake             chan struct{}
	spares           chan segmentFile // In the order of their numbers.
	firstLiveSegment atomic.Uint32    // The value of the last synced release record.
	isOutOfSpace     atomic.Bool
	spaceFailures    chan struct{} // See Log.GetSpaceFailures.

	// The segment files have the numbers from oldestNumber to nextNumber-1.
	oldestNumber, nextNumber uint32
}

func (c *Config) getSegmentPath(number uint32) string {
	return c.FS.PathJoin(c.Directory, formatSegmentName(number))
}

func (c *Config) getTemporaryPath() string { return c.FS.PathJoin(c.Directory, temporaryName) }

func (c *Config) getReusedCount() int { return int(c.ReusedSize / c.SegmentSize) }

func (c *Config) syncDirectory() error { return fsutil.SyncDirectory(c.FS, c.Directory) }

// outOfSpaceError marks a failure that only affected the temporary file.
type outOfSpaceError struct{ error }

func (e outOfSpaceError) Unwrap() error { return e.error }

// runLoop maintains the spares. It returns errClosed after a stop, or a failure.
func (r *recycler) runLoop() error {
	for !r.isStopped() {
		var err error
		switch {
		case r.oldestNumber < r.firstLiveSegment.Load():
			err = r.recycleOldest()
		case len(r.spares) < minSpareCount:
			err = r.createSpare()
		default:
			r.isOutOfSpace.Store(false)
			r.waitForSignal(nil)
		}
		if _, isOutOfSpace := errors.AsType[outOfSpaceError](err); isOutOfSpace {
			if !r.isOutOfSpace.Swap(true) {
				r.config.Logger.Warn("no disk space for a spare log segment; continuing with recycled segments",
					"directory", r.config.Directory, "error", err)
			}
			syncutil.SendSignal(r.spaceFailures)
			r.waitForSignal(time.After(outOfSpaceRetryInterval))
		} else if err != nil {
			return fmt.Errorf("prepare log segment %s: %w", formatSegmentName(r.nextNumber), err)
		}
	}
	return errClosed
}

func (r *recycler) isStopped() bool {
	select {
	case <-r.stop:
		return true
	default:
		return false
	}
}

func (r *recycler) waitForSignal(timeout <-chan time.Time) {
	select {
	case <-r.wake:
	case <-timeout:
	case <-r.stop:
	}
}

// takeSpare waits for the next segment.
func (r *recycler) takeSpare() (segmentFile, error) {
	select {
	case spare := <-r.spares:
		syncutil.SendSignal(r.wake)
		return spare, nil
	case <-r.stop:
		return segmentFile{}, errClosed
	}
}

func (r *recycler) closeSpares() (err error) {
	for len(r.spares) > 0 {
		err = errors.Join(err, (<-r.spares).file.Close())
	}
	return err
}

// getSpareLimit returns the number of spares at which a released segment is deleted.
func (r *recycler) getSpareLimit() int {
	liveCount := int(r.nextNumber-r.firstLiveSegment.Load()) - len(r.spares)
	return max(maxSpareCount, min(r.config.getReusedCount(), liveCount))
}

func (r *recycler) recycleOldest() error {
	fs, path := r.config.FS, r.config.getSegmentPath(r.oldestNumber)
	info, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) { // Salvage has skipped it.
		r.oldestNumber++
		return nil
	} else if err != nil {
		return err
	}
	// A rename can need space for the directory. Deletion is the fallback, and frees that space.
	isReused := len(r.spares) < r.getSpareLimit() && info.Size() == r.config.SegmentSize
	if isReused {
		err = fs.Rename(path, r.config.getTemporaryPath())
	}
	if !isReused || fsutil.IsOutOfSpace(err) {
		isReused, err = false, fs.Remove(path)
	}
	if err != nil {
		return err
	}
	r.oldestNumber++
	if err := r.config.syncDirectory(); err != nil || !isReused {
		return err
	}
	file, err := fs.OpenReadWrite(r.config.getTemporaryPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return r.publishSpare(file)
}

func (r *recycler) createSpare() error {
	category := vfs.WriteCategoryUnspecified
	if len(r.spares) > 0 {
		category = fsutil.OptionalCategory
	}
	file, err := r.config.FS.Create(r.config.getTemporaryPath(), category)
	if err != nil {
		return r.discardTemporaryFile(nil, err)
	}
	if err := r.fillWithZeros(file); err != nil {
		return r.discardTemporaryFile(file, err)
	}
	// The writes of frames are not optional.
	segment, err := r.config.FS.OpenReadWrite(r.config.getTemporaryPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return r.discardTemporaryFile(file, err)
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		return r.discardTemporaryFile(segment, err)
	}
	return r.publishSpare(segment)
}

func (r *recycler) fillWithZeros(file vfs.File) error {
	// Preallocate reports a full disk before any write. File systems without support fail in Write instead.
	if err := file.Preallocate(0, r.config.SegmentSize); fsutil.IsOutOfSpace(err) {
		return err
	}
	zeros := make([]byte, fillChunkSize)
	for offset := int64(0); offset < r.config.SegmentSize; offset += fillChunkSize {
		if r.isStopped() {
			return errClosed
		}
		if offset > 0 && offset%fillSyncSize == 0 {
			if err := file.SyncData(); err != nil {
				return err
			}
		}
		clear(zeros) // vfs.File.Write may modify its argument.
		if _, err := file.Write(zeros[:min(fillChunkSize, r.config.SegmentSize-offset)]); err != nil {
			return err
		}
	}
	return nil
}

// publishSpare makes file, the temporary file, the next segment.
func (r *recycler) publishSpare(file vfs.File) error {
	header := segmentHeader{r.nextNumber, r.config.ClusterID, rand.Uint64(), r.config.SegmentSize}
	_, err := file.WriteAt(header.encodeBlock(), 0)
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = r.config.FS.Rename(r.config.getTemporaryPath(), r.config.getSegmentPath(header.number))
	}
	if err != nil {
		return r.discardTemporaryFile(file, err)
	}
	if err := r.config.syncDirectory(); err != nil {
		return errors.Join(err, file.Close())
	}
	r.nextNumber++
	r.spares <- segmentFile{header, file}
	return nil
}

// discardTemporaryFile deletes the temporary file after cause prevented its use. Recovery deletes it if this fails.
func (r *recycler) discardTemporaryFile(file vfs.File, cause error) error {
	if file != nil {
		_ = file.Close()
		_ = r.config.FS.Remove(r.config.getTemporaryPath())
	}
	if fsutil.IsOutOfSpace(cause) {
		return outOfSpaceError{cause}
	}
	return cause
}
