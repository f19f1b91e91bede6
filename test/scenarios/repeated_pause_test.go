package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Two pauses extend a node's timeout for the store to 4.8 s. The node fetches no timestamp of its own that would bring meta's report.
func TestEarlierPausesOfAStoreDoNotLengthenTheCallsOfAnIdleNode(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		const pauseDuration = 3 * time.Second
		pool := transport.NewPool(transport.PoolConfig{Network: s.GetHostNetwork("node"), IsNode: true})
		defer pool.Close()
		meta, err := metaclient.Connect(s.Context, pool, s.Endpoints, 0)
		s.Require(err)
		defer meta.Close()
		store := s.FindLeader("a")
		for _, lane := range []transport.Lane{transport.LaneRequest, transport.LaneBulk} {
			pingStore := func() error {
				return pool.GetPeer(store.Address, lane).Call(s.Context, transport.MethodPing, &pb.Empty{}, &pb.Empty{}, 0)
			}
			for pauseIndex := range 3 {
				s.Require(s.WaitUntilHealthy(s.Context))
				s.Require(pingStore())
				s.Network.StallHost(store.Name, pauseDuration)
				endTime := time.Now().Add(pauseDuration)
				s.RequireDuration(scenario.FailoverBound, func() {
					if pingStore() == nil {
						s.T.Errorf("the ping of lane=%d in pause_index=%d has succeeded: expected a failure", lane, pauseIndex)
					}
				})
				for time.Now().Before(endTime) || pingStore() != nil {
					_ = pingStore() // The peer keeps dialing, and so measures the pause.
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(time.Second)
			}
		}
	})
}
