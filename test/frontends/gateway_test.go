package frontends

import (
	"context"
	"errors"
	"math"
	"net/http"
	"runtime"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
	pb "github.com/perkv/perkv/proto/gateway"
)

// gatewayClient is the part of pb.GatewayClient that a transfer uses.
type gatewayClient interface {
	BeginTransaction(context.Context, *pb.BeginTransactionRequest) (*pb.BeginTransactionResponse, error)
	CommitTransaction(context.Context, *pb.CommitTransactionRequest) (*pb.CommitTransactionResponse, error)
	ExecuteCalls(context.Context, *pb.ExecuteCallsRequest) (*pb.ExecuteCallsResponse, error)
}

type clientFactory func(t *testing.T, address string) gatewayClient

func openGateway(newClient clientFactory) func(*testing.T, *localcluster.Cluster) transferFunction {
	return func(t *testing.T, cluster *localcluster.Cluster) transferFunction {
		gateway := newClient(t, cluster.GatewayAddress)
		return func(ctx context.Context, keys [][]byte) error {
			begun, err := gateway.BeginTransaction(ctx, &pb.BeginTransactionRequest{Keys: keys})
			if err != nil {
				return classifyError(err)
			}
			request := &pb.CommitTransactionRequest{TransactionId: begun.TransactionId}
			for _, row := range buildRows(keys, func(index int) []byte { return begun.Values[index].Value }) {
				request.Mutations = append(request.Mutations,
					&pb.Mutation{Key: row.Key, Action: &pb.Mutation_SetValue{SetValue: row.Value}})
			}
			request.ExpectedMutationCount = new(uint32(len(request.Mutations)))
			_, err = gateway.CommitTransaction(ctx, request)
			return classifyError(err)
		}
	}
}

// classifyError maps the status codes of a conflict and a refusal to the errors of package client.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	code := connect.CodeOf(err)
	if failure, isStatus := status.FromError(err); isStatus {
		code = connect.Code(failure.Code())
	}
	switch code {
	case connect.CodeAborted:
		return client.ErrConflict
	case connect.CodeResourceExhausted:
		return client.ErrOverloaded
	}
	return err
}

func newHTTPClient(t *testing.T, isHTTP2 bool) *http.Client {
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxIdleConnsPerHost: math.MaxInt}
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func newConnectClient(t *testing.T, address string) gatewayClient {
	return pb.NewGatewayClient(newHTTPClient(t, true), "http://"+address, connect.WithGRPC())
}

// newJSONClient uses HTTP/1.1, so it has a connection for each caller.
func newJSONClient(t *testing.T, address string) gatewayClient {
	return pb.NewGatewayClient(newHTTPClient(t, false), "http://"+address, connect.WithProtoJSON())
}

func newJSONHTTP2Client(t *testing.T, address string) gatewayClient {
	return pb.NewGatewayClient(newHTTPClient(t, true), "http://"+address, connect.WithProtoJSON())
}

type grpcGoClient struct{ connection *grpc.ClientConn }

func newGRPCGoClient(t *testing.T, address string) gatewayClient {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireSuccess(t, err)
	t.Cleanup(func() { connection.Close() })
	return grpcGoClient{connection}
}

func (c grpcGoClient) BeginTransaction(
	ctx context.Context, request *pb.BeginTransactionRequest,
) (*pb.BeginTransactionResponse, error) {
	response := &pb.BeginTransactionResponse{}
	return response, c.connection.Invoke(ctx, pb.GatewayBeginTransactionProcedure, request, response)
}

func (c grpcGoClient) CommitTransaction(
	ctx context.Context, request *pb.CommitTransactionRequest,
) (*pb.CommitTransactionResponse, error) {
	response := &pb.CommitTransactionResponse{}
	return response, c.connection.Invoke(ctx, pb.GatewayCommitTransactionProcedure, request, response)
}

func (c grpcGoClient) ExecuteCalls(
	ctx context.Context, request *pb.ExecuteCallsRequest,
) (*pb.ExecuteCallsResponse, error) {
	response := &pb.ExecuteCallsResponse{}
	return response, c.connection.Invoke(ctx, pb.GatewayExecuteCallsProcedure, request, response)
}

type queuedCall struct {
	call   *pb.Call
	result *pb.CallResult
	done   chan error
}

// callQueue sends the calls that have queued up in one ExecuteCalls request.
type callQueue chan *queuedCall

// coalescingClient has two queues, so that no read waits for the commits of its request.
type coalescingClient struct {
	gatewayClient
	begins, commits callQueue
}

func coalesceCalls(newClient clientFactory) clientFactory {
	const requestsPerQueue, queueLength = 8, 4096
	return func(t *testing.T, address string) gatewayClient {
		c := coalescingClient{newClient(t, address), make(callQueue, queueLength), make(callQueue, queueLength)}
		for range requestsPerQueue {
			go c.begins.sendCalls(t.Context(), c.gatewayClient)
			go c.commits.sendCalls(t.Context(), c.gatewayClient)
		}
		return c
	}
}

func (q callQueue) sendCalls(ctx context.Context, gateway gatewayClient) {
	for {
		var queued []*queuedCall
		select {
		case first := <-q:
			queued = append(queued, first)
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // Lets the other runnable workers add their calls.
		request := &pb.ExecuteCallsRequest{Calls: []*pb.Call{queued[0].call}}
		for hasMore := true; hasMore && len(queued) < 64; {
			select {
			case next := <-q:
				queued, request.Calls = append(queued, next), append(request.Calls, next.call)
			default:
				hasMore = false
			}
		}
		response, err := gateway.ExecuteCalls(ctx, request)
		for index, answered := range queued {
			if err == nil {
				answered.result = response.Results[index]
			}
			answered.done <- err
		}
	}
}

func (q callQueue) executeCall(call *pb.Call) (*pb.CallResult, error) {
	queued := &queuedCall{call: call, done: make(chan error, 1)}
	q <- queued
	err := <-queued.done
	if failure := queued.result.GetError(); failure.GetDetail().GetReason() == pb.Reason_REASON_CONFLICT {
		err = client.ErrConflict
	} else if failure.GetDetail().GetReason() == pb.Reason_REASON_OVERLOADED {
		err = client.ErrOverloaded
	} else if failure != nil {
		err = errors.New(failure.Message)
	}
	return queued.result, err
}

func (c coalescingClient) BeginTransaction(
	_ context.Context, request *pb.BeginTransactionRequest,
) (*pb.BeginTransactionResponse, error) {
	result, err := c.begins.executeCall(&pb.Call{Request: &pb.Call_BeginTransaction{BeginTransaction: request}})
	return result.GetBeginTransaction(), err
}

func (c coalescingClient) CommitTransaction(
	_ context.Context, request *pb.CommitTransactionRequest,
) (*pb.CommitTransactionResponse, error) {
	result, err := c.commits.executeCall(&pb.Call{Request: &pb.Call_CommitTransaction{CommitTransaction: request}})
	return result.GetCommitTransaction(), err
}
