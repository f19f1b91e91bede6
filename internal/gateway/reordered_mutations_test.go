package gateway_test

import (
	"cmp"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func newLockMutation(key string) *pb.Mutation {
	return &pb.Mutation{Key: []byte(key), Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}
}

// deliverRequests buffers a debit and requests, and commits with the count of what has arrived. It returns the first error.
func (h *harness) deliverRequests(requests ...*pb.BufferMutationsRequest) (_ *pb.BeginTransactionResponse, firstErr error) {
	begun, mutationCount := h.beginWithMutations(newSetMutation("debit", "1")), uint32(1)
	for _, request := range requests {
		request.TransactionId, mutationCount = begun.TransactionId, mutationCount+uint32(len(request.Mutations))
		_, err := h.BufferMutations(h.t.Context(), request)
		firstErr = cmp.Or(firstErr, err)
	}
	_, err := h.CommitTransaction(h.t.Context(), &pb.CommitTransactionRequest{TransactionId: begun.TransactionId, ExpectedMutationCount: &mutationCount})
	return begun, cmp.Or(firstErr, err)
}

func newUnindexedRequest(mutations ...*pb.Mutation) *pb.BufferMutationsRequest {
	return &pb.BufferMutationsRequest{Mutations: mutations}
}

// The caller ignores the responses. In each case, the count is right and the delivered requests differ from the sent ones.
func TestRequestsWithoutAnIndexCommitOnlyInTheSentSequence(t *testing.T) {
	first, last, lock := newSetMutation("credit", "first"), newSetMutation("credit", "last"), newLockMutation("credit")
	deletion := &pb.Mutation{Key: first.Key, Action: &pb.Mutation_DeleteKey{DeleteKey: &pb.Empty{}}}
	for name, requests := range map[string][]*pb.BufferMutationsRequest{
		"reordered":               {newUnindexedRequest(last), newUnindexedRequest(first)},
		"reordered deletion":      {newUnindexedRequest(deletion), newUnindexedRequest(newSetMutation("other", "1"), first)},
		"lost and duplicated":     {newUnindexedRequest(first), newUnindexedRequest(first)},
		"lost, duplicated a lock": {newUnindexedRequest(lock), newUnindexedRequest(lock)},
		"exchanged around an index": {
			newUnindexedRequest(last), {Mutations: []*pb.Mutation{first}, FirstMutationIndex: new(uint32(2))},
			newUnindexedRequest(newSetMutation("other", "1")),
		},
	} {
		t.Run(name, func(t *testing.T) {
			runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
				begun, err := h.deliverRequests(requests...)
				if h.requireNoCommit(begun, err); !strings.Contains(err.Error(), "set first_mutation_index") {
					t.Errorf("the error is %v: expected one that names the field", err)
				}
			})
		})
	}
}

func TestRequestsThatCommuteNeedNoIndex(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		_, err := h.deliverRequests(
			newUnindexedRequest(newLockMutation("credit")), newUnindexedRequest(), newUnindexedRequest(),
			newUnindexedRequest(newSetMutation("credit", "first"), newSetMutation("credit", "last")),
			newUnindexedRequest(newLockMutation("credit"), newSetMutation("debit", "2")))
		requireSuccess(t, err)
		h.requireValue(&pb.GetValuesRequest{}, "credit", "last")
		h.requireValue(&pb.GetValuesRequest{}, "debit", "2")
	})
}
