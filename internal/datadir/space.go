package datadir

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const (
	maxReserveSize = 1 << 30
	maxBallastSize = 128 << 20
	// ampleSize is reported for a file system that does not know its usage.
	ampleSize = 1 << 40

	// failureDuration is how long a write that found no space counts. It exceeds the intervals of their retries.
	failureDuration = 2 * time.Second
	// releaseMargin covers the metadata of a write. Another program may take what was released, hence several attempts.
	releaseMargin, maxReleaseCount = 64 << 10, 8
	// unspendablePercent of the ballast is for work that the node cannot refuse.
	unspendablePercent = 12
	// surplusRetention keeps the ballast from shrinking and growing again with every flush.
	surplusRetention = time.Minute
	// The surplus of an earlier process stays for replayCheckCount checks, in which the replay of the log restores the pending
	// size. That is a minute for a running store, which makes no checks while it waits for its peers.
	replayCheckCount = 600
)

// getKeptPercent returns the part of the ballast that the files of category leave to more important ones. The log and
// the manifest come first, and a flush lets the log be truncated.
func getKeptPercent(category vfs.DiskWriteCategory) int {
	switch category {
	case fsutil.OptionalCategory:
		return 100
	case fsutil.CompactionCategory:
		return 25
	case fsutil.FlushCategory:
		return 6
	}
	return 0
}

type spaceState struct {
	diskSize    atomic.Int64
	reserveSize atomic.Int64
	needsRefill atomic.Bool
	wasFull     atomic.Bool // See WasFull.

	mutex          sync.Mutex
	ballast        ballast
	availableBytes uint64
	pendingSize    uint64 // See SetPendingSize.
	isBelowReserve bool
	surplusTime    time.Time // When pendingSize last needed the ballast's whole surplus.
	checkCount     int       // The calls of updateSurplus, up to replayCheckCount.
	hasOwnSurplus  bool      // This process has resized the surplus.
	// The last failures for lack of space: of any write, and of one that is neither optional nor a compaction.
	failureTime, essentialFailureTime time.Time
}

// CheckSpace returns the available bytes, and whether they are so few that new writes must be refused, which leaves a
// reserve for commits, rollbacks, flushes and garbage collection. Call it at least once a second.
//
// The reserve is 5% of the disk, and at most 1 GiB. The disk is full from when less than the reserve is available until
// a quarter more is, and while inodes or a quota are exhausted. Other programs can consume the reserve, so a ballast holds
// half as much again, at most 128 MiB, for the writes through GetFS. Its surplus, for a large pending size, counts as available.
func (d *Directory) CheckSpace() (availableBytes uint64, isFull bool) {
	s := &d.space
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch usage, err := d.fs.GetDiskUsage(d.path); {
	case errors.Is(err, vfs.ErrUnsupported) || err == nil && usage.TotalBytes == 0:
		s.availableBytes = ampleSize
		s.diskSize.Store(ampleSize)
		s.reserveSize.Store(maxReserveSize)
	case err == nil: // A failing disk is reported by the writes to it.
		s.availableBytes = usage.AvailBytes
		s.diskSize.Store(int64(usage.TotalBytes))
		s.reserveSize.Store(int64(min(maxReserveSize, usage.TotalBytes/20)))
		s.ballast.targetSize = min(maxBallastSize, s.reserveSize.Load()/2) &^ (allocationUnit - 1)
		previousSize := s.ballast.size
		s.refillBallast()
		s.updateSurplus()
		if usage, err := d.fs.GetDiskUsage(d.path); err == nil && s.ballast.size != previousSize {
			s.availableBytes = usage.AvailBytes
		}
		s.availableBytes += uint64(s.ballast.getSurplusSize())
	}
	reserveSize := uint64(s.reserveSize.Load())
	neededSize := s.pendingSize + reserveSize
	s.isBelowReserve = s.availableBytes < neededSize || s.isBelowReserve && s.availableBytes < neededSize+reserveSize/4
	isFull = s.isBelowReserve || s.ballast.isIncomplete() || time.Since(s.failureTime) < failureDuration
	s.wasFull.Store(isFull)
	return s.availableBytes, isFull
}

// WasFull reports whether the last CheckSpace, or a write since, has found the disk full. It never waits for the disk.
func (d *Directory) WasFull() bool { return d.space.wasFull.Load() }

// SetPendingSize makes CheckSpace and GetSpendableSize count size bytes as used, which the node has accepted but not
// written yet.
func (d *Directory) SetPendingSize(size int64) {
	d.space.mutex.Lock()
	defer d.space.mutex.Unlock()
	d.space.pendingSize = uint64(size)
}

// GetDiskSize returns the size of the file system at the last CheckSpace.
func (d *Directory) GetDiskSize() int64 { return d.space.diskSize.Load() }

// GetReserveSize returns the reserve of the last CheckSpace.
func (d *Directory) GetReserveSize() int64 { return d.space.reserveSize.Load() }

// GetSpendableSize returns how many bytes the node can still write, as of the last CheckSpace, without the last part of
// its ballast.
func (d *Directory) GetSpendableSize() int64 {
	s := &d.space
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.essentialFailureTime) < failureDuration {
		return 0
	}
	ballastSize := s.ballast.size - s.ballast.getSurplusSize()
	return int64(s.availableBytes) - int64(s.pendingSize) + max(ballastSize-s.ballast.targetSize*unspendablePercent/100, 0)
}

// updateSurplus makes the ballast exceed pendingSize by at least half of its target size. A flush that does not fit frees
// no part of the log, so the node could accept nothing until another program has returned space. It needs the mutex.
func (s *spaceState) updateSurplus() {
	stepSize, surplusSize := max(s.ballast.targetSize/2&^(allocationUnit-1), allocationUnit), s.ballast.getSurplusSize()
	neededSize := int64(s.pendingSize) / stepSize * stepSize
	if neededSize >= surplusSize {
		s.surplusTime = time.Now()
	}
	s.checkCount = min(s.checkCount+1, replayCheckCount)
	mayShrink := s.hasOwnSurplus || s.checkCount == replayCheckCount
	if neededSize > surplusSize && int64(s.availableBytes) > neededSize-surplusSize+s.reserveSize.Load() ||
		neededSize < surplusSize && mayShrink && (s.isBelowReserve || time.Since(s.surplusTime) > surplusRetention) {
		s.ballast.resizeSurplus(neededSize)
		s.hasOwnSurplus = true
	}
}

// refillBallast needs the mutex.
func (s *spaceState) refillBallast() {
	s.ballast.refill()
	s.needsRefill.Store(s.ballast.isIncomplete())
}

// reclaimSpace follows the deletion of a file, before another program can take its space.
func (s *spaceState) reclaimSpace() {
	if s.needsRefill.Load() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.refillBallast()
	}
}

// checkAvailableSpace keeps optional writes and compactions from taking the space that the pending writes need. An optional
// write also leaves half of the reserve, and a compaction its part of the ballast, even of one that holds nothing.
func (s *spaceState) checkAvailableSpace(category vfs.DiskWriteCategory, size int64) error {
	if size == 0 || category != fsutil.OptionalCategory && category != fsutil.CompactionCategory {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keptSize := s.reserveSize.Load()/2 - s.ballast.getSurplusSize()
	if category == fsutil.CompactionCategory {
		keptSize = s.ballast.targetSize*int64(getKeptPercent(category))/100 - s.ballast.size
	}
	usage, err := s.ballast.fs.GetDiskUsage(s.ballast.fs.PathDir(s.ballast.path))
	if err != nil || usage.TotalBytes == 0 || int64(usage.AvailBytes) >= size+keptSize+int64(s.pendingSize) {
		return nil //nolint:nilerr // The write reports a failing disk.
	}
	s.failureTime = time.Now()
	return syscall.ENOSPC
}

// runWithBallast runs operation, which writes size bytes or, if size is 0, creates a name. While that finds no space, it
// releases ballast and runs it again.
func (s *spaceState) runWithBallast(category vfs.DiskWriteCategory, size int64, operation func() error) error {
	if err := s.checkAvailableSpace(category, size); err != nil {
		return err
	}
	err := operation()
	if !fsutil.IsOutOfSpace(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.refillBallast()
	for range maxReleaseCount {
		if !s.ballast.release(size+releaseMargin, size == 0, getKeptPercent(category)) {
			break
		}
		if err = operation(); !fsutil.IsOutOfSpace(err) {
			return err
		}
	}
	s.wasFull.Store(true)
	if s.failureTime = time.Now(); category != fsutil.OptionalCategory && category != fsutil.CompactionCategory {
		s.essentialFailureTime = s.failureTime
	}
	return err
}
