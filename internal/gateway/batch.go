package gateway

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/batch"
	pb "github.com/perkv/perkv/proto/gateway"
)

func (s *service) ExecuteBatch(ctx context.Context, request *pb.ExecuteBatchRequest) (*pb.ExecuteBatchResponse, error) {
	if count := len(request.Operations); count > batch.MaxOperationCount {
		return nil, fmt.Errorf("%w: the batch has %d operations: the limit is %d, so use a transaction",
			client.ErrTooLarge, count, batch.MaxOperationCount)
	}
	operations := make([]client.Operation, len(request.Operations))
	for index, operation := range request.Operations {
		var isValid bool
		if operations[index], isValid = decodeOperation(operation); !isValid {
			return nil, fmt.Errorf("%w: operation %d has no known action", client.ErrInvalidArgument, index)
		}
	}
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	result, err := database.ExecuteBatch(ctx, operations...)
	if err != nil {
		return nil, err
	}
	response := &pb.ExecuteBatchResponse{CommitTs: uint64(result.CommitTS), Sequence: uint32(result.Sequence)}
	size := 0
	for _, value := range result.Values {
		response.Values, size = append(response.Values, encodeValue(value)), size+len(value)
	}
	if size > maxResponseSize || getExcessSize(ctx, response) > 0 { // The batch has committed, so the call must succeed.
		response.Values = nil
	} else {
		_ = admission.GetMemoryCharge(ctx).AddBytes(size) // Later reads get the refusal.
	}
	return response, nil
}

func decodeOperation(operation *pb.Operation) (decoded client.Operation, isValid bool) {
	key := operation.GetKey()
	switch action := operation.GetAction().(type) {
	case *pb.Operation_SetValue:
		return client.SetValue(key, action.SetValue), true
	case *pb.Operation_InsertValue:
		return client.InsertValue(key, action.InsertValue), true
	case *pb.Operation_DeleteKey:
		return client.DeleteKey(key), true
	case *pb.Operation_CompareValue:
		return client.CompareValue(key, append([]byte{}, action.CompareValue...)), true // Nil would mean absent.
	case *pb.Operation_RequireAbsent:
		return client.CompareValue(key, nil), true
	case *pb.Operation_RequirePresent:
		return client.RequireKey(key), true
	case *pb.Operation_AddInt64:
		if addition := action.AddInt64; addition != nil && addition.Minimum != nil {
			return client.AddInt64WithMinimum(key, addition.Delta, *addition.Minimum), true
		}
		return client.AddInt64(key, action.AddInt64.GetDelta()), true
	case *pb.Operation_InsertSequencedValue:
		insert := action.InsertSequencedValue
		return appendResults(client.InsertSequencedValue(key, insert.GetKeyPrefix(), insert.GetValue()), insert.GetAppendResults()), true
	case *pb.Operation_SetValueWithResults:
		written := action.SetValueWithResults
		return appendResults(client.SetValue(key, written.GetValue()), written.GetAppendResults()), true
	case *pb.Operation_InsertValueWithResults:
		written := action.InsertValueWithResults
		return appendResults(client.InsertValue(key, written.GetValue()), written.GetAppendResults()), true
	}
	return client.Operation{}, false
}

// appendResults stops one index beyond the limit, which suffices for the client to reject operation.
func appendResults(operation client.Operation, indexes []uint32) client.Operation {
	for _, index := range indexes[:min(len(indexes), batch.MaxResultIndexCount+1)] {
		operation = operation.AppendResult(int(index))
	}
	return operation
}
