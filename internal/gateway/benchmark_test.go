package gateway_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/process"
	pb "github.com/perkv/perkv/proto/gateway"
)

var (
	directoryFlag   = flag.String("cluster-directory", "", "Local cluster that BenchmarkTransfer writes to.")
	concurrencyFlag = flag.Int("concurrency", 256, "Transfers in flight.")
	connectionsFlag = flag.Int("connection-count", 4, "HTTP/2 connections to the gateway.")
	valueSizeFlag   = flag.Int("value-size", 64, "Bytes of a ledger entry.")
)

const walletCount = 100_000

// transferFunction reads the balances of keys, and writes the rows that buildRows returns for them.
type transferFunction func(ctx context.Context, workerIndex int, keys [][]byte) error

// buildRows moves 1 between two balances and adds two ledger entries.
func buildRows(keys [][]byte, balances ...[]byte) (rows []client.KeyValue) {
	for side, key := range keys {
		balance := binary.BigEndian.Uint64(append(balances[side], make([]byte, 8)...)) + uint64(2*side-1)
		rows = append(rows, client.KeyValue{Key: key, Value: binary.BigEndian.AppendUint64(nil, balance)},
			client.KeyValue{Key: fmt.Appendf(nil, "%s/%x", key, rand.Uint64()), Value: make([]byte, *valueSizeFlag)})
	}
	return rows
}

func newNativeTransfer(database *client.Client) transferFunction {
	return func(ctx context.Context, _ int, keys [][]byte) error {
		_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) error {
			values, err := transaction.GetValues(ctx, keys)
			for _, row := range buildRows(keys, values[string(keys[0])], values[string(keys[1])]) {
				err = errors.Join(err, transaction.SetValue(row.Key, row.Value))
			}
			return err
		})
		return err
	}
}

// transactionClient is the part of pb.GatewayClient that a transfer uses.
type transactionClient interface {
	BeginTransaction(context.Context, *pb.BeginTransactionRequest) (*pb.BeginTransactionResponse, error)
	CommitTransaction(context.Context, *pb.CommitTransactionRequest) (*pb.CommitTransactionResponse, error)
}

type queuedCall struct {
	call   *pb.Call
	result *pb.CallResult
	done   chan error
}

// callQueue sends the calls that have queued up in one ExecuteCalls request.
type callQueue chan *queuedCall

// coalescingClient has two queues, so that no read waits for the commits of its request.
type coalescingClient struct{ begins, commits callQueue }

func newCoalescingClient(ctx context.Context, gateway pb.GatewayClient) transactionClient {
	const requestsPerQueue = 8
	c := coalescingClient{make(callQueue, *concurrencyFlag), make(callQueue, *concurrencyFlag)}
	for range requestsPerQueue {
		go c.begins.sendCalls(ctx, gateway)
		go c.commits.sendCalls(ctx, gateway)
	}
	return c
}

func (q callQueue) sendCalls(ctx context.Context, gateway pb.GatewayClient) {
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

// grpcGoClient calls through grpc-go, whose HTTP/2 client costs less than that of net/http.
type grpcGoClient struct{ connection *grpc.ClientConn }

func newGRPCGoClient(b *testing.B, address string) transactionClient {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireSuccess(b, err)
	b.Cleanup(func() { connection.Close() })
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
	err := c.connection.Invoke(ctx, pb.GatewayCommitTransactionProcedure, request, response)
	if status.Code(err) == codes.Aborted {
		err = client.ErrConflict
	}
	return response, err
}

func newGatewayTransfer(newClient func() transactionClient) transferFunction {
	var clients []transactionClient
	for range *connectionsFlag {
		clients = append(clients, newClient())
	}
	return func(ctx context.Context, workerIndex int, keys [][]byte) error {
		for gatewayClient := clients[workerIndex%len(clients)]; ; {
			begun, err := gatewayClient.BeginTransaction(ctx, &pb.BeginTransactionRequest{Keys: keys})
			if err != nil {
				return err
			}
			request := &pb.CommitTransactionRequest{TransactionId: begun.TransactionId}
			for _, row := range buildRows(keys, begun.Values[0].Value, begun.Values[1].Value) {
				request.Mutations = append(request.Mutations,
					&pb.Mutation{Key: row.Key, Action: &pb.Mutation_SetValue{SetValue: row.Value}})
			}
			_, err = gatewayClient.CommitTransaction(ctx, request)
			if getDetail(err).GetReason() != pb.Reason_REASON_CONFLICT && !errors.Is(err, client.ErrConflict) {
				return err
			}
		}
	}
}

// BenchmarkTransfer compares interactive transfers through the Go client and through a gateway, on a running cluster.
func BenchmarkTransfer(b *testing.B) {
	if *directoryFlag == "" {
		b.Skip("requires -cluster-directory")
	}
	cluster, err := localcluster.Load(*directoryFlag)
	requireSuccess(b, err)
	process.SetHeapHeadroom(128 << 20)
	database, err := client.NewClient(b.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireSuccess(b, err)
	defer database.Close()
	var splitKeys [][]byte
	for index := 0; index < walletCount; index += walletCount / 12 {
		splitKeys = append(splitKeys, formatWalletKey(index))
	}
	requireSuccess(b, database.SplitRanges(b.Context(), splitKeys))
	b.Run("native", func(b *testing.B) { runTransfers(b, cluster, newNativeTransfer(database)) })
	b.Run("grpc-go", func(b *testing.B) {
		runTransfers(b, cluster,
			newGatewayTransfer(func() transactionClient { return newGRPCGoClient(b, cluster.GatewayAddress) }))
	})
	for _, protocol := range []string{"grpc", "json"} {
		newClient := func() pb.GatewayClient {
			if protocol == "grpc" {
				return pb.NewGatewayClient(newHTTP2Client(nil), "http://"+cluster.GatewayAddress, connect.WithGRPC())
			}
			httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *concurrencyFlag}}
			return pb.NewGatewayClient(httpClient, "http://"+cluster.GatewayAddress, connect.WithProtoJSON())
		}
		b.Run(protocol, func(b *testing.B) {
			runTransfers(b, cluster, newGatewayTransfer(func() transactionClient { return newClient() }))
		})
		b.Run(protocol+"-coalesced", func(b *testing.B) {
			runTransfers(b, cluster,
				newGatewayTransfer(func() transactionClient { return newCoalescingClient(b.Context(), newClient()) }))
		})
	}

	snapshot, err := database.OpenSnapshot(b.Context())
	requireSuccess(b, err)
	defer snapshot.Close()
	keys := make([][]byte, walletCount)
	for index := range keys {
		keys[index] = formatWalletKey(index)
	}
	balances, err := snapshot.GetValues(b.Context(), keys)
	requireSuccess(b, err)
	var sum uint64
	for _, balance := range balances {
		sum += binary.BigEndian.Uint64(balance)
	}
	if sum != 0 || len(balances) == 0 {
		b.Fatalf("%d balances sum to %d: expected 0", len(balances), int64(sum))
	}
}

func formatWalletKey(index int) []byte { return fmt.Appendf(nil, "gateway-benchmark/%06d", index) }

// sampleCPUTimes returns the CPU time of each party, by the name of its metric.
func sampleCPUTimes(b *testing.B, cluster *localcluster.Cluster) map[string]time.Duration {
	nodeTime, err := localcluster.SumCPUTimes(cluster.Nodes...)
	requireSuccess(b, err)
	gatewayTime, err := localcluster.SumCPUTimes(cluster.FindService(localcluster.RoleGateway))
	requireSuccess(b, err)
	return map[string]time.Duration{
		"nodes-us/op": nodeTime, "gateway-us/op": gatewayTime, "caller-us/op": process.GetCPUTime(),
	}
}

func runTransfers(b *testing.B, cluster *localcluster.Cluster, transfer transferFunction) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	startTimes := sampleCPUTimes(b, cluster)
	for workerIndex := range *concurrencyFlag {
		workers.Go(func() {
			// With one context, every select in the callers' libraries would lock the same channel.
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			for startedCount.Add(1) <= int64(b.N) {
				payerIndex := rand.IntN(walletCount)
				payeeIndex := (payerIndex + 1 + rand.IntN(walletCount-1)) % walletCount
				keys := [][]byte{formatWalletKey(payerIndex), formatWalletKey(payeeIndex)}
				if err := transfer(ctx, workerIndex, keys); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "transfers/s")
	for name, endTime := range sampleCPUTimes(b, cluster) {
		b.ReportMetric(float64((endTime-startTimes[name]).Microseconds())/float64(b.N), name)
	}
}
