package gateway_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/gateway"
)

const gatewayAddress = "gateway:7412"

// harness is a gateway in front of a simulated cluster, with a gRPC client.
type harness struct {
	pb.GatewayClient
	t          *testing.T
	cluster    *testcluster.Cluster
	httpClient *http.Client
	listener   pipeListener
	// mutationCounts maps a transaction id to the number of mutations that were sent for it through the harness.
	mutationCounts *sync.Map
	stopGateway    func()
}

func (h *harness) BeginTransaction(ctx context.Context, request *pb.BeginTransactionRequest) (*pb.BeginTransactionResponse, error) {
	response, err := h.GatewayClient.BeginTransaction(ctx, request)
	h.countMutations(response.GetTransactionId(), request.Mutations)
	return response, err
}

func (h *harness) BufferMutations(ctx context.Context, request *pb.BufferMutationsRequest) (*pb.BufferMutationsResponse, error) {
	h.countMutations(request.TransactionId, request.Mutations)
	return h.GatewayClient.BufferMutations(ctx, request)
}

// countMutations adds mutations to the count of the transaction id, and returns the sum.
func (h *harness) countMutations(id string, mutations []*pb.Mutation) uint32 {
	count, _ := h.mutationCounts.LoadOrStore(id, &atomic.Uint32{})
	return count.(*atomic.Uint32).Add(uint32(len(mutations)))
}

func (h *harness) newCommitRequest(id string, mutations ...*pb.Mutation) *pb.CommitTransactionRequest {
	return &pb.CommitTransactionRequest{
		TransactionId: id, Mutations: mutations, ExpectedMutationCount: new(h.countMutations(id, mutations)),
	}
}

func newHTTP2Client(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: protocols, DialContext: dial}}
}

// pipeListener connects callers to the gateway in memory.
type pipeListener struct {
	connections chan net.Conn
	ctx         context.Context
	dialCount   *atomic.Int64
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error   { return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	l.dialCount.Add(1)
	callerEnd, gatewayEnd := net.Pipe()
	l.connections <- gatewayEnd
	return callerEnd, nil
}

func runGateway(t *testing.T, config gateway.Config, test func(*testing.T, *harness)) {
	runWithConfig(t, func() gateway.Config { return config }, test)
}

// runWithConfig calls newConfig in virtual time.
func runWithConfig(t *testing.T, newConfig func() gateway.Config, test func(*testing.T, *harness)) {
	runWithCluster(t, testcluster.Config{}, newConfig, test)
}

func runWithCluster(t *testing.T, clusterConfig testcluster.Config, newConfig func() gateway.Config, test func(*testing.T, *harness)) {
	testcluster.RunSimulated(t, clusterConfig, func(t *testing.T, cluster *testcluster.Cluster) {
		config := newConfig()
		ctx, cancel := context.WithCancel(t.Context())
		listener := pipeListener{make(chan net.Conn), ctx, &atomic.Int64{}}
		config.Connect = func(ctx context.Context) (*client.Client, error) { return cluster.NewClient(ctx, "gateway") }
		serveErrs := make(chan error)
		go func() { serveErrs <- gateway.Serve(ctx, listener, config) }()
		httpClient := newHTTP2Client(listener.dialPipe)
		defer func() {
			httpClient.CloseIdleConnections()
			cancel()
			if err := <-serveErrs; err != nil && !errors.Is(err, net.ErrClosed) {
				t.Error(err)
			}
		}()
		gatewayClient := pb.NewGatewayClient(httpClient, "http://"+gatewayAddress, connect.WithGRPC())
		test(t, &harness{gatewayClient, t, cluster, httpClient, listener, &sync.Map{}, cancel})
	})
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// getDetail returns nil if err has no detail.
func getDetail(err error) *pb.ErrorDetail {
	if failure, ok := errors.AsType[*connect.Error](err); ok && len(failure.Details()) == 1 {
		message, _ := failure.Details()[0].Value()
		detail, _ := message.(*pb.ErrorDetail)
		return detail
	}
	return nil
}

func requireReason(t *testing.T, err error, expected pb.Reason) *pb.ErrorDetail {
	t.Helper()
	detail := getDetail(err)
	if detail.GetReason() != expected {
		t.Fatalf("error is %v with reason %s: expected %s", err, detail.GetReason(), expected)
	}
	return detail
}

func newSetOperation(key, value string) *pb.Operation {
	return &pb.Operation{Key: []byte(key), Action: &pb.Operation_SetValue{SetValue: []byte(value)}}
}

func newSetMutation(key, value string) *pb.Mutation {
	return &pb.Mutation{Key: []byte(key), Action: &pb.Mutation_SetValue{SetValue: []byte(value)}}
}

func newTransactionRead(begun *pb.BeginTransactionResponse) *pb.GetValuesRequest {
	return &pb.GetValuesRequest{Source: &pb.GetValuesRequest_TransactionId{TransactionId: begun.TransactionId}}
}

func (h *harness) executeOperations(operations ...*pb.Operation) (*pb.ExecuteBatchResponse, error) {
	return h.ExecuteBatch(h.t.Context(), &pb.ExecuteBatchRequest{Operations: operations})
}

func (h *harness) beginWithMutations(mutations ...*pb.Mutation) *pb.BeginTransactionResponse {
	h.t.Helper()
	response, err := h.BeginTransaction(h.t.Context(), &pb.BeginTransactionRequest{Mutations: mutations})
	requireSuccess(h.t, err)
	return response
}

func (h *harness) commitWithMutations(id string, mutations ...*pb.Mutation) error {
	_, err := h.CommitTransaction(h.t.Context(), h.newCommitRequest(id, mutations...))
	return err
}

// requireValue reads key from the source of request. The text "absent" stands for no value.
func (h *harness) requireValue(request *pb.GetValuesRequest, key, expected string) {
	h.t.Helper()
	request.Keys = [][]byte{[]byte(key)}
	response, err := h.GetValues(h.t.Context(), request)
	requireSuccess(h.t, err)
	actual := "absent"
	if response.Values[0].Found {
		actual = string(response.Values[0].Value)
	}
	if actual != expected {
		h.t.Fatalf("key %q has the value %.64q: expected %.64q", key, actual, expected)
	}
}

func (h *harness) requireOutcome(token string, expectedCommitted bool) {
	h.t.Helper()
	response, err := h.ResolveCommit(h.t.Context(), &pb.ResolveCommitRequest{CommitToken: token})
	if requireSuccess(
		h.t,
		err,
	); response.Committed != expectedCommitted ||
		response.Committed != (response.CommitTs != 0) {
		h.t.Fatalf("the outcome is %v: expected committed=%t", response, expectedCommitted)
	}
}
