package process

import (
	"runtime"
	"testing"
	"time"
)

const testHeadroom = 64 << 20

// The subtests share the process's one collector.
func TestHeapPolicy(t *testing.T) {
	t.Setenv("GOGC", "")
	SetHeapHeadroom(testHeadroom)

	t.Run("credit counts as scan work", func(t *testing.T) {
		runtime.GC()
		if scanSize := readMetric("/gc/scan/heap:bytes"); scanSize < testHeadroom/creditDivisor {
			t.Errorf("scan size is %d bytes: expected at least %d", scanSize, testHeadroom/creditDivisor)
		}
	})

	t.Run("goal follows a pointer-free heap", func(t *testing.T) {
		for _, liveSize := range []int{0, 16 << 20, 200 << 20, 8 << 20} {
			live := make([]byte, liveSize)
			runtime.GC()
			waitForHeapGoal(t)
			runtime.KeepAlive(live)
		}
	})

	t.Run("collection starts before the runtime's trigger", func(t *testing.T) {
		runtime.GC()
		waitForHeapGoal(t)
		forcedCount, automaticCount := readMetric("/gc/cycles/forced:gc-cycles"), readMetric("/gc/cycles/automatic:gc-cycles")
		for readMetric("/gc/cycles/forced:gc-cycles") == forcedCount {
			if readMetric("/gc/cycles/automatic:gc-cycles") != automaticCount {
				t.Fatal("the runtime started the collection")
			}
			runtime.KeepAlive(make([]byte, 128<<10))
			time.Sleep(2 * time.Millisecond)
		}
	})
}

// waitForHeapGoal waits until the trigger is within 20% of testHeadroom above the live heap.
func waitForHeapGoal(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(minPollInterval) {
		headroom := (readMetric("/gc/heap/goal:bytes") - readMetric("/gc/heap/live:bytes")) * triggerPercent / 100
		if headroom >= testHeadroom*8/10 && headroom <= testHeadroom*12/10 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("trigger is %d bytes above the live heap: expected about %d", headroom, testHeadroom)
		}
	}
}

func TestHeadroomGrowsWithTheScanSizeWithinBounds(t *testing.T) {
	for scanSize, expected := range map[uint64]uint64{10: 100, 40: 160, 150: 200, 500: 500} {
		if headroom := selectHeadroom(100, scanSize); headroom != expected {
			t.Errorf("headroom is %d with scan_size=%d: expected %d", headroom, scanSize, expected)
		}
	}
}
