package limiter

import (
	"cmp"
	"runtime"
	"time"
)

const (
	controlInterval   = 100 * time.Millisecond
	probesPerInterval = 5

	// minLimit is also the number of calls in flight that starts the controller.
	minLimit = 512
	// maxRunQueueDelay is the wait of a runnable goroutine from which the client's own CPUs count as overloaded.
	maxRunQueueDelay = 10 * time.Millisecond
	stalledLatency   = 2 * time.Second
	// minLatency keeps the limit at or above the calls that the recent throughput starts in this time. A lower limit
	// would shrink groups and frames, and let one overloaded store of many throttle the calls to the others.
	minLatency = 50 * time.Millisecond
	// throughputMemory is the time constant with which the recent throughput follows a fall. It outlasts a failover.
	throughputMemory = 3 * time.Second
	decreaseFactor   = 0.8
	// The limit grows slowly for slowGrowthIntervals after a sign of overload, then fast, and ends at releaseIntervals.
	slowGrowthFactor    = 1.04
	fastGrowthFactor    = 1.5
	slowGrowthIntervals = 15
	releaseIntervals    = 30

	// A queue may be long for burstTime, which turns the backlog of a failover into latency instead of errors.
	// A queue that lasts longer does not drain, and only adds latency.
	burstTime           = 4 * time.Second
	burstWaiterCount    = 128 << 10
	standingWaiterCount = 4 << 10
)

// loadSample describes one control interval.
type loadSample struct {
	duration      time.Duration
	runQueueDelay time.Duration // The mean.
	inFlightCount float64       // The mean, without the calls that wait for a retry.
	refusalCount  int64
	// finishedCount estimates the new work that has finished without a refusal.
	finishedCount    int64
	hasStandingQueue bool // Every probe found waiters.
}

// isOverloaded ignores busy CPUs while the calls hardly finish. They then wait for an unavailable range, and the load on
// the CPUs is the application's own.
func (s loadSample) isOverloaded() bool {
	isStalled := s.inFlightCount*s.duration.Seconds() > float64(s.finishedCount)*stalledLatency.Seconds()
	return s.refusalCount > 0 || s.runQueueDelay > maxRunQueueDelay && !isStalled
}

// controlState is the state of the controller. Its zero value has no limit.
type controlState struct {
	limit         float64       // 0 means none.
	calmIntervals int           // Since the last sign of overload.
	standingTime  time.Duration // Rises while the queue is never empty, and falls otherwise.
	throughput    float64       // New work per second. It rises fast and falls slowly.
}

// updateState lowers the limit after a sign of overload, and otherwise raises it.
func (s *controlState) updateState(sample loadSample) {
	if throughput := float64(sample.finishedCount) / sample.duration.Seconds(); throughput > s.throughput {
		s.throughput += (throughput - s.throughput) / 3
	} else {
		s.throughput += (throughput - s.throughput) * min(sample.duration.Seconds()/throughputMemory.Seconds(), 1)
	}
	if sample.hasStandingQueue {
		s.standingTime = min(s.standingTime+sample.duration, burstTime+burstTime/2)
	} else {
		s.standingTime = max(s.standingTime-sample.duration, 0)
	}
	s.calmIntervals++
	switch {
	case sample.isOverloaded():
		usedLimit := min(cmp.Or(s.limit, noLimit), sample.inFlightCount)
		s.limit, s.calmIntervals = max(decreaseFactor*usedLimit, s.throughput*minLatency.Seconds(), minLimit), 0
	case s.calmIntervals >= releaseIntervals:
		s.limit = 0
	case s.calmIntervals >= slowGrowthIntervals:
		s.limit *= fastGrowthFactor
	default:
		s.limit *= slowGrowthFactor
	}
}

func (s *controlState) getMaxWaiterCount() int64 {
	if s.standingTime >= burstTime {
		return standingWaiterCount
	}
	return burstWaiterCount
}

// runController runs until there is no limit and few calls are in flight, or until Close.
func (l *Limiter) runController() {
	defer l.isControlling.Store(false)
	defer l.applyState(&controlState{}, 0)
	var state controlState
	for state.limit > 0 || l.getInFlightCount() > minLimit/2 {
		sample, isOpen := l.sampleLoad(&state)
		if !isOpen {
			return
		}
		state.updateState(sample)
		_, retryingCount := l.cluster.GetOverloadCounts()
		l.applyState(&state, retryingCount)
	}
}

// applyState publishes state. The retryingCount calls that wait for a retry use no resource, so they extend the limit.
func (l *Limiter) applyState(state *controlState, retryingCount int64) {
	limit, startInterval := int64(noLimit), int64(0)
	if state.limit > 0 {
		limit = int64(state.limit) + retryingCount
	}
	if state.throughput >= 1 {
		startInterval = int64(float64(time.Second) / state.throughput)
	}
	l.maxWaiterCount.Store(state.getMaxWaiterCount())
	l.startInterval.Store(startInterval)
	l.limit.Store(limit)
	l.mutex.Lock()
	l.startWaitersAndUnlock()
}

func (l *Limiter) sampleLoad(state *controlState) (sample loadSample, isOpen bool) {
	startTime, startAdmissionCount, startInFlightCount := time.Now(), l.getAdmissionCount(), l.getInFlightCount()
	startRefusalCount, _ := l.cluster.GetOverloadCounts()
	sample.hasStandingQueue = true
	for range probesPerInterval {
		select {
		case <-time.After(controlInterval / probesPerInterval):
		case <-l.closed:
			return sample, false
		}
		yieldTime := time.Now()
		runtime.Gosched() // Returns after the goroutines that were already runnable.
		sample.runQueueDelay += time.Since(yieldTime) / probesPerInterval
		refusalCount, retryingCount := l.cluster.GetOverloadCounts()
		sample.refusalCount = refusalCount - startRefusalCount
		sample.inFlightCount += float64(max(l.getInFlightCount()-retryingCount, 0)) / probesPerInterval
		sample.hasStandingQueue = sample.hasStandingQueue && l.waiterCount.Load() > 0
		l.applyState(state, retryingCount)
	}
	sample.duration = time.Since(startTime)
	admissionCount := int64(l.getAdmissionCount() - startAdmissionCount)
	sample.finishedCount = max(admissionCount+startInFlightCount-l.getInFlightCount()-sample.refusalCount, 0)
	return sample, true
}
