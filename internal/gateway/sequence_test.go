package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestBatchInsertsSequencedValuesAndAppendsResults(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		const one = "\x00\x00\x00\x00\x00\x00\x00\x01"
		insertRow := &pb.Operation{Key: []byte("count"), Action: &pb.Operation_InsertSequencedValue{
			InsertSequencedValue: &pb.InsertSequencedValue{KeyPrefix: []byte("row/"), Value: []byte("a="), AppendResults: []uint32{0}},
		}}
		insertReceipt := &pb.Operation{Key: []byte("receipt"), Action: &pb.Operation_InsertValueWithResults{
			InsertValueWithResults: &pb.ValueWithResults{Value: []byte("row="), AppendResults: []uint32{1, 0}},
		}}
		_, err := h.executeOperations(newSetOperation("a", "x"), insertRow, insertReceipt)
		requireSuccess(t, err)
		h.requireValue(&pb.GetValuesRequest{}, "row/"+one, "a=x")
		h.requireValue(&pb.GetValuesRequest{}, "receipt", "row="+one+"x")

		_, err = h.executeOperations(newSetOperation("a", "y"), insertRow, insertReceipt)
		requireReason(t, err, pb.Reason_REASON_KEY_EXISTS)
		_, err = h.executeOperations(&pb.Operation{Key: []byte("count"), Action: &pb.Operation_DeleteKey{}}, insertRow)
		if failed := requireReason(t, err, pb.Reason_REASON_KEY_EXISTS).FailedOperation; failed.Index != 1 || string(failed.Key) != "row/"+one {
			t.Errorf("the failed operation is %v: expected index 1 and the existing row", failed)
		}
		_, err = h.executeOperations(newSetOperation("a", "y"), newAppendingSet(slices.Repeat([]uint32{0}, 1000)...))
		requireReason(t, err, pb.Reason_REASON_TOO_LARGE)
		_, err = h.executeOperations(newSetOperation("a", "y"), newAppendingSet(1))
		requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		_, err = h.executeOperations(newSetOperation("a", strings.Repeat("y", 1<<20)), newAppendingSet(0, 0))
		requireSuccess(t, err)
		h.requireValue(&pb.GetValuesRequest{}, "copy", strings.Repeat("y", 2<<20))
	})
}

func newAppendingSet(indexes ...uint32) *pb.Operation {
	return &pb.Operation{
		Key: []byte("copy"), Action: &pb.Operation_SetValueWithResults{SetValueWithResults: &pb.ValueWithResults{AppendResults: indexes}},
	}
}
