package transport

import (
	"cmp"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A server is overloaded while its CPUs are saturated and its requests queue for longer than targetQueueDelay. Neither
// condition suffices alone: requests also wait for failovers, hot keys and distant peers. See journal/faults.md.
const (
	// targetQueueDelay is a mean over all requests. A transfer takes several, and so about five times as long.
	targetQueueDelay = 50 * time.Millisecond
	// pacedDelayFactor raises the target on a slow network, where requests spend most of their time in round trips.
	pacedDelayFactor = 3
	// drainTime is the time in which the controller aims to remove the delay above the target.
	drainTime = 300 * time.Millisecond
	// saturatedRunQueueDelay is the mean wait of a runnable goroutine from which the CPUs count as saturated.
	saturatedRunQueueDelay = time.Millisecond
	// minOverloadPendingCount keeps a server that is merely slow, as on a busy machine, from refusing anything.
	minOverloadPendingCount = 512
	// controlledPendingCount starts the controller, which then knows the completion rate before an overload.
	controlledPendingCount = 128
	// minBusyPendingCount keeps background work from yielding to itself.
	minBusyPendingCount = 16
	burstFactor         = 2 // The limit on pending requests, as a multiple of the target.

	controlInterval         = 100 * time.Millisecond
	probesPerInterval       = 5
	saturationHoldIntervals = 20
	warningInterval         = 10 * time.Second
	minAdmittedShare        = 0.01
	maxShareGrowth          = 1.3
	// maxIdleShareGrowth applies while the server admits less than it has been finishing, as after its clients back off.
	maxIdleShareGrowth = 4
	// priorityPeriod is how long a timestamp keeps its priority, so that no long snapshot or retry starves.
	priorityPeriod = 500 * time.Millisecond

	// maxOverloadHoldTime bounds the time after an overload for which WasOverloaded is true.
	maxOverloadHoldTime = 3 * time.Second

	goldenRatioMultiplier = 0x9e3779b97f4a7c15
)

// admissionControl refuses a share of the new work. A request's timestamp selects its priority, so every store refuses
// the same transactions, and an admitted one is unlikely to lose its work at another store.
type admissionControl struct {
	maxPendingCount int64
	refusal         *pb.Error
	warning         rate.Sometimes
	isControlling   atomic.Bool
	pacedExcess     atomic.Int64 // The accepted connections that were paced, less the others.
	pendingLimit    atomic.Int64
	refusedBelow    atomic.Uint32 // Requests of a lower priority are refused.
	priorityEpoch   atomic.Uint64
	overloadEndTime atomic.Int64 // In Unix nanoseconds.

	_            [64]byte // The counters change with every request.
	arrivalCount atomic.Int64
	_            [64]byte
	replyCount   atomic.Int64
	refusalCount atomic.Int64
	exemptCount  atomic.Int64
}

func (a *admissionControl) initialize(maxPendingCount int, address string) {
	a.maxPendingCount, a.warning.Interval = int64(maxPendingCount), warningInterval
	a.pendingLimit.Store(a.maxPendingCount)
	a.refusal = kv.NewError(pb.Code_CODE_OVERLOADED,
		"store %s is overloaded and refuses some new work: retry with backoff, or add stores", address)
}

func (a *admissionControl) recordConnection(isPaced bool) {
	if isPaced {
		a.pacedExcess.Add(1)
	} else {
		a.pacedExcess.Add(-1)
	}
}

// isQueuedWork reports whether requests of method count towards the queueing delay. Reservations wait by design.
// Keep-alives multiply under overload, so they would inflate the completion rate and hide the delay. A forwarded
// request waits at another server.
func isQueuedWork(method Method) bool {
	return method != MethodReserveKeys && method != MethodKeepAlive && method != MethodForward
}

func (a *admissionControl) getPendingCount() int64 {
	replyCount := a.replyCount.Load()
	return a.arrivalCount.Load() - replyCount - a.exemptCount.Load()
}

// AddExemptRequests changes the number of pending requests whose wait is no sign of overload, such as those in the
// queue of a hot key. The caller bounds them.
func (s *Server) AddExemptRequests(delta int) { s.admission.exemptCount.Add(int64(delta)) }

// RefuseIfOverloaded answers the request with CODE_OVERLOADED and returns true if the server should not start it.
// An inline handler calls it for the first step of a transaction or read, whose timestamp is ts, and never for a step
// that finishes admitted work.
func (r Responder) RefuseIfOverloaded(ts kv.Timestamp) bool {
	s := r.connection.server
	a := &s.admission
	pendingCount := a.getPendingCount()
	if pendingCount > controlledPendingCount && !a.isControlling.Load() && !a.isControlling.Swap(true) {
		s.goroutines.Go(s.controlAdmission)
	}
	priority := uint32((ts ^ a.priorityEpoch.Load()) * goldenRatioMultiplier >> 32)
	if priority >= a.refusedBelow.Load() && pendingCount <= a.pendingLimit.Load() {
		return false
	}
	a.refusalCount.Add(1)
	r.Reply(nil, a.refusal)
	return true
}

// GetRefusalCount returns the number of requests that RefuseIfOverloaded has refused.
func (s *Server) GetRefusalCount() int64 { return s.admission.refusalCount.Load() }

// IsBusy reports whether requests are waiting for the server's CPUs at this moment, so that background work should
// yield. It waits for the runnable goroutines.
func (s *Server) IsBusy() bool {
	return s.admission.getPendingCount() >= minBusyPendingCount && measureRunQueueDelay() >= saturatedRunQueueDelay
}

// WasOverloaded reports whether many requests wait for the server's CPUs, with or without refusals. It stays true
// afterwards for as long as that lasted, up to maxOverloadHoldTime.
func (s *Server) WasOverloaded() bool {
	remainingTime := time.Until(time.Unix(0, s.admission.overloadEndTime.Load()))
	return remainingTime > 0 && remainingTime <= maxOverloadHoldTime // More follows a backward step of the clock.
}

// recordOverload advances overloadEndTime if sample shows an overload. Only the controller calls it.
func (a *admissionControl) recordOverload(sample loadSample) {
	if sample.runQueueDelay >= saturatedRunQueueDelay && sample.pendingCount > minOverloadPendingCount {
		now := time.Now().UnixNano()
		endTime := max(a.overloadEndTime.Load()+int64(sample.duration), now) + int64(sample.duration)
		a.overloadEndTime.Store(min(endTime, now+int64(maxOverloadHoldTime)))
	}
}

func measureRunQueueDelay() time.Duration {
	yieldTime := time.Now()
	runtime.Gosched() // Returns after the goroutines that were already runnable.
	return time.Since(yieldTime)
}

// controlAdmission runs until everything is admitted and few requests are pending.
func (s *Server) controlAdmission() {
	a := &s.admission
	defer a.isControlling.Store(false)
	limits := admissionLimits{admittedShare: 1}
	for s.ctx.Err() == nil &&
		(limits.admittedShare < 1 || limits.pendingLimit > 0 || a.getPendingCount() > controlledPendingCount/2) {
		sample, refusalCount := a.sampleLoad()
		limits.updateLimits(sample)
		a.recordOverload(sample)
		a.refusedBelow.Store(uint32((1 - limits.admittedShare) * math.MaxUint32))
		a.pendingLimit.Store(min(cmp.Or(int64(limits.pendingLimit), a.maxPendingCount), a.maxPendingCount))
		a.priorityEpoch.Store(uint64(time.Now().UnixNano()/int64(priorityPeriod)) * goldenRatioMultiplier)
		s.config.Logger.Debug("admission control", "admitted_share", limits.admittedShare, "sample", sample,
			"pending_limit", limits.pendingLimit)
		if refusalCount > 0 {
			a.warning.Do(func() {
				s.config.Logger.Warn("overloaded: refusing some new work", "admitted_share", limits.admittedShare,
					"pending_count", int(sample.pendingCount))
			})
		}
	}
}

// loadSample describes one control interval. Its counts exclude refused requests.
type loadSample struct {
	duration, runQueueDelay      time.Duration
	admittedCount, finishedCount float64
	pendingCount                 float64 // The mean.
	isPaced                      bool
}

func (a *admissionControl) sampleLoad() (sample loadSample, refusalCount int64) {
	startTime, refusalCount := time.Now(), a.refusalCount.Load()
	arrivalCount, replyCount := a.arrivalCount.Load(), a.replyCount.Load()
	for range probesPerInterval {
		time.Sleep(controlInterval / probesPerInterval)
		sample.runQueueDelay += measureRunQueueDelay() / probesPerInterval
		sample.pendingCount += float64(a.getPendingCount()) / probesPerInterval
	}
	sample.duration, refusalCount = time.Since(startTime), a.refusalCount.Load()-refusalCount
	sample.admittedCount = float64(a.arrivalCount.Load() - arrivalCount - refusalCount)
	sample.finishedCount = float64(a.replyCount.Load() - replyCount - refusalCount)
	sample.isPaced = a.pacedExcess.Load() > 0
	return sample, refusalCount
}

// admissionLimits is the state of the controller.
type admissionLimits struct {
	admittedShare float64
	// pendingLimit, if not 0, bounds the bursts that arrive faster than admittedShare can fall.
	pendingLimit float64

	finishRate         float64       // Moving average, per second.
	runQueueDelay      time.Duration // Moving average.
	saturatedIntervals int           // Remaining ones for which the CPUs count as saturated.
}

// updateLimits steers the admission rate to the completion rate, less what drains the excess delay in drainTime.
func (l *admissionLimits) updateLimits(sample loadSample) {
	if finishRate := sample.finishedCount / sample.duration.Seconds(); l.finishRate == 0 {
		l.finishRate = finishRate
	} else if sample.pendingCount > controlledPendingCount { // An idle interval says nothing about the capacity.
		l.finishRate += (finishRate - l.finishRate) / 8
	}
	l.runQueueDelay += (sample.runQueueDelay - l.runQueueDelay) / 2
	if l.saturatedIntervals--; l.runQueueDelay >= saturatedRunQueueDelay {
		l.saturatedIntervals = saturationHoldIntervals
	}
	factor := maxShareGrowth
	if l.pendingLimit = 0; l.saturatedIntervals > 0 {
		targetCount := max(l.finishRate*targetQueueDelay.Seconds(), minOverloadPendingCount) // Little's law.
		if sample.isPaced {
			targetCount *= pacedDelayFactor
		}
		l.pendingLimit = burstFactor * targetCount
		if sample.pendingCount > targetCount || l.admittedShare < 1 && sample.pendingCount > targetCount/2 {
			drainFactor := 1 - (sample.pendingCount/targetCount-1)*targetQueueDelay.Seconds()/drainTime.Seconds()
			ratio := max(sample.finishedCount, 1) * max(drainFactor, 0.5) / max(sample.admittedCount, 1)
			factor = min(max(math.Sqrt(ratio), 0.5), maxShareGrowth) // The root damps the noise of one interval.
		} else {
			ratio := l.finishRate * sample.duration.Seconds() / max(sample.admittedCount, 1)
			factor = min(max(ratio, maxShareGrowth), maxIdleShareGrowth)
		}
	}
	l.admittedShare = min(max(l.admittedShare*factor, minAdmittedShare), 1)
}
