package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// Calls take 60 ms whatever their number, so a limit of minLatency would lower the throughput in every interval.
func TestLimitKeepsTheThroughputOfASlowNetwork(t *testing.T) {
	const offeredRate, latency, roundTrip = 8000, 60 * time.Millisecond, 20 * time.Millisecond
	state := controlState{throughput: offeredRate, limit: minLimit, roundTrip: roundTrip}
	for range 100 {
		throughput := min(state.limit/latency.Seconds(), offeredRate)
		state.updateState(loadSample{
			duration: controlInterval, roundTrip: roundTrip, inFlightCount: throughput * latency.Seconds(),
			finishedCount: int64(throughput * controlInterval.Seconds()), isCongested: true, hasStandingQueue: true,
		})
	}
	if state.throughput < 0.99*offeredRate {
		t.Errorf("throughput=%g limit=%g: expected %d", state.throughput, state.limit, offeredRate)
	}
}

func TestShortRiseOfTheRoundTripKeepsTheLimit(t *testing.T) {
	const throughput = 30_000
	expected := throughput * minLatency.Seconds()
	state := controlState{throughput: throughput, limit: expected}
	for range 5 {
		state.updateState(loadSample{
			duration: controlInterval, roundTrip: 100 * time.Millisecond, inFlightCount: state.limit, finishedCount: throughput / 10,
			isCongested: true, hasStandingQueue: true,
		})
	}
	if state.limit != expected {
		t.Errorf("limit=%g: expected %g", state.limit, expected)
	}
}

func TestFewRejectionsEndTheLimit(t *testing.T) {
	for rejectionCount, isLimited := range map[int64]bool{10: false, 100: true} {
		state := controlState{throughput: 10_000, limit: minLimit}
		for range releaseIntervals {
			state.updateState(loadSample{duration: controlInterval, inFlightCount: minLimit, finishedCount: 1000, rejectionCount: rejectionCount})
		}
		if state.limit > 0 != isLimited {
			t.Errorf("rejection_count=%d of 1000 calls: limit=%g: expected is_limited=%t", rejectionCount, state.limit, isLimited)
		}
	}
}

func TestFewCongestedStoresAreNoSignOfOverload(t *testing.T) {
	for _, test := range []struct {
		markCount   int64
		storeCount  int
		isCongested bool
	}{{0, 3, false}, {1, 3, true}, {8, 60, false}, {25, 60, true}} {
		if isShareCongested(test.markCount, controlInterval, test.storeCount) != test.isCongested {
			t.Errorf("%+v: got the opposite", test)
		}
	}
}

func TestRejectionsByOneOfManyStoresSetNoLimit(t *testing.T) {
	for _, test := range []struct {
		congestedCount int64
		rejectingCount kv.NodeID
		isLimited      bool
	}{{0, 1, false}, {1, 1, false}, {0, 30, true}, {30, 1, true}} {
		synctest.Test(t, func(t *testing.T) {
			var markCount atomic.Int64
			l := newTestLimiter()
			defer l.Close()
			l.signals.GetCongestionCount, l.signals.GetStoreCount = markCount.Load, func() int { return 60 }
			for range 2 * minLimit {
				l.StartCall()
			}
			time.Sleep(controlInterval / 2)
			for range 2 * releaseIntervals {
				markCount.Add(test.congestedCount)
				for storeID := range test.rejectingCount {
					l.RecordRejection(storeID)
				}
				time.Sleep(controlInterval)
			}
			if limit := l.limit.Load(); limit != noLimit != test.isLimited {
				t.Errorf("%+v of 60 stores: limit=%d", test, limit)
			}
		})
	}
}
