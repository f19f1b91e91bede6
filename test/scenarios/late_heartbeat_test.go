package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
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
	const heartbeatDelay, registrationTimeout = time.Second, 10 * time.Second
	knownbug.ExpectFailure(t, "meta takes a late heartbeat of a dead store for a running one", func() (violation error) {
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
			time.Sleep(heartbeatDelay)
			s.Require(s.Admin.Meta.Call(s.Context, transport.MethodStoreHeartbeat, heartbeat, &pb.StoreHeartbeatResponse{}))
			time.Sleep(registrationTimeout)
			if violation = store.TakeExitError(); violation != nil {
				if !strings.Contains(violation.Error(), "is running and advertises") {
					s.T.Fatalf("%s exited with %q: expected no exit, or a conflict of addresses", store.Name, violation)
				}
				s.RestartNodes(store)
			}
			s.CheckValues()
		})
		return violation
	})
}
