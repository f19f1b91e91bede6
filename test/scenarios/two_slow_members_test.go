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

// cutOffMetaLeader separates the leader from the stores until another member leads, which must take at most 10 s.
func cutOffMetaLeader(s *scenario.Scenario) {
	leader := findMetaLeader(s)
	for _, store := range s.ListStores() {
		s.Network.PartitionHosts([]string{leader.Name}, []string{store.Name})
	}
	for deadline := time.Now().Add(10 * time.Second); findMetaLeader(s) == leader; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.T.Fatalf("%s still leads after 10 s", leader.Name)
		}
	}
	s.Network.HealPartitions()
}

func TestOracleLeavesEachCutOffMemberInTurn(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{3 * time.Second, 12 * time.Second} {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			time.Sleep(slowNodeBound)
			for range 3 {
				cutOffMetaLeader(s)
				time.Sleep(interval)
			}
		})
	}
}

func TestSlowLeaderYieldsToAMemberThatHasJustRecovered(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		time.Sleep(slowNodeBound)
		recovered := findMetaLeader(s)
		cutOffMetaLeader(s)
		time.Sleep(12 * time.Second)
		third := scenario.ExcludeNodes(s.ListMetaMembers(), recovered, findMetaLeader(s))[0]
		s.Require(maintainNode(s, third, time.Minute))
		setOutboundLatency(s, findMetaLeader(s), 60*time.Millisecond)
		time.Sleep(slowNodeBound)
		if leader := findMetaLeader(s); leader != recovered {
			t.Errorf("%s leads: expected %s", leader.Name, recovered.Name)
		}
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
