package mvcc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/engine"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// writeVersions commits count versions of key, at firstTS and every second timestamp after it.
func (f *fixture) writeVersions(key string, count int, firstTS uint64, getValue func(index int) string) {
	for index := range count {
		f.write(firstTS+2*uint64(index), newPut(key, getValue(index)))
	}
}

func getIndexValue(index int) string { return fmt.Sprint(index) }

// visitVersionsWithHook runs the write column's part of a pass, and calls hook after each committed batch.
func visitVersionsWithHook(t *testing.T, pass *garbagePass, hook func()) (err error) {
	defer closeIterator(pass.iterator, &err)
	requireNoError(t, pass.raiseSafePoint())
	return pass.visitColumn(t.Context(), columnWrite, func(recordKey, value []byte, isNewKey bool) error {
		hadBatch := pass.batch != nil
		err := pass.visitVersion(recordKey, value, isNewKey)
		if hadBatch && pass.batch == nil {
			hook()
		}
		return err
	})
}

func TestGC2PowerLossAfterEachBatchRevivesNothing(t *testing.T) {
	f := newFixture(t)
	deletedKey, longValue := strings.Repeat("a", 500), strings.Repeat("v", 300)
	f.writeVersions(deletedKey, 500, 10, func(int) string { return longValue })
	f.write(2000, newDelete(deletedKey), newPut("b", longValue))
	f.rollback(2001, "b")
	f.rollback(2002, "b")
	f.flushCheckpoint()
	checkState := func(f *fixture) {
		f.expectValue(deletedKey, 3000, absentValue)
		f.expectValue("b", 3000, longValue)
		versionCount, valueCount := countRecords(t, f.engine, columnWrite), countRecords(t, f.engine, columnData)
		if f.engine.GetSafePoint() != 3000 || versionCount-valueCount > 1 {
			t.Fatalf("safe_point=%d version_count=%d value_count=%d", f.engine.GetSafePoint(), versionCount, valueCount)
		}
	}
	pass, err := f.beginPass(3000)
	requireNoError(t, err)
	batchCount := 0
	requireNoError(t, visitVersionsWithHook(t, pass, func() {
		batchCount++
		requireNoError(t, f.engine.Flush())
		recovered := f.crashAndReplay()
		checkState(recovered)
		requireNoError(t, recovered.CollectGarbage(t.Context(), 3000))
		checkState(recovered)
		count := countRecords(t, recovered.engine, columnWrite) + countRecords(t, recovered.engine, columnRollback)
		if count != 1 {
			t.Fatalf("%d records remain: expected 1", count)
		}
	}))
	if batchCount < 5 {
		t.Fatalf("the pass had %d batches: expected at least 5", batchCount)
	}
}

func TestGC2PassStopsAtSnapshotInstallAndSplit(t *testing.T) {
	f := newFixture(t)
	f.writeVersions("z", 10, 10, getIndexValue)
	header, chunks := readSnapshot(t, f.Range, f.getState())
	for _, changeSpan := range []func(*fixture) error{
		func(f *fixture) error {
			_, err := installSnapshot(f.engine, header, chunks, f.Range)
			return err
		},
		func(f *fixture) error {
			_, err := f.Split(newState(1, "", "m", 0), []*pb.RangeState{newState(2, "m", "", 0)})
			return err
		},
	} {
		replica := f.crashAndReplay()
		pass, err := replica.beginPass(100)
		requireNoError(t, err)
		requireNoError(t, changeSpan(replica))
		if err := pass.deleteGarbage(t.Context()); err == nil || countRecords(t, replica.engine, columnWrite) != 10 {
			t.Fatalf("the pass deleted records of a span that it no longer owns: err=%v", err)
		}
	}
}

func TestGC2PassDuringReplayRevivesNothing(t *testing.T) {
	f := newFixture(t)
	f.write(5, newPut("other", "1"))
	f.flushCheckpoint()
	f.write(10, newPut("a", "1"))
	f.write(20, newDelete("a"))
	// An interrupted pass has deleted the put and left the marker.
	requireNoError(t, f.engine.db.Delete(appendRecordKey(nil, columnWrite, []byte("a"), 10), pebble.NoSync))
	requireNoError(t, f.engine.Flush())
	recovered := openFixture(t, f.memory.CrashClone(vfs.CrashCloneCfg{}))
	pass, err := recovered.beginPass(30)
	requireNoError(t, err)
	requireNoError(t, recovered.Apply(f.log[recovered.GetLoadedState().AppliedIndex:]))
	recovered.endPass(pass, pass.deleteGarbage(t.Context()) == nil)
	recovered.expectValue("a", 30, absentValue)
	requireNoError(t, recovered.CollectGarbage(t.Context(), 30))
	if count := countRecords(t, recovered.engine, columnWrite); count != 1 {
		t.Fatalf("%d versions remain: expected 1", count)
	}
}

func TestPassWaitsUntilLargeRangeHasEnoughGarbage(t *testing.T) {
	f := newFixture(t)
	var mutations []*pb.Mutation
	for index := range 8 * smallVersionCount {
		mutations = append(mutations, newPut(fmt.Sprint(index), "1"))
	}
	expectCollected := func(safePoint, expected uint64) {
		t.Helper()
		requireNoError(t, f.CollectGarbage(t.Context(), safePoint))
		if actual := f.engine.collectedCount.Load(); actual != expected {
			t.Fatalf("%d records are collected at safe point %d: expected %d", actual, safePoint, expected)
		}
	}
	f.write(10, mutations...)
	expectCollected(10, 0)
	if expectCollected(15, 0); f.engine.GetSafePoint() != 10 {
		t.Fatal("a range without garbage was read again")
	}
	f.write(20, mutations[0])
	f.write(30, mutations[:3*smallVersionCount]...)
	f.write(40, mutations[:smallVersionCount/2]...)
	f.write(50, mutations[:smallVersionCount/2]...)
	expectCollected(29, 0)
	expectCollected(30, 1+3*smallVersionCount)
	expectCollected(49, 1+3*smallVersionCount)
	expectCollected(50, 1+4*smallVersionCount) // The range is idle.
}

func TestRestartedOrCopiedRangeCollectsItsEarlierGarbage(t *testing.T) {
	f := newFixture(t)
	var mutations []*pb.Mutation
	for index := range 2 * smallVersionCount {
		mutations = append(mutations, newPut(fmt.Sprint(index), "1"))
	}
	f.write(10, mutations...)
	f.write(20, mutations...)
	f.flushCheckpoint()
	header, chunks := readSnapshot(t, f.Range, f.getState())
	copied := newFixture(t)
	var err error
	copied.Range, err = installSnapshot(copied.engine, header, chunks, copied.Range)
	requireNoError(t, err)
	for _, replica := range []*fixture{f.crashAndReplay(), copied} {
		replica.write(40, mutations[0]) // The range is not idle.
		requireNoError(t, replica.CollectGarbage(t.Context(), 30))
		if count := replica.engine.collectedCount.Load(); count != uint64(len(mutations)) {
			t.Fatalf("collected_count=%d: expected %d", count, len(mutations))
		}
	}
}

func TestFullDiskCollectsAndCompactsASmallPartOfARange(t *testing.T) {
	const rowCount, valueSize = 2 * smallVersionCount, 1000
	config, random := newConfig(vfs.NewMem()), rand.NewChaCha8([32]byte{})
	config.IsDiskFull = func() bool { return true }
	f := newFixtureWithConfig(t, config)
	var puts, deletes []*pb.Mutation
	for index := range rowCount {
		value := make([]byte, valueSize)
		_, _ = random.Read(value)
		if puts = append(puts, newPut(fmt.Sprint(index), string(value))); index%10 == 0 {
			deletes = append(deletes, newDelete(fmt.Sprint(index)))
		}
	}
	f.write(10, puts...)
	requireNoError(t, errors.Join(f.CollectGarbage(t.Context(), 10), f.engine.compactSections(t.Context(), listColumnSections(f.span))))
	getTableSize := func() int64 { return f.engine.db.Metrics().Total().TablesSize }
	expectedSize := getTableSize() - int64(len(deletes))*valueSize*9/10
	f.write(20, deletes...)
	f.write(40, newPut("recent", "1"))
	requireNoError(t, f.CollectGarbage(t.Context(), 30))
	if size := getTableSize(); size > expectedSize {
		t.Fatalf("table_size=%d: expected at most %d", size, expectedSize)
	}
}

// countVisitedRecords returns the number of records that iterator has moved over, tombstones included.
func countVisitedRecords(iterator *pebble.Iterator) int {
	if iterator == nil {
		return 0
	}
	return int(iterator.Stats().InternalStats.PointCount)
}

// expectBoundedWork checks that a read, a prewrite and both scans across key visit few records at timestamp.
func (f *fixture) expectBoundedWork(key string, timestamp uint64) {
	f.t.Helper()
	reader := f.engine.acquireReader()
	defer reader.release()
	_, err := reader.findVersion([]byte(key), timestamp, &byteArena{})
	requireNoError(f.t, err)
	_, err = f.loadState(reader, []byte(key), timestamp, timestamp, true)
	requireNoError(f.t, err)
	visitedCounts := []int{countVisitedRecords(reader.iterator)}
	for _, scan := range []func(*scanner) error{(*scanner).scanForward, (*scanner).scanBackward} {
		captured, err := f.capture()
		requireNoError(f.t, err)
		s := &scanner{state: new(scanState), engine: f.engine, request: &pb.ScanRequest{}, response: &ScanPage{}, readTS: timestamp,
			iterator: captured.iterator, reader: reader}
		requireNoError(f.t, scan(s))
		visitedCounts = append(visitedCounts, countVisitedRecords(captured.iterator))
		requireNoError(f.t, captured.iterator.Close())
	}
	if max(visitedCounts[0], visitedCounts[1], visitedCounts[2]) > 200 || visitedCounts[1] == 0 {
		f.t.Fatalf("point operations, forward and reverse scan visited %v records at %d", visitedCounts, timestamp)
	}
}

func TestPassesOfGrowingRangeReadFewRecordsForEachWrite(t *testing.T) {
	const stepCount, retainedStepCount, keysPerStep = 200, 100, 256
	f := newFixture(t)
	var readCount, passCount int64
	for step := range uint64(stepCount) {
		mutations := []*pb.Mutation{newPut("balance", "1")}
		for index := range keysPerStep - 1 {
			mutations = append(mutations, newPut(fmt.Sprint(step, "/", index), "1"))
		}
		if f.write(10*step+10, mutations...); step <= retainedStepCount {
			continue
		}
		safePoint := 10 * (step - retainedStepCount)
		if requireNoError(t, f.CollectGarbage(t.Context(), safePoint)); f.engine.GetSafePoint() == safePoint {
			readCount, passCount = readCount+f.getStatistics().versions.count, passCount+1
		}
	}
	if limit := int64(garbageRatio * (stepCount - retainedStepCount) * keysPerStep); passCount == 0 || readCount > limit {
		t.Fatalf("%d passes read %d records: expected 1 to %d records", passCount, readCount, limit)
	}
}

func TestOP1ManyVersionsOfOneKey(t *testing.T) {
	const versionCount = 100_000
	const lastTS = 10 + 2*versionCount
	f := newFixture(t)
	f.hasLog = false
	f.write(5, newPut("a", "1"), newPut("z", "1"))
	f.writeVersions("hot", versionCount, 10, getIndexValue)
	for _, timestamp := range []uint64{7, 13, versionCount, lastTS} {
		f.expectBoundedWork("hot", timestamp)
	}
	rows, _ := scanRows(t, f.Range, &pb.ScanRequest{IsReverse: true}, ReadOptions{ReadTS: 1011})
	if fmt.Sprint(rows) != "[z=1 hot=500 a=1]" {
		t.Fatalf("reverse scan returned %v", rows)
	}
	parts, err := f.Split(newState(1, "", "b", 0), []*pb.RangeState{newState(2, "b", "y", 0), newState(3, "y", "", 0)})
	requireNoError(t, err)
	f.Range = parts[0]
	if splitKey, err := f.FindSplitKey(); splitKey != nil || err != nil {
		t.Fatalf("a range with one key has split key %q (%v)", splitKey, err)
	}
	requireNoError(t, f.CollectGarbage(t.Context(), lastTS))
	f.expectBoundedWork("hot", lastTS)
	f.expectValue("hot", lastTS, getIndexValue(versionCount-1))
}

func TestOP1SpaceReturnsWithoutFurtherWrites(t *testing.T) {
	for name, removeData := range map[string]func(*fixture) error{
		"garbage collection": func(f *fixture) error { return f.CollectGarbage(f.t.Context(), 1<<20) },
		"range removal":      (*fixture).Destroy,
	} {
		synctest.Test(t, func(t *testing.T) {
			f, random := newFixture(t), rand.NewChaCha8([32]byte{})
			f.writeVersions("hot", 20_000, 10, func(index int) string {
				value := make([]byte, 200+index%100)
				_, _ = random.Read(value)
				return string(value)
			})
			f.flushCheckpoint()
			time.Sleep(time.Minute)
			sizeBefore := f.engine.GetDiskSize()
			requireNoError(t, removeData(f))
			time.Sleep(time.Minute)
			if sizeAfter := f.engine.GetDiskSize(); sizeBefore < 4<<20 || sizeAfter > sizeBefore/10 {
				t.Errorf("%s changed the disk size from %d to %d bytes", name, sizeBefore, sizeAfter)
			}
		})
	}
}

func TestOP2PastLocksLeaveNoTombstones(t *testing.T) {
	f := newFixture(t)
	f.hasLog = false
	f.write(5, newPut("key", "1"))
	for round := range uint64(200) {
		var mutations []*pb.Mutation
		for index := range 500 {
			mutations = append(mutations, newPut(fmt.Sprint("key", round, "/", index), "1"))
		}
		f.prewrite(newPrewrite(10+round, mutations...))
		requireNoError(t, f.WriteCheckpoint(f.getState()))
		var effects Effects
		requireNoError(t, f.EvaluateRollback(&effects, listKeys(mutations), 10+round))
		f.applyEffects(&effects)
		requireNoError(t, f.WriteCheckpoint(f.getState()))
	}
	f.expectBoundedWork("key", 1000)
	requireNoError(t, f.engine.Flush())
	statistics, err := f.engine.db.ScanStatistics(t.Context(), []byte{columnCheckpoint}, []byte{columnCheckpoint + 1},
		pebble.ScanStatisticsOptions{})
	requireNoError(t, err)
	kindCounts := statistics.Accumulated.LatestKindsCount
	if count := kindCounts[pebble.InternalKeyKindDelete] + kindCounts[pebble.InternalKeyKindRangeDelete]; count > 1 ||
		f.GetLockCount() != 0 || f.engine.GetLockSize() != 0 {
		t.Fatalf("tombstone_count=%d lock_count=%d lock_size=%d", count, f.GetLockCount(), f.engine.GetLockSize())
	}
}

// CollectGarbage runs a pass and its compaction, as a store does.
func (r *Range) CollectGarbage(ctx context.Context, safePoint uint64) error {
	if _, err := r.DeleteGarbage(ctx, safePoint); err != nil || !r.IsCompactionDue() {
		return err
	}
	return r.CompactGarbage(ctx)
}

func TestGarbageCollectionPausesOnlyBesideWritesAndUntilItIsOverdue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.writeVersions("a", 2, 10, getIndexValue)
		measurePause := func(safePoint, writeTS uint64) time.Duration {
			pass, err := f.beginPass(safePoint)
			requireNoError(t, err)
			defer f.endPass(pass, false)
			defer pass.iterator.Close()
			if writeTS != 0 {
				f.write(writeTS, newPut("b", "value"))
			}
			time.Sleep(admission.BackgroundInterval)
			startTime := time.Now()
			for range engine.RecordsPerCheck {
				requireNoError(t, pass.finishRecord())
			}
			return time.Since(startTime)
		}
		idle, busy, overdue := measurePause(20, 0), measurePause(20, 30), measurePause(3*maxGarbageAge, 4*maxGarbageAge)
		if idle != 0 || busy != 7*admission.BackgroundInterval || overdue != 0 {
			t.Fatalf("pauses are idle=%v busy=%v overdue=%v: expected 0, 7 ms and 0", idle, busy, overdue)
		}
	})
}
