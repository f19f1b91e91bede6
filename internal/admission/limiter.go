package admission

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	noLimit = math.MaxInt64
	// A call that has waited starts only with latencyMargin times the mean latency left. A commit takes about that long
	// where most calls are reads.
	latencyMargin = 3
	// A call joins the queue only with a multiple of its predicted time left. A backlog drains faster than the throughput before it
	// predicts, since that was the offered load.
	burstMargin, standingMargin = 1.5, 2.0
	// admissionUnit counts one admission of new work in Limiter.counts.
	admissionUnit = 1 << 32
)

// ErrRejected reports new work that was not started.
var ErrRejected error = kv.NewError(pb.Code_CODE_OVERLOADED,
	"the client's queue of new calls is full, or longer than the deadline allows: lower the rate, or add stores")

// Limiter bounds the calls that one client has in flight while the cluster or the client's process is overloaded. New
// work then waits or is rejected before it has used any resource. It is safe for concurrent use. Without overload a call
// costs two atomic additions. See journal/overload.md.
//
// Invariants:
//  1. Without a sign of overload there is no limit, so a failover or a contended key delays no unrelated call. Only a sudden
//     burst meets the ceiling, which keeps it from reaching the stores before they can give such a sign.
//  2. Only new work, and requests that have failed, wait. Any other step of admitted work is counted and never delayed.
//  3. A call is counted only while the client executes it, never while the application runs. Nested calls therefore
//     cannot deadlock, and an abandoned transaction occupies nothing.
//  4. Every attempt is counted. A call is excluded from the limit only while it waits without a request in flight.
//  5. The backlog of a failover starts under a limit, oldest first. In the stores its calls would conflict and overtake each other.
//  6. While stores reject work, the lower bound of the limit is proportional to the client's successes. The sum over any number of
//     clients then fits the cluster.
//  7. While callers cancel a large share of their calls, a standing queue starts the newest first. No deadline shows that its oldest
//     calls are about to be cancelled, and none of those would finish.
type Limiter struct {
	signals Signals

	isControlling atomic.Bool
	// The controller sets these.
	limit          atomic.Int64
	ceiling        atomic.Int64 // A second limit, which follows the calls in flight. See minCeiling.
	maxWaiterCount atomic.Int64
	throughput     atomic.Int64 // Successes per second, or 0 while the controller does not run.
	startInterval  atomic.Int64 // Mean nanoseconds between two admissions.

	startsNewestFirst atomic.Bool  // See invariant 7.
	cancellationCount atomic.Int64 // Since the last sample.

	waiterCount    atomic.Int64  // Of both queues, including the waiters that still wait for the mutex.
	excludedCount  atomic.Int64  // Of the calls in flight. See Exclusion.
	rejectionCount atomic.Int64  // Since the last sample.
	failureCount   atomic.Int64  // Since the last sample. See RecordFailure.
	limitRequests  chan struct{} // Makes the controller set a first limit.

	lateCount       atomic.Int64 // See loadSample.
	rejectionDelay  rejectionDelay
	rejectingStores recentStoreSet
	retryBudgets    retryBudgetTable

	_ [64]byte // counts changes with every call.
	// counts holds the calls in flight in its low 32 bits, and the admissions so far, which wrap, in its high bits.
	counts atomic.Int64
	_      [64]byte

	mutex                sync.Mutex
	retryQueue, newQueue waitQueue
	isClosed             bool
	closed               chan struct{}
	controller           sync.WaitGroup
	lastProgress         progress // Belongs to the controller.
}

// Signals are the parts of the cluster's state that a Limiter polls. None blocks.
type Signals struct {
	GetCongestionCount func() int64 // The result rises while a store is congested.
	GetStoreCount      func() int
	GetRoundTrip       func() time.Duration // The recent latency of a request for timestamps.
	CheckOracle        func() error         // It fails while no call gets a timestamp.
}

// NewLimiter returns a Limiter without a limit.
func NewLimiter(signals Signals) *Limiter {
	l := &Limiter{signals: signals, closed: make(chan struct{}), limitRequests: make(chan struct{}, 1)}
	l.rejectionDelay.countGoroutines = runtime.NumGoroutine
	l.applyState(&controlState{warmUpTime: warmUpDuration})
	l.lastProgress = l.readProgress()
	return l
}

// Close removes the limit, which starts every waiter. Further calls have no effect.
func (l *Limiter) Close() {
	l.mutex.Lock()
	if !l.isClosed {
		l.isClosed = true
		close(l.closed)
	}
	l.mutex.Unlock()
	l.controller.Wait()
	l.ceiling.Store(noLimit)
	l.startWaiters()
}

// TryAdmitCall is AdmitCall without the wait. It reports whether the call has started.
func (l *Limiter) TryAdmitCall() bool {
	hasRoom := l.hasRoom()
	if hasRoom {
		l.addCall(admissionUnit + 1)
	}
	return hasRoom
}

// AdmitCall waits until new work may start. After a nil error the caller must call FinishCall.
func (l *Limiter) AdmitCall(ctx context.Context) error {
	if l.TryAdmitCall() {
		return nil
	}
	switch startTime := time.Now(); {
	case l.isQueueTooLong(ctx):
		l.recordLateCall()
		l.rejectionDelay.wait(ctx)
		return ErrRejected
	case !l.waitInQueue(ctx, &l.newQueue):
		l.RecordCancellation(ctx)
		return retry.NewError(ctx, "wait in the client's queue", cmp.Or(l.signals.CheckOracle(), ErrRejected))
	case !l.hasTimeFor(ctx, latencyMargin*l.getLimitedCount()), // The queue has moved more slowly than predicted.
		l.maxWaiterCount.Load() == standingWaiterCount && l.waiterCount.Load() > 0 && isDeadlineWithin(ctx, time.Since(startTime)):
		// A queue that does not drain would otherwise start every call just before its deadline.
		l.recordLateCall()
		l.counts.Add(-admissionUnit)
		l.FinishCall()
		return ErrRejected
	}
	return nil
}

// StartCall counts a later step of admitted work. The caller must call FinishCall.
func (l *Limiter) StartCall() { l.addCall(1) }

// FinishCall ends a call of AdmitCall or StartCall.
func (l *Limiter) FinishCall() {
	l.counts.Add(-1)
	l.startWaiters()
}

// RecordFailure precedes FinishCall if the cluster has not served the call, which then adds nothing to the throughput.
func (l *Limiter) RecordFailure() { l.failureCount.Add(1) }

// RecordCancellation follows the failure of a call under ctx. It has no effect unless ctx was cancelled.
func (l *Limiter) RecordCancellation(ctx context.Context) {
	if errors.Is(ctx.Err(), context.Canceled) {
		l.cancellationCount.Add(1)
	}
}

// RecordRejection records that the overloaded store with storeID has rejected a request. In a large cluster, only the next sample
// can tell whether enough stores are overloaded for a limit.
func (l *Limiter) RecordRejection(storeID kv.NodeID) {
	l.rejectingStores.addStore(storeID)
	l.rejectionCount.Add(1)
	l.startController()
	if l.limit.Load() == noLimit && l.signals.GetStoreCount() <= maxSmallStoreCount {
		syncutil.SendSignal(l.limitRequests)
	}
}

// RecordResumption records that the wait of an excluded call has ended. If many are about to follow, it requests a limit, so that
// the stores get them in order and not all at once.
func (l *Limiter) RecordResumption() {
	if l.excludedCount.Load() > minLimit && l.limit.Load() == noLimit {
		syncutil.SendSignal(l.limitRequests)
	}
}

// RequeueCall waits, ahead of new work, until a rejected call may retry or ctx ends. The call is not counted meanwhile.
// If it was never counted, or has several requests, the limit is that much higher.
func (l *Limiter) RequeueCall(ctx context.Context) {
	if !l.hasRoom() && !l.waitInQueue(ctx, &l.retryQueue) {
		l.StartCall()
	}
}

// Exclusion exempts one call in flight from the limit, while it waits for something other than capacity.
type Exclusion struct {
	Limiter    *Limiter
	isExcluded bool
}

// SetExcluded starts or ends the exclusion. The owner must end it before the call finishes.
func (e *Exclusion) SetExcluded(isExcluded bool) {
	switch {
	case isExcluded == e.isExcluded:
	case isExcluded:
		e.Limiter.excludedCount.Add(1)
		e.Limiter.startWaiters()
	default:
		e.Limiter.excludedCount.Add(-1)
	}
	e.isExcluded = isExcluded
}

// getLimitedCount returns the number of calls in flight to which the limit applies.
func (l *Limiter) getLimitedCount() int64 { return l.getInFlightCount() - l.excludedCount.Load() }

func (l *Limiter) getInFlightCount() int64 { return int64(int32(l.counts.Load())) }

func (l *Limiter) hasRoom() bool {
	return l.waiterCount.Load() == 0 && l.isBelowLimits()
}

func (l *Limiter) isBelowLimits() bool {
	return l.getLimitedCount() < min(l.limit.Load(), l.ceiling.Load())
}

func (l *Limiter) addCall(delta int64) {
	if int32(l.counts.Add(delta)) > minLimit {
		l.startController()
	}
}

// startController does nothing while the controller runs.
func (l *Limiter) startController() {
	if !l.isControlling.Load() && !l.isControlling.Swap(true) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !l.isClosed {
			l.controller.Go(l.runController)
		}
	}
}

func (l *Limiter) recordLateCall() {
	if l.maxWaiterCount.Load() == burstWaiterCount {
		l.lateCount.Add(1)
	}
}

// isQueueTooLong also rejects work that would start just before its deadline, and time out after using its resources.
func (l *Limiter) isQueueTooLong(ctx context.Context) bool {
	waiterCount := l.waiterCount.Load()
	maxWaiterCount, margin := l.maxWaiterCount.Load(), standingMargin
	if maxWaiterCount == burstWaiterCount {
		margin = burstMargin
	}
	return waiterCount >= maxWaiterCount || waiterCount > 0 && !l.hasTimeFor(ctx, int64(margin*float64(waiterCount+l.getLimitedCount())))
}

// hasTimeFor reports whether callCount calls finish before the deadline of ctx, at the recent throughput.
func (l *Limiter) hasTimeFor(ctx context.Context, callCount int64) bool {
	deadline, hasDeadline := ctx.Deadline()
	predictedTime := time.Duration(callCount * l.startInterval.Load())
	if l.maxWaiterCount.Load() == burstWaiterCount && l.waiterCount.Load() < standingWaiterCount {
		predictedTime = min(predictedTime, burstTime) // A short stall says nothing about the seconds that follow it.
	}
	return !hasDeadline || time.Until(deadline) >= predictedTime
}

func isDeadlineWithin(ctx context.Context, duration time.Duration) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) < duration
}

// waitInQueue reports whether the call was counted before ctx ended.
func (l *Limiter) waitInQueue(ctx context.Context, queue *waitQueue) bool {
	l.waiterCount.Add(1)
	l.mutex.Lock()
	group := queue.addWaiter(l.limit.Load())
	if queue == &l.retryQueue {
		l.counts.Add(-1) // Before the call has joined the queue, new work could take its slot.
	}
	l.mutex.Unlock()
	l.startWaiters() // A call may have finished, or the limit risen, before waiterCount changed.
	select {
	case <-group.started:
		return true
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !group.isStarted {
		queue.removeWaiter(group)
		l.waiterCount.Add(-1)
	}
	return group.isStarted
}

// startWaiters starts groups of waiters while the calls in flight are below the limit.
func (l *Limiter) startWaiters() {
	for l.waiterCount.Load() > 0 && l.isBelowLimits() {
		group := l.takeGroup()
		if group == nil {
			return
		}
		close(group.started) // Outside the mutex, because waking a goroutine takes about a microsecond.
	}
}

// takeGroup counts the next group as in flight. It returns nil if there is no group or no room.
func (l *Limiter) takeGroup() *waiterGroup {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isBelowLimits() {
		return nil
	}
	group, delta := l.retryQueue.removeGroup(false), int64(1)
	if group == nil {
		group, delta = l.newQueue.removeGroup(l.startsNewestFirst.Load()), admissionUnit+1
	}
	if group != nil {
		l.counts.Add(group.waiterCount * delta)
		l.waiterCount.Add(-group.waiterCount)
	}
	return group
}
