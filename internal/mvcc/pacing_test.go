package mvcc

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTableWritesPauseOnlyWhileBusyAndNotBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBusy atomic.Bool
		config := newConfig(vfs.NewMem())
		config.IsBusy = isBusy.Load
		health := newFixtureWithConfig(t, config).engine.health
		file, err := (&guardedFS{config.FS, health}).Create("test.sst", flushCategory)
		requireNoError(t, err)
		defer file.Close()
		expectPause := func(state string, expected time.Duration) {
			t.Helper()
			time.Sleep(pacingInterval)
			startTime := time.Now()
			_, err := file.Write([]byte("block"))
			if requireNoError(t, err); time.Since(startTime) != expected {
				t.Fatalf("%s: the write paused for %v: expected %v", state, time.Since(startTime), expected)
			}
		}
		expectPause("idle", 0)
		isBusy.Store(true)
		expectPause("busy", pauseFactor*pacingInterval)
		health.ingestionCount.Add(1)
		expectPause("ingesting", 0)
		health.ingestionCount.Add(-1)

		manySublevels, manyMemTables := *health.metrics.Load(), *health.metrics.Load()
		manySublevels.Levels[0].Sublevels = maxPacedSublevelCount + 1
		manyMemTables.MemTable.Size = uint64((maxPacedMemTableCount + 1) * getMemTableSize(config.MemoryLimit))
		health.metrics.Store(&manySublevels)
		expectPause("behind on compactions", 0)
		health.metrics.Store(&manyMemTables)
		expectPause("behind on flushes", 0)
	})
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
			time.Sleep(pacingInterval)
			startTime := time.Now()
			for range recordsPerCheck {
				requireNoError(t, pass.finishRecord())
			}
			return time.Since(startTime)
		}
		idle, busy, overdue := measurePause(20, 0), measurePause(20, 30), measurePause(3*maxGarbageAge, 4*maxGarbageAge)
		if idle != 0 || busy != 7*pacingInterval || overdue != 0 {
			t.Fatalf("pauses are idle=%v busy=%v overdue=%v: expected 0, 7 ms and 0", idle, busy, overdue)
		}
	})
}
