package gateway_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

func (h *harness) executeCalls(ctx context.Context, calls ...*pb.Call) []*pb.CallResult {
	h.t.Helper()
	response, err := h.ExecuteCalls(ctx, &pb.ExecuteCallsRequest{Calls: calls})
	if requireSuccess(h.t, err); len(response.Results) != len(calls) {
		h.t.Fatalf("the response has %d results: expected %d", len(response.Results), len(calls))
	}
	return response.Results
}

func newBatchCall(operations ...*pb.Operation) *pb.Call {
	return &pb.Call{Request: &pb.Call_ExecuteBatch{ExecuteBatch: &pb.ExecuteBatchRequest{Operations: operations}}}
}

func (h *harness) newCommitCall(id string, mutations ...*pb.Mutation) *pb.Call {
	request := h.newCommitRequest(id, mutations...)
	return &pb.Call{Request: &pb.Call_CommitTransaction{CommitTransaction: request}}
}

func TestCallsOfOneRequestSucceedAndFailIndependently(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		begin := &pb.Call{Request: &pb.Call_BeginTransaction{BeginTransaction: &pb.BeginTransactionRequest{}}}
		begun := h.executeCalls(t.Context(), begin, begin, newBatchCall(newSetOperation("other", "0")))
		_, err := h.executeOperations(newSetOperation("conflict", "first"))
		requireSuccess(t, err)
		results := h.executeCalls(t.Context(),
			h.newCommitCall(begun[0].GetBeginTransaction().TransactionId, newSetMutation("conflict", "second")),
			h.newCommitCall(begun[1].GetBeginTransaction().TransactionId, newSetMutation("k", "committed")),
			h.newCommitCall("absent"),
			newBatchCall(&pb.Operation{Key: []byte("other"), Action: &pb.Operation_InsertValue{}}),
			&pb.Call{},
		)
		for index, expected := range []pb.Reason{
			pb.Reason_REASON_CONFLICT, pb.Reason_REASON_UNSPECIFIED, pb.Reason_REASON_TRANSACTION_NOT_FOUND,
			pb.Reason_REASON_KEY_EXISTS, pb.Reason_REASON_INVALID_ARGUMENT,
		} {
			if results[index].GetError().GetDetail().GetReason() != expected {
				t.Fatalf("result %d is %v: expected %s", index, results[index], expected)
			}
		}
		h.requireValue(&pb.GetValuesRequest{}, "conflict", "first")
		h.requireValue(&pb.GetValuesRequest{}, "k", "committed")

		calls := slices.Repeat([]*pb.Call{newBatchCall(newSetOperation("refused", "1"))}, 129)
		_, err = h.ExecuteCalls(t.Context(), &pb.ExecuteCallsRequest{Calls: calls})
		requireReason(t, err, pb.Reason_REASON_TOO_LARGE)
		h.requireValue(&pb.GetValuesRequest{}, "refused", "absent")
	})
}

func TestCallWithUnknownOutcomeReturnsItsToken(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		begun := h.beginWithMutations(newSetMutation("k", "v"))
		h.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == "gateway" && frame.Kind == transport.FrameReply &&
				frame.Method != transport.MethodPrewrite && frame.Method < transport.MethodGetCluster}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		detail := h.executeCalls(ctx, h.newCommitCall(begun.TransactionId))[0].GetError().GetDetail()
		if detail.GetReason() != pb.Reason_REASON_COMMIT_UNKNOWN {
			t.Fatalf("the detail is %v: expected REASON_COMMIT_UNKNOWN", detail)
		}
		h.cluster.Network.SetFilter(nil)
		h.requireOutcome(detail.CommitToken, true)
	})
}
