package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

// frontEndMemoryLimit is about twice the budgets of a front end with their encoded replies, which allows for garbage.
const frontEndMemoryLimit = 2 << 30

func getError[Result any](_ Result, err error) error { return err }

// memoryLoad is callCount concurrent calls. Each must succeed, or fail with one of the allowed messages.
type memoryLoad struct {
	name          string
	callCount     int
	call          func(index int) error
	allowedErrors string // A regular expression. Empty allows none.
}

const limitErrors = "too many elements|in flight exceed"

// runBesideSmallWrites runs each load beside a loop of writeSmall, and checks the peak resident memory of pid.
func runBesideSmallWrites(t *testing.T, pid int, writeSmall func() error, loads ...memoryLoad) {
	for _, load := range loads {
		var calls sync.WaitGroup
		var finishedCount, failedCount atomic.Int64
		startTime := time.Now()
		for index := range load.callCount {
			calls.Go(func() {
				defer finishedCount.Add(1)
				err := load.call(index)
				if err == nil {
					return
				}
				failedCount.Add(1)
				if load.allowedErrors == "" || !regexp.MustCompile(load.allowedErrors).MatchString(err.Error()) {
					t.Errorf("%s: call %d failed: %.300v", load.name, index, err)
				}
			})
		}
		var maxLatency time.Duration
		for ; finishedCount.Load() < int64(load.callCount); time.Sleep(5 * time.Millisecond) {
			writeTime := time.Now()
			if err := writeSmall(); err != nil {
				t.Errorf("%s: a small write failed: %v", load.name, err)
			}
			maxLatency = max(maxLatency, time.Since(writeTime))
		}
		calls.Wait()
		peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(readFile(t, fmt.Sprintf("/proc/%d/status", pid)))
		peakKiB, err := strconv.Atoi(peak[1])
		requireSuccess(t, err)
		t.Logf("%s: peak=%d MiB failed_count=%d duration=%s max_small_latency=%s",
			load.name, peakKiB>>10, failedCount.Load(), time.Since(startTime), maxLatency)
		if peakKiB<<10 > frontEndMemoryLimit {
			t.Errorf("%s: peak resident memory is %d MiB: expected at most %d", load.name, peakKiB>>10, frontEndMemoryLimit>>20)
		}
	}
}

// startFrontEnd returns the pid and the address of a new gateway or TiKV front end.
func (s *shell) startFrontEnd(arguments ...string) (pid int, address string) {
	address = findFreeAddress(s.t)
	started := s.startCommand(append(arguments, "--listen", address, "--timeout", "2m")...)
	waitUntil(s.t, "the front end listens", func() bool { return isListening(address) })
	return started.Process.Pid, address
}

// startLargeValueCluster starts a cluster with the largest value at each of keys, which lie in two ranges.
func startLargeValueCluster(t *testing.T) (s *shell, keys [][]byte, value []byte) {
	s = newShell(t)
	s.startCluster("--no-gateway", "--meta-count", "1", "--store-count", "1")
	keys, value = bytes.Fields([]byte("large/1 large/2 large/3")), bytes.Repeat([]byte("v"), kv.MaxValueSize)
	s.runCommand("range", "split", "large/2")
	for _, key := range keys {
		s.runCommand("put", string(key), "--value-file", writeFile(t, t.TempDir()+"/value", value))
	}
	return s, keys, value
}

func checkValue(actual, expected []byte, err error) error {
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("the value has %d bytes: expected %d", len(actual), len(expected))
	}
	return err
}

func TestGatewayStaysWithinMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	s, keys, value := startLargeValueCluster(t)
	for _, protocol := range []string{"JSON", "gRPC"} {
		t.Run(protocol, func(t *testing.T) {
			gatewayShell := newShell(t)
			gatewayShell.environment = s.environment
			pid, address := gatewayShell.startFrontEnd("gateway")
			option := connect.WithGRPC()
			if protocol == "JSON" {
				option = connect.WithProtoJSON()
			}
			transport := &http.Transport{Protocols: &http.Protocols{}}
			transport.Protocols.SetHTTP1(protocol == "JSON")
			transport.Protocols.SetUnencryptedHTTP2(protocol != "JSON")
			defer transport.CloseIdleConnections()
			gateway := pb.NewGatewayClient(&http.Client{Transport: transport}, "http://"+address, option)
			small := &pb.Operation{Key: []byte("small"), Action: &pb.Operation_SetValue{}}
			writeSmall := func() error {
				return getError(gateway.ExecuteBatch(t.Context(), &pb.ExecuteBatchRequest{Operations: []*pb.Operation{small}}))
			}
			runBesideSmallWrites(t, pid, writeSmall, listGatewayLoads(t.Context(), gateway, keys, value)...)
		})
	}
}

func listGatewayLoads(ctx context.Context, gateway pb.GatewayClient, keys [][]byte, value []byte) []memoryLoad {
	executeBatch := func(operationCount int, operation *pb.Operation) func(int) error {
		request := &pb.ExecuteBatchRequest{Operations: slices.Repeat([]*pb.Operation{operation}, operationCount)}
		return func(int) error { return getError(gateway.ExecuteBatch(ctx, request)) }
	}
	read := &pb.Call{Request: &pb.Call_GetValues{GetValues: &pb.GetValuesRequest{Keys: keys}}}
	return []memoryLoad{
		{"ExecuteCalls of reads", 1, func(int) error {
			response, err := gateway.ExecuteCalls(ctx, &pb.ExecuteCallsRequest{Calls: slices.Repeat([]*pb.Call{read}, 128)})
			for _, result := range response.GetResults() {
				if values := result.GetGetValues().GetValues(); values != nil {
					return checkValue(values[0].Value, value, nil)
				}
			}
			return fmt.Errorf("no read succeeded: error %v", err)
		}, ""},
		{"batch that returns one value repeatedly", 1,
			executeBatch(512, &pb.Operation{Key: keys[0], Action: &pb.Operation_RequirePresent{RequirePresent: &pb.Empty{}}}), ""},
		{"bodies of empty operations", 8, executeBatch(2_000_000, &pb.Operation{}), limitErrors + "|has 2000000 operations"},
	}
}

func TestTiKVFrontEndStaysWithinMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevel()})
	s, keys, value := startLargeValueCluster(t)
	pid, address := s.startFrontEnd("tikv")
	ctx := t.Context()
	tikv, err := txnkv.NewClient([]string{address})
	requireSuccess(t, err)
	defer tikv.Close()
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16<<20)))
	requireSuccess(t, err)
	defer connection.Close()
	store := tikvpb.NewTikvClient(connection)
	readTS, err := tikv.GetTimestamp(ctx)
	requireSuccess(t, err)
	// Encoding the request in each call would take the CPU time of writeSmall.
	encodeRequest := func(request interface{ Marshal() ([]byte, error) }) *emptypb.Empty {
		data, err := request.Marshal()
		requireSuccess(t, err)
		encoded := &emptypb.Empty{}
		encoded.ProtoReflect().SetUnknown(data)
		return encoded
	}
	// The mutations have no key, so the response has a key error.
	sendPrewrite := func(mutationCount int, mutation *kvrpcpb.Mutation) func(int) error {
		request := encodeRequest(&kvrpcpb.PrewriteRequest{Mutations: slices.Repeat([]*kvrpcpb.Mutation{mutation}, mutationCount)})
		return func(int) error {
			return connection.Invoke(ctx, "/tikvpb.Tikv/KvPrewrite", request, &kvrpcpb.PrewriteResponse{})
		}
	}
	prewrite := &kvrpcpb.PrewriteRequest{Mutations: slices.Repeat([]*kvrpcpb.Mutation{{}}, 1_500_000)}
	message := encodeRequest(&tikvpb.BatchCommandsRequest{RequestIds: []uint64{1}, Requests: []*tikvpb.BatchCommandsRequest_Request{
		{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: prewrite}},
	}})
	sendStreamMessage := func(int) error {
		stream, err := store.BatchCommands(ctx)
		if err != nil {
			return err
		}
		_ = stream.SendMsg(message) // Recv reports its failure.
		return getError(stream.Recv())
	}
	lookUp := encodeRequest(&pdpb.BatchScanRegionsRequest{Ranges: slices.Repeat([]*pdpb.KeyRange{{}}, 1_500_000)})
	query := encodeRequest(&pdpb.QueryRegionRequest{Keys: [][]byte{make([]byte, 8<<20)}})
	sendLookUp := func(index int) error {
		if index%2 == 0 {
			return connection.Invoke(ctx, "/pdpb.PD/BatchScanRegions", lookUp, &pdpb.BatchScanRegionsResponse{})
		}
		return connection.Invoke(ctx, "/pdpb.PD/QueryRegion", query, &pdpb.QueryRegionResponse{})
	}
	writeSmall := func() error {
		transaction, err := tikv.Begin()
		if err != nil {
			return err
		}
		requireSuccess(t, transaction.Set([]byte("small"), []byte("1")))
		return transaction.Commit(ctx)
	}
	runBesideSmallWrites(t, pid, writeSmall,
		memoryLoad{"scans", 256, func(int) error {
			response, err := store.KvScan(ctx, &kvrpcpb.ScanRequest{Version: readTS, Limit: uint32(len(keys))})
			if err != nil || len(response.Pairs) != len(keys) {
				return fmt.Errorf("error %v, region error %v: expected %d rows", err, response.GetRegionError(), len(keys))
			}
			return checkValue(response.Pairs[len(keys)-1].Value, value, nil)
		}, limitErrors},
		memoryLoad{"request of empty mutations", 1, sendPrewrite(16_000_000, &kvrpcpb.Mutation{}), limitErrors},
		memoryLoad{"concurrent unary requests", 48, sendPrewrite(1_500_000, &kvrpcpb.Mutation{}), limitErrors},
		memoryLoad{"concurrent streams", 24, sendStreamMessage, ""},
		memoryLoad{"concurrent region look-ups", 48, sendLookUp, limitErrors},
	)
}
