package store

import (
	"runtime"
	"testing"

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
