package gateway

import (
	"fmt"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file compares the mutations that a caller has sent with those that the gateway has buffered (invariant 5). The
// gateway cannot see a request that was lost, nor tell a duplicate from a repeated mutation, so the caller counts.

// checkMutationCount returns an error unless request expects bufferedCount, which includes its own mutations.
func checkMutationCount(request *pb.CommitTransactionRequest, bufferedCount uint64) error {
	if request.ExpectedMutationCount == nil {
		return fmt.Errorf("%w: CommitTransaction has no expected_mutation_count, so the transaction was rolled back: "+
			`set that field ("expectedMutationCount" in JSON) to the total number of mutations sent in BeginTransaction, `+
			"every BufferMutations and CommitTransaction, even if that is 0", client.ErrInvalidArgument)
	}
	if expectedCount := uint64(*request.ExpectedMutationCount); expectedCount != bufferedCount {
		return newMutationMismatchError("expected_mutation_count", expectedCount, bufferedCount)
	}
	return nil
}

// checkMutationIndex returns an error if request states that it does not follow the bufferedCount earlier mutations.
func checkMutationIndex(request *pb.BufferMutationsRequest, bufferedCount uint64) error {
	if index := request.FirstMutationIndex; index != nil && uint64(*index) != bufferedCount {
		return newMutationMismatchError("first_mutation_index", uint64(*index), bufferedCount)
	}
	return nil
}

func newMutationMismatchError(fieldName string, fieldValue, bufferedCount uint64) error {
	return fmt.Errorf("%w: %s=%d, but the gateway has buffered %d mutations, so the transaction was rolled back: "+
		"a request was lost, duplicated or reordered, or the count omits the mutations or locks of a call, such as "+
		"BeginTransaction: run the transaction again", client.ErrInvalidArgument, fieldName, fieldValue, bufferedCount)
}
