package gateway_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/process"
	pb "github.com/perkv/perkv/proto/gateway"
)

var (
	directoryFlag   = flag.String("cluster-directory", "", "Local cluster that BenchmarkTransfer writes to.")
	concurrencyFlag = flag.Int("concurrency", 256, "Transfers in flight.")
	valueSizeFlag   = flag.Int("value-size", 64, "Bytes of a ledger entry.")
)

const (
	walletCount     = 100_000
	connectionCount = 4
)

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

func newGatewayTransfer(address string, newHTTPClient func() *http.Client, option connect.ClientOption) transferFunction {
	var clients []pb.GatewayClient
	for range connectionCount {
		clients = append(clients, pb.NewGatewayClient(newHTTPClient(), "http://"+address, option))
	}
	return func(ctx context.Context, workerIndex int, keys [][]byte) error {
		for gatewayClient := clients[workerIndex%connectionCount]; ; {
			begun, err := gatewayClient.BeginTransaction(ctx, &pb.BeginTransactionRequest{Keys: keys})
			if err != nil {
				return err
			}
			request := &pb.CommitTransactionRequest{TransactionId: begun.TransactionId}
			for _, row := range buildRows(keys, begun.Values[0].Value, begun.Values[1].Value) {
				request.Mutations = append(request.Mutations, newSetMutation(string(row.Key), string(row.Value)))
			}
			_, err = gatewayClient.CommitTransaction(ctx, request)
			if getDetail(err).GetReason() != pb.Reason_REASON_CONFLICT {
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
	b.Run("grpc", func(b *testing.B) {
		runTransfers(b, cluster, newGatewayTransfer(cluster.GatewayAddress, func() *http.Client { return newHTTP2Client(nil) }, connect.WithGRPC()))
	})
	b.Run("json", func(b *testing.B) {
		runTransfers(b, cluster, newGatewayTransfer(cluster.GatewayAddress, func() *http.Client {
			return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *concurrencyFlag}}
		}, connect.WithProtoJSON()))
	})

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
			for startedCount.Add(1) <= int64(b.N) {
				payerIndex := rand.IntN(walletCount)
				payeeIndex := (payerIndex + 1 + rand.IntN(walletCount-1)) % walletCount
				keys := [][]byte{formatWalletKey(payerIndex), formatWalletKey(payeeIndex)}
				if err := transfer(b.Context(), workerIndex, keys); err != nil {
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
