package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The simulated network discards what a crashed node has in transit, so the test sends that heartbeat itself.
func TestStoreOnAnEmptyDiskJoinsDespiteALateHeartbeatOfItsPredecessor(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const registrationTimeout = 20 * time.Second
	for _, pauses := range [][]time.Duration{{time.Second}, {500 * time.Millisecond, 2 * time.Second}} { // Before each late heartbeat.
		t.Run(fmt.Sprint("pauses=", pauses), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("value", "a")
				store := s.ListStores()[0]
				heartbeat := &pb.StoreHeartbeatRequest{
					NodeId: s.FindNodeID(store), Address: store.Address,
					Statistics: &pb.StoreStatistics{Version: version.NewNodeVersion(version.Latest)},
				}
				store.Kill()
				store.WipeDisk()
				s.Require(store.Start())
				for _, pause := range pauses {
					time.Sleep(pause)
					s.Require(s.Admin.Meta.Call(s.Context, transport.MethodStoreHeartbeat, heartbeat, &pb.StoreHeartbeatResponse{}))
				}
				s.Require(retry.WaitUntil(s.WithTimeout(registrationTimeout), store.CheckHealth))
				s.CheckValues()
			})
		})
	}
}
