package scenarios

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func listMembersByNodeID(s *scenario.Scenario) []*testcluster.Node {
	return slices.SortedFunc(slices.Values(s.ListMetaMembers()), func(a, b *testcluster.Node) int {
		return cmp.Compare(s.FindNodeID(a), s.FindNodeID(b))
	})
}

func TestOracleLeavesTwoMembersThatReachNoStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		members := listMembersByNodeID(s)
		if findMetaLeader(s) == members[2] {
			s.RestartNodes(members[2])
		}
		time.Sleep(slowNodeBound)
		for _, store := range s.ListStores() {
			s.Network.PartitionHosts([]string{members[0].Name, members[1].Name}, []string{store.Name})
		}
		time.Sleep(10 * time.Second)
		s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a") })
		s.Network.HealPartitions()
	})
}

func TestCutOffLeaderYieldsToAMemberInMaintenance(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		time.Sleep(slowNodeBound)
		leader := findMetaLeader(s)
		followers := scenario.ExcludeNodes(s.ListMetaMembers(), leader)
		s.Require(maintainNode(s, followers[0], time.Minute))
		followers[1].Kill()
		for _, store := range s.ListStores() {
			s.Network.PartitionHosts([]string{leader.Name}, []string{store.Name})
		}
		time.Sleep(10 * time.Second)
		for range 5 {
			s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a") })
			time.Sleep(time.Second)
		}
		s.Network.HealPartitions()
		s.Require(followers[1].Start())
	})
}

// While the two slow members cannot reach each other, each finds only itself slow.
func TestTwoSlowMembersDoNotExchangeTheOracle(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		members := listMembersByNodeID(s)
		time.Sleep(slowNodeBound)
		s.Network.PartitionHosts([]string{members[0].Name}, []string{members[1].Name})
		setOutboundLatency(s, members[0], 60*time.Millisecond)
		setOutboundLatency(s, members[1], 60*time.Millisecond)
		time.Sleep(2 * slowNodeBound)
		s.Network.HealPartitions()
		time.Sleep(slowNodeBound)

		s.RestartNodes(members[2])
		time.Sleep(2 * slowNodeBound)
		for range 10 {
			if leader := findMetaLeader(s); leader != members[2] {
				t.Fatalf("%s leads: expected the only healthy member, %s", leader.Name, members[2].Name)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}
