package admission

import (
	"cmp"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/perkv/perkv/internal/kv"
)

// A server is overloaded while its CPUs are saturated and its requests queue for longer than targetQueueDelay. Neither
// condition suffices alone: requests also wait for failovers, hot keys and distant peers. See journal/faults.md.
const (
	// targetQueueDelay is a mean over all requests. A transfer takes several, and so about five times as long.
	targetQueueDelay = 50 * time.Millisecond
	// pacedDelayFactor raises the target on a slow network, where requests spend most of their time in round trips.
	pacedDelayFactor = 3
	// drainTime is the time in which the Shedder aims to remove the delay above the target.
	drainTime = 300 * time.Millisecond
	// minOverloadPendingCount keeps a server that is merely slow, as on a busy machine, from rejecting anything.
	minOverloadPendingCount = 512
	// controlledPendingCount starts the control loop, which then knows the completion rate before an overload.
	controlledPendingCount = 128
	congestionDivisor      = 4 // A server with saturated CPUs is congested from this fraction of the target.
	burstFactor            = 2 // The limit on pending requests, as a multiple of the target.

	saturationHoldIntervals = 20
	warningInterval         = 10 * time.Second
	minAdmittedShare        = 0.01
	maxShareGrowth          = 1.3
	// maxIdleShareGrowth applies while the server admits less than it has been finishing, as after its clients back off.
	maxIdleShareGrowth = 4
	// hashSeedPeriod is how long a timestamp keeps its hash, so that no long snapshot or retry starves.
	hashSeedPeriod = 500 * time.Millisecond

	// maxOverloadHoldTime bounds the time after an overload for which WasOverloaded is true.
	maxOverloadHoldTime = 3 * time.Second

	goldenRatioMultiplier = 0x9e3779b97f4a7c15
)

// Shedder rejects a share of the new work of an overloaded store. The hash of a request's timestamp decides, so every
// store rejects the same transactions, and an admitted one is unlikely to lose its work at another store.
type Shedder struct {
	load            *Load
	logger          *slog.Logger
	maxPendingCount int64
	warning         rate.Sometimes

	isControlling, isClosed atomic.Bool
	controlLoop             sync.WaitGroup
	// The control loop sets these.
	pendingLimit    atomic.Int64
	minAdmittedHash atomic.Uint32
	hashSeed        atomic.Uint64
	overloadEndTime atomic.Int64 // In Unix nanoseconds.

	_              [64]byte // rejectionCount changes with most requests of an overload.
	rejectionCount atomic.Int64
}

// NewShedder returns a Shedder that always rejects new work while more than maxPendingCount requests of load are pending.
func NewShedder(load *Load, maxPendingCount int, logger *slog.Logger) *Shedder {
	s := &Shedder{
		load: load, logger: logger, maxPendingCount: int64(maxPendingCount), warning: rate.Sometimes{Interval: warningInterval},
	}
	s.pendingLimit.Store(s.maxPendingCount)
	return s
}

// Close waits for the control loop. No call of AdmitRequest may be in progress or follow.
func (s *Shedder) Close() {
	s.isClosed.Store(true)
	s.controlLoop.Wait()
}

// AdmitRequest reports whether the first step of the transaction or read with the timestamp ts may start. A step that
// continues admitted work must not be passed to it. It does not block.
func (s *Shedder) AdmitRequest(ts kv.Timestamp) bool {
	pendingCount := s.load.GetPendingCount()
	if pendingCount > controlledPendingCount && !s.isControlling.Load() && !s.isControlling.Swap(true) {
		s.controlLoop.Go(s.runControlLoop)
	}
	hash := uint32((ts ^ s.hashSeed.Load()) * goldenRatioMultiplier >> 32)
	if hash >= s.minAdmittedHash.Load() && pendingCount <= s.pendingLimit.Load() {
		return true
	}
	s.rejectionCount.Add(1)
	return false
}

// GetRejectionCount returns the number of requests that AdmitRequest has rejected.
func (s *Shedder) GetRejectionCount() int64 { return s.rejectionCount.Load() }

// WasOverloaded reports whether many requests wait for the server's CPUs, with or without rejections. It stays true
// afterwards for as long as that lasted, up to maxOverloadHoldTime.
func (s *Shedder) WasOverloaded() bool {
	remainingTime := time.Until(time.Unix(0, s.overloadEndTime.Load()))
	return remainingTime > 0 && remainingTime <= maxOverloadHoldTime // More follows a backward step of the clock.
}

// recordOverload advances overloadEndTime if sample shows an overload. Only the control loop calls it.
func (s *Shedder) recordOverload(sample requestSample) {
	if sample.runQueueDelay >= saturatedRunQueueDelay && sample.pendingCount > minOverloadPendingCount {
		now := time.Now().UnixNano()
		endTime := max(s.overloadEndTime.Load()+int64(sample.duration), now) + int64(sample.duration)
		s.overloadEndTime.Store(min(endTime, now+int64(maxOverloadHoldTime)))
	}
}

// runControlLoop runs until everything is admitted and few requests are pending.
func (s *Shedder) runControlLoop() {
	defer s.isControlling.Store(false)
	defer s.load.SetCongested(false)
	limits := sheddingLimits{admittedShare: 1}
	for !s.isClosed.Load() &&
		(limits.admittedShare < 1 || limits.pendingLimit > 0 || s.load.GetPendingCount() > controlledPendingCount/2) {
		sample, rejectionCount := s.sampleRequests()
		limits.updateLimits(sample)
		s.recordOverload(sample)
		s.load.SetCongested(limits.isCongested)
		s.minAdmittedHash.Store(uint32((1 - limits.admittedShare) * math.MaxUint32))
		s.pendingLimit.Store(min(cmp.Or(int64(limits.pendingLimit), s.maxPendingCount), s.maxPendingCount))
		s.hashSeed.Store(uint64(time.Now().UnixNano()/int64(hashSeedPeriod)) * goldenRatioMultiplier)
		s.logger.Debug("admission control", "admitted_share", limits.admittedShare, "sample", sample,
			"pending_limit", limits.pendingLimit)
		if rejectionCount > 0 {
			s.warning.Do(func() {
				s.logger.Warn("overloaded: refusing some new work", "admitted_share", limits.admittedShare,
					"pending_count", int(sample.pendingCount))
			})
		}
	}
}

// requestSample describes one control interval of a store. Its counts exclude rejected requests.
type requestSample struct {
	duration, runQueueDelay      time.Duration
	admittedCount, finishedCount float64
	pendingCount                 float64 // The mean.
	isNetworkSlow                bool
}

func (s *Shedder) sampleRequests() (sample requestSample, rejectionCount int64) {
	load := s.load
	startTime, rejectionCount := time.Now(), s.rejectionCount.Load()
	arrivalCount, replyCount := load.arrivalCount.Load(), load.replyCount.Load()
	for range probesPerInterval {
		time.Sleep(controlInterval / probesPerInterval)
		sample.runQueueDelay += measureRunQueueDelay() / probesPerInterval
		sample.pendingCount += float64(load.GetPendingCount()) / probesPerInterval
	}
	sample.duration, rejectionCount = time.Since(startTime), s.rejectionCount.Load()-rejectionCount
	sample.admittedCount = float64(load.arrivalCount.Load() - arrivalCount - rejectionCount)
	sample.finishedCount = float64(load.replyCount.Load() - replyCount - rejectionCount)
	sample.isNetworkSlow = load.slowConnectionExcess.Load() > 0
	return sample, rejectionCount
}

// sheddingLimits is the state of a Shedder.
type sheddingLimits struct {
	admittedShare float64
	// pendingLimit, if not 0, bounds the bursts that arrive faster than admittedShare can fall.
	pendingLimit float64
	isCongested  bool // See Load.IsCongested.

	finishRate         float64       // Moving average, per second.
	runQueueDelay      time.Duration // Moving average.
	saturatedIntervals int           // Remaining ones for which the CPUs count as saturated.
}

// updateLimits steers the admission rate to the completion rate, less what drains the excess delay in drainTime.
func (l *sheddingLimits) updateLimits(sample requestSample) {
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
	if l.pendingLimit, l.isCongested = 0, false; l.saturatedIntervals > 0 {
		targetCount := max(l.finishRate*targetQueueDelay.Seconds(), minOverloadPendingCount) // Little's law.
		if sample.isNetworkSlow {
			targetCount *= pacedDelayFactor
		}
		l.pendingLimit = burstFactor * targetCount
		l.isCongested = l.runQueueDelay >= saturatedRunQueueDelay && sample.pendingCount > targetCount/congestionDivisor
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
