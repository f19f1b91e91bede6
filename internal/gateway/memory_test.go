package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestReadsReturnTheirMemory(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		const valueCount = 70 // Their size exceeds the budget of all reads.
		value := strings.Repeat("v", kv.MaxValueSize)
		for index := range valueCount {
			_, err := h.executeOperations(newSetOperation(fmt.Sprint(index), value))
			requireSuccess(t, err)
			h.requireValue(&pb.GetValuesRequest{}, fmt.Sprint(index), value)
		}
		stream, err := h.ScanRange(t.Context(), &pb.ScanRequest{})
		requireSuccess(t, err)
		defer stream.Close()
		rowCount := 0
		for stream.Receive() {
			rowCount += len(stream.Msg().Rows)
		}
		if stream.Err() != nil || rowCount != valueCount {
			t.Fatalf("the scan gave %d rows and error %v: expected %d rows", rowCount, stream.Err(), valueCount)
		}

		var deletes []*pb.Mutation
		for index := range valueCount {
			deletes = append(deletes, &pb.Mutation{Key: fmt.Append(nil, index), Action: &pb.Mutation_DeleteKey{DeleteKey: &pb.Empty{}}})
		}
		source := &pb.ScanRequest_TransactionId{TransactionId: h.beginWithMutations(deletes...).TransactionId}
		if page, err := h.ScanPage(t.Context(), &pb.ScanRequest{Source: source}); err != nil || len(page.Rows) > 0 {
			t.Fatalf("a scan over the transaction's deletes gave %d rows and error %v: expected neither", len(page.GetRows()), err)
		}
	})
}

func TestUnreadRepliesCountAgainstTheReadBudget(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		value := strings.Repeat("v", kv.MaxValueSize)
		_, err := h.executeOperations(newSetOperation("a", value))
		requireSuccess(t, err)
		connection := h.dialGRPCGo()
		defer connection.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		request := &pb.GetValuesRequest{Keys: slices.Repeat([][]byte{[]byte("a")}, 4)}
		for range 17 { // The replies exceed the budget.
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.GatewayGetValuesProcedure)
			requireSuccess(t, err)
			requireSuccess(t, stream.SendMsg(request))
			time.Sleep(100 * time.Millisecond)
		}
		_, err = h.GetValues(t.Context(), request)
		requireReason(t, err, pb.Reason_REASON_OVERLOADED)
		cancel()
		synctest.Wait()
		h.requireValue(&pb.GetValuesRequest{}, "a", value)
	})
}

func TestLargeRequestsLeaveMemoryForSmallOnes(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		connection := h.dialGRPCGo()
		defer connection.Close()
		for _, streamCount := range []int{63, 100} { // After the first second, each of the first 63 counts as 8 MiB.
			time.Sleep(2 * time.Second)
			for range streamCount {
				openStream(t, connection, pb.GatewayGetValuesProcedure)
			}
		}
		synctest.Wait()
		_, err := h.executeOperations(newSetOperation("a", "1"))
		requireSuccess(t, err)
	})
}

func TestLargeTransactionsLeaveMemoryForSmallOnes(t *testing.T) {
	const maxBufferedSize = 1 << 20
	runGateway(t, gateway.Config{MaxBufferedSize: maxBufferedSize}, func(t *testing.T, h *harness) {
		h.beginWithMutations(newSetMutation("large", strings.Repeat("v", maxBufferedSize-200)))
		requireSuccess(t, h.commitWithMutations(h.beginWithMutations(newSetMutation("small", "1")).TransactionId))
		large := newSetMutation("large", strings.Repeat("v", maxBufferedSize/10))
		requireReason(t, h.commitWithMutations(h.beginWithMutations().TransactionId, large), pb.Reason_REASON_OVERLOADED)
	})
}

func TestCallerThatNeverReadsLosesItsReadBudget(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		value := strings.Repeat("v", kv.MaxValueSize)
		_, err := h.executeOperations(newSetOperation("a", value))
		requireSuccess(t, err)
		connection := h.dialGRPCGo(grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32 << 20)))
		defer connection.Close()
		request := &pb.GetValuesRequest{Keys: slices.Repeat([][]byte{[]byte("a")}, 4)}
		startRead := func() grpc.ClientStream {
			stream := openStream(t, connection, pb.GatewayGetValuesProcedure)
			requireSuccess(t, errors.Join(stream.SendMsg(request), stream.CloseSend()))
			time.Sleep(100 * time.Millisecond)
			return stream
		}
		stream := startRead()
		time.Sleep(90 * time.Second) // One late reply harms no other caller.
		requireSuccess(t, stream.RecvMsg(&pb.GetValuesResponse{}))
		for range 17 {
			startRead()
		}
		_, err = h.GetValues(t.Context(), request)
		requireReason(t, err, pb.Reason_REASON_OVERLOADED)
		time.Sleep(90 * time.Second)
		h.requireValue(&pb.GetValuesRequest{}, "a", value)
	})
}
