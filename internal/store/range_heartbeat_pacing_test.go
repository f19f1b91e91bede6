package store

import (
	"testing"
	"time"
)

func TestHeartbeatsSlowDownOnlyInALargeClusterWhoseMetaStaysSlow(t *testing.T) {
	var small, large heartbeatPacer
	for _, step := range []struct{ roundTrip, expected time.Duration }{
		{time.Millisecond, minHeartbeatInterval},
		{time.Second, minHeartbeatInterval}, // A failover.
		{100 * time.Millisecond, 400 * time.Millisecond},
		{time.Second, 400 * time.Millisecond},
		{time.Second, maxHeartbeatPause},
		{time.Millisecond, minHeartbeatInterval},
	} {
		if pause := small.selectPause(step.roundTrip, minPacedStoreCount-1); pause != minHeartbeatInterval {
			t.Errorf("pause=%v in a small cluster: expected %v", pause, minHeartbeatInterval)
		}
		if pause := large.selectPause(step.roundTrip, minPacedStoreCount); pause != step.expected {
			t.Errorf("pause=%v after round_trip=%v: expected %v", pause, step.roundTrip, step.expected)
		}
	}
}
