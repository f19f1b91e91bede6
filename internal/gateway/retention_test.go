package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

func (h *harness) listHolds() map[string]uint64 {
	status, err := h.cluster.GetStatus(h.t.Context())
	requireSuccess(h.t, err)
	holds := map[string]uint64{}
	for _, hold := range status.Holds {
		holds[hold.Name] = hold.Timestamp
	}
	return holds
}

func TestHoldsAreCreatedAndDeletedOnBothServers(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		written, err := h.executeOperations(newSetOperation("a", "1"))
		requireSuccess(t, err)
		midnight := time.Now().Add(6 * time.Hour)
		current, err := h.CreateHold(t.Context(), &pb.CreateHoldRequest{Name: "now", TtlMs: 60_000})
		requireSuccess(t, err)
		_, err = h.CreateHold(t.Context(),
			&pb.CreateHoldRequest{Name: "past", TtlMs: 60_000, Time: &pb.CreateHoldRequest_ReadTs{ReadTs: written.CommitTs}})
		requireSuccess(t, err)
		connection, future := h.dialGRPCGo(), &pb.CreateHoldResponse{}
		defer connection.Close()
		requireSuccess(t, connection.Invoke(t.Context(), pb.GatewayCreateHoldProcedure,
			&pb.CreateHoldRequest{Name: "midnight", TtlMs: 60_000, Time: &pb.CreateHoldRequest_UnixTimeMs{UnixTimeMs: midnight.UnixMilli()}}, future))
		if holds := h.listHolds(); holds["past"] != written.CommitTs || holds["now"] != current.ReadTs || current.ReadTs <= written.CommitTs ||
			holds["midnight"] != future.ReadTs || future.ReadTs != uint64(client.NewTimestamp(midnight)) {
			t.Errorf("holds=%v for commit_ts=%d, now=%d and midnight=%d", holds, written.CommitTs, current.ReadTs, future.ReadTs)
		}
		_, err = h.DeleteHold(t.Context(), &pb.DeleteHoldRequest{Name: "now"})
		requireSuccess(t, err)
		requireSuccess(t, connection.Invoke(t.Context(), pb.GatewayDeleteHoldProcedure, &pb.DeleteHoldRequest{Name: "past"}, &pb.DeleteHoldResponse{}))

		_, err = h.CreateHold(t.Context(), &pb.CreateHoldRequest{Name: "without a TTL"})
		requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		for _, unixTime := range []int64{midnight.Unix(), midnight.UnixMicro()} {
			_, err = h.CreateHold(t.Context(),
				&pb.CreateHoldRequest{Name: "another unit", TtlMs: 1000, Time: &pb.CreateHoldRequest_UnixTimeMs{UnixTimeMs: unixTime}})
			requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		}
		if holds := h.listHolds(); len(holds) != 1 {
			t.Errorf("holds=%v: expected only midnight", holds)
		}
	})
}

func TestDeleteRangeResumesAfterHalfOfItsTimeout(t *testing.T) {
	runGateway(t, gateway.Config{RequestTimeout: time.Second}, func(t *testing.T, h *harness) {
		operations := make([]*pb.Operation, coordinator.DeletionKeyCount)
		for index := range operations {
			operations[index] = newSetOperation(fmt.Sprintf("a/%04d", index), "1")
		}
		_, err := h.executeOperations(operations...)
		requireSuccess(t, err)
		_, err = h.executeOperations(newSetOperation("b", "1"), newSetOperation("c", "1"))
		requireSuccess(t, err)
		for _, request := range []*pb.DeleteRangeRequest{{StartKey: []byte("a")}, {EndKey: []byte("c")}, {IsUnbounded: true}} {
			_, err = h.DeleteRange(t.Context(), request)
			requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		}

		h.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			if to == "gateway" && frame.Method == transport.MethodCommit {
				return simnet.Action{Delay: 550 * time.Millisecond}
			}
			return simnet.Action{}
		})
		begun, err := h.DeleteRange(t.Context(), &pb.DeleteRangeRequest{StartKey: []byte{0}, EndKey: []byte("c")})
		requireSuccess(t, err)
		first, err := h.DeleteRange(t.Context(), &pb.DeleteRangeRequest{StartKey: begun.ResumeKey, EndKey: []byte("c")})
		requireSuccess(t, err)
		connection, second := h.dialGRPCGo(), &pb.DeleteRangeResponse{}
		defer connection.Close()
		requireSuccess(t, connection.Invoke(t.Context(), pb.GatewayDeleteRangeProcedure,
			&pb.DeleteRangeRequest{StartKey: first.ResumeKey, EndKey: []byte("c")}, second))
		if first.DeletedCount != coordinator.DeletionKeyCount || len(first.ResumeKey) == 0 || second.DeletedCount != 1 || len(second.ResumeKey) > 0 {
			t.Errorf("the responses are %v and %v: expected one transaction each", first, second)
		}
		page, err := h.ScanPage(t.Context(), &pb.ScanRequest{KeysOnly: true})
		requireSuccess(t, err)
		if len(page.Rows) != 1 || string(page.Rows[0].Key) != "c" || len(page.Rows[0].Value) > 0 {
			t.Errorf("rows=%v: expected the key c without its value", page.Rows)
		}
	})
}
