package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

// listInvokers returns, for each server and protocol, a function that sends a request that changes a transaction.
func (h *harness) listInvokers() map[string]func(proto.Message) error {
	connection := h.dialGRPCGo()
	h.t.Cleanup(func() { connection.Close() })
	invokers := map[string]func(proto.Message) error{"grpc-go": func(request proto.Message) error {
		method := strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
		return connection.Invoke(h.t.Context(), "/"+pb.GatewayName+"/"+method, request, &pb.Empty{})
	}}
	for name, option := range map[string]connect.ClientOption{
		"grpc": connect.WithGRPC(), "grpc-web": connect.WithGRPCWeb(), "json": connect.WithProtoJSON(),
	} {
		caller := pb.NewGatewayClient(h.httpClient, "http://"+gatewayAddress, option)
		invokers[name] = func(request proto.Message) (err error) {
			switch request := request.(type) {
			case *pb.BufferMutationsRequest:
				_, err = caller.BufferMutations(h.t.Context(), request)
			case *pb.CommitTransactionRequest:
				_, err = caller.CommitTransaction(h.t.Context(), request)
			case *pb.ExecuteBatchRequest:
				_, err = caller.ExecuteBatch(h.t.Context(), request)
			case *pb.ExecuteCallsRequest:
				_, err = caller.ExecuteCalls(h.t.Context(), request)
			}
			return err
		}
	}
	return invokers
}

func newBufferCalls(id string, callCount int, mutations []*pb.Mutation) *pb.ExecuteCallsRequest {
	request := &pb.BufferMutationsRequest{TransactionId: id, Mutations: mutations}
	call := &pb.Call{Request: &pb.Call_BufferMutations{BufferMutations: request}}
	return &pb.ExecuteCallsRequest{Calls: slices.Repeat([]*pb.Call{call}, callCount)}
}

func (h *harness) requireRolledBack(description, id string) {
	h.t.Helper()
	if err := h.commitWithMutations(id); getDetail(err).GetReason() != pb.Reason_REASON_TRANSACTION_NOT_FOUND {
		h.t.Errorf("a commit after the refusal of %s returned %v: expected REASON_TRANSACTION_NOT_FOUND", description, err)
	}
}

// checkRefusals sends mutations in each kind of request, between startFault and its result.
func (h *harness) checkRefusals(mutations []*pb.Mutation, startFault func() (stopFault func())) {
	unrelated := h.beginWithMutations(newSetMutation("unrelated", "1"))
	var calls []func() error
	descriptions := map[string]string{}
	for protocol, invoke := range h.listInvokers() {
		beginTransaction := func(method string) string {
			id := h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
			descriptions[id] = method + " over " + protocol
			return id
		}
		for _, request := range []proto.Message{
			&pb.BufferMutationsRequest{TransactionId: beginTransaction("BufferMutations"), Mutations: mutations},
			h.newCommitRequest(beginTransaction("CommitTransaction"), mutations...),
			newBufferCalls(beginTransaction("ExecuteCalls"), 1, mutations),
		} {
			calls = append(calls, func() error { return invoke(request) })
		}
	}
	synctest.Wait() // The calls above release their part of the budget.
	stopFault := startFault()
	for index, call := range calls {
		if call() == nil {
			h.t.Errorf("call %d succeeded: expected a refusal", index)
		}
	}
	stopFault()
	synctest.Wait()
	for range descriptions { // The table has space again.
		h.beginWithMutations()
	}
	for id, description := range descriptions {
		h.requireRolledBack(description, id)
	}
	requireSuccess(h.t, h.commitWithMutations(unrelated.TransactionId))
}

func TestOversizedRequestRollsBackItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(_ *testing.T, h *harness) {
		mutations := slices.Repeat([]*pb.Mutation{newSetMutation("credit", strings.Repeat("v", 3<<20))}, 3)
		h.checkRefusals(mutations, func() func() { return func() {} })
	})
}

func TestOverloadRefusalRollsBackItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{MaxTransactionCount: 13}, func(t *testing.T, h *harness) {
		h.checkRefusals([]*pb.Mutation{newSetMutation("credit", "1")}, func() func() {
			const connectionCount, streamCount = 8, 1024 // Together they use the whole budget.
			ctx, cancel := context.WithCancel(t.Context())
			for range connectionCount {
				connection := h.dialGRPCGo()
				context.AfterFunc(ctx, func() { connection.Close() })
				for range streamCount {
					openStream(t, connection, pb.GatewayGetValuesProcedure)
				}
			}
			synctest.Wait()
			return cancel
		})
	})
}

func TestMalformedOrBlockedRequestRollsBackItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		id := h.beginWithMutations(newSetMutation("a", "1")).TransactionId
		body := strings.NewReader(fmt.Sprintf(`{"mutations": [{"key": "Yg==", "setValeu": ""}], "transactionId": %q}`, id))
		response, err := h.httpClient.Post("http://"+gatewayAddress+pb.GatewayBufferMutationsProcedure,
			"application/json", io.NopCloser(iotest.OneByteReader(body)))
		requireSuccess(t, err)
		response.Body.Close()
		h.requireRolledBack("an unknown field", id)

		id = h.beginWithMutations(newSetMutation("b", "1")).TransactionId
		_, err = h.ExecuteCalls(t.Context(), newBufferCalls(id, 129, nil))
		requireReason(t, err, pb.Reason_REASON_TOO_LARGE)
		h.requireRolledBack("129 calls", id)

		begun := h.beginWithMutations(newSetMutation("c", "1"))
		h.cluster.Network.IsolateHost("gateway")
		read := newTransactionRead(begun)
		read.Keys = [][]byte{[]byte("d")}
		go func() { _, _ = h.GetValues(t.Context(), read) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = h.BufferMutations(ctx, &pb.BufferMutationsRequest{TransactionId: begun.TransactionId})
		requireReason(t, err, pb.Reason_REASON_TRANSACTION_NOT_FOUND)
		h.cluster.Network.HealPartitions()
		h.requireRolledBack("a call that waited for a read", begun.TransactionId)
	})
}

type delayedReader struct{ io.Reader }

func (r delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer)
}

func TestRequestThatTimesOutInTransferRollsBackItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		id := h.beginWithMutations(newSetMutation("a", "1")).TransactionId
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			"http://"+gatewayAddress+pb.GatewayBufferMutationsProcedure,
			delayedReader{strings.NewReader(fmt.Sprintf(`{"transactionId": %q}`, id))})
		requireSuccess(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"100"}}
		response, err := h.httpClient.Do(request)
		requireSuccess(t, err)
		response.Body.Close()
		h.requireRolledBack("a late request", id)
	})
}

func TestCallBehindARunningCommitAsksForNoRetry(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		begun := h.beginWithMutations(newSetMutation("a", "1"))
		h.cluster.Network.PauseHost("gateway")
		commitErrs := make(chan error, 1)
		go func() { commitErrs <- h.commitWithMutations(begun.TransactionId) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := h.CommitTransaction(ctx, h.newCommitRequest(begun.TransactionId))
		requireReason(t, err, pb.Reason_REASON_TRANSACTION_NOT_FOUND)
		h.cluster.Network.ResumeHost("gateway")
		requireSuccess(t, <-commitErrs)
		h.requireOutcome(begun.CommitToken, true)
	})
}

func TestOversizedRequestIsTooLarge(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		value := strings.Repeat("v", 3<<20)
		for protocol, invoke := range h.listInvokers() {
			for _, request := range []proto.Message{
				&pb.BufferMutationsRequest{Mutations: slices.Repeat([]*pb.Mutation{newSetMutation("a", value)}, 3)},
				&pb.ExecuteBatchRequest{Operations: slices.Repeat([]*pb.Operation{newSetOperation("a", value)}, 3)},
			} {
				err := invoke(request)
				reason := getDetail(err).GetReason()
				for _, detail := range status.Convert(err).Details() {
					reason = detail.(*pb.ErrorDetail).Reason
				}
				if reason != pb.Reason_REASON_TOO_LARGE {
					t.Errorf("%T over %s returned %v: expected REASON_TOO_LARGE", request, protocol, err)
				}
			}
		}
	})
}

func TestLargeMutationsCommitOverEveryProtocol(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for protocol, invoke := range h.listInvokers() {
			id, value := h.beginWithMutations().TransactionId, strings.Repeat(protocol, 300_000)
			mutations := []*pb.Mutation{newSetMutation("a", value)}
			requireSuccess(t, invoke(&pb.BufferMutationsRequest{TransactionId: id, Mutations: mutations}))
			requireSuccess(t, invoke(&pb.CommitTransactionRequest{TransactionId: id, ExpectedMutationCount: new(uint32(1))}))
			h.requireValue(&pb.GetValuesRequest{}, "a", value)
		}
	})
}

func TestRequestWithOriginRollsBackOnlyItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		unrelated := h.beginWithMutations()
		id := h.beginWithMutations(newSetMutation("a", "1")).TransactionId
		for _, encoding := range []string{"br", "identity"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
				"http://"+gatewayAddress+pb.GatewayBufferMutationsProcedure, strings.NewReader(fmt.Sprintf(`{"transactionId": %q}`, id)))
			requireSuccess(t, err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {encoding}, "Origin": {"http://page.example"}}
			response, err := h.httpClient.Do(request)
			requireSuccess(t, err)
			response.Body.Close()
		}
		h.requireRolledBack("an Origin header over JSON", id)

		connection := h.dialGRPCGo()
		defer connection.Close()
		request := &pb.BufferMutationsRequest{TransactionId: h.beginWithMutations(newSetMutation("b", "1")).TransactionId}
		ctx := metadata.AppendToOutgoingContext(t.Context(), "origin", "http://page.example")
		requireStatusReason(t, connection.Invoke(ctx, pb.GatewayBufferMutationsProcedure, request, &pb.Empty{}), pb.Reason_REASON_PERMISSION_DENIED)
		h.requireRolledBack("an Origin header over grpc-go", request.TransactionId)
		requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
	})
}
