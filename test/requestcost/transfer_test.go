package requestcost

import (
	"errors"
	"fmt"
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// transferKeys are the keys of a transfer between two wallets that no other transfer uses, in different ranges.
type transferKeys struct{ payerBalance, payerEntry, payeeBalance, payeeEntry []byte }

func newTransferKeys(index int) transferKeys {
	return transferKeys{
		fmt.Appendf(nil, "a/%d/balance", index), fmt.Appendf(nil, "a/%d/entry", index),
		fmt.Appendf(nil, "b/%d/balance", index), fmt.Appendf(nil, "b/%d/entry", index),
	}
}

func runBatchTransfer(s *scenario.Scenario, index int) {
	keys := newTransferKeys(index)
	_, err := s.Client.ExecuteBatch(s.Context,
		client.InsertValue(keys.payerEntry, []byte("-1")), client.AddInt64WithMinimum(keys.payerBalance, -1, -1),
		client.AddInt64WithMinimum(keys.payeeBalance, 1, 1), client.SetValue(keys.payeeEntry, []byte("+1")))
	s.Require(err)
}

func TestCostOfBatchTransfer(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		splitAcrossStores(s)
		actual := measureCost(s, func(index int) { runBatchTransfer(s, index) })
		requireCost(s, actual, cost{roundTripCount: 5, commandCount: 3, raftMessageCount: 7})
	})
}

func TestCostOfInteractiveTransfer(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		splitAcrossStores(s)
		actual := measureCost(s, func(index int) {
			keys := newTransferKeys(index)
			_, err := s.Client.RunTransaction(s.Context, func(transaction *client.Transaction) error {
				_, err := transaction.GetValues(s.Context, [][]byte{keys.payerBalance, keys.payeeBalance})
				return errors.Join(err,
					transaction.InsertValue(keys.payerEntry, []byte("-1")), transaction.SetValue(keys.payerBalance, []byte("-1")),
					transaction.SetValue(keys.payeeBalance, []byte("1")), transaction.SetValue(keys.payeeEntry, []byte("+1")))
			})
			s.Require(err)
		})
		requireCost(s, actual, cost{roundTripCount: 7, commandCount: 3, raftMessageCount: 9})
	})
}
