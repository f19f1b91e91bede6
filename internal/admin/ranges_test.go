package admin_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestTransferLeaderReturnsIfTheTargetIsReplacedAtOnce(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		key := []byte("a")
		stores := s.ListReplicaStores(string(key))
		targetID, rivalID := s.FindNodeID(stores[0]), s.FindNodeID(stores[1])
		s.Require(s.TransferLeader(s.Context, key, rivalID))

		// The rival takes the leadership back before any poll of the directory can show the target.
		rivalCtx, stopRival := context.WithCancel(s.Context)
		var rival sync.WaitGroup
		defer rival.Wait()
		defer stopRival()
		rival.Go(func() {
			for retry.Sleep(rivalCtx, time.Millisecond) == nil {
				_ = s.TransferLeader(rivalCtx, key, rivalID) // The next attempt repeats a failed one.
			}
		})
		session := &admin.Session{Connection: s.Admin}
		for range 20 {
			s.Require(session.TransferLeader(s.WithTimeout(10*time.Second), key, targetID))
			time.Sleep(100 * time.Millisecond)
		}
	})
}
