package decodedsize

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	pb "github.com/perkv/perkv/proto/gateway"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestEstimateCoversDecodedMessage(t *testing.T) {
	const elementCount = 100_000
	batch := &pb.ExecuteBatchRequest{Operations: slices.Repeat([]*pb.Operation{{}}, elementCount)}
	command := &tikvpb.BatchCommandsRequest_Request{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{
		Prewrite: &kvrpcpb.PrewriteRequest{Context: &kvrpcpb.Context{}},
	}}
	for name, message := range map[string]protoadapt.MessageV1{
		"nested operations": &pb.ExecuteCallsRequest{Calls: []*pb.Call{{Request: &pb.Call_ExecuteBatch{ExecuteBatch: batch}}}},
		"empty keys":        &pb.GetValuesRequest{Keys: make([][]byte, elementCount)},
		"oneof": &pb.BufferMutationsRequest{
			Mutations: slices.Repeat([]*pb.Mutation{{Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}}, elementCount),
		},
		"value that is a message": &pb.KeyValue{Value: bytes.Repeat([]byte{0x0a, 0}, 10*elementCount)},
		"commands": &tikvpb.BatchCommandsRequest{
			Requests: slices.Repeat([]*tikvpb.BatchCommandsRequest_Request{command}, elementCount),
		},
		"packed numbers": &tikvpb.BatchCommandsRequest{RequestIds: make([]uint64, elementCount)},
	} {
		data, err := proto.Marshal(protoadapt.MessageV2Of(message))
		if err != nil {
			t.Fatal(err)
		}
		estimatedSize := NewLayout(message).EstimateOverhead(data) + 2*int64(len(data))
		decoded := protoadapt.MessageV1Of(protoadapt.MessageV2Of(message).ProtoReflect().New().Interface())
		initialSize := measureLiveHeap()
		err = proto.Unmarshal(data, protoadapt.MessageV2Of(decoded))
		actualSize := measureLiveHeap() - initialSize
		runtime.KeepAlive([]any{message, decoded, data})
		if err != nil || estimatedSize < actualSize || estimatedSize > 4*actualSize {
			t.Errorf("%s: estimated_size=%d err=%v: expected 1 to 4 times %d", name, estimatedSize, err, actualSize)
		}
	}
}
