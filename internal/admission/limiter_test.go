package admission

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// fullCount exceeds by one the limit of a client whose requests are all rejected.
const fullCount = 2

// runWithFullLimiter runs test with fullCount calls in flight. Refusals continue until endRefusals.
func runWithFullLimiter(t *testing.T, test func(t *testing.T, l *Limiter, endRefusals func())) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLimiter()
		defer l.Close()
		for range fullCount {
			l.StartCall()
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for retry.Sleep(ctx, controlInterval/2) == nil {
				l.RecordRejection(1)
			}
		}()
		time.Sleep(time.Second)
		test(t, l, cancel)
	})
}

// startWaiters returns the indexes of the calls that have been admitted, in order.
func startWaiters(t *testing.T, l *Limiter, waiterCount int) <-chan int {
	admitted := make(chan int, waiterCount)
	for index := range waiterCount {
		go func() {
			if l.AdmitCall(context.WithoutCancel(t.Context())) == nil {
				admitted <- index
			}
		}()
		synctest.Wait()
	}
	return admitted
}

func TestStalledCallsCauseNoLimitWithoutOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLimiter()
		defer l.Close()
		for range 100 {
			if admitted := startWaiters(t, l, 100); len(admitted) != 100 {
				t.Fatalf("admitted_count=%d: expected 100", len(admitted))
			}
			time.Sleep(controlInterval)
		}
	})
}

func TestCallWithoutOverloadAllocatesNothing(t *testing.T) {
	l := newTestLimiter()
	defer l.Close()
	allocationCount := testing.AllocsPerRun(100, func() {
		if l.AdmitCall(t.Context()) == nil {
			l.FinishCall()
		}
	})
	if allocationCount != 0 || l.isControlling.Load() {
		t.Errorf("allocation_count=%g is_controlling=%t: expected neither", allocationCount, l.isControlling.Load())
	}
}

func TestWaitersStartInOrderAsCallsFinish(t *testing.T) {
	for limit, groupSize := range map[int]int{1: 1, 4 * groupDivisor: 4, 1000: maxGroupSize} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			l.isControlling.Store(true) // No controller changes the limit.
			l.applyState(&controlState{limit: float64(limit)})
			for range limit {
				l.StartCall()
			}
			admitted := startWaiters(t, l, 3*groupSize)
			for groupIndex := range 3 {
				if synctest.Wait(); len(admitted) != 0 {
					t.Fatalf("limit=%d: waiter %d started above it", limit, <-admitted)
				}
				for range groupSize {
					l.FinishCall()
					if index := <-admitted; index/groupSize != groupIndex {
						t.Fatalf("limit=%d: waiter %d started: expected one of group %d", limit, index, groupIndex)
					}
				}
			}
		})
	}
}

func TestTimedOutWaiterLeavesTheQueue(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := l.AdmitCall(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("err=%v: expected the context's error", err)
		}
		if l.waiterCount.Load() != 0 || l.getInFlightCount() != fullCount {
			t.Errorf("waiter_count=%d in_flight_count=%d: expected no change", l.waiterCount.Load(), l.getInFlightCount())
		}
		if l.newQueue.groups.Len() != 0 {
			t.Error("the waiter's empty group remains")
		}
	})
}

func TestWaiterNearItsDeadlineIsRefusedInsteadOfStarted(t *testing.T) {
	const timeout = time.Second
	for _, test := range []struct {
		limit         int
		remainingTime time.Duration
		expectedError error
	}{
		{1, time.Microsecond, ErrRejected},
		{1, time.Millisecond, nil},
		{512, time.Millisecond, ErrRejected},
		{512, 100 * time.Millisecond, ErrRejected},
		{512, 200 * time.Millisecond, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			l.isControlling.Store(true) // No controller changes the limit.
			l.applyState(&controlState{limit: float64(test.limit)})
			for range test.limit {
				l.StartCall()
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			time.AfterFunc(timeout-test.remainingTime, l.FinishCall)
			expectedCount := int64(test.limit)
			if test.expectedError != nil {
				expectedCount--
			}
			if err := l.AdmitCall(ctx); !errors.Is(err, test.expectedError) || l.getInFlightCount() != expectedCount {
				t.Errorf("limit=%d remaining_time=%v: err=%v in_flight_count=%d: expected %v and %d",
					test.limit, test.remainingTime, err, l.getInFlightCount(), test.expectedError, expectedCount)
			}
		})
	}
}

func TestQueueGrowsOnlyDuringABurst(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		const expected = standingWaiterCount + 100
		if startWaiters(t, l, expected); l.waiterCount.Load() != expected {
			t.Fatalf("waiter_count=%d: expected %d", l.waiterCount.Load(), expected)
		}
		for range 2 * (burstTime/controlInterval + 2) {
			startWaiters(t, l, 1)
			time.Sleep(controlInterval / 2)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(time.Second, cancel).Stop() // A deadline would be a second reason for a rejection.
		if err := l.AdmitCall(ctx); !errors.Is(err, ErrRejected) {
			t.Errorf("err=%v: expected ErrRejected", err)
		}
	})
}

func TestSuddenBurstStartsGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 2 * minCeiling
		l := newTestLimiter()
		defer l.Close()
		admitted := startWaiters(t, l, callCount)
		if len(admitted) != minCeiling {
			t.Errorf("admitted_count=%d at once: expected %d", len(admitted), minCeiling)
		}
		if time.Sleep(5 * controlInterval); len(admitted) != callCount || l.limit.Load() != noLimit {
			t.Errorf("admitted_count=%d limit=%d without a sign of overload: expected %d and none", len(admitted), l.limit.Load(), callCount)
		}
	})
}

func TestShortStallRefusesNoCallWithADistantDeadline(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		startWaiters(t, l, 1000)
		time.Sleep(2 * measuredStandingTime)
		time.AfterFunc(controlInterval, func() {
			for range 1002 {
				l.FinishCall()
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := l.AdmitCall(ctx); err != nil {
			t.Errorf("err=%v: expected the call to start after the stall", err)
		}
	})
}

func TestLimitEndsAfterTheOverload(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, endRefusals func()) {
		admitted := startWaiters(t, l, 1000)
		endRefusals()
		time.Sleep((releaseIntervals + 2) * controlInterval)
		if len(admitted) != 1000 || l.limit.Load() != noLimit {
			t.Errorf("admitted_count=%d limit=%d: expected 1000 and no limit", len(admitted), l.limit.Load())
		}
	})
}

func TestRefusedCallRetriesBeforeNewWork(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		admitted := startWaiters(t, l, 1)
		var isResumed atomic.Bool
		go func() {
			l.RecordRejection(1)
			l.RequeueCall(t.Context())
			isResumed.Store(true)
		}()
		if synctest.Wait(); isResumed.Load() {
			t.Fatal("the call resumed above the limit")
		}
		l.FinishCall()
		if synctest.Wait(); !isResumed.Load() || len(admitted) != 0 {
			t.Errorf("is_resumed=%t admitted_count=%d: expected only the retry to start", isResumed.Load(), len(admitted))
		}
	})
}

func TestRefusalFreesNoSlotForNewWork(t *testing.T) {
	runWithFullLimiter(t, func(t *testing.T, l *Limiter, _ func()) {
		l.FinishCall() // The calls in flight now equal the limit.
		admitted := startWaiters(t, l, 1)
		l.RecordRejection(1)
		time.Sleep(2 * controlInterval) // The controller starts waiters if it finds room.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l.RequeueCall(ctx)
		synctest.Wait()
		if ctx.Err() != nil || len(admitted) != 0 {
			t.Errorf("err=%v admitted_count=%d: expected the refused call to keep its slot", ctx.Err(), len(admitted))
		}
	})
}

func TestFirstRefusalOfABacklogSetsTheLimitFromTheEarlierThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const throughput, backlogCount = 50_000, 40_000
		l := newTestLimiter()
		defer l.Close()
		for range throughput {
			if l.AdmitCall(t.Context()) == nil {
				l.FinishCall()
			}
		}
		time.Sleep(time.Second)
		for range backlogCount {
			_ = l.AdmitCall(t.Context()) // There is no limit yet, and the ceiling rises.
		}
		time.Sleep(time.Second + controlInterval/probesPerInterval/2)
		l.RecordRejection(1)
		synctest.Wait()
		minimum, maximum := throughput*minLatency.Seconds(), throughput*maxLatency.Seconds()
		if limit := float64(l.limit.Load()); limit < minimum || limit > maximum {
			t.Errorf("limit=%g: expected %g to %g", limit, minimum, maximum)
		}
	})
}

func TestBusyCPUsLowerTheLimitOnlyWhileCallsFinish(t *testing.T) {
	for finishedCount, expected := range map[int64]float64{10_000: 15_000, 10: 0} {
		state := controlState{throughput: 100_000}
		state.updateState(loadSample{
			duration: controlInterval, runQueueDelay: maxRunQueueDelay + 1, inFlightCount: 40_000, finishedCount: finishedCount,
		})
		if math.Round(state.limit) != expected {
			t.Errorf("finished_count=%d: limit=%g: expected %g", finishedCount, state.limit, expected)
		}
	}
}

// TestOverloadKeepsThroughputAndRecovers offers three times the capacity of a model store that serves its queue in
// order, including the calls that have timed out, and that reports a refusal while the queue is long.
func TestOverloadKeepsThroughputAndRecovers(t *testing.T) {
	testtier.RequireIntegration(t)
	const (
		capacity, surgeSeconds, recoverySeconds = 10_000, 10, 5
		timeout, refusalDelay, tick             = 500 * time.Millisecond, 100 * time.Millisecond, 10 * time.Millisecond
	)
	synctest.Test(t, func(t *testing.T) {
		var rejectionCount atomic.Int64
		l := newTestLimiter()
		defer l.Close()
		var mutex sync.Mutex
		var idleTime time.Time
		var latencies []time.Duration // Of the calls that met their deadline.
		runCall := func() {
			arrivalTime := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if l.AdmitCall(ctx) != nil {
				return
			}
			defer l.FinishCall()
			mutex.Lock()
			delay := max(time.Until(idleTime), 0) + time.Second/capacity
			if delay > refusalDelay {
				mutex.Unlock()
				rejectionCount.Add(1)
				l.RecordRejection(1)
				l.RequeueCall(ctx)
				l.RecordFailure()
				time.Sleep(refusalDelay) // The backoff of its retries.
				return
			}
			idleTime = time.Now().Add(delay)
			mutex.Unlock()
			time.Sleep(delay)
			mutex.Lock()
			defer mutex.Unlock()
			if ctx.Err() == nil {
				latencies = append(latencies, time.Since(arrivalTime))
			}
		}
		offerLoad := func(rate int, duration time.Duration) []time.Duration {
			var calls sync.WaitGroup
			latencies = nil
			for range duration / tick {
				for range rate / int(time.Second/tick) {
					calls.Go(runCall)
				}
				time.Sleep(tick)
			}
			calls.Wait()
			return latencies
		}

		successCount := len(offerLoad(3*capacity, surgeSeconds*time.Second))
		if successCount < 0.9*capacity*surgeSeconds || rejectionCount.Load() > int64(successCount/4) {
			t.Errorf("success_count=%d store_refusal_count=%d: expected 90%% of %d, and the client to refuse the excess",
				successCount, rejectionCount.Load(), capacity*surgeSeconds)
		}
		if recovered := offerLoad(capacity/2, recoverySeconds*time.Second); len(recovered) != capacity/2*recoverySeconds ||
			slices.Max(recovered) > tick {
			t.Errorf("success_count=%d after the surge: expected every call to succeed within %v", len(recovered), tick)
		}
	})
}

// BenchmarkCallThroughTheQueue has so many callers that every call waits.
func BenchmarkCallThroughTheQueue(b *testing.B) {
	l := newTestLimiter()
	l.isControlling.Store(true) // No controller changes the limit.
	l.applyState(&controlState{limit: minBusyClientLimit})
	b.SetParallelism(8 * minBusyClientLimit / runtime.GOMAXPROCS(0))
	b.RunParallel(func(iterations *testing.PB) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		for iterations.Next() {
			if l.AdmitCall(ctx) == nil {
				runtime.Gosched()
				l.FinishCall()
			}
		}
	})
}

func BenchmarkCallWithoutOverload(b *testing.B) {
	l := newTestLimiter()
	defer l.Close()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if l.AdmitCall(context.Background()) == nil {
				l.FinishCall()
			}
		}
	})
}

func TestBusyCPUsAloneNeverLowerTheLimitBelowTheLongestLatency(t *testing.T) {
	state := controlState{throughput: 100_000}
	for range 50 {
		state.updateState(loadSample{
			duration: controlInterval, runQueueDelay: maxRunQueueDelay + 1, inFlightCount: state.limit, finishedCount: 10_000,
		})
	}
	if expected := state.throughput * maxLatency.Seconds(); math.Round(state.limit) != expected {
		t.Errorf("limit=%g: expected %g", state.limit, expected)
	}
}

func TestBurstEndsOnceTheQueueRejectsManyCallsUnlessTheyAreStalled(t *testing.T) {
	for _, test := range []struct {
		finishedCount, lateCount int64
		isEnded                  bool
	}{{10_000, 5000, true}, {10_000, 100, false}, {100, 5000, false}} {
		state := controlState{throughput: 100_000}
		state.updateState(loadSample{
			duration: controlInterval, hasStandingQueue: true, finishedCount: test.finishedCount, lateCount: test.lateCount,
		})
		if state.growthTime >= burstTime != test.isEnded {
			t.Errorf("%+v: growth_time=%v", test, state.growthTime)
		}
	}
}

func newTestLimiter() *Limiter {
	l := NewLimiter(Signals{
		GetCongestionCount: func() int64 { return 0 }, GetStoreCount: func() int { return 3 },
		GetRoundTrip: func() time.Duration { return 0 }, CheckOracle: func() error { return nil },
	})
	l.rejectionDelay.countGoroutines = func() int { return 0 } // The process has those of other tests too.
	return l
}

func TestCongestionLowersTheLimitToItsFloorWhileCallsWait(t *testing.T) {
	const throughput = 100_000
	for _, test := range []struct {
		limit            float64
		hasStandingQueue bool
		expected         float64
	}{{12_000, true, throughput * minLatency.Seconds()}, {12_000, false, 0}, {0, false, 0}} {
		state := controlState{throughput: throughput, limit: test.limit}
		for range 2 * releaseIntervals {
			state.updateState(loadSample{
				duration: controlInterval, finishedCount: throughput / 10, inFlightCount: 12_000, isCongested: true,
				hasStandingQueue: test.hasStandingQueue,
			})
		}
		if state.limit != test.expected {
			t.Errorf("%+v: limit=%g", test, state.limit)
		}
	}
	state := controlState{throughput: 100, limit: 16 * minLimit} // One of many clients.
	for range releaseIntervals {
		state.updateState(loadSample{duration: controlInterval, finishedCount: 10, inFlightCount: state.limit, isCongested: true, hasStandingQueue: true})
	}
	if state.limit != minLimit {
		t.Errorf("limit=%g at a low throughput: expected %d", state.limit, minLimit)
	}
}

// After an outage of 1.5 s at 80% of the capacity, the backlog takes 6 s to drain. A closed loop's queue keeps its length.
func TestQueueStaysLongUnlessItGrows(t *testing.T) {
	const throughput, backlogCount = 100_000, 120_000
	for change, isShortened := range map[int64]bool{-2000: false, 0: false, 2000: true} {
		state, waiterCount := controlState{throughput: throughput}, int64(backlogCount)
		for range 55 {
			waiterCount += change
			state.updateState(loadSample{
				duration: controlInterval, finishedCount: throughput / 10, waiterCount: waiterCount, hasStandingQueue: true,
			})
		}
		if state.growthTime >= burstTime != isShortened {
			t.Errorf("change=%d in each interval: growth_time=%v: expected is_shortened=%t", change, state.growthTime, isShortened)
		}
	}
}

// Each call waits four times behind the arrivals in the run queue, so the throughput is proportional to the limit.
func TestLimitGrowsWhileArrivalsFillTheRunQueue(t *testing.T) {
	const runQueueDelay, capacity = 100 * time.Millisecond, 10_000
	state := controlState{limit: minBusyClientLimit}
	for range 50 {
		throughput := min(state.limit/(4*runQueueDelay).Seconds(), capacity)
		state.updateState(loadSample{
			duration: time.Second, runQueueDelay: runQueueDelay, inFlightCount: state.limit, finishedCount: int64(throughput),
		})
	}
	if state.throughput < 0.9*capacity || state.limit > capacity {
		t.Errorf("throughput=%g limit=%g: expected %d, and at most a second of it", state.throughput, state.limit, capacity)
	}
}
