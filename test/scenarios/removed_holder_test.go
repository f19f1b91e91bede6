package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runBeforeAndAfterFinalization runs script on a cluster of each version, whose meta leaders record a removal with different commands.
func runBeforeAndAfterFinalization(t *testing.T, script func(*scenario.Scenario)) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isUnfinalized := range []bool{false, true} {
		t.Run(fmt.Sprint("is_unfinalized=", isUnfinalized), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{IsUnfinalized: isUnfinalized}, script)
		})
	}
}

// removeAwaitedStore removes the down store nodeID, and requires that the key "a" keeps waiting for it.
func removeAwaitedStore(s *scenario.Scenario, nodeID kv.NodeID) {
	command := fmt.Sprintf("`perkv node declare-lost %d`", nodeID)
	s.WaitForProblem(command)
	time.Sleep(5 * time.Second) // Meta replicates the list of down stores.
	s.Require(s.RemoveNode(s.Context, nodeID))
	requireUnavailableKey(s, "a")
	s.WaitForProblem(command)
}

func addStore(s *scenario.Scenario) {
	_, err := s.AddNode(testcluster.RoleStore)
	s.Require(err)
}

func TestRemovalOfTheOnlyHolderOfACommitKeepsItsDisk(t *testing.T) {
	runBeforeAndAfterFinalization(t, func(s *scenario.Scenario) {
		holderID := s.FindNodeID(s.FindLeader("a"))
		holder, rolledBack, lagging := rollBackLastCommit(s, false)
		s.RestartNodes(rolledBack, lagging)
		addStore(s)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 4 && status.Stores[3].IsLive })
		removeAwaitedStore(s, holderID)
		s.Require(holder.Start())
		waitForRemovedNodeExit(s, holder)
	})
}

func TestAwaitedStoreCanBeDeclaredLostDuringItsRemoval(t *testing.T) {
	runBeforeAndAfterFinalization(t, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		stores := s.ListStores()
		lostID := s.FindNodeID(stores[0])
		stores[0].CutPower(0)
		s.RestartNodes(stores[1:]...)
		addStore(s)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 4 && status.Stores[3].IsLive })
		removeAwaitedStore(s, lostID)
		s.Require(declareNodeLost(s, lostID))
		s.CheckValues()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 3 })
		s.Require(stores[0].Start())
		waitForRemovedNodeExit(s, stores[0])
	})
}

func TestRemovalOfAReplacedStoreKeepsTheWaitForIt(t *testing.T) {
	runBeforeAndAfterFinalization(t, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		stores := s.ListStores()
		replacedID := s.FindNodeID(stores[0])
		stores[0].WipeDisk()
		s.RestartNodes(stores...)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.State == "replaced" })
		})
		removeAwaitedStore(s, replacedID)
		s.Require(declareNodeLost(s, replacedID))
	})
}
