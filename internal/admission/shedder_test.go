package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

// queueModel is a server that finishes capacity requests in each control interval.
type queueModel struct {
	limits                 sheddingLimits
	capacity, pendingCount float64
	runQueueDelay          time.Duration // While a backlog exists.
}

// offerLoad runs intervalCount intervals, and returns the finished and refused requests of the last one.
func (m *queueModel) offerLoad(offeredCount float64, intervalCount int) (finishedCount, refusedCount float64) {
	for range intervalCount {
		admittedCount := offeredCount * m.limits.admittedShare
		if m.limits.pendingLimit > 0 {
			admittedCount = min(admittedCount, max(m.limits.pendingLimit-m.pendingCount, 0)+m.capacity)
		}
		finishedCount, refusedCount = min(m.pendingCount+admittedCount, m.capacity), offeredCount-admittedCount
		m.pendingCount += admittedCount - finishedCount
		sample := requestSample{
			duration: controlInterval, admittedCount: admittedCount, finishedCount: finishedCount, pendingCount: m.pendingCount,
		}
		if m.pendingCount > 0 {
			sample.runQueueDelay = m.runQueueDelay
		}
		m.limits.updateLimits(sample)
	}
	return finishedCount, refusedCount
}

func TestOP5AdmissionHoldsTheTargetDelayAtFullThroughput(t *testing.T) {
	const capacity = 10_000
	for _, loadFactor := range []float64{1.2, 3, 10} {
		m := queueModel{limits: sheddingLimits{admittedShare: 1}, capacity: capacity, runQueueDelay: 10 * time.Millisecond}
		m.offerLoad(loadFactor*capacity, 50)
		for range 50 {
			finishedCount, _ := m.offerLoad(loadFactor*capacity, 1)
			delay := time.Duration(m.pendingCount / capacity * float64(controlInterval))
			if finishedCount < capacity || delay > targetQueueDelay*3/2 {
				t.Fatalf("load_factor=%g: finished_count=%g delay=%v: expected %d and about %v",
					loadFactor, finishedCount, delay, capacity, targetQueueDelay)
			}
		}
		if _, refusedCount := m.offerLoad(capacity/2, 15); refusedCount > 0 || m.pendingCount > 0 {
			t.Errorf("load_factor=%g: refused_count=%g pending_count=%g at half load: expected 0",
				loadFactor, refusedCount, m.pendingCount)
		}
	}
}

func TestAdmissionResumesSoonAfterTheClientsBackOff(t *testing.T) {
	const capacity, intervalCount = 10_000, 4
	m := queueModel{limits: sheddingLimits{admittedShare: 1}, capacity: capacity, runQueueDelay: 10 * time.Millisecond}
	m.offerLoad(30*capacity, 50)
	if finishedCount, _ := m.offerLoad(capacity, intervalCount); finishedCount < 0.9*capacity {
		t.Errorf("finished_count=%g after %d intervals: expected 90%% of %d", finishedCount, intervalCount, capacity)
	}
}

func TestOverloadIsReportedAfterwardsForItsDurationUpToABound(t *testing.T) {
	for _, test := range []struct {
		name                       string
		pendingCount               float64
		runQueueDelay              time.Duration
		duration, expectedHoldTime time.Duration
	}{
		{"few requests", minOverloadPendingCount, time.Second, time.Second, 0},
		{"idle CPUs", 10_000, 0, time.Second, 0},
		{"one interval", 10_000, saturatedRunQueueDelay, controlInterval, controlInterval},
		{"one second", 10_000, saturatedRunQueueDelay, time.Second, time.Second},
		{"one minute", 10_000, saturatedRunQueueDelay, time.Minute, maxOverloadHoldTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			var shedder Shedder
			for range test.duration / controlInterval {
				time.Sleep(controlInterval)
				shedder.recordOverload(requestSample{
					duration: controlInterval, pendingCount: test.pendingCount, runQueueDelay: test.runQueueDelay,
				})
			}
			endTime := time.Now()
			for shedder.WasOverloaded() {
				time.Sleep(time.Millisecond)
			}
			if holdTime := time.Since(endTime); holdTime != test.expectedHoldTime {
				t.Errorf("%s: WasOverloaded stayed true for %v: expected %v", test.name, holdTime, test.expectedHoldTime)
			}
		})
	}
}

func TestRequestsThatWaitWithIdleCPUsCauseNoRefusal(t *testing.T) {
	m := queueModel{limits: sheddingLimits{admittedShare: 1}, capacity: 100}
	if _, refusedCount := m.offerLoad(1000, 20); refusedCount > 0 {
		t.Errorf("refused_count=%g: expected 0", refusedCount)
	}
}

func TestSlowServerWithFewRequestsRefusesNothing(t *testing.T) {
	limits := sheddingLimits{admittedShare: 1}
	for range 100 {
		limits.updateLimits(requestSample{
			duration: controlInterval, runQueueDelay: time.Second, admittedCount: 20, finishedCount: 10,
			pendingCount: minOverloadPendingCount,
		})
	}
	if limits.admittedShare < 1 || limits.pendingLimit <= minOverloadPendingCount {
		t.Errorf("limits are %+v: expected them to admit everything", limits)
	}
}

func TestCongestionPrecedesRejectionsAndRequiresSaturatedCPUs(t *testing.T) {
	const capacity = 10_000
	for runQueueDelay, expected := range map[time.Duration]bool{0: false, 10 * time.Millisecond: true} {
		m := queueModel{limits: sheddingLimits{admittedShare: 1}, capacity: capacity, runQueueDelay: runQueueDelay}
		m.pendingCount = capacity / 4 // Half of targetQueueDelay.
		if _, rejectedCount := m.offerLoad(capacity, 20); rejectedCount > 0 || m.limits.isCongested != expected {
			t.Errorf("run_queue_delay=%v: rejected_count=%g is_congested=%t: expected 0 and %t",
				runQueueDelay, rejectedCount, m.limits.isCongested, expected)
		}
	}
}
