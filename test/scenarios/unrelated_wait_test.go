package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runWithSpareStores passes script the three voters of the key "a", the first of which leads, and two stores without replicas. No
// repair starts on its own.
func runWithSpareStores(t *testing.T, script func(s *scenario.Scenario, voters, spares []*testcluster.Node)) {
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 3_600_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		leader, voters := s.FindLeader("a"), s.ListReplicaStores("a")
		script(s, append([]*testcluster.Node{leader}, scenario.ExcludeNodes(voters, leader)...), scenario.ExcludeNodes(s.ListStores(), voters...))
	})
}

func TestDrainOntoAStoreThatAwaitsAVoterKeepsTheRangeAvailable(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithSpareStores(t, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		drained, absent := voters[1], voters[2]
		drainedID := s.FindNodeID(drained)
		cutPowerOfNodes(append(slices.Clone(spares), absent)...)
		s.RestartNodes(spares...)
		time.Sleep(5 * time.Second)
		s.Require(s.RemoveNode(s.Context, drainedID))
		for range 30 {
			s.Require(s.WriteValues(s.WithTimeout(5*time.Second), "before", "a"))
			time.Sleep(500 * time.Millisecond)
		}
		s.WaitForProblem(fmt.Sprintf("wait for store %d", s.FindNodeID(absent)))
		s.Require(absent.Start())
		waitForRemovedNodeExit(s, drained)
	})
}

// A voter crashes together with a store without replicas, and misses a move. The target of the move needs its vote.
func TestAbsentStoreWithoutReplicasBlocksNoVoteForNewerVoters(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithSpareStores(t, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		leader, source, lagging, target, unrelated := voters[0], voters[1], voters[2], spares[0], spares[1]
		cutPowerOfNodes(lagging, unrelated)
		time.Sleep(5 * time.Second)
		s.Require(s.MoveReplica(s.Context, []byte("a"), s.FindNodeID(source), s.FindNodeID(target)))
		s.Require(leader.Stop())
		time.Sleep(4 * time.Second)
		s.Require(lagging.Start())
		s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "before", "a"))
		s.RestartNodes(leader, unrelated)
	})
}

// Every store awaits one without replicas. A voter misses a move, and starts together with the target, which its disk does not list.
func TestAbsentStoreWithoutReplicasSuspendsNoVoterBesideALaggingOne(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isThirdVoterStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("is_third_voter_stopped=", isThirdVoterStopped), func(t *testing.T) {
			runWithSpareStores(t, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
				third, source, lagging, target, unrelated := voters[0], voters[1], voters[2], spares[0], spares[1]
				cutPowerOfNodes(s.ListStores()...)
				s.RestartNodes(third, source, lagging, target)
				time.Sleep(8 * time.Second)
				s.Require(lagging.Stop())
				time.Sleep(3 * time.Second)
				s.Require(s.MoveReplica(s.Context, []byte("a"), s.FindNodeID(source), s.FindNodeID(target)))
				s.SetValues("moved", "a")
				s.Require(target.Stop())
				if time.Sleep(4 * time.Second); isThirdVoterStopped {
					s.Require(third.Stop())
				}
				s.RestartNodes(lagging, target)
				s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "moved", "a"))
				s.RestartNodes(third, unrelated)
			})
		})
	}
}

// The other members are replaced in turn while one is stopped, so its disk and its --join list only removed peers.
func TestMemberRejoinsAfterTheReplacementOfAllItsPeers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		members := s.ListMetaMembers()
		s.Require(members[0].Stop())
		var successor *testcluster.Node
		for _, former := range members[1:] {
			formerID := s.FindNodeID(former)
			var err error
			successor, err = s.AddNode(testcluster.RoleMeta)
			s.Require(err)
			s.Require(retry.WaitUntil(s.Context, successor.CheckHealth))
			s.Require(retry.WaitUntil(s.Context, func() error { return s.RemoveNode(s.Context, formerID) }))
			waitForRemovedNodeExit(s, former)
		}
		s.Require(members[0].Start())
		s.Require(retry.WaitUntil(s.WithTimeout(20*time.Second), members[0].CheckHealth))
		s.Require(successor.Stop())
		s.SetValues("after", "a")
		s.Require(successor.Start())
	})
}
