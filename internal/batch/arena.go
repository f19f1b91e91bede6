package batch

import pb "github.com/perkv/perkv/proto/perkvpb"

// byteArena is the unused part of one allocation, from which an evaluation takes its sums, keys and values.
type byteArena []byte

// allocateBytes returns an empty slice with a capacity of size.
func (a *byteArena) allocateBytes(size int) []byte {
	if size > cap(*a) {
		return make([]byte, 0, size)
	}
	allocated := (*a)[:0:size]
	*a = (*a)[size:size]
	return allocated
}

// estimateDerivedSize returns the bytes that the evaluation of operation allocates, if each result that it appends is an int64.
func estimateDerivedSize(operation *pb.BatchOperation) (size int) {
	if isSequenced(operation) {
		size = len(operation.KeyPrefix) + 2*int64Size
	} else if isAddition(operation.Kind) {
		size = int64Size
	}
	if count := len(operation.ResultIndexes); count > 0 {
		size += len(operation.Value) + count*int64Size
	}
	return size
}
