package store

import (
	"testing"

	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestBulkGetsCountOnlyWhileTheyAreSustained(t *testing.T) {
	r, request := &replica{}, &pb.GetRequest{Keys: make([][]byte, 300), IsBackground: true}
	for intervalIndex, step := range []struct {
		hasRequest   bool
		expectedCost int64
	}{{true, 0}, {true, 0}, {true, 300}, {true, 300}, {false, 0}, {true, 0}} {
		if step.hasRequest {
			r.recordGet(request)
		}
		if cost := r.load.cost.Load(); cost != step.expectedCost {
			t.Errorf("interval_index=%d cost=%d: expected %d", intervalIndex, cost, step.expectedCost)
		}
		r.load.finishInterval(loadInterval, splitLoadPerCPU, new(reservation.RankTable))
	}
}
