package transport

import (
	"fmt"
	"math"
	"testing"
)

func TestWriteRateFollowsTheIdleTimeOfTheMachine(t *testing.T) {
	const cpuCount = 4
	for _, step := range []struct {
		user, idle, ioWait, steal int // Ticks between two samples.
		expectedRate              float64
	}{{0, 100, 0, 0, 124_800}, {50, 40, 10, 0, 44_800}, {50, 30, 0, 20, 12_800}, {100, 0, 0, 0, 2000}} {
		var meter idleMeter
		var rate float64
		for count := range 30 {
			text := fmt.Sprintf("cpu  %d 0 7 %d %d 0 0 %d %[1]d 0\ncpu0 1 2 3", count*step.user, count*step.idle, count*step.ioWait, count*step.steal)
			rate = computeWriteRate(meter.measureIdleFraction(parseCPUTicks(text)), cpuCount)
		}
		if math.Abs(rate-step.expectedRate) > 1 {
			t.Errorf("step=%+v write_rate=%g: expected %g", step, rate, step.expectedRate)
		}
	}
}

func TestMachineWithoutCPUStatisticsCountsAsIdle(t *testing.T) {
	var meter idleMeter
	for range 3 {
		if fraction := meter.measureIdleFraction(parseCPUTicks("")); fraction != 1 {
			t.Errorf("idle_fraction=%g: expected 1", fraction)
		}
	}
}
