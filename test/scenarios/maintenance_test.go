package scenarios

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func maintainNode(s *scenario.Scenario, n *testcluster.Node, ttl time.Duration) error {
	return (&admin.Session{Connection: s.Admin}).MaintainNode(s.Context, s.FindNodeID(n), ttl)
}

func getNodeStatus(status *pb.GetStatusResponse, n *testcluster.Node) *pb.NodeStatus {
	nodes := slices.Concat(status.MetaMembers, status.Stores)
	return nodes[slices.IndexFunc(nodes, func(node *pb.NodeStatus) bool { return node.Address == n.Address })]
}

// requireStatusFor ends the test unless isExpected holds for every status during duration.
func requireStatusFor(s *scenario.Scenario, duration time.Duration, description string, isExpected func(*pb.GetStatusResponse) bool) {
	s.T.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(250 * time.Millisecond) {
		if status, err := s.GetStatus(s.Context); err != nil || !isExpected(status) {
			s.T.Fatalf("status is {%v}, error is %v: expected %s", status, err, description)
		}
	}
}

func requireNoDownMetric(s *scenario.Scenario) {
	s.T.Helper()
	for _, name := range []string{"perkv_meta_down_stores", "perkv_meta_lagging_members", "perkv_meta_under_replicated_ranges"} {
		if value := s.SumMetric(name, findMetaLeader(s)); value != 0 {
			s.T.Errorf("%s is %g: expected 0", name, value)
		}
	}
	if s.SumMetric("perkv_meta_maintenance_ttl_seconds", findMetaLeader(s)) == 0 {
		s.T.Error("perkv_meta_maintenance_ttl_seconds is 0: expected the remaining time")
	}
}

func TestStoreInMaintenanceLeadsNothingAndIsRepairedAfterTheTTL(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 3000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		keys := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
		s.SplitRanges(keys...)
		store := s.FindLeader("a")
		s.Require(maintainNode(s, store, 40*time.Second))
		isMaintained := func(status *pb.GetStatusResponse) bool {
			node := getNodeStatus(status, store)
			return node.MaintenanceTtlMs > 0 && node.Statistics.LeaderCount == 0 && node.Statistics.ReplicaCount > 0
		}
		requireStatusFor(s, time.Second, "replicas and no leader", isMaintained)
		s.RestartNodes(findMetaLeader(s))
		defer startWriter(s, keys...)()
		store.Kill()
		requireStatusFor(s, 10*time.Second, "no repair", isMaintained)
		s.WaitForProblem("is down for its maintenance")
		requireNoDownMetric(s)
		s.Require(store.Start())
		s.Require(s.WaitUntilHealthy(s.Context))
		requireStatusFor(s, 10*time.Second, "no leader after the restart", isMaintained)

		store.Kill()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			node := getNodeStatus(status, store)
			return node.MaintenanceTtlMs == 0 && node.Statistics.ReplicaCount == 0
		})
	})
}

func TestMaintenanceEndsEarlyAndADelayedRequestDoesNotRenewIt(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("a", "b", "c", "d", "e")
		store := s.FindLeader("a")
		s.Require(maintainNode(s, store, time.Hour))
		requestTS, err := s.Admin.Meta.GetTimestamp(s.Context)
		s.Require(err)
		s.Require(maintainNode(s, store, 0))
		delayed := &pb.MaintainNodeRequest{NodeId: s.FindNodeID(store), TtlMs: 3_600_000, RequestTs: requestTS}
		requireRejection(s, s.Admin.Meta.Call(s.Context, transport.MethodMaintainNode, delayed, &pb.MaintainNodeResponse{}), "has ended")
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			node := getNodeStatus(status, store)
			return node.MaintenanceTtlMs == 0 && node.Statistics.LeaderCount > 0
		})
	})
}

func TestMaintenanceMovesTheOracle(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		member := findMetaLeader(s)
		defer startWriter(s, "a")()
		s.Require(maintainNode(s, member, time.Hour))
		// The successor would wait for at least 400 ms if the bound of the oracle had stayed ahead of the clock.
		s.RequireDuration(200*time.Millisecond, func() { s.SetValues("value", "b") })
		isElsewhere := func(status *pb.GetStatusResponse) bool { return status.OracleLeaderAddress != member.Address }
		requireStatusFor(s, time.Second, "another leader", isElsewhere)
		requireRejection(s, s.RemoveNode(s.Context, s.FindNodeID(findMetaLeader(s))), "no majority")
		member.Kill()
		requireStatusFor(s, 3*time.Second, "another leader", isElsewhere)
		s.WaitForProblem("is down for its maintenance")
		requireNoDownMetric(s)
		s.Require(member.Start())
		requireStatusFor(s, 2*time.Second, "another leader", isElsewhere)
	})
}

func TestOracleServesAgainAfterAFailedHandover(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		member := findMetaLeader(s)
		requestTS, err := s.Admin.Meta.GetTimestamp(s.Context)
		s.Require(err)
		request := &pb.MaintainNodeRequest{NodeId: s.FindNodeID(member), TtlMs: 3_600_000, RequestTs: requestTS}
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodMaintainNode, request, &pb.MaintainNodeResponse{}))
		// The first successor still responds to a probe, but cannot persist a vote.
		successor := scenario.ExcludeNodes(s.ListMetaMembers(), member)[0]
		successor.HangSyncs()
		defer successor.ResumeSyncs()
		time.Sleep(500 * time.Millisecond)
		s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "value", "a"))
	})
}

func TestMaintenanceThatWouldCostAMajorityIsRejected(t *testing.T) {
	t.Parallel()
	for role, listNodes := range map[string]func(*testcluster.Cluster) []*testcluster.Node{
		"stores": (*testcluster.Cluster).ListStores, "meta members": (*testcluster.Cluster).ListMetaMembers,
	} {
		t.Run(role, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				nodes := listNodes(s.Cluster)
				errs := make([]error, len(nodes))
				var callers sync.WaitGroup
				for index, n := range nodes {
					callers.Go(func() { errs[index] = maintainNode(s, n, time.Hour) })
				}
				callers.Wait()
				acceptedIndex := slices.Index(errs, nil)
				if acceptedIndex < 0 {
					s.T.Fatalf("errors are %v: expected one success", errs)
				}
				for _, err := range slices.Delete(errs, acceptedIndex, acceptedIndex+1) {
					requireRejection(s, err, "--end")
				}
				s.Require(maintainNode(s, nodes[acceptedIndex], 0))

				nodes[acceptedIndex].Kill() // Meta has not missed a heartbeat yet.
				requireRejection(s, maintainNode(s, nodes[(acceptedIndex+1)%3], time.Hour), "would lose its majority")
				s.Require(nodes[acceptedIndex].Start())
				s.Require(s.WaitUntilHealthy(s.Context))
				s.Require(maintainNode(s, nodes[(acceptedIndex+1)%3], time.Hour))
			})
		})
	}
}

func TestStoreInMaintenanceLeadsARangeThatHasNoOtherLeader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.FindLeader("a")
		s.Require(maintainNode(s, store, time.Hour))
		leader := s.FindLeader("a")
		// Only store and leader hold the write. After the loss of leader, the third voter can win no election.
		third := scenario.ExcludeNodes(s.ListStores(), store, leader)[0]
		s.Network.PartitionHosts([]string{third.Name}, []string{store.Name, leader.Name})
		s.SetValues("old", "a")
		leader.Kill()
		s.Network.HealPartitions()
		s.Require(s.WriteValues(s.WithTimeout(5*time.Second), "new", "a"))
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return getNodeStatus(status, third).Statistics.LeaderCount == 1
		})
		s.Require(leader.Start())
	})
}

// The only range has three of nine stores, so it permits the maintenance of the six others. The witnesses' quorum starts at five.
func TestTimestampsContinueWithoutEveryStoreThatMayStop(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 9}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		status, err := s.GetStatus(s.Context)
		s.Require(err)
		emptyStores := slices.DeleteFunc(s.ListStores(), func(n *testcluster.Node) bool { return getNodeStatus(status, n).Statistics.GetReplicaCount() > 0 })
		if len(emptyStores) < 5 {
			s.T.Fatalf("%d stores have no replica: expected at least 5", len(emptyStores))
		}
		for _, store := range emptyStores {
			s.Require(maintainNode(s, store, time.Hour))
		}
		for _, store := range emptyStores {
			store.Kill()
		}
		time.Sleep(5 * time.Second) // The bound of the oracle from before the kills has passed, in virtual time.
		s.Require(s.WriteValues(s.WithTimeout(5*time.Second), "new", "a"))
	})
}
