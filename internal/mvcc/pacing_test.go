package mvcc

import (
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
