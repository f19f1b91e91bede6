package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestLatchesExcludeInArrivalOrderWithoutDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 6
		var table latchTable
		var holders [keyCount][]int // Only the latches guard these.
		var group sync.WaitGroup
		for requestIndex := range 200 {
			keys := [][]byte{{byte(rand.IntN(keyCount))}, {byte(rand.IntN(keyCount))}, {byte(rand.IntN(keyCount))}}
			group.Go(func() {
				defer table.releaseLatches(table.acquireLatches(nil, keys))
				for range 2 {
					time.Sleep(rand.N(time.Millisecond) + 1)
					for _, key := range keys {
						holders[key[0]] = append(holders[key[0]], requestIndex)
					}
				}
			})
			synctest.Wait()
		}
		group.Wait()
		for key, order := range holders {
			if !slices.IsSorted(order) {
				t.Errorf("key=%d was held in the order %v: expected the order of arrival", key, order)
			}
		}
	})
}

func TestUndecidedStatusIsSharedOnlyUpToItsTimestamp(t *testing.T) {
	newLookup := func(state pb.TransactionState) *statusLookup {
		return &statusLookup{query: statusQuery{readTS: 10}, status: &pb.CheckStatusResponse{State: state, MinCommitTs: 20}}
	}
	absent := newLookup(pb.TransactionState_TRANSACTION_STATE_ABSENT)
	locked := newLookup(pb.TransactionState_TRANSACTION_STATE_LOCKED)
	for _, test := range []struct {
		lookup   *statusLookup
		query    statusQuery
		expected bool
	}{
		{absent, statusQuery{readTS: 10}, true},
		{absent, statusQuery{readTS: 11}, false},
		{absent, statusQuery{rollbackIfAbsent: true}, false},
		{locked, statusQuery{readTS: 19}, true},
		{locked, statusQuery{readTS: 20}, false},
		{locked, statusQuery{isForced: true}, false},
		{newLookup(pb.TransactionState_TRANSACTION_STATE_COMMITTED), statusQuery{readTS: 99, isForced: true}, true},
	} {
		if isAnswer := test.lookup.isAnswerTo(test.query); isAnswer != test.expected {
			t.Errorf("status={%v} query=%+v: is_answer=%t, expected %t", test.lookup.status, test.query, isAnswer, test.expected)
		}
	}
}

func TestGC1MergedSpansKeepTheirGaps(t *testing.T) {
	var spans []*pb.KeySpan
	for _, bounds := range [][2]string{{"x", ""}, {"c", "f"}, {"", "c"}, {"g", "x"}} {
		spans = append(spans, &pb.KeySpan{StartKey: []byte(bounds[0]), EndKey: []byte(bounds[1])})
	}
	var merged []string
	for _, span := range mergeSpans(spans) {
		merged = append(merged, fmt.Sprintf("%s-%s", span.StartKey, span.EndKey))
	}
	if expected := []string{"-f", "g-"}; !slices.Equal(merged, expected) {
		t.Errorf("merged spans are %q: expected %q", merged, expected)
	}
}

func TestLoadSplitsOnlyWhereItHalvesTheRequests(t *testing.T) {
	const samplesPerInterval = 1000
	for name, test := range map[string]struct {
		drawKey         func(sampleIndex int) int
		isSplitExpected bool
	}{
		"uniform":     {func(int) int { return rand.IntN(1000) }, true},
		"one hot key": {func(int) int { return 7 }, false},
		"sequential":  {func(sampleIndex int) int { return sampleIndex }, false},
	} {
		var meter loadMeter
		hasSplit := false
		for sampleIndex := range 10 * samplesPerInterval {
			meter.addCost(fmt.Appendf(nil, "%06d", test.drawKey(sampleIndex)), costPerSampledKey)
			if (sampleIndex+1)%samplesPerInterval == 0 {
				_, splitKey := meter.finishInterval(time.Second, 1, new(reservation.RankTable))
				hasSplit = hasSplit || splitKey != nil
			}
		}
		if hasSplit != test.isSplitExpected {
			t.Errorf("%s: has_split=%t, expected %t", name, hasSplit, test.isSplitExpected)
		}
	}
}
