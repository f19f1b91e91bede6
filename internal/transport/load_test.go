package transport_test

import (
	"testing"
	"time"
)

func TestCongestedServerMarksItsBusyConnections(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, isCongested := range []bool{false, true, false} {
			f.server.GetLoad().SetCongested(isCongested)
			previousCount := f.pool.GetCongestionCount()
			for range 100 {
				requireNoError(t, callEcho(t, f.peer, "a", 0))
				time.Sleep(10 * time.Millisecond)
			}
			if markCount := f.pool.GetCongestionCount() - previousCount; isCongested && markCount < 9 || !isCongested && markCount > 0 {
				t.Errorf("is_congested=%t: mark_count=%d in 1 s: expected one in each 100 ms of congestion", isCongested, markCount)
			}
		}
	})
}
