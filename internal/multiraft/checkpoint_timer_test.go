package multiraft

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCheckpointIsDelayedOnlyBySteadyWritesWhoseFlushIsPremature(t *testing.T) {
	const maxLogSize, steadySize = 1 << 30, 1 << 30 / steadySizeDivisor
	for name, test := range map[string]struct {
		bytesPerSecond               int64
		isPremature                  bool
		writeDuration, expectedDelay time.Duration
	}{
		"steady writes":     {steadySize, true, time.Hour, maxCheckpointInterval},
		"full memtable":     {steadySize, false, time.Hour, checkpointInterval},
		"few writes":        {steadySize / 100, true, time.Hour, checkpointInterval},
		"end of the writes": {steadySize, true, time.Minute, time.Minute + steadyWindow},
	} {
		synctest.Test(t, func(t *testing.T) {
			var timer checkpointTimer
			timer.resetTimer()
			startTime := time.Now()
			for appliedSize := int64(0); !timer.checkIsDue(appliedSize, maxLogSize, test.isPremature); time.Sleep(time.Second) {
				if time.Since(startTime) < test.writeDuration {
					appliedSize += test.bytesPerSecond
				}
			}
			if delay := time.Since(startTime); delay != test.expectedDelay {
				t.Errorf("%s: delay=%s: expected %s", name, delay, test.expectedDelay)
			}
		})
	}
}
