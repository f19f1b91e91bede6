package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

// The span of the feed is available, and has an orphaned lock whose primary is in another range.
func TestFeedThatWaitsForAnUnavailablePrimaryFailsWithItsCause(t *testing.T) {
	runGateway(t, gateway.Config{RequestTimeout: 2 * time.Second}, func(t *testing.T, h *harness) {
		ctx, key, primaryKey := t.Context(), []byte("a"), []byte("z")
		requireSuccess(t, h.cluster.SplitRange(ctx, []byte("m")))
		leader, err := h.cluster.FindRangeLeader(ctx, key)
		requireSuccess(t, err)
		otherID, err := h.cluster.GetNodeID(ctx, scenario.ExcludeNodes(h.cluster.ListStores(), leader)[0])
		requireSuccess(t, err)
		requireSuccess(t, h.cluster.TransferLeader(ctx, primaryKey, otherID))
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodCheckStatus}
		})
		request := &pb.WatchRequest{EndKey: []byte("m"), AfterTs: h.fetchReadTimestamp()}
		requireSuccess(t, h.cluster.Admin.Router.CallKey(ctx, key, transport.MethodPrewrite, &perkvpb.PrewriteRequest{
			StartTs: request.AfterTs, PrimaryKey: primaryKey, LockTtlMs: 1000,
			Mutations: []*perkvpb.Mutation{{Kind: perkvpb.MutationKind_MUTATION_KIND_PUT, Key: key}},
		}, &perkvpb.PrewriteResponse{}))

		for deadline := time.Now().Add(15 * time.Second); err == nil && time.Now().Before(deadline); {
			_, err = h.WatchPage(ctx, request)
		}
		if requireReason(t, err, pb.Reason_REASON_UNAVAILABLE); !strings.Contains(err.Error(), `primary key "z"`) {
			t.Errorf("the error is %v: expected one that names the primary key", err)
		}
		h.cluster.Network.SetFilter(nil)
		time.Sleep(15 * time.Second)
		for currentTS := h.fetchReadTimestamp(); request.AfterTs < currentTS; {
			h.readNextPage(request)
		}
	})
}
