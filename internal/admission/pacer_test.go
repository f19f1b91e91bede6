package admission

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerServesLowRanksFirstAndStarvesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(1)
		if err := pacer.AcquireSlot(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		var order []uint64
		var units sync.WaitGroup
		for _, rank := range []uint64{9, 5, 4, 3, 2, 1} {
			units.Go(func() {
				if pacer.AcquireSlot(t.Context(), rank) == nil {
					order = append(order, rank)
					pacer.ReleaseSlot(0)
				}
			})
			synctest.Wait()
		}
		pacer.ReleaseSlot(0)
		if units.Wait(); !slices.Equal(order, []uint64{1, 2, 3, 9, 4, 5}) {
			t.Errorf("order=%v: expected ascending ranks, with the longest waiter in the fourth position", order)
		}
	})
}

func TestPacerBoundsItsWaitersAndTheirWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(1)
		if err := pacer.AcquireSlot(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		var rejectionCount atomic.Int64
		for range maxPacerWaiterCount + 1 {
			go func() {
				if errors.Is(pacer.AcquireSlot(t.Context(), 0), ErrPacerFull) {
					rejectionCount.Add(1)
				}
			}()
		}
		if synctest.Wait(); rejectionCount.Load() != 1 {
			t.Errorf("rejection_count=%d: expected 1 at once", rejectionCount.Load())
		}
		time.Sleep(maxPacerWait)
		if synctest.Wait(); rejectionCount.Load() != maxPacerWaiterCount+1 || len(pacer.waiters) != 0 {
			t.Errorf("rejection_count=%d waiter_count=%d: expected every waiter to leave", rejectionCount.Load(), len(pacer.waiters))
		}
	})
}

func TestPacedWritesKeepTheirShareWhateverTheirConcurrency(t *testing.T) {
	for _, writerCount := range []int{1, 50} {
		synctest.Test(t, func(t *testing.T) {
			var load Load
			scheduler := NewLowPriorityScheduler(&load)
			scheduler.processorCount = 64
			var unitCount atomic.Int64
			var writers sync.WaitGroup
			endTime := time.Now().Add(time.Second)
			for range writerCount {
				writers.Go(func() {
					for scheduler.AdmitWrite(t.Context(), 1, PacedWriteKeyCount, 0) == nil && time.Now().Before(endTime) {
						unitCount.Add(1)
					}
				})
			}
			writers.Wait()
			usedTime := time.Duration(unitCount.Load()) * (writeRequestCost + PacedWriteKeyCount*writeKeyCost)
			if (usedTime-time.Second/8).Abs() > 5*time.Millisecond || load.GetPendingCount() != 0 {
				t.Errorf("writer_count=%d: used_time=%v pending_count=%d: expected an eighth of a processor and 0",
					writerCount, usedTime, load.GetPendingCount())
			}
		})
	}
}

func TestReadPauseFollowsThePendingRequestsUpToABound(t *testing.T) {
	scheduler := LowPriorityScheduler{processorCount: 2, readSlotCount: 1}
	for pendingCount, expected := range map[int64]time.Duration{-1: 0, 0: 0, 1: time.Millisecond, 1000: 3 * time.Millisecond} {
		if pause := scheduler.computeReadPause(time.Millisecond, pendingCount); pause != expected {
			t.Errorf("pending_count=%d: pause=%v: expected %v", pendingCount, pause, expected)
		}
	}
}

func TestNormalWorkIsNoticedAtOnceAndForgottenAfterAWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var load Load
		for range minNormalWorkCount {
			if load.HasNormalWork() {
				t.Fatalf("%d requests count as normal work: expected %d", load.normalWorkCount.Load(), minNormalWorkCount)
			}
			load.RecordNormalWork()
		}
		for windowIndex, expected := range []bool{true, true, false} {
			if load.HasNormalWork() != expected {
				t.Errorf("window %d: expected has_normal_work=%t", windowIndex, expected)
			}
			time.Sleep(normalWorkWindow)
		}
	})
}

func TestNormalWorkEndsAfterAGapThatItsRateDoesNotExplain(t *testing.T) {
	for requestCount, expectedIdleTime := range map[int]time.Duration{40: 500 * time.Millisecond, 10_000: minIdleTime} {
		synctest.Test(t, func(t *testing.T) {
			var load Load
			requireNormalWork := func(expected bool) {
				t.Helper()
				if load.HasNormalWork() != expected {
					t.Errorf("request_count=%d: expected has_normal_work=%t", requestCount, expected)
				}
			}
			for range requestCount {
				load.RecordNormalWork()
			}
			requireNormalWork(true)
			time.Sleep(expectedIdleTime - time.Millisecond)
			requireNormalWork(true)
			time.Sleep(2 * time.Millisecond)
			requireNormalWork(false)
			load.RecordNormalWork()
			requireNormalWork(true)
		})
	}
}
