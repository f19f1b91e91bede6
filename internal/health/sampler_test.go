package health

import (
	"testing"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

const sampleInterval = 100 * time.Millisecond

func TestSamplerEstimatesSustainedAndRecurringDelays(t *testing.T) {
	const normal, late = time.Millisecond, 201 * time.Millisecond
	for _, c := range []struct {
		name                   string
		isLate                 func(index int) bool // Of 200 samples.
		minLatency, maxLatency time.Duration
	}{
		{"no delay", func(int) bool { return false }, normal, normal},
		{"the last three samples", func(index int) bool { return index >= 197 }, normal, normal},
		{"the last four samples", func(index int) bool { return index >= 196 }, late, late},
		{"a delay that has ended", func(index int) bool { return index < 191 }, normal, normal},
		{"two stalls", func(index int) bool { return index == 130 || index == 180 }, normal, normal},
		{"loss of 5%", func(index int) bool { return index%20 == 0 }, 9 * time.Millisecond, 17 * time.Millisecond},
		{"loss that has ended", func(index int) bool { return index%20 == 0 && index < 150 }, normal, normal},
	} {
		var sampler Sampler
		now := time.Unix(1e9, 0)
		for index := range 200 {
			sample := normal
			if c.isLate(index) {
				sample = late
			}
			now = now.Add(sampleInterval)
			sampler.AddSample(sample, now)
		}
		if latency := sampler.GetLatency(now); latency < c.minLatency || latency > c.maxLatency {
			t.Errorf("%s: latency=%s: expected %s to %s", c.name, latency, c.minLatency, c.maxLatency)
		}
	}
}

func TestSamplerEstimatesOnlyRecurringJitter(t *testing.T) {
	const normal, late = time.Millisecond, 51 * time.Millisecond
	for _, c := range []struct {
		name           string
		isLate         func(index int) bool // Of 200 samples.
		expectedJitter time.Duration
	}{
		{"a constant delay", func(int) bool { return true }, 0},
		{"one incident of 2 s", func(index int) bool { return index >= 140 && index < 160 }, 0},
		{"two of 25 samples", func(index int) bool { return index%25 < 2 }, 4 * time.Millisecond},
	} {
		var sampler Sampler
		now := time.Unix(1e9, 0)
		for index := range 200 {
			sample := normal
			if c.isLate(index) {
				sample = late
			}
			now = now.Add(sampleInterval)
			sampler.AddSample(sample, now)
		}
		if jitter := sampler.GetJitter(now); jitter != c.expectedJitter {
			t.Errorf("%s: jitter=%s: expected %s", c.name, jitter, c.expectedJitter)
		}
	}
}

func TestSamplerForgetsOldSamplesAndFloors(t *testing.T) {
	var sampler Sampler
	now := time.Unix(1e9, 0)
	addSamples := func(sample, duration time.Duration) {
		for range duration / time.Second {
			now = now.Add(time.Second)
			sampler.AddSample(sample, now)
		}
	}
	addSamples(time.Millisecond, time.Minute)
	now = now.Add(2 * maxSampleGap)
	staleLatency := sampler.GetLatency(now)
	if addSamples(time.Second, time.Second); staleLatency != 0 || sampler.GetLatency(now) != 0 {
		t.Errorf("latency=%s during a gap and %s after one more sample: expected 0", staleLatency, sampler.GetLatency(now))
	}
	if addSamples(30*time.Millisecond, floorPeriod); sampler.GetFloor() != time.Millisecond {
		t.Errorf("floor=%s after one period: expected 1ms", sampler.GetFloor())
	}
	if addSamples(30*time.Millisecond, floorPeriod); sampler.GetFloor() != 30*time.Millisecond {
		t.Errorf("floor=%s after two periods: expected 30ms", sampler.GetFloor())
	}
}

func TestRoundTripExcludesHoldTimeAndClockOffset(t *testing.T) {
	const outboundDelay, inboundDelay, holdTime, clockOffset = 2 * time.Millisecond, 5 * time.Millisecond, 70 * time.Millisecond, -time.Hour
	var local, remote RoundTripMeter
	now := time.Unix(1e9, 0)
	for range 2 * recentSampleCount {
		now = now.Add(sampleInterval)
		remoteTime := now.Add(outboundDelay + clockOffset)
		remote.ReceiveProbe(local.CreateProbe(now), remoteTime)
		local.ReceiveProbe(remote.CreateProbe(remoteTime.Add(holdTime)), now.Add(outboundDelay+holdTime+inboundDelay))
	}
	if latency := local.GetLatency(now); latency != outboundDelay+inboundDelay {
		t.Errorf("latency=%s: expected %s", latency, outboundDelay+inboundDelay)
	}
}

func TestRoundTripIgnoresTimestampsOfOtherProcesses(t *testing.T) {
	var meter RoundTripMeter
	now := time.Unix(1e9, 0)
	timestamp := meter.CreateProbe(now).TimestampUs
	for _, probe := range []*pb.RoundTripProbe{nil, {}, {EchoedTimestampUs: timestamp - 1}, {EchoedTimestampUs: timestamp + 1}} {
		for range recentSampleCount {
			meter.ReceiveProbe(probe, now)
		}
		if latency := meter.GetLatency(now); latency != 0 {
			t.Errorf("latency=%s after probe=%v: expected 0", latency, probe)
		}
	}
}
