package gateway

import (
	"fmt"
	"hash/maphash"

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

// requestKeys detects BufferMutations requests whose result depends on an order that they do not state. Requests that write
// distinct keys commute, and a lock commutes with every mutation. A duplicate repeats a write, or else adds no lock, so it cannot
// replace a lost request in the count. The zero value is empty.
type requestKeys struct {
	seed maphash.Seed
	// firstIndexes has the index at which the first request with each use began. It is nil until a request lacks first_mutation_index,
	// because the requests before that have proved their order.
	firstIndexes map[keyUse]uint64
}

// keyUse is a write or a lock of a key. A collision of keyHash can only cause a rejection.
type keyUse struct {
	keyHash uint64
	isLock  bool
}

// addRequest returns an error if request, which follows bufferedCount mutations, may be reordered or duplicated.
func (k *requestKeys) addRequest(request *pb.BufferMutationsRequest, bufferedCount uint64) error {
	if k.firstIndexes == nil {
		if request.FirstMutationIndex != nil {
			return nil
		}
		k.seed, k.firstIndexes = maphash.MakeSeed(), map[keyUse]uint64{}
	}
	previousCount := len(k.firstIndexes)
	for _, mutation := range request.Mutations {
		use := keyUse{maphash.Bytes(k.seed, mutation.GetKey()), mutation.GetLockKey() != nil}
		if firstIndex, isUsed := k.firstIndexes[use]; !isUsed {
			k.firstIndexes[use] = bufferedCount
		} else if firstIndex != bufferedCount && !use.isLock {
			return newRepeatedKeyError(mutation.GetKey())
		}
	}
	if len(request.Mutations) > 0 && len(k.firstIndexes) == previousCount {
		return newRepeatedKeyError(request.Mutations[0].GetKey())
	}
	return nil
}

func newRepeatedKeyError(key []byte) error {
	return fmt.Errorf("%w: two BufferMutations requests have the key %.64q, and may be reordered or duplicated, so the transaction "+
		`was rolled back: in every BufferMutations, set first_mutation_index ("firstMutationIndex" in JSON) to the number of `+
		"mutations sent before it", client.ErrInvalidArgument, key)
}
