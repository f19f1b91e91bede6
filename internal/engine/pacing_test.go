package engine

import (
	"cmp"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/fsutil"
)

func TestTableWritePausesFollowTheLoadAndTheBacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct {
		name                                string
		isIdle, isBusy, isIngesting, isSlow bool
		wasOverloaded                       bool
		processorCount                      int
		memTableCount, sublevelCount        int
		flushPauseUS, compactionPauseUS     int // After 1 ms of work.
	}{
		{name: "idle", isIdle: true},
		{name: "busy with reads", isIdle: true, isBusy: true, flushPauseUS: 7000, compactionPauseUS: 7000},
		{name: "applying writes", memTableCount: 2, sublevelCount: 5, flushPauseUS: 7000, compactionPauseUS: 7000},
		{name: "8 processors", processorCount: 8, flushPauseUS: 1000, compactionPauseUS: 1000},
		{name: "32 processors", processorCount: 32},
		{name: "ingesting", isIngesting: true},
		{name: "slow write", isSlow: true, flushPauseUS: 14000, compactionPauseUS: 14000},
		{name: "small backlog", memTableCount: 3, sublevelCount: 8, flushPauseUS: 4667, compactionPauseUS: 2800},
		{name: "flush backlog", memTableCount: 4, compactionPauseUS: 7000},
		{name: "compaction backlog", sublevelCount: 10, flushPauseUS: 7000},
		{name: "overload", wasOverloaded: true, sublevelCount: 8, flushPauseUS: 7000, compactionPauseUS: 1750},
		{name: "overload and backlog", wasOverloaded: true, sublevelCount: 10, flushPauseUS: 7000},
	} {
		runtime.GOMAXPROCS(cmp.Or(test.processorCount, 2))
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.IsBusy = func() bool { return test.isBusy }
			config.WasOverloaded = func() bool { return test.wasOverloaded }
			health, metrics := newHealthMonitor(t.Context(), config), new(pebble.Metrics)
			metrics.Levels[0].Sublevels = int32(test.sublevelCount)
			health.metrics.Store(metrics)
			health.stall.updateLimit(0, metrics)
			health.stall.admittedSize.Store(int64(test.memTableCount) * getMemTableSize(config.MemoryLimit))
			if test.isIngesting {
				health.ingestionCount.Add(1)
			}
			for category, expectedUS := range map[vfs.DiskWriteCategory]int{
				fsutil.FlushCategory: test.flushPauseUS, vfs.WriteCategoryUnspecified: test.compactionPauseUS,
			} {
				file, err := (&guardedFS{config.FS, health}).Create("test.sst", category)
				requireNoError(t, err)
				if !test.isIdle {
					health.applyCount.Add(1)
				}
				if time.Sleep(admission.BackgroundInterval); test.isSlow {
					time.Sleep(time.Second)
				}
				startTime := time.Now()
				_, err = file.Write([]byte("block"))
				requireNoError(t, errors.Join(err, file.Close()))
				if pauseUS := int(time.Since(startTime).Round(time.Microsecond).Microseconds()); pauseUS != expectedUS {
					t.Errorf("%s: category=%s paused for %d us: expected %d us", test.name, category, pauseUS, expectedUS)
				}
			}
		})
	}
}

func TestGarbageCollectionYieldsToAnOverload(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	for wasOverloaded, expectedPause := range map[bool]time.Duration{false: 0, true: 3 * admission.BackgroundInterval} {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.WasOverloaded = func() bool { return wasOverloaded }
			db := &DB{health: newHealthMonitor(t.Context(), config)}
			pacer := db.NewGarbagePacer()
			db.CountAppliedBatch()
			time.Sleep(admission.BackgroundInterval)
			startTime := time.Now()
			if pacer.CheckPause(); time.Since(startTime) != expectedPause {
				t.Errorf("was_overloaded=%t pause=%s: expected %s", wasOverloaded, time.Since(startTime), expectedPause)
			}
		})
	}
}
