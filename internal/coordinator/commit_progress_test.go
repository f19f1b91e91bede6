package coordinator

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestUnansweredCommitMakesOnlyItsRangeUnresponsive(t *testing.T) {
	const unansweredID = 1
	c := NewCoordinator(nil, nil)
	defer c.Close()
	getProgress := func(rangeID kv.RangeID) *commitProgress {
		return c.getCommitProgress(&routing.Route{Range: &pb.RangeDescriptor{RangeId: rangeID}})
	}
	getProgress(unansweredID).pendingCount.Add(1)
	for rangeID := range kv.RangeID(5000) {
		if isResponsive := getProgress(rangeID).isResponsive(time.Second); isResponsive != (rangeID != unansweredID) {
			t.Errorf("range_id=%d has is_responsive=%t: expected false only for range_id=%d", rangeID, isResponsive, unansweredID)
		}
	}
}
