package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const testReserveSize, testRowSize, rowsPerFlush = 1 << 20, 4 << 10, 64

// limitedFS refuses an output table of a compaction while the engine's files exceed capacity, unless that is 0.
type limitedFS struct {
	vfs.FS
	capacity atomic.Int64
}

func (l *limitedFS) getUsedSize() (size int64) {
	for _, directory := range []string{"engine", "engine/repair"} {
		names, _ := l.List(directory)
		for _, name := range names {
			if info, err := l.Stat(l.PathJoin(directory, name)); err == nil {
				size += info.Size()
			}
		}
	}
	return size
}

func (l *limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if capacity := l.capacity.Load(); category == fsutil.CompactionCategory && capacity > 0 && l.getUsedSize() > capacity {
		return nil, syscall.ENOSPC
	}
	return l.FS.Create(name, category)
}

func newLimitedFixture(t *testing.T) (*fixture, *limitedFS) {
	disk := &limitedFS{FS: vfs.NewMem()}
	config := newConfig(disk)
	config.ReserveSize, config.IsDiskFull = testReserveSize, func() bool { return disk.capacity.Load() > 0 }
	return newFixtureWithConfig(t, config), disk
}

func formatRowKey(index int) string { return fmt.Sprintf("row/%06d", index) }

// writeRandomRows writes rowsPerFlush incompressible rows whose keys interleave with those of the next call.
func (f *fixture) writeRandomRows(firstIndex int) {
	random := rand.NewChaCha8([32]byte{byte(firstIndex / rowsPerFlush)})
	var puts []*pb.Mutation
	for index := range rowsPerFlush {
		value := make([]byte, 1+random.Uint64()%(2*testRowSize))
		_, _ = random.Read(value)
		puts = append(puts, newPut(formatRowKey(firstIndex+index+index%2*rowsPerFlush), string(value)))
	}
	f.write(10, puts...)
}

// Tables of nearly ascending keys form too few sublevels for a compaction. With the tombstones, all overlap transitively.
func TestDeletesOfAscendingKeysFreeAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 8 * testReserveSize / testRowSize
		f, disk := newLimitedFixture(t)
		for index := 0; index < rowCount; index += rowsPerFlush {
			f.writeRandomRows(index)
			requireNoError(t, f.engine.Flush())
			time.Sleep(time.Second)
		}
		initialSize := disk.getUsedSize()
		disk.capacity.Store(initialSize + testReserveSize)
		var deletes []*pb.Mutation
		for index := 0; index < rowCount; index += 2 {
			deletes = append(deletes, newDelete(formatRowKey(index)))
		}
		f.write(20, deletes...)
		_, err := f.DeleteGarbage(t.Context(), 20)
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for ; disk.getUsedSize() > initialSize*6/10; time.Sleep(time.Second) {
			if err := f.CompactGarbage(ctx); ctx.Err() != nil {
				t.Fatalf("used_size=%d compaction_error=%v: expected about half of initial_size=%d", disk.getUsedSize(), err, initialSize)
			}
		}
	})
}

func TestFailedCompactionDelaysOnlyTheStartOfTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disk := newLimitedFixture(t)
		disk.capacity.Store(1)
		f.writeRandomRows(0)
		f.engine.startCompaction(f.span)
		if synctest.Wait(); !f.engine.db.HasFoundNoSpace() {
			t.Fatal("no compaction failed at capacity=1")
		}
		f.writeRandomRows(rowsPerFlush)
		startTime := time.Now()
		if requireNoError(t, f.engine.Flush()); time.Since(startTime) >= engine.RetryDelay {
			t.Errorf("flush_duration=%v: expected no delay", time.Since(startTime))
		}
		disk.capacity.Store(0)
		startTime = time.Now()
		if requireNoError(t, f.CompactGarbage(t.Context())); time.Since(startTime) > engine.RetryDelay {
			t.Errorf("compaction_duration=%v: expected at most %v", time.Since(startTime), engine.RetryDelay)
		}
	})
}

func TestUnflushedWritesFitIntoTheBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reserveSize, valueSize = 16 << 20, 32 << 10
		var isBlocked atomic.Bool
		resumed := make(chan struct{})
		config := newConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isBlocked.Load() && operation.Kind == errorfs.OpCreate && engine.IsTableFile(operation.Path) {
				<-resumed
			}
			return nil
		})))
		config.MemoryLimit, config.ReserveSize = 128<<20, reserveSize
		f := newFixtureWithConfig(t, config)
		isBlocked.Store(true)
		var writer sync.WaitGroup
		writer.Go(func() {
			for index := range reserveSize / valueSize {
				if err := f.engine.writeRecord(fmt.Sprintf("a%d\x00", index), make([]byte, valueSize)); err != nil {
					t.Errorf("write of index=%d failed: %v", index, err)
				}
			}
		})
		time.Sleep(time.Minute)
		if size := f.engine.GetUnflushedSize(); size > reserveSize/2*7/8 {
			t.Errorf("unflushed_size=%d: expected at most 7/8 of ballast_size=%d", size, reserveSize/2)
		}
		close(resumed)
		writer.Wait()
	})
}

func TestOutputOfARunningFlushDoesNotCountAsUnwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocked atomic.Bool
		resumed := make(chan struct{})
		config := newConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isBlocked.Load() && operation.Kind == errorfs.OpFileSyncData && engine.IsTableFile(operation.Path) {
				<-resumed
			}
			return nil
		})))
		config.IsBusy = func() bool { return false }
		f := newFixtureWithConfig(t, config)
		value := make([]byte, 64<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		requireNoError(t, f.engine.writeRecord("a\x00", value))
		isBlocked.Store(true)
		flushed := make(chan error)
		go func() { flushed <- f.engine.Flush() }()
		time.Sleep(time.Second)
		if unflushedSize, size := f.engine.GetUnflushedSize(), f.engine.GetUnwrittenSize(); size > unflushedSize/8 {
			t.Errorf("unwritten_size=%d: expected almost nothing of unflushed_size=%d", size, unflushedSize)
		}
		close(resumed)
		requireNoError(t, <-flushed)
	})
}

// A store serves nothing until the repair of every table that it has found damaged has succeeded.
func TestRepairOfManyTablesFitsIntoTheReserve(t *testing.T) {
	disk := &limitedFS{FS: vfs.NewMem()}
	config := newConfig(disk)
	config.ReserveSize, config.IsDiskFull = testReserveSize, func() bool { return disk.capacity.Load() > 0 }
	opened, _, err := OpenEngine(config)
	requireNoError(t, err)
	value, random := make([]byte, testRowSize), rand.NewChaCha8([32]byte{})
	for index := range 2 * testReserveSize / testRowSize {
		_, _ = random.Read(value)
		requireNoError(t, opened.writeRecord(fmt.Sprintf("a%06d\x00", index), value))
	}
	requireNoError(t, errors.Join(opened.Flush(), opened.Close()))
	config.setDefaults()
	live, err := engine.ListLiveTables(config.Config)
	requireNoError(t, err)
	for _, table := range live.Tables {
		path := disk.PathJoin(config.Directory, engine.GetTableName(&table))
		content, err := fsutil.ReadOptionalFile(disk, path)
		requireNoError(t, err)
		content[0] ^= 1
		requireNoError(t, config.replaceFile(path, content))
	}
	disk.capacity.Store(disk.getUsedSize() + testReserveSize)
	requireNoError(t, RepairTables(config, ErrCorrupt, 0, 0))
}

func TestRepairOnAFullDiskKeepsEveryDamagedBlock(t *testing.T) {
	r := newRepairFixture(t)
	intactImage, image := r.disk, r.copyWithDamagedRange2()
	config := newConfig(image)
	config.IsDiskFull = func() bool { return true }
	name := engine.GetTableName(new(slices.MaxFunc(r.tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) })))
	intact, intactError := fsutil.ReadOptionalFile(intactImage, "engine/"+name)
	damaged, damagedError := fsutil.ReadOptionalFile(image, "engine/"+name)
	requireNoError(t, errors.Join(intactError, damagedError, RepairTables(config, ErrCorrupt, repairSafePoint, 0)))
	image = image.CrashClone(vfs.CrashCloneCfg{})
	blocks, err := fsutil.ReadOptionalFile(image, config.getRepairPath(name+blocksSuffix))
	requireNoError(t, err)
	if !bytes.Contains(damaged, blocks) || bytes.Contains(intact, blocks) || len(blocks) > 2*engine.DataBlockSize {
		t.Fatalf("kept_size=%d of table_size=%d: expected exactly the damaged block", len(blocks), len(damaged))
	}
	payloadOffset := bytes.Index(damaged, blocks)
	trailer := block.MakeTrailer(blocks[len(blocks)-block.TrailerLen], (&block.Checksummer{Type: block.ChecksumTypeCRC32c}).Checksum(
		intact[payloadOffset:payloadOffset+len(blocks)-block.TrailerLen], blocks[len(blocks)-block.TrailerLen]))
	if !bytes.HasSuffix(blocks, trailer[:]) {
		t.Fatalf("the kept bytes at offset=%d do not end with the checksum of their intact content", payloadOffset)
	}
	r.expectRanges(image, 1, 3)
	engine := openFixture(t, image).engine
	requireNoError(t, engine.ReleaseQuarantine(nil))
	if names, err := engine.config.listRepairedTables(blocksSuffix); len(names) > 0 || err != nil {
		t.Fatalf("names=%q error=%v after the release: expected no file", names, err)
	}
}
