package datadir

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const (
	testCapacity    = 40 << 20
	testBallastSize = testCapacity / 40
)

// limitedFS has a limited number of bytes and files, and supports preallocation. It is not safe for concurrent use.
type limitedFS struct {
	vfs.FS
	sizes                   map[string]int64
	freeSize, freeFileCount int64
}

type limitedFile struct {
	vfs.File
	fs   *limitedFS
	name string
}

func newLimitedFS() *limitedFS {
	return &limitedFS{vfs.NewMem(), map[string]int64{}, testCapacity, 1000}
}

// takeFreeSpace is another program that takes every free byte and inode.
func (f *limitedFS) takeFreeSpace() { f.freeSize, f.freeFileCount = 0, 0 }

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.freeSize), TotalBytes: testCapacity}, nil
}

func (f *limitedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if _, exists := f.sizes[name]; !exists {
		if f.freeFileCount == 0 {
			return nil, syscall.ENOSPC
		}
		f.sizes[name], f.freeFileCount = 0, f.freeFileCount-1
	}
	file, err := f.FS.OpenReadWrite(name, category)
	return &limitedFile{file, f, name}, err
}

func (f *limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = f.Remove(name)
	return f.OpenReadWrite(name, category)
}

func (f *limitedFS) Remove(name string) error {
	if size, exists := f.sizes[name]; exists {
		f.freeSize, f.freeFileCount = f.freeSize+size, f.freeFileCount+1
		delete(f.sizes, name)
	}
	return f.FS.Remove(name)
}

func (f *limitedFS) Rename(oldName, newName string) error {
	_ = f.Remove(newName)
	f.sizes[newName] = f.sizes[oldName]
	delete(f.sizes, oldName)
	return f.FS.Rename(oldName, newName)
}

func (f *limitedFile) Truncate(size int64) error {
	f.fs.freeSize, f.fs.sizes[f.name] = f.fs.freeSize+f.fs.sizes[f.name]-size, size
	return nil
}

type limitedFileInfo struct {
	vfs.FileInfo
	size int64
}

func (i limitedFileInfo) Size() int64 { return i.size }

func (f *limitedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return limitedFileInfo{info, f.fs.sizes[f.name]}, err
}

func (f *limitedFile) Preallocate(offset, size int64) error {
	if offset+size-f.fs.sizes[f.name] > f.fs.freeSize {
		return syscall.ENOSPC
	}
	return f.Truncate(max(offset+size, f.fs.sizes[f.name]))
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if err := f.Preallocate(f.fs.sizes[f.name], int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func TestST5ReserveHasHysteresis(t *testing.T) {
	fs := vfs.NewMem()
	d := openStore(t, fs, testPath)
	if availableBytes, isFull := d.CheckSpace(); isFull || availableBytes != ampleSize {
		t.Fatalf("available=%d is_full=%t without disk usage, expected ample space", availableBytes, isFull)
	}
	for _, step := range []struct {
		availableMiB uint64
		isFull       bool
	}{{5000, false}, {1100, false}, {1000, true}, {1100, true}, {100, true}, {228, true}, {1300, false}} {
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: step.availableMiB << 20, TotalBytes: 100 << 30})
		if availableBytes, isFull := d.CheckSpace(); availableBytes != step.availableMiB<<20 || isFull != step.isFull {
			t.Fatalf("available=%d is_full=%t, expected %+v", availableBytes, isFull, step)
		}
	}
}

func TestBallastServesWritesAndRestartsWhileAnotherProgramTakesAllSpace(t *testing.T) {
	fs := newLimitedFS()
	d := openStore(t, fs, testPath)
	requireNoError(t, d.SetNodeID(9, 4))
	for round := range 100 {
		fs.takeFreeSpace()
		if round%10 == 0 {
			requireNoError(t, d.Close())
			d = openStore(t, fs, testPath)
		}
		if _, isFull := d.CheckSpace(); !isFull {
			t.Fatal("the disk is not reported as full")
		}
		fs.takeFreeSpace()
		requireNoError(t, d.WriteFile("state", make([]byte, testBallastSize/4)))
	}
}

func TestBallastServesWritesThroughTheCountingFS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, counts := newLimitedFS(), new(fsutil.WriteCounts)
		fs := fsutil.NewCountingFS(disk, func(string) *fsutil.WriteCounts { return counts })
		d := openStore(t, fs, testPath)
		requireNoError(t, d.SetNodeID(9, 4))
		for _, name := range []string{"before-restart", "after-restart"} {
			disk.takeFreeSpace()
			requireNoError(t, d.WriteFile(name, make([]byte, testBallastSize/4)))
			requireNoError(t, d.Close())
			disk.takeFreeSpace()
			d = openStore(t, fs, testPath)
		}
	})
}

func TestBallastCoversLargePendingWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pendingSize = 4 * testBallastSize
		fs := newLimitedFS()
		d := openStore(t, fs, testPath)
		requireNoError(t, d.SetNodeID(9, 4))
		initialBytes, _ := d.CheckSpace()
		d.SetPendingSize(pendingSize)
		if availableBytes, isFull := d.CheckSpace(); availableBytes != initialBytes || isFull {
			t.Errorf("available_bytes=%d is_full=%t: expected %d and false", availableBytes, isFull, initialBytes)
		}
		d.SetPendingSize(0)
		time.Sleep(2 * time.Minute)
		if d.CheckSpace(); uint64(fs.freeSize) != initialBytes {
			t.Errorf("free_size=%d without pending writes: expected %d", fs.freeSize, initialBytes)
		}
		d.SetPendingSize(pendingSize)
		d.CheckSpace()
		fs.takeFreeSpace()
		if _, isFull := d.CheckSpace(); !isFull || d.GetSpendableSize() < testBallastSize/4 {
			t.Errorf("is_full=%t spendable_size=%d: expected true and at least %d", isFull, d.GetSpendableSize(), testBallastSize/4)
		}
		requireNoError(t, d.WriteFile("table", make([]byte, pendingSize)))
	})
}

func TestLessImportantFilesLeaveBallastToTheOthers(t *testing.T) {
	fs := newLimitedFS()
	d := openStore(t, fs, testPath)
	for index, category := range []vfs.DiskWriteCategory{
		fsutil.OptionalCategory, fsutil.CompactionCategory, fsutil.FlushCategory, vfs.WriteCategoryUnspecified,
	} {
		fs.takeFreeSpace()
		writeCount := 0
		file, err := d.GetFS().Create(d.getPath(fmt.Sprint(index)), category)
		for ; err == nil; writeCount++ {
			_, err = file.Write(make([]byte, allocationUnit))
		}
		if isOptional := index == 0; !errors.Is(err, syscall.ENOSPC) || isOptional == (writeCount > 1) {
			t.Fatalf("category=%q write_count=%d error=%v", category, writeCount, err)
		}
	}
	if size := d.GetSpendableSize(); size != 0 {
		t.Fatalf("spendable_size=%d: expected 0", size)
	}
}

func TestDiskWithoutInodesIsFullUntilSomeAreFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newLimitedFS()
		d := openStore(t, fs, testPath)
		fs.freeFileCount = 0
		requireNoError(t, errors.Join(d.SetNodeID(9, 4), d.WriteFile("state", nil)))
		for _, expected := range []bool{true, false} {
			time.Sleep(failureDuration)
			if _, isFull := d.CheckSpace(); isFull != expected {
				t.Fatalf("is_full=%t: expected %t", isFull, expected)
			}
			fs.freeFileCount = 1000
		}
	})
}

func TestST5OpenOnFullDiskWithoutBallastWritesNothing(t *testing.T) {
	fs := newLimitedFS()
	d := openStore(t, fs, testPath)
	requireNoError(t, errors.Join(d.SetNodeID(9, 4), d.Close(), fs.Remove(d.getPath(ballastName))))
	fs.takeFreeSpace()
	requireNoError(t, openStore(t, fs, testPath).SetNodeID(9, 4))
}

func TestBallastCoversPendingWritesAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pendingSize = 4 * testBallastSize
		fs := newLimitedFS()
		d := openStore(t, fs, testPath)
		requireNoError(t, d.SetNodeID(9, 4))
		d.SetPendingSize(pendingSize)
		d.CheckSpace()
		requireNoError(t, d.Close()) // It leaves the ballast file as a crash does.
		fs.takeFreeSpace()
		d = openStore(t, fs, testPath)
		requireNoError(t, d.WriteFile("manifest", make([]byte, allocationUnit)))
		time.Sleep(2 * time.Minute)                                        // The store waits for meta.
		for _, size := range []int64{0, 0, pendingSize / 2, pendingSize} { // It replays its log.
			d.SetPendingSize(size)
			d.CheckSpace()
			fs.takeFreeSpace()
		}
		requireNoError(t, d.WriteFile("table", make([]byte, pendingSize)))
	})
}

func TestBallastReturnsTheSurplusOfAnEarlierProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newLimitedFS()
		d := openStore(t, fs, testPath)
		d.SetPendingSize(4 * testBallastSize)
		d.CheckSpace()
		requireNoError(t, d.Close())
		d = openStore(t, fs, testPath)
		for range 1200 {
			time.Sleep(100 * time.Millisecond)
			d.CheckSpace()
		}
		if size := fs.sizes[d.getPath(ballastName)]; size != testBallastSize {
			t.Errorf("ballast_size=%d without pending writes: expected %d", size, testBallastSize)
		}
	})
}
