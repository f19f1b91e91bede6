package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"

	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// hookedFixture calls hook before each file system operation, which fails if the hook does.
type hookedFixture struct {
	*fixture
	hook    atomic.Pointer[func(errorfs.Op) error]
	failure atomic.Pointer[error]
}

func newHookedFixture(t *testing.T) *hookedFixture {
	h, memory := &hookedFixture{}, vfs.NewCrashableMem()
	config := newConfig(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := h.hook.Load(); hook != nil {
			return (*hook)(operation)
		}
		return nil
	})))
	config.OnFailure = func(err error) { h.failure.Store(&err) }
	h.fixture = newFixtureWithConfig(t, config)
	h.memory, h.hasLog = memory, true
	return h
}

func (h *hookedFixture) setHook(hook func(errorfs.Op) error) { h.hook.Store(&hook) }

// listCrashImages returns what a power loss leaves before each sync, link, rename or removal in run, and after run.
func (h *hookedFixture) listCrashImages(run func()) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	addImages := func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{50, 0} {
			random := rand.New(rand.NewPCG(uint64(len(images)), 0))
			images = append(images, h.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
	}
	h.setHook(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpLink, errorfs.OpRename, errorfs.OpRemove:
			addImages()
		}
		return nil
	})
	run()
	h.hook.Store(nil)
	addImages()
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(images)
}

// writeKeys commits count keys, with values of up to 300 bytes, and locks one more.
func (f *fixture) writeKeys(prefix string, count int, firstTS uint64) {
	for index := range count {
		f.write(firstTS+2*uint64(index), newPut(fmt.Sprint(prefix, index), strings.Repeat("v", index*7%300)))
	}
	f.prewrite(newPrewrite(firstTS+2*uint64(count), newPut(prefix+"locked", strings.Repeat("v", 300))))
}

func TestRF4PowerLossDuringSnapshotLeavesOldOrNewState(t *testing.T) {
	const versionCount = 150 // In the old state and in the new one.
	sender, receiver := newFixture(t), newHookedFixture(t)
	sender.writeKeys("new", versionCount, 1000)
	left := newState(1, "", "p", 777)
	_, err := sender.Split(left, []*pb.RangeState{newState(2, "p", "", 0)})
	requireNoError(t, err)
	receiver.writeKeys("inside", 50, 10)
	receiver.writeKeys("stale", 50, 10) // Outside the snapshot's span, as are the unflushed keys.
	receiver.flushCheckpoint()
	receiver.writeKeys("unflushed", 50, 200)
	oldChecksum, newChecksum := getChecksum(t, receiver.Range, 0), getChecksum(t, sender.Range, 0)
	header, chunks := readSnapshot(t, sender.Range, left)
	images := receiver.listCrashImages(func() {
		_, err := installSnapshot(receiver.engine, header, chunks, receiver.Range)
		requireNoError(t, err)
	})
	oldCount := 0
	for index, image := range images {
		recovered := openFixture(t, image)
		expectedChecksum := newChecksum
		if appliedIndex := recovered.GetLoadedState().AppliedIndex; appliedIndex != left.AppliedIndex {
			requireNoError(t, recovered.Apply(receiver.log[appliedIndex:]))
			expectedChecksum = oldChecksum
			if oldCount++; index == len(images)-1 {
				t.Fatal("the snapshot is not durable when Install returns")
			}
		}
		staged, err := image.List(recovered.engine.getStagingDirectory())
		checksum, count := getChecksum(t, recovered.Range, 0), countRecords(t, recovered.engine, columnWrite)
		if checksum != expectedChecksum || count != versionCount || len(staged) > 0 || err != nil {
			t.Fatalf("image %d: version_count=%d staged=%v err=%v", index, count, staged, err)
		}
	}
	if oldCount < 10 {
		t.Fatalf("only %d of %d images have the old state", oldCount, len(images))
	}
}

func TestRF4DamagedSnapshotIsRejected(t *testing.T) {
	sender, receiver := newFixture(t), newFixture(t)
	sender.writeKeys("key", 5000, 10)
	receiver.write(10, newPut("old", "1"))
	header, chunks := readSnapshot(t, sender.Range, sender.getState())
	expectRejection := func(header []byte, chunks [][]byte) {
		t.Helper()
		if _, err := installSnapshot(receiver.engine, header, chunks, receiver.Range); err == nil {
			t.Fatal("a damaged snapshot was installed")
		}
	}
	flipBit := func(data []byte, offset int) []byte {
		data = slices.Clone(data)
		data[offset] ^= 1
		return data
	}
	for offset := range header {
		expectRejection(flipBit(header, offset), chunks)
		expectRejection(header[:offset], chunks)
	}
	for index, chunk := range chunks {
		expectRejection(header, slices.Concat(chunks[:index], chunks[index+1:]))
		expectRejection(header, slices.Concat(chunks[:index+1], chunks[index:]))
		expectRejection(header, slices.Concat(chunks[:index], [][]byte{flipBit(chunk, len(chunk)/2)}, chunks[index+1:]))
	}
	receiver.expectValue("old", 20, "1")
	if staged, err := receiver.memory.List(receiver.engine.getStagingDirectory()); len(staged) > 0 || err != nil {
		t.Fatalf("staged files remain: %v (%v)", staged, err)
	}
	_, err := installSnapshot(receiver.engine, header, chunks, receiver.Range)
	requireNoError(t, err)
}

func TestST1ReplayAfterPowerLossConverges(t *testing.T) {
	testtier.RequireIntegration(t)
	f := newHookedFixture(t)
	images := f.listCrashImages(func() {
		for round := range uint64(6) {
			f.writeKeys(fmt.Sprint(round, "/"), 1500, 10+round*4000)
			if round%2 == 0 {
				requireNoError(t, f.WriteCheckpoint(f.getState()))
			}
		}
	})
	expected, appliedIndexes := getChecksum(t, f.Range, 0), map[uint64]bool{}
	for index, image := range images {
		recovered := openFixture(t, image)
		appliedIndex := recovered.GetLoadedState().AppliedIndex
		appliedIndexes[appliedIndex] = true
		if requireNoError(t, recovered.Apply(f.log[appliedIndex:])); getChecksum(t, recovered.Range, 0) != expected {
			t.Fatalf("image %d differs after replay from index %d", index, appliedIndex)
		}
	}
	if len(appliedIndexes) < 2 {
		t.Fatalf("no background flush made a checkpoint durable: %v", appliedIndexes)
	}
}

func TestST1ChecksumRevealsAlteredRecords(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("short", "1"), newPut("long", strings.Repeat("v", 300)))
	f.prewrite(newPrewrite(20, newPut("locked", strings.Repeat("v", 300))))
	f.rollback(30, "short")
	checksums := map[uint64]bool{getChecksum(t, f.Range, 0): true}
	for _, recordKey := range [][]byte{
		appendRecordKey(nil, columnData, []byte("long"), 9), appendRecordKey(nil, columnData, []byte("locked"), 20),
		appendRecordKey(nil, columnRollback, []byte("short"), 30), appendRecordKey(nil, columnWrite, []byte("short"), 10),
	} {
		requireNoError(t, f.engine.db.Set(recordKey, []byte{kindShortPut, 1, '2'}, pebble.NoSync))
		checksum := getChecksum(t, f.Range, 0)
		if checksums[checksum] {
			t.Fatalf("altering %q did not change the checksum", recordKey)
		}
		checksums[checksum] = true
	}
	requireNoError(t, f.CollectGarbage(t.Context(), 15))
	if _, err := f.OpenChecksum(14, 0)(t.Context()); err == nil {
		t.Fatal("a checksum below the engine's safe point succeeded")
	}
}

func TestST3FailedManifestSyncStopsEngine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHookedFixture(t)
		f.write(10, newPut("a", "1"))
		var syncCount atomic.Int32
		f.setHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") && syncCount.Add(1) == 1 {
				return syscall.EIO
			}
			return nil
		})
		flushErr := f.engine.Flush()
		time.Sleep(10 * time.Second)
		if flushErr == nil || f.failure.Load() == nil || f.WriteCheckpoint(f.getState()) == nil || syncCount.Load() != 1 {
			t.Fatalf("flush_error=%v failure=%v sync_count=%d", flushErr, f.failure.Load(), syncCount.Load())
		}
		// The record whose sync failed may have reached the disk.
		image := f.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		openFixture(t, image).expectValue("a", 10, "1")
		f.crashAndReplay().expectValue("a", 10, "1")
		f.hook.Store(nil)
	})
}

func TestST3FailedSyncDuringOpenIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHookedFixture(t)
		f.write(10, newPut("a", "1"))
		requireNoError(t, f.engine.Flush())
		for failedIndex := int32(1); ; failedIndex++ {
			var syncCount atomic.Int32
			image, config := f.memory.CrashClone(vfs.CrashCloneCfg{}), f.engine.config
			config.OnFailure, config.Metrics = nil, nil
			config.FS = errorfs.Wrap(image, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSync && syncCount.Add(1) == failedIndex {
					return syscall.EIO
				}
				return nil
			}))
			engine, _, err := OpenEngine(config)
			if err == nil {
				if err := engine.Close(); err != nil || failedIndex == 1 || syncCount.Load() >= failedIndex {
					t.Fatalf("opened with failed_index=%d sync_count=%d close_error=%v", failedIndex, syncCount.Load(), err)
				}
				return
			}
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("failed_index=%d: error=%v: expected EIO", failedIndex, err)
			}
			openFixture(t, image).expectValue("a", 10, "1")
		}
	})
}

func TestPowerLossDuringOpenLeavesAnEngineThatOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHookedFixture(t)
		f.write(10, newPut("a", "1"))
		requireNoError(t, f.engine.Flush())
		disk, config := f.memory.CrashClone(vfs.CrashCloneCfg{}), f.engine.config
		var mutex sync.Mutex
		var images []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 2))
		config.OnFailure, config.Metrics = nil, nil
		config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				mutex.Lock()
				defer mutex.Unlock()
				for range 12 {
					images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				}
			}
			return nil
		}))
		engine, _, err := OpenEngine(config)
		requireNoError(t, err)
		requireNoError(t, engine.Close())
		for _, image := range images {
			openFixture(t, image).expectValue("a", 10, "1")
		}
	})
}

func TestST5FullDiskDelaysFlushWithoutFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHookedFixture(t)
		f.write(10, newPut("a", "1"))
		var createCount atomic.Int32
		f.setHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				createCount.Add(1)
			} else if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})
		for round := range uint64(20) {
			if err := f.engine.Flush(); !errors.Is(err, ErrDiskFull) || !fsutil.IsOutOfSpace(err) {
				t.Fatalf("flush_error=%v: expected ErrDiskFull", err)
			}
			f.write(20+2*round, newPut("b", "2"))
		}
		f.expectValue("a", 10, "1")
		f.hook.Store(nil)
		time.Sleep(5 * time.Second)
		if f.engine.IsBacklogged() || f.failure.Load() != nil || createCount.Load() > 25 {
			t.Fatalf("is_backlogged=%v failure=%v attempts=%d", f.engine.IsBacklogged(), f.failure.Load(), createCount.Load())
		}
		f.flushCheckpoint()
		f.crashAndReplay().expectValue("b", 100, "2")
	})
}

func TestBeginCloseEndsAWriteThatWaitsForDiskSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHookedFixture(t)
		f.setHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		result := make(chan error, 1)
		go func() {
			var err error
			for err == nil {
				err = f.engine.writeRecord(safePointKey, make([]byte, 64<<10))
			}
			result <- err
		}()
		time.Sleep(10 * time.Second)
		if len(result) > 0 || !f.engine.IsBacklogged() {
			t.Fatal("the writes did not stall")
		}
		f.engine.BeginClose()
		if time.Sleep(2 * time.Second); len(result) == 0 {
			t.Fatal("the write still waits")
		}
	})
}

func TestOpenOnFullDiskDeletesLeftoversAndAddsNoFile(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("a", "1"))
	f.flushCheckpoint()
	image := f.memory.CrashClone(vfs.CrashCloneCfg{})
	listNames := func() []string {
		names, err := image.List("engine")
		requireNoError(t, err)
		return names
	}
	expectedNames := listNames()
	requireNoError(t, writeTableFile(image, "engine/999999.sst", []byte("output of a failed compaction")))
	full := errorfs.Wrap(image, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, _, err := OpenEngine(newConfig(full))
	names := slices.DeleteFunc(listNames(), func(name string) bool { return slices.Contains(expectedNames, name) || name == "LOCK" })
	if !errors.Is(err, ErrDiskFull) || len(names) > 0 {
		t.Fatalf("error=%v added_names=%q: expected ErrDiskFull and none", err, names)
	}
	openFixture(t, image).expectValue("a", 10, "1")
}

func TestST5OpenOnFullDiskFailsCleanly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHookedFixture(t)
		// Every image is taken while level 0 has tables, and in some a compaction is due.
		images := f.listCrashImages(func() {
			for round := range uint64(3) {
				f.write(10+2*round, newPut("a", "1"))
				f.flushCheckpoint()
				synctest.Wait()
			}
		})
		for _, image := range images {
			full := errorfs.Wrap(image, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite && !strings.Contains(operation.Path, "MANIFEST") {
					return syscall.ENOSPC
				}
				return nil
			}))
			if _, _, err := OpenEngine(newConfig(full)); !errors.Is(err, ErrDiskFull) {
				t.Fatalf("error is %v: expected ErrDiskFull", err)
			}
			recovered := openFixture(t, image)
			requireNoError(t, recovered.Apply(f.log[recovered.GetLoadedState().AppliedIndex:]))
			recovered.expectValue("a", 20, "1")
		}
	})
}

func TestDamagedFilesAreReportedAsCorruption(t *testing.T) {
	f := newFixture(t)
	f.writeKeys("key", 500, 10)
	f.flushCheckpoint()
	for name, damage := range map[string]func(image *vfs.MemFS, path string) error{
		"missing": (*vfs.MemFS).Remove,
		"empty": func(image *vfs.MemFS, path string) error {
			file, err := image.Create(path, vfs.WriteCategoryUnspecified)
			return errors.Join(err, file.Close())
		},
		"flipped bit": func(image *vfs.MemFS, path string) error {
			data, err := image.UnsafeGetFileDataBuffer(path)
			if len(data) > 0 {
				data[len(data)/2] ^= 1
			}
			return err
		},
	} {
		image := f.memory.CrashClone(vfs.CrashCloneCfg{})
		fileNames, err := image.List("engine")
		requireNoError(t, err)
		for _, fileName := range fileNames { // A running compaction hides which tables are live.
			if strings.HasSuffix(fileName, ".sst") {
				requireNoError(t, damage(image, "engine/"+fileName))
			}
		}
		engine, ranges, err := OpenEngine(newConfig(image))
		if err == nil {
			_, err = ranges[0].OpenChecksum(0, 0)(t.Context())
			requireNoError(t, engine.Close())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s table: error is %v: expected ErrCorrupt", name, err)
		}
	}
}

// An ingestion and a stalled write wait for a flush, and the store cannot close or rejoin before they return.
func TestWaitForAFlushEndsAfterTheEngineHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.prewrite(newPrewrite(10, newPut("key", "value")))
		requireNoError(t, f.WriteCheckpoint(f.getState()))
		filesBefore, err := f.memory.List("engine")
		requireNoError(t, err)
		f.engine.db.ReportFailure(ErrCorrupt)
		flushed, err := f.engine.db.AsyncFlush()
		requireNoError(t, err)
		select {
		case <-flushed:
		case <-time.After(time.Minute):
			t.Fatal("the flush has not ended after a minute")
		}
		if err := f.engine.Flush(); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Flush returned %v: expected ErrCorrupt", err)
		}
		filesAfter, err := f.memory.List("engine")
		if requireNoError(t, err); !slices.Equal(slices.Sorted(slices.Values(filesBefore)), slices.Sorted(slices.Values(filesAfter))) {
			t.Fatalf("files changed from %q to %q after the failure", filesBefore, filesAfter)
		}
		if index := openFixture(t, f.memory.CrashClone(vfs.CrashCloneCfg{})).GetLoadedState().AppliedIndex; index != 0 {
			t.Fatalf("recovered applied_index=%d: expected 0, because the checkpoint was never flushed", index)
		}
	})
}

// Pebble alone opens a damaged manifest at its last valid record, and deletes the newer tables.
func TestDamagedManifestIsReportedAndNoFileIsDeleted(t *testing.T) {
	var disk *vfs.MemFS
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.write(10, newPut("a", "1"))
		f.flushCheckpoint()
		synctest.Wait() // No compaction is between the syncs of the manifest and of its extent.
		disk = f.memory.CrashClone(vfs.CrashCloneCfg{})
	})
	database, err := pebble.Peek("engine", disk)
	requireNoError(t, err)
	manifest, err := disk.UnsafeGetFileDataBuffer(database.ManifestFilename)
	requireNoError(t, err)
	for offset := range slices.Backward(manifest) {
		flipped := slices.Clone(manifest)
		flipped[offset] ^= 1
		for damage, content := range map[string][]byte{"truncation": manifest[:offset], "flipped bit": flipped} {
			image := disk.CrashClone(vfs.CrashCloneCfg{})
			requireNoError(t, writeTableFile(image, database.ManifestFilename, content))
			filesBefore := image.String()
			_, _, err := OpenEngine(newConfig(image))
			if filesAfter := image.String(); !errors.Is(err, ErrCorrupt) || filesAfter != filesBefore {
				t.Fatalf("%s at offset=%d: error=%v files=%s: expected ErrCorrupt and files=%s",
					damage, offset, err, filesAfter, filesBefore)
			}
		}
	}
}

// Pebble's collector of table statistics starts again at once after each error.
func TestFailedEngineDoesNotRereadADamagedTable(t *testing.T) {
	const maxOperationCount = 100
	for _, failedKind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		synctest.Test(t, func(t *testing.T) {
			var operationCount atomic.Int32
			f, isOpen := newFixture(t), make(chan struct{})
			f.write(10, newPut("a", "1"))
			requireNoError(t, f.engine.Flush())
			levels, err := f.engine.db.SSTables(pebble.WithKeyRangeFilter(getColumnBounds(columnWrite, nil, nil)))
			requireNoError(t, err)
			tableName := slices.Concat(levels...)[0].BackingSSTNum.String() + ".sst" // OpenEngine does not read it.
			disk := errorfs.Wrap(f.memory.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				// The limit ends a loop that would stop virtual time.
				if operation.Kind != failedKind || !strings.HasSuffix(operation.Path, tableName) ||
					operationCount.Add(1) >= maxOperationCount {
					return nil
				}
				<-isOpen
				return syscall.EIO
			}))
			engine, _, err := OpenEngine(newConfig(disk))
			requireNoError(t, err)
			close(isOpen)
			time.Sleep(10 * time.Second)
			requireNoError(t, engine.Close())
			if err := engine.db.GetFailure(); !errors.Is(err, syscall.EIO) || operationCount.Load() >= maxOperationCount {
				t.Fatalf("failure=%v operation_count=%d: expected EIO and fewer than %d", err, operationCount.Load(), maxOperationCount)
			}
		})
	}
}

// Pebble lets one reader at a time load a block, so the delays of their failed reads add up.
func TestReadersOfAFailedEngineDoNotDelayItsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount = 32
		f := newFixture(t)
		f.write(10, newPut("a", "1"))
		f.flushCheckpoint()
		f = f.crashAndReplay()
		f.engine.db.ReportFailure(ErrCorrupt)
		f.engine.BeginClose()
		startTime := time.Now()
		for range readerCount {
			if _, err := f.OpenChecksum(0, 0)(t.Context()); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("read returned %v: expected ErrCorrupt", err)
			}
		}
		if duration := time.Since(startTime); duration > engine.RetryDelay {
			t.Errorf("reader_count=%d took duration=%v: expected at most %v", readerCount, duration, engine.RetryDelay)
		}
	})
}
