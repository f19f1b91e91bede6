package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var spreadKeys = []string{"a", "b", "c", "d", "e", "f", "g", "h"}

func loadSpreadKeys(s *scenario.Scenario) {
	s.SplitRanges(spreadKeys...)
	s.SetValues("old", spreadKeys...)
}

// removeNode waits until the status no longer lists n.
func removeNode(s *scenario.Scenario, n *testcluster.Node) {
	s.Require(s.RemoveNode(s.Context, s.FindNodeID(n)))
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return !slices.ContainsFunc(slices.Concat(status.Stores, status.MetaMembers), func(listed *pb.NodeStatus) bool {
			return listed.Address == n.Address
		})
	})
}

func waitForMembers(s *scenario.Scenario, memberCount int) {
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return len(status.MetaMembers) == memberCount && len(status.Problems) == 0
	})
}

func TestLostStoresAreReplicatedAgainOneAfterAnother(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 5000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		originals := s.ListReplicaStores("a")
		for _, lost := range originals[:2] {
			lost.WipeDisk()
			s.WaitForProblem(lost.Address + " is down")
			s.RequireDuration(15*time.Second, func() { s.Require(s.WaitUntilHealthy(s.Context)) })
		}
		originals[2].Kill()
		s.CheckValues()
		s.Require(originals[2].Start())
	})
}

func TestStoreThatReturnsAfterTheRepairKeepsNoStaleReplica(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 5000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		absent := s.FindLeader("a")
		absent.Kill()
		s.WaitForProblem(absent.Address + " is down")
		s.Require(s.WaitUntilHealthy(s.Context))
		s.SetValues("new", spreadKeys...)
		s.Require(errors.Join(absent.Start(), s.WaitUntilHealthy(s.Context)))
		time.Sleep(time.Second)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			replicaCount := uint32(0)
			for _, store := range status.Stores {
				replicaCount += store.Statistics.ReplicaCount
			}
			return replicaCount == 3*status.RangeCount
		})
	})
}

func TestRemovedStoreIsDrainedAndStaysOut(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		removed := s.FindLeader("a")
		removeNode(s, removed)
		s.RequireCode(waitForExit(s, removed), pb.Code_CODE_NODE_REMOVED)
		s.Require(removed.Start())
		s.RequireCode(waitForExit(s, removed), pb.Code_CODE_NODE_REMOVED)
		// Three stores are left for three replicas.
		s.RequireCode(s.RemoveNode(s.Context, s.FindNodeID(s.FindLeader("a"))), pb.Code_CODE_INVALID_ARGUMENT)
	})
}

func TestDeadStoreCanBeRemovedBeforeTheRepairDelay(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		dead := s.FindLeader("a")
		dead.WipeDisk()
		s.RequireDuration(20*time.Second, func() { removeNode(s, dead) })
	})
}

func TestEveryMetaMemberCanMoveToANewAddress(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		originals := s.ListMetaMembers()
		for range originals {
			_, err := s.AddNode(testcluster.RoleMeta)
			s.Require(err)
		}
		waitForMembers(s, 6)
		for _, original := range originals {
			removeNode(s, original)
			original.WipeDisk()
			_ = original.TakeExitError() // A removed member stops by itself.
			s.SetValues(original.Name, spreadKeys...)
		}
		waitForMembers(s, 3)
		time.Sleep(2 * time.Second) // The stores save the members. Their --join lists name only removed ones.
		s.RestartNodes(s.ListStores()...)
		s.SetValues("new", spreadKeys...)
	})
}

func TestEveryNodeCanLoseItsDiskInTurn(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		for _, n := range s.ListNodes() {
			oldID := s.FindNodeID(n)
			n.WipeDisk()
			s.Require(n.Start())
			s.SetValues(n.Name, n.Name)
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
				return len(status.Problems) == 0 && !slices.ContainsFunc(slices.Concat(status.Stores, status.MetaMembers),
					func(listed *pb.NodeStatus) bool { return listed.NodeId == oldID })
			})
		}
	})
}

func TestNewClusterSurvivesTheLossOfItsFirstLeader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader := s.FindLeader("a")
		// Only one follower, which may not have created its replica yet, receives the second commit.
		s.Network.BlockLink(leader.Name, scenario.ExcludeNodes(s.ListStores(), leader)[0].Name)
		s.SetValues("new", "a")
		leader.Kill()
		s.RequireDuration(scenario.FailoverBound, s.CheckValues)
		s.Require(leader.Start())
	})
}

func TestStoreThatMissedTheFirstRangeIsToldAgain(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		follower := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		for replicaCount, isRangeExpected := range []bool{true, false} {
			request, response := &pb.StoreHeartbeatRequest{
				NodeId: s.FindNodeID(follower), Address: follower.Address,
				Statistics: &pb.StoreStatistics{ReplicaCount: uint32(replicaCount), Version: version.NewNodeVersion(version.Latest)},
			}, new(pb.StoreHeartbeatResponse)
			s.Require(s.Admin.Meta.Call(s.Context, transport.MethodStoreHeartbeat, request, response))
			if (response.FirstRange != nil) != isRangeExpected {
				s.T.Errorf("replica_count=%d: first_range={%v}", replicaCount, response.FirstRange)
			}
		}
	})
}

func TestMoveToAnExistingVoterRemovesNoReplica(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		followers := scenario.ExcludeNodes(s.ListReplicaStores("a"), s.FindLeader("a"))
		err := s.MoveReplica(s.Context, []byte("a"), s.FindNodeID(followers[0]), s.FindNodeID(followers[1]))
		s.RequireCode(err, pb.Code_CODE_INVALID_ARGUMENT)
	})
}
