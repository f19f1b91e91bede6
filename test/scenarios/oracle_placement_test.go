package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func findMetaLeader(s *scenario.Scenario) *testcluster.Node {
	leader, err := s.FindMetaLeader(s.Context)
	s.Require(err)
	return leader
}

func TestMetaLeadershipLeavesAMemberThatServesTheStoresBadly(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s *scenario.Scenario, leader, store string){
		"partition": func(s *scenario.Scenario, leader, store string) {
			s.Network.PartitionHosts([]string{leader}, []string{store})
		},
		"latency": func(s *scenario.Scenario, leader, store string) {
			s.Network.SetLink(leader, store, simnet.Link{Latency: 20 * time.Millisecond})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				time.Sleep(5 * time.Second)
				leader := findMetaLeader(s)
				for _, store := range s.ListStores() {
					injectFault(s, leader.Name, store.Name)
				}
				s.Require(retry.WaitUntil(s.WithTimeout(10*time.Second), func() error {
					if findMetaLeader(s) == leader {
						return fmt.Errorf("%s still leads", leader.Name)
					}
					return nil
				}))
				s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a") })
				s.Network.HealPartitions()
			})
		})
	}
}

func TestStoreOutageMovesNoMetaLeader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		time.Sleep(5 * time.Second)
		electionCount := s.SumMetric("perkv_raft_elections_total", s.ListMetaMembers()...)
		for _, store := range s.ListStores() {
			s.Network.IsolateHost(store.Name)
		}
		time.Sleep(10 * time.Second)
		s.Network.HealPartitions()
		time.Sleep(10 * time.Second)
		if addedCount := s.SumMetric("perkv_raft_elections_total", s.ListMetaMembers()...) - electionCount; addedCount > 0 {
			s.T.Errorf("the meta members held %g elections: expected none", addedCount)
		}
	})
}

func TestStoreThatIsCutOffFromOnlyTheMetaLeaderCommits(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		s.Network.PartitionHosts([]string{findMetaLeader(s).Name}, []string{s.FindLeader("a").Name})
		writeRepeatedly(s, 10*time.Second, scenario.FailoverBound, "a")
		s.Network.HealPartitions()
	})
}

// A successor would wait 400 to 600 ms for its clock to reach the stored bound, unless the slow leader lowers that first.
func TestHandoverOfASlowOracleLeaderBarelyPausesTimestamps(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		time.Sleep(5 * time.Second)
		leader := findMetaLeader(s)
		for _, other := range scenario.ExcludeNodes(s.ListNodes(), leader) {
			s.Network.SetLink(leader.Name, other.Name, simnet.Link{Latency: 20 * time.Millisecond})
		}
		for endTime := time.Now().Add(8 * time.Second); time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
			s.RequireDuration(300*time.Millisecond, func() { s.GetTimestamp() })
		}
		if findMetaLeader(s) == leader {
			s.T.Errorf("%s still leads", leader.Name)
		}
	})
}
