package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestReadsReturnTheirMemory(t *testing.T) {
	testtier.RequireIntegration(t)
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
	testtier.RequireIntegration(t)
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
		for protocol, invoke := range h.listInvokers() {
			for _, callCount := range []int{1, 128} {
				if err := invoke(newBatchCalls(callCount, "1")); err != nil {
					t.Errorf("%d small calls over %s returned %v: expected success", callCount, protocol, err)
				}
			}
		}
		_, err = h.ExecuteCalls(t.Context(), newBatchCalls(1, strings.Repeat("v", 1<<20)))
		requireReason(t, err, pb.Reason_REASON_OVERLOADED)
	})
}

// newBatchCalls returns callCount batches, each of which sets three keys to value.
func newBatchCalls(callCount int, value string) *pb.ExecuteCallsRequest {
	request := &pb.ExecuteCallsRequest{}
	for index := range callCount {
		batch := &pb.ExecuteBatchRequest{}
		for _, prefix := range []string{"ledger/", "payer/", "payee/"} {
			batch.Operations = append(batch.Operations, newSetOperation(fmt.Sprint(prefix, index), value))
		}
		request.Calls = append(request.Calls, &pb.Call{Request: &pb.Call_ExecuteBatch{ExecuteBatch: batch}})
	}
	return request
}

func TestExecuteCallsLeavesMemoryForSingleCalls(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		begun := h.beginWithMutations()
		h.cluster.Network.IsolateHost("gateway")
		read := &pb.Call{Request: &pb.Call_GetValues{GetValues: &pb.GetValuesRequest{Keys: [][]byte{[]byte("a")}}}}
		var requests sync.WaitGroup
		defer requests.Wait()
		for callCount := 128; callCount > 0; callCount /= 2 { // The first requests exceed the budget, and the others fill it.
			for range max(callCount/2, 4) {
				request := &pb.ExecuteCallsRequest{Calls: slices.Repeat([]*pb.Call{read}, callCount)}
				requests.Go(func() { _, _ = h.ExecuteCalls(t.Context(), request) })
				synctest.Wait()
			}
		}
		_, err := h.BufferMutations(t.Context(), &pb.BufferMutationsRequest{
			TransactionId: begun.TransactionId, Mutations: []*pb.Mutation{newSetMutation("a", strings.Repeat("v", 60<<10))},
		})
		requireSuccess(t, err)
		h.cluster.Network.HealPartitions()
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
	testtier.RequireIntegration(t)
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
