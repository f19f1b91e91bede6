package datadir

import (
	"errors"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const (
	ballastInodeCount = 64
	allocationUnit    = 4096
)

// ballast holds disk blocks in one preallocated file, and inodes in a directory of empty files, so that no other program
// can take them. It holds nothing on a file system that cannot preallocate. It is not safe for concurrent use.
type ballast struct {
	fs              vfs.FS
	path, inodePath string

	file             fsutil.TruncatableFile // Nil until it is open.
	isUnsupported    bool
	size, targetSize int64
	inodeCount       int // The files are named 0 to inodeCount-1.
}

// openFile adopts the blocks that an earlier process has left, including its surplus. A copy of the file has none, so it allocates them again.
func (b *ballast) openFile() error {
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	truncatable, isTruncatable := file.(fsutil.TruncatableFile)
	if b.isUnsupported = !isTruncatable; err != nil || b.isUnsupported {
		return errors.Join(err, file.Close())
	}
	b.file = truncatable
	for _, size := range []int64{max(info.Size(), b.targetSize), b.targetSize, min(info.Size(), b.targetSize)} {
		if size > 0 && b.allocateBlocks(size) {
			break
		}
	}
	return nil
}

// allocateBlocks grows the file's allocation to size, and reports whether it succeeded.
func (b *ballast) allocateBlocks(size int64) bool {
	err := b.file.Preallocate(b.size, size-b.size)
	if err == nil {
		b.size = size
	}
	b.isUnsupported = err != nil && !fsutil.IsOutOfSpace(err)
	return err == nil
}

// truncateFile frees the blocks above size. Preallocate leaves the file's size as it is, and only a truncation that does
// not extend the file frees the blocks past its end.
func (b *ballast) truncateFile(size int64) {
	for range 2 {
		if b.file.Truncate(size) != nil {
			return
		}
	}
	b.size = size
}

// refill takes as much as possible of what the ballast lacks.
func (b *ballast) refill() {
	if b.isUnsupported || b.targetSize == 0 || b.file == nil && b.openFile() != nil || b.file == nil {
		return
	}
	for b.inodeCount < ballastInodeCount && b.createInode() == nil {
		b.inodeCount++
	}
	if b.size >= b.targetSize {
		return
	}
	b.truncateFile(b.size) // A failed allocation may have kept some blocks.
	usage, _ := b.fs.GetDiskUsage(b.path)
	step := min(b.targetSize-b.size, int64(usage.AvailBytes))
	for ; step >= allocationUnit && !b.allocateBlocks(b.size+step&^(allocationUnit-1)); step /= 2 {
		b.truncateFile(b.size)
	}
	b.truncateFile(b.size)
}

// getSurplusSize returns what the ballast holds above targetSize.
func (b *ballast) getSurplusSize() int64 { return max(b.size-b.targetSize, 0) }

// resizeSurplus makes a complete ballast hold surplusSize above targetSize, if the disk has that space.
func (b *ballast) resizeSurplus(surplusSize int64) {
	if b.file == nil || b.isUnsupported || b.size < b.targetSize {
		return
	}
	size := b.targetSize + surplusSize&^(allocationUnit-1)
	if size > b.size && !b.allocateBlocks(size) {
		size = b.size // A failed allocation may have kept some blocks.
	}
	b.truncateFile(size)
}

func (b *ballast) getInodePath(index int) string {
	return b.fs.PathJoin(b.inodePath, strconv.Itoa(index))
}

func (b *ballast) createInode() error {
	if err := b.fs.MkdirAll(b.inodePath, 0o750); err != nil {
		return err
	}
	file, err := b.fs.OpenReadWrite(b.getInodePath(b.inodeCount), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// isIncomplete reports whether the last refill found too few blocks or inodes.
func (b *ballast) isIncomplete() bool {
	return b.file != nil && !b.isUnsupported && (b.size < b.targetSize || b.inodeCount < ballastInodeCount)
}

// release frees size bytes, and one inode if needsInode is set, as far as keptPercent of each remains. It returns false
// if it has freed nothing.
func (b *ballast) release(size int64, needsInode bool, keptPercent int) (isReleased bool) {
	if needsInode && b.inodeCount > ballastInodeCount*keptPercent/100 {
		if err := b.fs.Remove(b.getInodePath(b.inodeCount - 1)); err == nil || errors.Is(err, os.ErrNotExist) {
			b.inodeCount, isReleased = b.inodeCount-1, true
		}
	}
	if keptSize := max(b.size-size, b.targetSize*int64(keptPercent)/100) &^ (allocationUnit - 1); keptSize < b.size {
		b.truncateFile(keptSize)
		isReleased = true
	}
	return isReleased
}

func (b *ballast) closeFile() error {
	file := b.file
	if b.file, b.isUnsupported, b.size, b.inodeCount = nil, true, 0, 0; file == nil {
		return nil
	}
	return file.Close()
}
