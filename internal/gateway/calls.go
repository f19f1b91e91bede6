package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

const maxCallCount = 128

// ExecuteCalls fails as a whole only before it starts a call (invariant 1).
func (s *service) ExecuteCalls(ctx context.Context, request *pb.ExecuteCallsRequest) (*pb.ExecuteCallsResponse, error) {
	if err := admitCalls(ctx, len(request.Calls)); err != nil {
		for _, call := range request.Calls { // Invariant 4.
			s.transactions.abortTransaction(cmp.Or(call.GetBufferMutations().GetTransactionId(),
				call.GetCommitTransaction().GetTransactionId(), call.GetRollbackTransaction().GetTransactionId()))
		}
		return nil, err
	}
	results := make([]*pb.CallResult, len(request.Calls))
	var calls sync.WaitGroup
	var releasedSize atomic.Int64
	for index, call := range request.Calls {
		ctx, charge := s.startReads(ctx)
		calls.Go(func() {
			result, err := s.executeCall(ctx, call)
			if err != nil {
				charge.Release()
				result.Response = newErrorResult(err)
			} else { // The slowest call may wait for an outage of its range. Only an error has no charge of its own.
				s.requestBudget.Release(requestOverhead)
				releasedSize.Add(requestOverhead)
			}
			results[index] = result
		})
	}
	calls.Wait()
	charge := ctx.Value(requestChargeKey{}).(*requestCharge)
	charge.chargedSize -= releasedSize.Load()
	charge.callOverhead -= releasedSize.Load()
	response := &pb.ExecuteCallsResponse{Results: results}
	s.limitCallsResponse(ctx, response)
	return response, nil
}

func admitCalls(ctx context.Context, callCount int) error {
	if callCount > maxCallCount {
		return fmt.Errorf("%w: the request has %d calls: the limit is %d", client.ErrTooLarge, callCount, maxCallCount)
	}
	charge := ctx.Value(requestChargeKey{}).(*requestCharge)
	charge.callOverhead = int64(callCount) * requestOverhead
	return charge.chargeBytes(int(charge.callOverhead))
}

func newErrorResult(err error) *pb.CallResult_Error {
	_, description := describeError(err)
	return &pb.CallResult_Error{Error: description}
}

func (s *service) executeCall(ctx context.Context, call *pb.Call) (*pb.CallResult, error) {
	switch request := call.GetRequest().(type) {
	case *pb.Call_GetValues:
		response, err := s.GetValues(ctx, request.GetValues)
		return &pb.CallResult{Response: &pb.CallResult_GetValues{GetValues: response}}, err
	case *pb.Call_ScanPage:
		response, err := s.ScanPage(ctx, request.ScanPage)
		return &pb.CallResult{Response: &pb.CallResult_ScanPage{ScanPage: response}}, err
	case *pb.Call_ExecuteBatch:
		response, err := s.ExecuteBatch(ctx, request.ExecuteBatch)
		return &pb.CallResult{Response: &pb.CallResult_ExecuteBatch{ExecuteBatch: response}}, err
	case *pb.Call_BeginTransaction:
		response, err := s.BeginTransaction(ctx, request.BeginTransaction)
		return &pb.CallResult{Response: &pb.CallResult_BeginTransaction{BeginTransaction: response}}, err
	case *pb.Call_BufferMutations:
		response, err := s.BufferMutations(ctx, request.BufferMutations)
		return &pb.CallResult{Response: &pb.CallResult_BufferMutations{BufferMutations: response}}, err
	case *pb.Call_CommitTransaction:
		response, err := s.CommitTransaction(ctx, request.CommitTransaction)
		return &pb.CallResult{Response: &pb.CallResult_CommitTransaction{CommitTransaction: response}}, err
	case *pb.Call_RollbackTransaction:
		response, err := s.RollbackTransaction(ctx, request.RollbackTransaction)
		return &pb.CallResult{Response: &pb.CallResult_RollbackTransaction{RollbackTransaction: response}}, err
	case *pb.Call_ResolveCommit:
		response, err := s.ResolveCommit(ctx, request.ResolveCommit)
		return &pb.CallResult{Response: &pb.CallResult_ResolveCommit{ResolveCommit: response}}, err
	}
	return &pb.CallResult{}, fmt.Errorf("%w: the call has no known request", client.ErrInvalidArgument)
}
