package process

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestHeapGoalExceedsAPointerFreeHeapByTheHeadroom(t *testing.T) {
	t.Setenv("GOGC", "")
	SetHeapHeadroom(64 << 20)
	for _, test := range []struct{ liveMiB, goalMiB uint64 }{{0, 64}, {16, 80}, {200, 264}, {8, 72}} {
		live := make([]byte, test.liveMiB<<20)
		samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			runtime.GC()
			metrics.Read(samples)
			goalMiB := samples[0].Value.Uint64() >> 20
			if goalMiB >= test.goalMiB*8/10 && goalMiB <= test.goalMiB*12/10 {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("heap goal is %d MiB with %d MiB live: expected about %d", goalMiB, test.liveMiB, test.goalMiB)
			}
		}
		runtime.KeepAlive(live)
	}
}

func TestHeadroomGrowsWithTheScanSizeWithinBounds(t *testing.T) {
	for scanSize, expected := range map[uint64]uint64{10: 100, 40: 160, 150: 200, 500: 500} {
		if headroom := selectHeadroom(100, scanSize); headroom != expected {
			t.Errorf("headroom is %d with scan_size=%d: expected %d", headroom, scanSize, expected)
		}
	}
}
