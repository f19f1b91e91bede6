package hotkeys

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

func restartLeader(t *testing.T, cluster *testcluster.Cluster, walletID int) {
	leader, err := cluster.FindRangeLeader(t.Context(), newBalanceKey(walletID))
	if err == nil {
		err = errors.Join(leader.Stop(), leader.Start(), cluster.WaitUntilHealthy(t.Context()))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestRestartOfHotLeadersFailsNoTransfer(t *testing.T) {
	testtier.RequireIntegration(t)
	runOnSlowNetwork(t, func(t *testing.T, cluster *testcluster.Cluster, clients []*client.Client) {
		var restarts sync.WaitGroup
		restarts.Go(func() {
			time.Sleep(*warmupDuration)
			restartLeader(t, cluster, cashbackID)
			restartLeader(t, cluster, getMerchantID(0))
		})
		result := runLoad(t.Context(), clients)
		restarts.Wait()
		if result.errorCount > 0 {
			t.Fatalf("error_count=%d last_error=%v: expected no error", result.errorCount, result.lastError)
		}
		checkBalances(t, clients[0], result.balances)
	})
}

func TestStoppingStoreFinishesItsBatches(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		database, err := cluster.NewClient(batch.WithoutFastPath(t.Context()), "client")
		if err != nil {
			t.Fatal(err)
		}
		var resolutionCount atomic.Int64
		prewriteStarted := make(chan struct{}, 1)
		if err := database.SplitRanges(t.Context(), [][]byte{newBalanceKey(2)}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second) // Placement gives the ranges different leaders.
		// The first prewrite between two stores outlasts the handover of leadership and the checkpoint.
		var holdPrewrite sync.Once
		coordinatorName := ""
		cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) (action simnet.Action) {
			switch frame.Method {
			case transport.MethodResolveBatch:
				resolutionCount.Add(1)
			case transport.MethodPrewrite:
				holdPrewrite.Do(func() {
					coordinatorName, action.Delay = from, 700*time.Millisecond
					prewriteStarted <- struct{}{}
				})
			default:
			}
			return action
		})
		var stop sync.WaitGroup
		stop.Go(func() {
			<-prewriteStarted
			for _, store := range cluster.ListStores() {
				if store.Name == coordinatorName {
					if err := store.Stop(); err != nil {
						t.Error(err)
					}
				}
			}
		})
		_, err = database.ExecuteBatch(t.Context(), client.AddInt64(newBalanceKey(1), -1), client.AddInt64(newBalanceKey(2), 1))
		stop.Wait()
		if err != nil || resolutionCount.Load() > 0 {
			t.Fatalf("error=%v resolution_count=%d: expected a reply to the batch", err, resolutionCount.Load())
		}
		checkBalances(t, database, map[int]int64{1: -1, 2: 1})
	})
}
