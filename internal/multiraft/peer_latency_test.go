package multiraft

import (
	"testing"
	"time"
)

func TestRepeatedPausesOfAPeerDoNotExtendItsSilenceLimit(t *testing.T) {
	const samplesPerPause, pauseDuration = 20, 8 * time.Second
	var latency peerLatency
	for index := range 10 * samplesPerPause {
		sample := time.Millisecond
		if index%samplesPerPause == 0 {
			sample = pauseDuration
		}
		latency.roundTrip.AddSample(sample, time.Now())
	}
	for tick := range unreachableTicks {
		if !latency.countsSilentTick() {
			t.Fatalf("tick=%d does not count toward the silence: expected that every tick counts", tick)
		}
	}
}
