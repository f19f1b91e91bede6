package audit

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/perkv/perkv/proto/gateway"
)

// grpcGateway calls the gateway through grpc-go, whose connections get another server than those of Connect's client.
type grpcGateway struct {
	pb.GatewayClient // Nil: the audit calls only the methods in this file.
	connection       *grpc.ClientConn
}

func newGRPCConnection(address string) (*grpc.ClientConn, error) {
	const reconnectDelay = 50 * time.Millisecond
	return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: reconnectDelay, MaxDelay: reconnectDelay}, MinConnectTimeout: callTimeout,
		}))
}

func invokeMethod[Response any](ctx context.Context, g grpcGateway, procedure string, request any) (*Response, error) {
	response := new(Response)
	if err := g.connection.Invoke(ctx, procedure, request, response); err != nil {
		return nil, err
	}
	return response, nil
}

// streamScan calls ScanRange, and passes each message to visit.
func (g grpcGateway) streamScan(ctx context.Context, request *pb.ScanRequest, visit func(*pb.ScanResponse)) error {
	stream, err := g.connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.GatewayScanRangeProcedure)
	if err != nil {
		return err
	} else if err := errors.Join(stream.SendMsg(request), stream.CloseSend()); err != nil {
		return err
	}
	for {
		response := &pb.ScanResponse{}
		if err := stream.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(response)
	}
}

func (g grpcGateway) GetValues(ctx context.Context, request *pb.GetValuesRequest) (*pb.GetValuesResponse, error) {
	return invokeMethod[pb.GetValuesResponse](ctx, g, pb.GatewayGetValuesProcedure, request)
}

func (g grpcGateway) ExecuteBatch(
	ctx context.Context, request *pb.ExecuteBatchRequest,
) (*pb.ExecuteBatchResponse, error) {
	return invokeMethod[pb.ExecuteBatchResponse](ctx, g, pb.GatewayExecuteBatchProcedure, request)
}

func (g grpcGateway) BeginTransaction(
	ctx context.Context, request *pb.BeginTransactionRequest,
) (*pb.BeginTransactionResponse, error) {
	return invokeMethod[pb.BeginTransactionResponse](ctx, g, pb.GatewayBeginTransactionProcedure, request)
}

func (g grpcGateway) BufferMutations(
	ctx context.Context, request *pb.BufferMutationsRequest,
) (*pb.BufferMutationsResponse, error) {
	return invokeMethod[pb.BufferMutationsResponse](ctx, g, pb.GatewayBufferMutationsProcedure, request)
}

func (g grpcGateway) CommitTransaction(
	ctx context.Context, request *pb.CommitTransactionRequest,
) (*pb.CommitTransactionResponse, error) {
	return invokeMethod[pb.CommitTransactionResponse](ctx, g, pb.GatewayCommitTransactionProcedure, request)
}

func (g grpcGateway) RollbackTransaction(
	ctx context.Context, request *pb.RollbackTransactionRequest,
) (*pb.RollbackTransactionResponse, error) {
	return invokeMethod[pb.RollbackTransactionResponse](ctx, g, pb.GatewayRollbackTransactionProcedure, request)
}

func (g grpcGateway) ResolveCommit(
	ctx context.Context, request *pb.ResolveCommitRequest,
) (*pb.ResolveCommitResponse, error) {
	return invokeMethod[pb.ResolveCommitResponse](ctx, g, pb.GatewayResolveCommitProcedure, request)
}

func (g grpcGateway) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return invokeMethod[pb.DeleteRangeResponse](ctx, g, pb.GatewayDeleteRangeProcedure, request)
}
