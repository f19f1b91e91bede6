package engine

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/admission"
)

func TestPacedTaskYieldsItsCPUWithinItsPause(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // A pause lasts 3 times as long as the work.
	const stepCount = 10
	for _, test := range []struct {
		name               string
		isBusy             bool
		sublevelCount      int32
		yieldDuration      time.Duration
		expectedYieldCount int
		expectedDuration   time.Duration
	}{
		{"idle store", false, 0, 0, 0, time.Millisecond},
		{"idle CPU", true, 0, 0, stepCount - 1, 4 * time.Millisecond},
		{"short yields", true, 0, 50 * time.Microsecond, stepCount - 1, 4 * time.Millisecond},
		{"contended CPU", true, 0, 2 * time.Millisecond, 1, 4 * time.Millisecond},
		{"backlog", true, BacklogSublevelCount / 2, 0, 0, 4 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			config, yieldCount := newTestConfig(), 0
			config.IsBusy = func() bool { return test.isBusy }
			db := &DB{health: newHealthMonitor(t.Context(), config)}
			metrics := new(pebble.Metrics)
			metrics.Levels[0].Sublevels = test.sublevelCount
			db.health.metrics.Store(metrics)
			db.health.stall.updateLimit(0, metrics)
			db.health.yieldCPU = func() {
				yieldCount++
				time.Sleep(test.yieldDuration)
			}
			pacer := db.NewGarbagePacer()
			runInterval := func() time.Duration {
				startTime := time.Now()
				for range stepCount {
					time.Sleep(admission.BackgroundInterval / stepCount)
					pacer.CheckPause()
				}
				return time.Since(startTime)
			}
			runInterval() // Its end detects the other work.
			if duration := runInterval(); yieldCount != test.expectedYieldCount || duration != test.expectedDuration {
				t.Errorf("%s: yield_count=%d duration=%s: expected %d and %s",
					test.name, yieldCount, duration, test.expectedYieldCount, test.expectedDuration)
			}
		})
	}
}

func TestTableDeletionPausesOnlyBesideOtherWork(t *testing.T) {
	for _, test := range []struct {
		name, fileName                  string
		isBusy, isDiskFull              bool
		deletionDuration, expectedPause time.Duration
	}{
		{"idle store", "1.sst", false, false, time.Millisecond, 0},
		{"busy store", "1.sst", true, false, time.Millisecond, deletionPauseFactor * time.Millisecond},
		{"slow disk", "1.sst", true, false, time.Second, maxDeletionPause},
		{"full disk", "1.sst", true, true, time.Millisecond, 0},
		{"other file", "MANIFEST-1", true, false, time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.IsBusy, config.IsDiskFull = func() bool { return test.isBusy }, func() bool { return test.isDiskFull }
			file, err := config.FS.Create(test.fileName, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			requireNoError(t, file.Close())
			slowFS := errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
				time.Sleep(test.deletionDuration)
				return nil
			}))
			startTime := time.Now()
			requireNoError(t, (&guardedFS{slowFS, newHealthMonitor(t.Context(), config)}).Remove(test.fileName))
			if pause := time.Since(startTime) - test.deletionDuration; pause != test.expectedPause {
				t.Errorf("%s: pause=%s: expected %s", test.name, pause, test.expectedPause)
			}
		})
	}
}
