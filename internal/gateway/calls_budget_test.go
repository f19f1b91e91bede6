package gateway_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestFinishedCallsLeaveTheBudgetWhileOneWaits(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		read := &pb.Call{Request: &pb.Call_GetValues{GetValues: &pb.GetValuesRequest{Keys: [][]byte{[]byte("a")}}}}
		reads := slices.Repeat([]*pb.Call{read}, 127)
		h.executeCalls(t.Context(), read)
		h.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == "gateway" && frame.Method == transport.MethodCheckStatus}
		})
		ctx, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		defer requests.Wait()
		defer cancel()
		resolution := &pb.ResolveCommitRequest{CommitToken: h.beginWithMutations(newSetMutation("k", "v")).CommitToken}
		calls := append(slices.Clone(reads), &pb.Call{Request: &pb.Call_ResolveCommit{ResolveCommit: resolution}})
		for range 60 { // With the overhead of all their calls, 56 would fill the budget.
			requests.Go(func() {
				if _, err := h.ExecuteCalls(ctx, &pb.ExecuteCallsRequest{Calls: calls}); ctx.Err() == nil {
					t.Errorf("the request has ended with error=%v: expected that it waits for its last call", err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		h.executeCalls(t.Context(), reads...)
	})
}
