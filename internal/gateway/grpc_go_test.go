package gateway_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

func (h *harness) dialGRPCGo(options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:"+gatewayAddress, append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return h.listener.dialPipe(ctx, "", "")
		}))...)
	requireSuccess(h.t, err)
	return connection
}

func openStream(t *testing.T, connection *grpc.ClientConn, procedure string) grpc.ClientStream {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := connection.NewStream(t.Context(), description, procedure)
	requireSuccess(t, err)
	return stream
}

func requireStatusReason(t *testing.T, err error, expected pb.Reason) {
	t.Helper()
	if details := status.Convert(err).Details(); len(details) != 1 || details[0].(*pb.ErrorDetail).Reason != expected {
		t.Fatalf("error is %v with details %v: expected %s", err, details, expected)
	}
}

func TestGRPCGoReceivesMessagesAndErrors(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		connection := h.dialGRPCGo()
		defer connection.Close()
		executeOperation := func(ctx context.Context, key, value string) error {
			request := &pb.ExecuteBatchRequest{Operations: []*pb.Operation{newSetOperation(key, value)}}
			return connection.Invoke(ctx, pb.GatewayExecuteBatchProcedure, request, &pb.ExecuteBatchResponse{})
		}
		largeValue := strings.Repeat("v", 1<<20)
		requireSuccess(t, executeOperation(t.Context(), "a", largeValue))
		requireSuccess(t, executeOperation(t.Context(), "b", largeValue))
		requireStatusReason(t, executeOperation(t.Context(), "", ""), pb.Reason_REASON_INVALID_ARGUMENT)
		refusedContext := metadata.AppendToOutgoingContext(t.Context(), "origin", "http://page.example")
		requireStatusReason(t, executeOperation(refusedContext, "c", largeValue), pb.Reason_REASON_PERMISSION_DENIED)
		err := connection.Invoke(t.Context(), "/perkv.v1.Gateway/Absent", &pb.ScanRequest{}, &pb.ScanResponse{})
		if status.Code(err) != codes.Unimplemented {
			t.Fatalf("an unknown method yields %v: expected Unimplemented", err)
		}

		stream := openStream(t, connection, pb.GatewayScanRangeProcedure)
		requireSuccess(t, errors.Join(stream.SendMsg(&pb.ScanRequest{}), stream.CloseSend()))
		page := &pb.ScanResponse{}
		for _, key := range []string{"a", "b"} {
			requireSuccess(t, stream.RecvMsg(page))
			if len(page.Rows) != 1 || string(page.Rows[0].Key) != key || string(page.Rows[0].Value) != largeValue {
				t.Fatalf("a message has %d rows: expected only key=%q with its value", len(page.Rows), key)
			}
		}
		if err := stream.RecvMsg(page); !errors.Is(err, io.EOF) {
			t.Fatalf("the scan ends with %v: expected io.EOF", err)
		}

		stream = openStream(t, connection, pb.GatewayScanRangeProcedure)
		requireSuccess(t, errors.Join(stream.SendMsg(&pb.ScanRequest{}), stream.CloseSend()))
		time.Sleep(2 * time.Minute) // The caller does not read, so the second message times out.
		if err := cmp.Or(stream.RecvMsg(page), stream.RecvMsg(page)); err == nil || errors.Is(err, io.EOF) {
			t.Fatalf("the unread scan yields %v: expected a failure", err)
		}
	})
}

func TestGRPCGoReachesEveryMethodThroughAdmission(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		connection := h.dialGRPCGo()
		defer connection.Close()
		procedures := []string{grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName}
		methods := (&pb.Value{}).ProtoReflect().Descriptor().ParentFile().Services().Get(0).Methods()
		for index := range methods.Len() {
			procedures = append(procedures, "/"+pb.GatewayName+"/"+string(methods.Get(index).Name()))
		}
		ctx := metadata.AppendToOutgoingContext(t.Context(), "origin", "http://page.example")
		for _, procedure := range procedures {
			err := connection.Invoke(ctx, procedure, &pb.Value{}, &pb.Value{})
			requireStatusReason(t, err, pb.Reason_REASON_PERMISSION_DENIED)
		}

		request := &pb.ExecuteCallsRequest{Calls: []*pb.Call{{Request: &pb.Call_GetValues{GetValues: &pb.GetValuesRequest{}}}}}
		response, header := &pb.ExecuteCallsResponse{}, metadata.MD{}
		requireSuccess(t, connection.Invoke(t.Context(), pb.GatewayExecuteCallsProcedure, request, response, grpc.Header(&header)))
		if response.Results[0].GetGetValues() == nil || header["date"] != nil {
			t.Fatalf("the response is %v with the header %v: expected values, and no date from net/http", response, header)
		}

		stream, reflected := openStream(t, connection, procedures[0]), &grpc_reflection_v1.ServerReflectionResponse{}
		requireSuccess(t, stream.SendMsg(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: pb.GatewayName},
		}))
		if requireSuccess(t, stream.RecvMsg(reflected)); reflected.GetFileDescriptorResponse() == nil {
			t.Fatalf("reflection returned %v: expected the file of the service", reflected)
		}
	})
}

func TestGRPCGoReceivesUnknownOutcomeBeforeItsDeadline(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		connection := h.dialGRPCGo()
		defer connection.Close()
		begun := h.beginWithMutations(newSetMutation("a", "1"))
		h.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			isOutcome := frame.IsStep(transport.MethodCommit) || frame.Method == transport.MethodCheckStatus
			return simnet.Action{Drop: to == "gateway" && isOutcome}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request := h.newCommitRequest(begun.TransactionId)
		err := connection.Invoke(ctx, pb.GatewayCommitTransactionProcedure, request, &pb.CommitTransactionResponse{})
		requireStatusReason(t, err, pb.Reason_REASON_COMMIT_UNKNOWN)
		h.cluster.Network.SetFilter(nil)
		h.requireOutcome(status.Convert(err).Details()[0].(*pb.ErrorDetail).CommitToken, true)
	})
}

func TestGRPCGoIncompleteMessagesAreBoundedAndExpire(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		const streamCount, budgetCount = 100, 512 / 8
		connection := h.dialGRPCGo()
		defer connection.Close()
		for range 2 { // The second round needs the budget of the first.
			receiveErrs := make(chan error, streamCount)
			for range streamCount {
				stream := openStream(t, connection, pb.GatewayGetValuesProcedure)
				go func() { receiveErrs <- stream.RecvMsg(&pb.GetValuesResponse{}) }()
			}
			time.Sleep(2 * time.Second)
			if openCount := streamCount - len(receiveErrs); openCount == 0 || openCount > budgetCount {
				t.Fatalf("%d streams without a message are open: expected 1 to %d", openCount, budgetCount)
			}
			if time.Sleep(time.Minute); len(receiveErrs) != streamCount {
				t.Fatalf("%d streams have ended after the timeout: expected %d", len(receiveErrs), streamCount)
			}
		}
	})
}
