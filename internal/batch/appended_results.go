package batch

import (
	"slices"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MaxResultIndexCount bounds the results that one operation appends to its value.
const MaxResultIndexCount = 16

// validateResultIndexes checks the ResultIndexes of the operation at index.
func validateResultIndexes(operation *pb.BatchOperation, index int) error {
	if kind := operation.Kind; kind != pb.OperationKind_OPERATION_KIND_SET && kind != pb.OperationKind_OPERATION_KIND_INSERT &&
		!isSequenced(operation) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"it appends a result, but has no value to write: expected a set, an insert or a sequenced insert")
	}
	if len(operation.ResultIndexes) > MaxResultIndexCount {
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "it appends too many results: the limit is %d", MaxResultIndexCount)
	}
	for _, resultIndex := range operation.ResultIndexes {
		if resultIndex < 0 || resultIndex >= int64(index) {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"it appends the result at index=%d: expected the index of an earlier operation, counted from 0", resultIndex)
		}
	}
	return nil
}

// buildValue returns the value of the operation at index, followed by the results that it appends. A result may itself contain
// results, so the sizes can grow exponentially: it checks the limits before it allocates.
func (p *Plan) buildValue(index int, results [][]byte, arena *byteArena) ([]byte, *pb.Error) {
	operation, appendedSize := p.operations[index], 0
	for _, resultIndex := range operation.ResultIndexes {
		appendedSize += len(results[resultIndex])
	}
	size := len(operation.Value) + appendedSize
	if size > kv.MaxValueSize {
		return nil, kv.NewError(pb.Code_CODE_TOO_LARGE,
			"operation %d: value has %d bytes with its appended results: the limit is %d bytes (4 MiB)", index, size, kv.MaxValueSize)
	}
	p.AppendedSize += appendedSize
	if p.AppendedSize > p.MaxAppendedSize {
		return nil, kv.NewError(pb.Code_CODE_TOO_LARGE, "operation %d: the appended results have %d bytes: the limit is %d bytes",
			index, p.AppendedSize, p.MaxAppendedSize)
	}
	if unchargedSize := p.AppendedSize - p.chargedSize; p.Charge != nil && unchargedSize > admission.UnchargedReplySize {
		p.chargedSize = p.AppendedSize
		if err := p.Charge.AddBytes(unchargedSize); err != nil {
			return nil, kv.ConvertError(err)
		}
	}
	value := append(arena.allocateBytes(size), operation.Value...)
	for _, resultIndex := range operation.ResultIndexes {
		value = append(value, results[resultIndex]...)
	}
	return value, nil
}

// renumberResults returns operations[index] for a request with only the operations of its route, or nil if it appends the result of
// another route's operation.
func renumberResults(operations []*pb.BatchOperation, index int, routeIndexes []int) *pb.BatchOperation {
	operation := operations[index]
	renumbered := make([]int64, 0, MaxResultIndexCount)
	for _, resultIndex := range operation.ResultIndexes {
		if routeIndexes[resultIndex] != routeIndexes[index] {
			return nil
		}
		var earlierCount int64
		for _, routeIndex := range routeIndexes[:resultIndex] {
			if routeIndex == routeIndexes[index] {
				earlierCount++
			}
		}
		renumbered = append(renumbered, earlierCount)
	}
	if slices.Equal(renumbered, operation.ResultIndexes) {
		return operation
	}
	return &pb.BatchOperation{
		Kind: operation.Kind, Key: operation.Key, Value: operation.Value, KeyPrefix: operation.KeyPrefix, ResultIndexes: slices.Clone(renumbered),
	}
}

// appendOperations appends the operations of one batch to merged. Those that append results still refer to the same operations.
func appendOperations(merged, operations []*pb.BatchOperation) []*pb.BatchOperation {
	offset := int64(len(merged))
	for _, operation := range operations {
		if len(operation.ResultIndexes) > 0 && offset > 0 {
			operation = operation.CloneVT()
			for index := range operation.ResultIndexes {
				operation.ResultIndexes[index] += offset
			}
		}
		merged = append(merged, operation)
	}
	return merged
}
