package gateway_test

import (
	"fmt"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	pb "github.com/perkv/perkv/proto/gateway"
)

// A caller sends the values "first" and "last" for one key without first_mutation_index, and ignores the responses.
func TestRequestsWithoutAnIndexCommitOnlyInTheSentSequence(t *testing.T) {
	for name, deliveredValues := range map[string][]string{"reordered": {"last", "first"}, "lost and duplicated": {"first", "first"}} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "the mutation count does not show the sequence of the requests", func() (violation error) {
				runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
					begun := h.beginWithMutations(newSetMutation("debit", "1"))
					for _, value := range deliveredValues {
						_, _ = h.BufferMutations(t.Context(), &pb.BufferMutationsRequest{
							TransactionId: begun.TransactionId, Mutations: []*pb.Mutation{newSetMutation("credit", value)},
						})
					}
					_, err := h.CommitTransaction(t.Context(),
						&pb.CommitTransactionRequest{TransactionId: begun.TransactionId, ExpectedMutationCount: new(uint32(3))})
					if err != nil {
						h.requireNoCommit(begun, err)
						return
					}
					h.requireValue(&pb.GetValuesRequest{}, "credit", "first")
					violation = fmt.Errorf("the transaction committed with delivered_values=%q: expected a rollback", deliveredValues)
				})
				return violation
			})
		})
	}
}
