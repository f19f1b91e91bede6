package scenarios

import (
	"fmt"
	"testing"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A store is down at its removal, and an empty directory takes its address before its replicas have moved.
func TestRemovalBeforeTheFinalizationOutlastsAddressReuse(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost=", isLost), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 4, IsUnfinalized: true}, func(s *scenario.Scenario) {
				removed := s.FindLeader("a")
				removedID := s.FindNodeID(removed)
				waitForStore := func(isExpected func(*pb.NodeStatus) bool) {
					s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return isExpected(findStoreStatus(status, removedID)) })
				}
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == transport.MethodChangeReplicas}
				})
				removed.Kill()
				waitForStore(func(store *pb.NodeStatus) bool { return !store.GetIsLive() })
				if isLost {
					s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, removedID) }))
				}
				s.Require(s.RemoveNode(s.Context, removedID))
				restoreDisks := startOnEmptyDisks(s, removed)
				waitForStore(func(store *pb.NodeStatus) bool { return store.GetState() == "replaced" })
				s.Network.SetFilter(nil)
				waitForStore(func(store *pb.NodeStatus) bool { return store == nil })
				restoreDisks()
				s.RequireCode(waitForExit(s, removed), pb.Code_CODE_NODE_REMOVED)
				removed.WipeDisk()
				s.Require(removed.Start())
			})
		})
	}
}
