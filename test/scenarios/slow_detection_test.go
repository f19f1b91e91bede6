package scenarios

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// delayHeartbeats adds delay to one in period of the heartbeats that store sends to each peer.
func delayHeartbeats(s *scenario.Scenario, store *testcluster.Node, period int, delay time.Duration) {
	const heartbeatMethod = transport.FirstRaftMethod + 1
	var mutex sync.Mutex
	heartbeatCounts := map[string]int{}
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) (action simnet.Action) {
		mutex.Lock()
		defer mutex.Unlock()
		if from == store.Name && frame.Method == heartbeatMethod {
			if heartbeatCounts[to]++; heartbeatCounts[to]%period == 0 {
				action.Delay = delay
			}
		}
		return action
	})
}

// A lost packet arrives after a retransmission timeout of 200 ms.
func TestLeadersLeaveAStoreWithLossOrJitterInTime(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, c := range map[string]struct {
		period int
		delay  time.Duration
	}{"loss": {20, 200 * time.Millisecond}, "jitter": {6, 18 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "loss and jitter count only once they have recurred for 10 s", func() (violation error) {
				scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
					store := s.FindLeader(createBalancedRanges(s, 10)[0])
					delayHeartbeats(s, store, c.period, c.delay)
					time.Sleep(slowNodeBound)
					if leaderCount := countLeaders(s, store); leaderCount > 0 {
						violation = fmt.Errorf("leader_count=%d after %s: expected 0", leaderCount, slowNodeBound)
					}
				})
				return violation
			})
		})
	}
}
