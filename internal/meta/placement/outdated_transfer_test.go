package placement

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Store 1 is stopping, and hands the range to store 2 before the request for a transfer to store 3 arrives.
func TestTransferEndsOnceAnotherStoreLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ranges directory.Directory
		descriptor := &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: kv.NewMembership(1, 2, 3)}
		ranges.AddReport(&pb.RangeReport{Range: descriptor, Term: 5}, 1, time.Now())
		var calledIDs []kv.NodeID
		callStore := func(_ context.Context, nodeID kv.NodeID, _ transport.Method, _ transport.Message) error {
			if calledIDs = append(calledIDs, nodeID); nodeID != 1 {
				return nil
			}
			ranges.AddReport(&pb.RangeReport{Range: descriptor, Term: 6}, 2, time.Now())
			return kv.NewError(pb.Code_CODE_NOT_LEADER, "node_id=1 does not lead range_id=1")
		}
		executor := NewExecutor(ExecutorConfig{Directory: &ranges, CallStore: callStore})
		action := Action{Range: ranges.FindRange(nil), Reason: ReasonLeader, Voters: []kv.NodeID{1, 2, 3}, Leader: 3}
		if err := executor.runAction(t.Context(), action); err != nil || !slices.Equal(calledIDs, []kv.NodeID{1}) {
			t.Errorf("err=%v called_ids=%v: expected no error, and no call to the new leader", err, calledIDs)
		}
	})
}
