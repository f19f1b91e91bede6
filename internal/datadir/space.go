package datadir

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const (
	maxReserveSize = 1 << 30
	maxBallastSize = 128 << 20
	// ampleSize is reported for a file system that does not know its usage.
	ampleSize = 1 << 40
)

type spaceState struct {
	mutex          sync.Mutex
	availableBytes uint64
	isFull         bool
	// isBallastAllocated starts as false even if the file exists, because a copy of the file holds no blocks.
	isBallastAllocated bool
}

// CheckSpace returns the available bytes, and whether they are so few that new writes must be refused, which leaves a
// reserve for commits, rollbacks, flushes and garbage collection. Call it about once a second.
//
// The reserve is 5% of the disk, and at most 1 GiB. The disk is full from when less than the reserve is available until
// a quarter more is. Other programs can consume the reserve, so a ballast file holds up to 128 MiB more. It is deleted
// when less than its own size is available, and allocated again once that leaves the disk not full.
func (d *Directory) CheckSpace() (availableBytes uint64, isFull bool) {
	s := &d.space
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage, err := d.fs.GetDiskUsage(d.path)
	if errors.Is(err, vfs.ErrUnsupported) || err == nil && usage.TotalBytes == 0 {
		return ampleSize, false
	} else if err != nil {
		return s.availableBytes, s.isFull // A failing disk is reported by the writes to it.
	}
	reserveSize := min(maxReserveSize, usage.TotalBytes/20)
	resumeSize, ballastSize := reserveSize+reserveSize/4, min(maxBallastSize, reserveSize/2)
	s.availableBytes = usage.AvailBytes
	s.isFull = usage.AvailBytes < reserveSize || s.isFull && usage.AvailBytes < resumeSize
	switch {
	case usage.AvailBytes < ballastSize:
		_ = d.fs.Remove(d.getPath(ballastName)) // The next call repeats it.
		s.isBallastAllocated = false
	case usage.AvailBytes >= resumeSize+ballastSize && !s.isBallastAllocated:
		// Any other error means that the file system cannot preallocate, so the node runs without ballast.
		s.isBallastAllocated = !fsutil.IsOutOfSpace(d.allocateBallast(int64(ballastSize)))
	}
	return s.availableBytes, s.isFull
}

func (d *Directory) allocateBallast(size int64) error {
	file, err := d.fs.OpenReadWrite(d.getPath(ballastName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}
