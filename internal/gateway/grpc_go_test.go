package gateway_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func requireStatusReason(t *testing.T, err error, expected pb.Reason) {
	t.Helper()
	if details := status.Convert(err).Details(); len(details) != 1 || details[0].(*pb.ErrorDetail).Reason != expected {
		t.Fatalf("error is %v with details %v: expected %s", err, details, expected)
	}
}

// Unlike connect-go, grpc-go accepts a status only in a header block that ends the stream.
func TestGRPCGoReceivesMessagesAndErrors(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		connection, err := grpc.NewClient("passthrough:"+gatewayAddress,
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return h.listener.dialPipe(ctx, "", "")
			}))
		requireSuccess(t, err)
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
		err = connection.Invoke(t.Context(), "/perkv.v1.Gateway/Absent", &pb.ScanRequest{}, &pb.ScanResponse{})
		if status.Code(err) != codes.Unimplemented {
			t.Fatalf("an unknown method yields %v: expected Unimplemented", err)
		}

		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, pb.GatewayScanRangeProcedure)
		requireSuccess(t, err)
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
	})
}
