package gateway_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

// metadataLimit is the default of the gRPC libraries for Python, Java and C++.
const metadataLimit = 8 << 10

// postBody returns the header, the trailer and the body of the response.
func (h *harness) postBody(procedure, contentType string, body []byte) (header, trailer http.Header, content []byte) {
	h.t.Helper()
	response, err := h.httpClient.Post("http://"+gatewayAddress+procedure, contentType, bytes.NewReader(body))
	requireSuccess(h.t, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	requireSuccess(h.t, err)
	return response.Header, response.Trailer, content
}

// getDetailFromHTTP sends a gRPC request that fails, and requires its metadata to fit metadataLimit.
func (h *harness) getDetailFromHTTP(procedure string, request proto.Message) *pb.ErrorDetail {
	message, err := proto.Marshal(request)
	requireSuccess(h.t, err)
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	header, trailer, _ := h.postBody(procedure, "application/grpc", envelope)
	metadataSize := len(":status200") + 32
	for _, fields := range []http.Header{header, trailer} {
		for name := range fields {
			metadataSize += len(name) + len(fields.Get(name)) + 32
		}
	}
	if metadataSize > metadataLimit {
		h.t.Errorf("%s returned %d bytes of metadata: expected at most %d", procedure, metadataSize, metadataLimit)
	}
	encoded, err := base64.RawStdEncoding.DecodeString(trailer.Get("Grpc-Status-Details-Bin"))
	requireSuccess(h.t, err)
	decoded := status.New(0, "").Proto()
	requireSuccess(h.t, proto.Unmarshal(encoded, decoded))
	return status.FromProto(decoded).Details()[0].(*pb.ErrorDetail)
}

// getDetailFromGRPCGo is getDetailFromHTTP for the server of grpc-go.
func (h *harness) getDetailFromGRPCGo(procedure string, request proto.Message) *pb.ErrorDetail {
	connection := h.dialGRPCGo(grpc.WithMaxHeaderListSize(metadataLimit))
	defer connection.Close()
	err := connection.Invoke(h.t.Context(), procedure, request, &pb.Empty{})
	details := status.Convert(err).Details()
	if len(details) != 1 {
		h.t.Fatalf("%s returned %.200v: expected an error with a detail", procedure, err)
	}
	return details[0].(*pb.ErrorDetail)
}

func TestErrorsOnLongKeysFitMetadataLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	for serverName, getDetail := range map[string]func(*harness, string, proto.Message) *pb.ErrorDetail{
		"http": (*harness).getDetailFromHTTP, "grpc-go": (*harness).getDetailFromGRPCGo,
	} {
		// These expand most in quoted text and in the percent-encoding of grpc-message.
		for keyName, character := range map[string]string{"binary": "\xff", "percent": "%", "non-ASCII": "é"} {
			t.Run(serverName+"/"+keyName, func(t *testing.T) {
				runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
					checkErrorsOnKey(h, strings.Repeat(character, kv.MaxKeySize/len(character)),
						func(procedure string, request proto.Message, expected pb.Reason) *pb.ErrorDetail {
							detail := getDetail(h, procedure, request)
							if detail.Reason != expected {
								t.Fatalf("%s returned %s: expected %s", procedure, detail.Reason, expected)
							}
							return detail
						})
				})
			})
		}
	}
}

func checkErrorsOnKey(h *harness, key string, requireFailure func(string, proto.Message, pb.Reason) *pb.ErrorDetail) {
	failCommit := func(begun *pb.BeginTransactionResponse, expected pb.Reason) *pb.ErrorDetail {
		request := h.newCommitRequest(begun.TransactionId)
		return requireFailure(pb.GatewayCommitTransactionProcedure, request, expected)
	}
	failBatch := func(operation *pb.Operation, expected pb.Reason) *pb.ErrorDetail {
		request := &pb.ExecuteBatchRequest{Operations: []*pb.Operation{operation}}
		return requireFailure(pb.GatewayExecuteBatchProcedure, request, expected)
	}
	value := strings.Repeat("v", 1<<10)
	conflicting := h.beginWithMutations(newSetMutation(key, ""))
	_, err := h.executeOperations(newSetOperation(key, value))
	requireSuccess(h.t, err)
	failCommit(conflicting, pb.Reason_REASON_CONFLICT)
	failCommit(h.beginWithMutations(&pb.Mutation{Key: []byte(key), Action: &pb.Mutation_InsertValue{}}),
		pb.Reason_REASON_KEY_EXISTS)
	failBatch(newSetOperation(key+key, ""), pb.Reason_REASON_TOO_LARGE)
	failBatch(&pb.Operation{Key: []byte(key), Action: &pb.Operation_AddInt64{}}, pb.Reason_REASON_CONDITION_FAILED)
	detail := failBatch(&pb.Operation{Key: []byte(key), Action: &pb.Operation_InsertValue{}}, pb.Reason_REASON_KEY_EXISTS)
	if failed := detail.FailedOperation; string(failed.Key) != key || string(failed.Value.GetValue()) != value {
		h.t.Fatalf("failed_operation is %.200v: expected the whole key and value", failed)
	}

	begun := h.beginWithMutations(newSetMutation(key, "transaction"))
	dropOutcomes := func(_, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: to == "gateway" && slices.ContainsFunc([]transport.Method{
			transport.MethodCommit, transport.MethodCheckStatus, transport.MethodExecuteBatch, transport.MethodResolveBatch,
		}, frame.IsStep)}
	}
	h.cluster.Network.SetFilter(dropOutcomes)
	transactionToken := failCommit(begun, pb.Reason_REASON_COMMIT_UNKNOWN).CommitToken
	h.cluster.Network.SetFilter(nil)
	h.requireOutcome(transactionToken, true) // The gateway sends no batch to a range whose last request has failed.
	h.cluster.Network.SetFilter(dropOutcomes)
	batchToken := failBatch(newSetOperation(key, "batch"), pb.Reason_REASON_COMMIT_UNKNOWN).CommitToken
	h.cluster.Network.SetFilter(nil)
	h.requireOutcome(batchToken, true)
}

func TestJSONErrorDetailHasZeroValues(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		_, _, body := h.postBody(pb.GatewayExecuteBatchProcedure, "application/json",
			[]byte(`{"operations": [{"key": "YQ==", "requirePresent": {}}]}`))
		var failure struct {
			Details []struct{ Debug map[string]any }
		}
		requireSuccess(t, json.Unmarshal(body, &failure))
		expected := map[string]any{"index": 0.0, "key": "YQ==", "value": map[string]any{"found": false, "value": ""}}
		if !reflect.DeepEqual(failure.Details[0].Debug["failedOperation"], expected) {
			t.Fatalf("the error is %s: expected the failedOperation %v", body, expected)
		}
	})
}

func TestCommittedBatchFitsDefaultMessageLimit(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		connection := h.dialGRPCGo()
		defer connection.Close()
		operations := []*pb.Operation{newSetOperation("a", strings.Repeat("v", kv.MaxValueSize))}
		requireSuccess(t, connection.Invoke(t.Context(), pb.GatewayExecuteBatchProcedure,
			&pb.ExecuteBatchRequest{Operations: operations}, &pb.ExecuteBatchResponse{}))

		call := newBatchCall(newSetOperation("b", strings.Repeat("v", 1<<20)))
		response := &pb.ExecuteCallsResponse{}
		requireSuccess(t, connection.Invoke(t.Context(), pb.GatewayExecuteCallsProcedure,
			&pb.ExecuteCallsRequest{Calls: slices.Repeat([]*pb.Call{call}, 5)}, response))
		for index, result := range response.Results {
			if result.GetExecuteBatch().GetCommitTs() == 0 {
				t.Errorf("result %d is %.200v: expected a commit_ts", index, result)
			}
		}
	})
}

func TestLargeReadsDoNotHideCommitInExecuteCalls(t *testing.T) {
	runGateway(t, gateway.Config{MaxTransactionCount: 1}, func(t *testing.T, h *harness) {
		_, err := h.executeOperations(newSetOperation("a", strings.Repeat("v", 3<<20)))
		requireSuccess(t, err)
		keys := [][]byte{[]byte("a"), []byte("a")}
		request := &pb.ExecuteCallsRequest{Calls: []*pb.Call{
			newBatchCall(newSetOperation("b", "1")),
			{Request: &pb.Call_GetValues{GetValues: &pb.GetValuesRequest{Keys: keys[:1]}}},
			{Request: &pb.Call_BeginTransaction{BeginTransaction: &pb.BeginTransactionRequest{Keys: keys}}},
		}}
		response, err := h.ExecuteCalls(t.Context(), request)
		requireSuccess(t, err)
		if results := response.Results; results[0].GetExecuteBatch() == nil || results[1].GetGetValues() == nil ||
			results[2].GetError().GetDetail().GetReason() != pb.Reason_REASON_TOO_LARGE {
			t.Fatalf("the gRPC response has %d bytes: expected only its largest read to fail", proto.Size(response))
		}
		// The Connect protocol has no limit, and the failed call has left no transaction open.
		response, err = pb.NewGatewayClient(h.httpClient, "http://"+gatewayAddress).ExecuteCalls(t.Context(), request)
		if requireSuccess(t, err); response.Results[2].GetBeginTransaction() == nil {
			t.Fatalf("result 2 is %v: expected a transaction", response.Results[2])
		}
	})
}

// This test follows "A lost reply" in docs/gateway.md.
func TestRepeatedBatchRevealsEntryOfAnySize(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for key, entrySize := range map[string]int{"a": 1025, "b": 5<<10 - 1, "c": 5 << 10, "d": 2 << 20} {
			entry := strings.Repeat("e", entrySize)
			insert := &pb.Operation{Key: []byte(key), Action: &pb.Operation_InsertValue{InsertValue: []byte(entry)}}
			_, err := h.executeOperations(insert)
			requireSuccess(t, err)
			request := &pb.ExecuteBatchRequest{Operations: []*pb.Operation{insert}}
			value := h.getDetailFromGRPCGo(pb.GatewayExecuteBatchProcedure, request).FailedOperation.Value
			if isExpected := len(key)+entrySize <= 5<<10; isExpected != (string(value.GetValue()) == entry) {
				t.Errorf("entry_size=%d: failed_operation has %d value bytes: expected has_value=%t",
					entrySize, len(value.GetValue()), isExpected)
			}
			h.requireValue(&pb.GetValuesRequest{}, key, entry)
		}
	})
}
