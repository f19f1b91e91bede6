package store

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestSplitLoadFollowsMaxProcs(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if splitLoad := getSplitLoad(); splitLoad != splitLoadPerCPU {
		t.Errorf("split_load=%g with max_procs=1: expected %d", splitLoad, splitLoadPerCPU)
	}
}

func TestBackgroundPagesCountOnlyAfterAFirstPage(t *testing.T) {
	r, page := &replica{}, &pb.ScanResponse{Keys: make([][]byte, 100*scannedRowsPerCost), HasMore: true}
	recordBackgroundPages := func() {
		for range 50 {
			r.recordScanPage(&pb.ScanRequest{IsBackground: true}, page)
		}
	}
	if recordBackgroundPages(); r.load.cost.Load() != 0 {
		t.Errorf("cost=%d for an export that passes through the range: expected 0", r.load.cost.Load())
	}
	r.recordScanPage(&pb.ScanRequest{}, page)
	if recordBackgroundPages(); r.load.cost.Load() != 100+continuationCost {
		t.Errorf("cost=%d for a scan that begins in the range: expected %d", r.load.cost.Load(), 100+continuationCost)
	}
}

func TestSizeOfLargeWritesSplitsARangeAmongTheirKeys(t *testing.T) {
	r, keys := &replica{}, make([][]byte, 100)
	for index := range keys {
		keys[index] = []byte{byte(index)}
	}
	for range maxSampledKeys {
		r.recordWrittenSize(keys, 1<<20)
	}
	r.load.finishInterval(loadInterval, splitLoadPerCPU, new(reservation.RankTable))
	if key := r.load.medianKey; len(key) == 0 || key[0] < 15 || key[0] > 85 {
		t.Errorf("median_key=%x for writes to the keys 00 to 63: expected 0f to 55", key)
	}
}

// Each pass writes the same 25 keys, which stand for large transactions, in one interval.
func TestLargeRequestsSplitARangeOnlyIfTheirLoadLasts(t *testing.T) {
	var meter loadMeter
	runPass := func() (splitKey []byte) {
		for index := range 25 {
			meter.addCost([]byte{byte(index)}, 4000*writtenKeyCost)
		}
		_, splitKey = meter.finishInterval(loadInterval, splitLoadPerCPU, new(reservation.RankTable))
		return splitKey
	}
	for burstIndex := range 2 {
		meter.finishInterval(loadInterval, splitLoadPerCPU, new(reservation.RankTable)) // An idle interval discards the earlier passes.
		for passIndex := range 3 {
			if splitKey := runPass(); splitKey != nil {
				t.Fatalf("burst_index=%d pass_index=%d split_key=%x: expected no split", burstIndex, passIndex, splitKey)
			}
		}
	}
	if splitKey := runPass(); string(splitKey) != "\x0c" {
		t.Errorf("split_key=%x after 4 passes: expected the median, 0c", splitKey)
	}
}

func TestContendedRangeSplitsOnlyUnderAHigherLoad(t *testing.T) {
	const keyCount, cost = 1000, costPerSampledKey
	for _, test := range []struct {
		isHot       bool
		loadFactor  float64
		expectSplit bool
	}{{false, 2, true}, {true, 2, false}, {true, 2 * contendedSplitFactor, true}} {
		var meter loadMeter
		ranks, hasSplit := new(reservation.RankTable), false
		for range 20 {
			for index := range keyCount {
				key := fmt.Appendf(nil, "%04d", index)
				if meter.addCost(key, cost); test.isHot {
					for range 3 {
						ranks.RecordContention(reservation.HashKey(key))
					}
				}
			}
			_, splitKey := meter.finishInterval(time.Second, keyCount*cost/test.loadFactor, ranks)
			hasSplit = hasSplit || splitKey != nil
		}
		if hasSplit != test.expectSplit {
			t.Errorf("case=%+v has_split=%t", test, hasSplit)
		}
	}
}
