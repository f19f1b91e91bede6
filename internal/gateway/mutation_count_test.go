package gateway_test

import (
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

// requireNoCommit checks that commitErr is a definite failure, and that begun has ended without writing "debit".
func (h *harness) requireNoCommit(begun *pb.BeginTransactionResponse, commitErr error) {
	h.t.Helper()
	reason := getDetail(commitErr).GetReason()
	if reason != pb.Reason_REASON_INVALID_ARGUMENT && reason != pb.Reason_REASON_TRANSACTION_NOT_FOUND {
		h.t.Fatalf("the commit returned %v: expected REASON_INVALID_ARGUMENT or REASON_TRANSACTION_NOT_FOUND", commitErr)
	}
	h.requireRolledBack("the commit", begun.TransactionId)
	h.requireValue(&pb.GetValuesRequest{}, "debit", "absent")
	h.requireOutcome(begun.CommitToken, false)
}

// A caller sends a debit in BeginTransaction, two BufferMutations of one mutation each, and a commit. The test delivers
// every sequence of up to four copies of those two requests, as a network that loses, duplicates and reorders them would.
func TestOnlyTheSentSequenceOfMutationsCommits(t *testing.T) {
	sequences := []string{""}
	for index := 0; len(sequences[index]) < 4; index++ {
		sequences = append(sequences, sequences[index]+"0", sequences[index]+"1")
	}
	for name, hasIndexes := range map[string]bool{"count": false, "count and indexes": true} {
		t.Run(name, func(t *testing.T) {
			runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
				deliverRequests := func(sequence string) (*pb.BeginTransactionResponse, error) {
					begun := h.beginWithMutations(newSetMutation("debit", "1"))
					for _, digit := range sequence {
						request := &pb.BufferMutationsRequest{
							TransactionId: begun.TransactionId, Mutations: []*pb.Mutation{newSetMutation("credit", string(digit))},
						}
						if hasIndexes {
							request.FirstMutationIndex = new(uint32(1 + digit - '0'))
						}
						_, _ = h.BufferMutations(t.Context(), request) // The caller ignores the replies.
					}
					_, err := h.CommitTransaction(t.Context(), &pb.CommitTransactionRequest{
						TransactionId: begun.TransactionId, Mutations: []*pb.Mutation{newSetMutation("entry", "1")},
						ExpectedMutationCount: new(uint32(4)),
					})
					return begun, err
				}
				for _, sequence := range sequences {
					// Without indexes, the sent sequence equals a reordered one of another caller.
					if sequence != "01" || !hasIndexes {
						h.requireNoCommit(deliverRequests(sequence))
					}
				}
				if !hasIndexes {
					return
				}
				begun, err := deliverRequests("01")
				requireSuccess(t, err)
				h.requireOutcome(begun.CommitToken, true)
				h.requireValue(&pb.GetValuesRequest{}, "credit", "1")
			})
		})
	}
}

func TestCommitWithoutACountNamesTheMissingField(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for protocol, invoke := range h.listInvokers() {
			// The transaction without mutations may have lost all of its BufferMutations.
			empty, begun := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1"))
			for _, id := range []string{empty.TransactionId, begun.TransactionId} {
				err := invoke(&pb.CommitTransactionRequest{TransactionId: id})
				if err == nil || !strings.Contains(err.Error(), "has no expected_mutation_count") {
					t.Fatalf("a commit over %s returned %v: expected an error that names the field", protocol, err)
				}
			}
			h.requireNoCommit(begun, h.commitWithMutations(begun.TransactionId))
			requireSuccess(t, invoke(h.newCommitRequest(h.beginWithMutations().TransactionId))) // A count of 0 is present.
		}
	})
}

func TestCountIncludesRepeatedKeysAndIdenticalRequests(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		lock := &pb.Mutation{Key: []byte("a"), Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}
		id := h.beginWithMutations(lock).TransactionId
		for index, value := range []string{"1", "2", "1"} {
			request := &pb.BufferMutationsRequest{
				TransactionId: id, Mutations: []*pb.Mutation{newSetMutation("a", value), lock}, FirstMutationIndex: new(uint32(1 + 2*index)),
			}
			_, err := h.BufferMutations(t.Context(), request)
			requireSuccess(t, err)
		}
		_, err := h.CommitTransaction(t.Context(), &pb.CommitTransactionRequest{TransactionId: id, ExpectedMutationCount: new(uint32(7))})
		requireSuccess(t, err)
		h.requireValue(&pb.GetValuesRequest{}, "a", "1")
	})
}

// The calls of one ExecuteCalls run in any order, so the commit may overtake the mutations.
func TestMergedCommitWritesAllMutationsOrNone(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for value := range strings.SplitSeq("abcdefghijklmnop", "") {
			begun := h.beginWithMutations(newSetMutation("debit/"+value, value))
			mutations := []*pb.Mutation{newSetMutation("credit/"+value, value)}
			h.countMutations(begun.TransactionId, mutations)
			results := h.executeCalls(t.Context(),
				newBufferCalls(begun.TransactionId, 1, mutations).Calls[0], h.newCommitCall(begun.TransactionId))
			isCommitted, expected := results[1].GetError() == nil, "absent"
			if isCommitted {
				expected = value
			}
			h.requireValue(&pb.GetValuesRequest{}, "debit/"+value, expected)
			h.requireValue(&pb.GetValuesRequest{}, "credit/"+value, expected)
			h.requireOutcome(begun.CommitToken, isCommitted)
		}
	})
}
