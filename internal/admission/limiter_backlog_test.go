package admission

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogOfAnOracleOutageWaitsInTheQueueWithoutRejections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount = 2000
		var isOracleDown atomic.Bool
		l := newTestLimiter()
		defer l.Close()
		l.signals.CheckOracle = func() error {
			if isOracleDown.Load() {
				return errors.New("meta has no leader")
			}
			return nil
		}
		isOracleDown.Store(true)
		startWaiters(t, l, minLimit+1)
		time.Sleep(2 * controlInterval)
		admitted := startWaiters(t, l, backlogCount)
		time.Sleep(2 * burstTime)
		ctx, cancel := context.WithTimeout(t.Context(), controlInterval)
		defer cancel()
		if err := l.AdmitCall(ctx); len(admitted) > maxGroupSize || errors.Is(err, ErrRejected) || err == nil ||
			!strings.Contains(err.Error(), "meta has no leader") {
			t.Errorf("admitted_count=%d err=%v: expected waiting calls, and the outage as the cause of a timeout", len(admitted), err)
		}
		isOracleDown.Store(false)
		for range backlogCount {
			l.FinishCall()
		}
		if synctest.Wait(); len(admitted) != backlogCount {
			t.Errorf("admitted_count=%d after the outage: expected %d", len(admitted), backlogCount)
		}
	})
}

func TestOnlyALargeBacklogOfExcludedCallsResumesUnderALimit(t *testing.T) {
	for excludedCount, isLimited := range map[int]bool{minLimit: false, 4 * minLimit: true} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			l.StartCall()
			for range excludedCount {
				l.StartCall()
				(&Exclusion{Limiter: l}).SetExcluded(true)
			}
			synctest.Wait()
			l.RecordResumption()
			if synctest.Wait(); l.limit.Load() != noLimit != isLimited {
				t.Errorf("excluded_count=%d: limit=%d: expected is_limited=%t", excludedCount, l.limit.Load(), isLimited)
			}
		})
	}
}
