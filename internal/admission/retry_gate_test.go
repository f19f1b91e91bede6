package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// failingScope serves attempts after roundTrip, and fails them until isHealthy is set.
type failingScope struct {
	limiter                    *Limiter
	next                       Retry
	isHealthy                  atomic.Bool
	attemptCount, successCount atomic.Int64
	calls                      sync.WaitGroup
}

const roundTrip = time.Millisecond

func runWithFailingScope(t *testing.T, next Retry, test func(*testing.T, *failingScope)) {
	synctest.Test(t, func(t *testing.T) {
		s := &failingScope{limiter: newTestLimiter(), next: next}
		defer s.limiter.Close()
		test(t, s)
		s.isHealthy.Store(true)
		s.calls.Wait()
		if l := s.limiter; len(l.retryBudgets.budgets) > 0 || l.getLimitedCount() != 0 {
			t.Errorf("budget_count=%d limited_count=%d after all calls: expected 0", len(l.retryBudgets.budgets), l.getLimitedCount())
		}
	})
}

func (s *failingScope) startCalls(ctx context.Context, callCount int) {
	for range callCount {
		s.calls.Go(func() {
			s.limiter.StartCall()
			defer s.limiter.FinishCall()
			gate := s.limiter.NewRetryGate()
			defer gate.Close(ctx)
			for isAdmitted := gate.AdmitFirstAttempt(ctx, s.next.Scope); isAdmitted && ctx.Err() == nil; {
				s.attemptCount.Add(1)
				if time.Sleep(roundTrip); s.isHealthy.Load() {
					s.successCount.Add(1)
					return
				}
				isAdmitted = gate.AdmitRetry(ctx, s.next)
			}
		})
	}
}

func TestEmptyBudgetPermitsOnlyProbesUntilOneSucceeds(t *testing.T) {
	const callCount, outageTime = 500, 2 * time.Second
	for _, test := range []struct {
		next          Retry
		probeInterval time.Duration
	}{
		{Retry{Scope: RetryScope{RangeID: 1}, Delay: roundTrip}, minProbeInterval},
		{Retry{Scope: RetryScope{Key: "hot"}, Delay: roundTrip}, maxProbeInterval},
	} {
		runWithFailingScope(t, test.next, func(t *testing.T, s *failingScope) {
			s.startCalls(t.Context(), callCount)
			time.Sleep(outageTime)
			probeCount, expected := s.attemptCount.Load()-callCount-initialTokenCount, int64(outageTime/test.probeInterval)
			if probeCount < expected-1 || probeCount > expected+4 || s.limiter.getLimitedCount() > 1 {
				t.Errorf("%+v: probe_count=%d limited_count=%d: expected about %d, and only a probe", test, probeCount, s.limiter.getLimitedCount(), expected)
			}
			s.isHealthy.Store(true)
			if time.Sleep(test.probeInterval + 12*roundTrip); s.successCount.Load() != callCount {
				t.Errorf("%+v: success_count=%d after one probe and 11 round trips: expected %d", test, s.successCount.Load(), callCount)
			}
		})
	}
}

func TestNewCallsWaitBehindTheRetriesForABusyKey(t *testing.T) {
	runWithFailingScope(t, Retry{Scope: RetryScope{Key: "hot"}, Delay: roundTrip}, func(t *testing.T, s *failingScope) {
		s.startCalls(t.Context(), 2*initialTokenCount)
		time.Sleep(time.Second)
		attemptCount := s.attemptCount.Load()
		s.startCalls(t.Context(), 100)
		if synctest.Wait(); s.attemptCount.Load() > attemptCount+1 {
			t.Errorf("attempt_count=%d for 100 new calls: expected at most a probe", s.attemptCount.Load()-attemptCount)
		}
		other := s.limiter.NewRetryGate()
		defer other.Close(t.Context())
		if startTime := time.Now(); !other.AdmitFirstAttempt(t.Context(), RetryScope{Key: "cold"}) || time.Since(startTime) > 0 {
			t.Error("a call for another key has waited or failed")
		}
	})
}

func TestCallThatHasWaitedForMostOfItsTimeoutMakesNoAttempt(t *testing.T) {
	runWithFailingScope(t, Retry{Scope: RetryScope{Key: "hot"}, Delay: roundTrip}, func(t *testing.T, s *failingScope) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		s.startCalls(ctx, 100)
		time.Sleep(100 * time.Millisecond)
		s.startCalls(t.Context(), 10)
		time.Sleep(time.Second)
		s.isHealthy.Store(true)
		if s.calls.Wait(); s.successCount.Load() < 10 || s.successCount.Load() > 20 {
			t.Errorf("success_count=%d: expected the 10 calls without a deadline, and at most the recent probes of the others", s.successCount.Load())
		}
	})
}

func TestFailedCallsAreNoThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLimiter()
		defer l.Close()
		for index := range 10 {
			if l.TryAdmitCall(); index < 7 {
				l.RecordFailure()
			}
			l.FinishCall()
		}
		if successCount, _ := l.measureProgress(); successCount != 3 {
			t.Errorf("success_count=%d: expected 3", successCount)
		}
	})
}

func TestStandingQueueStartsNoCallLateInItsTimeout(t *testing.T) {
	for growthTime, expected := range map[time.Duration]error{0: nil, burstTime: ErrRejected} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			l.isControlling.Store(true) // No controller changes the state.
			l.applyState(&controlState{limit: 1, throughput: 1000, growthTime: growthTime})
			defer l.applyState(&controlState{})
			l.StartCall()
			time.AfterFunc(time.Second, func() { _ = l.AdmitCall(context.WithoutCancel(t.Context())) })
			time.AfterFunc(1500*time.Millisecond, l.FinishCall)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if err := l.AdmitCall(ctx); err != expected { //nolint:errorlint // Never wrapped.
				t.Errorf("growth_time=%v: err=%v: expected %v", growthTime, err, expected)
			}
		})
	}
}
