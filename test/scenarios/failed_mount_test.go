package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// startOnEmptyDisks restarts nodes on empty disks, and returns the function that restarts them on their own.
func startOnEmptyDisks(s *scenario.Scenario, nodes ...*testcluster.Node) (restoreDisks func()) {
	disks := make([]*vfs.MemFS, len(nodes))
	for index, n := range nodes {
		n.Kill()
		disks[index] = n.CopyDisk()
		n.WipeDisk()
	}
	s.RestartNodes(nodes...)
	return func() {
		for index, n := range nodes {
			n.RestoreDisk(disks[index])
		}
		s.RestartNodes(nodes...)
	}
}

func requireNodeID(s *scenario.Scenario, n *testcluster.Node, expectedID kv.NodeID) {
	s.T.Helper()
	s.Require(n.GetExitError())
	if nodeID := s.FindNodeID(n); nodeID != expectedID {
		s.T.Fatalf("%s has node_id=%d: expected %d", n.Name, nodeID, expectedID)
	}
}

func findMetaRoles(s *scenario.Scenario) (leader *testcluster.Node, followers []*testcluster.Node) {
	leader, err := s.FindMetaLeader(s.Context)
	s.Require(err)
	return leader, scenario.ExcludeNodes(s.ListMetaMembers(), leader)
}

func TestRecoveryFromFailedMountsKeepsEveryQuorum(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, failedCount := range []int{2, 3} {
		t.Run(fmt.Sprint("failed_count=", failedCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 6}, func(s *scenario.Scenario) {
				var keys []string
				for index := range 36 {
					keys = append(keys, fmt.Sprintf("key%02d", index))
				}
				s.SplitRanges(keys...)
				s.SetValues("old", keys...)
				s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
					return !slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool {
						return store.Statistics.ReplicaCount < 17 || store.Statistics.ReplicaCount > 20
					})
				})
				time.Sleep(3 * time.Second)
				restoreDisks := startOnEmptyDisks(s, s.ListReplicaStores(keys[0])[:failedCount]...)
				time.Sleep(15 * time.Second)
				s.WaitForProblem("lost a majority")
				restoreDisks()
				s.Require(s.WaitUntilHealthy(s.WithTimeout(time.Minute)))
			})
		})
	}
}

func TestStatusNamesTheReplacedStoreThatARangeNeeds(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		nodeID := s.FindNodeID(s.ListStores()[0])
		defer startOnEmptyDisks(s, s.ListStores()[:2]...)()
		s.WaitForProblem(fmt.Sprintf("the data directory that contains node-%d", nodeID))
	})
}

func TestMetaMembersReturnWithTheirDataAfterAStartWithoutIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, emptyCount := range map[string]int{"one empty and one down": 1, "two empty": 2} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				_, followers := findMetaRoles(s)
				nodeID := s.FindNodeID(followers[0])
				followers[1].Kill()
				// The leader appends the registrations before it notices that it has no quorum.
				restoreDisks := startOnEmptyDisks(s, followers[:emptyCount]...)
				time.Sleep(8 * time.Second)
				restoreDisks()
				time.Sleep(30 * time.Second)
				s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "new", "b"))
				requireNodeID(s, followers[0], nodeID)
				s.Require(followers[1].Start())
				waitForMembers(s, 3)
			})
		})
	}
}

// TestReturnUnderARemovedIDLeavesTheSuccessorReinstatable switches two stores at once from the directories of their
// successors, which hold the only copies of a write, back to their own.
func TestReturnUnderARemovedIDLeavesTheSuccessorReinstatable(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		var restoreOwnDisks []func()
		for _, store := range stores[:2] {
			restoreOwnDisks = append(restoreOwnDisks, startOnEmptyDisks(s, store))
			time.Sleep(10 * time.Second)
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 3 })
		}
		stores[2].Kill()
		s.SetValues("new", "a")
		successorID := s.FindNodeID(stores[0])
		stores[0].Kill()
		stores[1].Kill()
		successorDisks := []*vfs.MemFS{stores[0].CopyDisk(), stores[1].CopyDisk()}
		for _, restoreOwnDisk := range restoreOwnDisks {
			restoreOwnDisk()
		}
		s.Require(stores[2].Start())
		requireUnavailableKey(s, "a")
		s.WaitForProblem(fmt.Sprintf("the data directory that contains node-%d", successorID))
		for index, disk := range successorDisks {
			stores[index].RestoreDisk(disk)
			s.Require(stores[index].Start())
		}
	})
}
