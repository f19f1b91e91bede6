package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/perkv/perkv/proto/gateway"
)

const (
	mergeDelay         = 3 * time.Millisecond
	maxMergedCallCount = 128
)

// mergingGateway sends the calls that begin within mergeDelay in one ExecuteCalls. ScanRange and RollbackTransaction
// keep their own requests.
type mergingGateway struct {
	pb.GatewayClient
	recorder *recorder
	mutex    sync.Mutex
	open     *mergedRequest
}

type mergedRequest struct {
	calls   []*pb.Call
	done    chan struct{}
	results []*pb.CallResult
	err     error
}

func (m *mergingGateway) executeCall(ctx context.Context, call *pb.Call) (*pb.CallResult, error) {
	m.mutex.Lock()
	request := m.open
	if request == nil || len(request.calls) == maxMergedCallCount {
		request = &mergedRequest{done: make(chan struct{})}
		m.open = request
		time.AfterFunc(mergeDelay, func() { m.sendRequest(request) })
	}
	index := len(request.calls)
	request.calls = append(request.calls, call)
	m.mutex.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-request.done:
	}
	if request.err != nil {
		return nil, request.err
	}
	m.recorder.incrementCount("merged.calls")
	result := request.results[index]
	failure := result.GetError()
	if failure == nil && getKindName(result) == getKindName(call) {
		return result, nil
	} else if failure == nil {
		err := fmt.Errorf("ExecuteCalls answered a call of %q with a result of %q", getKindName(call), getKindName(result))
		m.recorder.recordFailure(err.Error())
		return nil, err
	}
	err := connect.NewError(connect.CodeUnknown, errors.New(failure.Message))
	if detail, detailErr := connect.NewErrorDetail(failure.Detail); detailErr == nil && failure.Detail != nil {
		err.AddDetail(detail)
	}
	return nil, err
}

// getKindName returns the name of the one field that is set in a Call or a CallResult.
func getKindName(message protoreflect.ProtoMessage) protoreflect.Name {
	for field := range message.ProtoReflect().Range {
		return field.Name()
	}
	return ""
}

func (m *mergingGateway) sendRequest(request *mergedRequest) {
	defer close(request.done)
	m.mutex.Lock()
	if m.open == request {
		m.open = nil
	}
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout*2/3) // The reply precedes the callers' deadlines.
	defer cancel()
	response, err := m.ExecuteCalls(ctx, &pb.ExecuteCallsRequest{Calls: request.calls})
	if request.results, request.err = response.GetResults(), err; err != nil {
		return
	}
	m.recorder.incrementCount("merged.requests")
	if len(request.results) != len(request.calls) {
		request.err = fmt.Errorf("ExecuteCalls returned %d results for %d calls", len(request.results), len(request.calls))
		m.recorder.recordFailure(request.err.Error())
	}
}

func (m *mergingGateway) GetValues(ctx context.Context, request *pb.GetValuesRequest) (*pb.GetValuesResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_GetValues{GetValues: request}})
	return result.GetGetValues(), err
}

func (m *mergingGateway) ExecuteBatch(
	ctx context.Context, request *pb.ExecuteBatchRequest,
) (*pb.ExecuteBatchResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_ExecuteBatch{ExecuteBatch: request}})
	return result.GetExecuteBatch(), err
}

func (m *mergingGateway) BeginTransaction(
	ctx context.Context, request *pb.BeginTransactionRequest,
) (*pb.BeginTransactionResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_BeginTransaction{BeginTransaction: request}})
	return result.GetBeginTransaction(), err
}

func (m *mergingGateway) CommitTransaction(
	ctx context.Context, request *pb.CommitTransactionRequest,
) (*pb.CommitTransactionResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_CommitTransaction{CommitTransaction: request}})
	return result.GetCommitTransaction(), err
}

func (m *mergingGateway) ResolveCommit(
	ctx context.Context, request *pb.ResolveCommitRequest,
) (*pb.ResolveCommitResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_ResolveCommit{ResolveCommit: request}})
	return result.GetResolveCommit(), err
}

func (m *mergingGateway) ScanPage(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_ScanPage{ScanPage: request}})
	return result.GetScanPage(), err
}

func (m *mergingGateway) BufferMutations(
	ctx context.Context, request *pb.BufferMutationsRequest,
) (*pb.BufferMutationsResponse, error) {
	result, err := m.executeCall(ctx, &pb.Call{Request: &pb.Call_BufferMutations{BufferMutations: request}})
	return result.GetBufferMutations(), err
}
