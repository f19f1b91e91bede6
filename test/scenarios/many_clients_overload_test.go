package scenarios

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// countRejectionsOfASurge divides callCount simultaneous writes of distinct keys among clientCount clients, while syncs take 250 ms. It
// returns the number of requests that the stores have rejected.
func countRejectionsOfASurge(t *testing.T, callCount, clientCount int) (rejectionCount int) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		clients := make([]*client.Client, clientCount)
		for index := range clients {
			clients[index] = s.MustNewClient(s.T)
			_, err := clients[index].ExecuteBatch(s.Context, client.SetValue([]byte("a"), nil))
			s.Require(err)
		}
		for _, store := range s.ListStores() {
			store.SetSyncDelay(250 * time.Millisecond)
		}
		var callers sync.WaitGroup
		for index := range callCount {
			callers.Go(func() {
				_, err := clients[index%clientCount].RunTransaction(s.Context, func(transaction *client.Transaction) error {
					return transaction.SetValue(fmt.Append(nil, "key", index), nil)
				})
				if err != nil {
					s.T.Errorf("call index=%d failed: %v", index, err)
				}
			})
		}
		callers.Wait()
		rejectionCount = int(s.SumMetric("perkv_store_refused_requests_total", s.ListStores()...))
		for _, store := range s.ListStores() {
			store.SetSyncDelay(0)
		}
	})
	return rejectionCount
}

func TestSurgeOfManyClientsWaitsInTheClients(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const callCount, clientCount, maxRejectionCount = 6000, 15, 12_000 // One client with the same calls has under a tenth of that.
	if rejectionCount := countRejectionsOfASurge(t, callCount, clientCount); rejectionCount > maxRejectionCount {
		t.Errorf("rejection_count=%d for call_count=%d: expected at most %d", rejectionCount, callCount, maxRejectionCount)
	}
}
