package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// A leader commits without its own sync, so the only holders of a commit can be two followers.
func TestCommitOfTwoFollowersSurvivesTheOldDiskOfOne(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, variant := range []string{"plain", "followers fenced each other", "holder restarted"} {
		t.Run(variant, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				leader, holder, damaged := findReplicaStores(s)
				if variant == "followers fenced each other" {
					s.Network.PartitionHosts([]string{holder.Name}, []string{damaged.Name})
				}
				time.Sleep(2 * time.Second)
				s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == transport.MethodStoreHeartbeat || from == damaged.Name && to == holder.Name}
				})
				oldDisk := damaged.CopyDisk()
				leader.HangSyncs()
				s.SetValues("new", "a")
				time.Sleep(50 * time.Millisecond) // The holder learns of the commit.
				leader.CutPower(0)
				leader.ResumeSyncs()
				damaged.RestoreDisk(oldDisk)
				if variant == "holder restarted" {
					stopClusterGracefully(s, holder)
					s.RestartNodes(append(s.ListMetaMembers(), holder)...)
				}
				s.Network.SetFilter(nil)
				s.Network.HealPartitions()
				time.Sleep(8 * time.Second)
				s.Require(holder.Stop())
				for range 2 { // A second restart must not end the wait.
					s.RestartNodes(leader, damaged)
					requireUnavailableKey(s, "a")
				}
				s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", s.FindNodeID(holder)))
				s.Require(holder.Start())
			})
		})
	}
}

func TestCrashJustBeforeAGracefulStopNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, isLeaderCrashed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader_crashed=", isLeaderCrashed), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				leader, stopped, crashed := findReplicaStores(s)
				if isLeaderCrashed {
					crashed = leader
				}
				crashed.HangSyncs()
				s.SetValues("unsynced", "a")
				s.Network.BlockLink(leader.Name, stopped.Name) // The stopped store does not learn of the commit.
				crashed.CutPower(0)
				crashed.ResumeSyncs()
				s.Require(stopped.Stop())
				s.Network.UnblockLink(leader.Name, stopped.Name)
				s.Require(crashed.Start())
				s.RequireDuration(4*time.Second, func() { s.SetValues("new", "a") })
				s.Require(stopped.Start())
			})
		})
	}
}

func TestAbsentStoreWithoutReplicasSuspendsNoVoterAfterAMove(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		voters := s.ListReplicaStores("a")
		others := scenario.ExcludeNodes(s.ListStores(), voters...)
		restarted, absent := voters[0], others[0]
		restarted.Kill()
		absent.Kill()
		s.Require(s.MoveReplica(s.Context, []byte("a"), s.FindNodeID(voters[1]), s.FindNodeID(others[1])))
		time.Sleep(5 * time.Second) // The source deletes its replica.
		s.Require(restarted.Start())
		time.Sleep(2 * time.Second)
		voters[2].Kill()
		s.RequireDuration(4*time.Second, func() { s.SetValues("new", "a") })
		s.RestartNodes(absent, voters[2])
	})
}

func TestStoreWithoutMetaLiftsItsFence(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		failed, returned, disconnected := findReplicaStores(s)
		s.Require(returned.Stop())
		time.Sleep(3 * time.Second)
		for _, member := range s.ListMetaMembers() {
			s.Network.PartitionHosts([]string{disconnected.Name}, []string{member.Name})
		}
		s.Require(returned.Start())
		time.Sleep(5 * time.Second)
		failed.Kill()
		s.RequireDuration(4*time.Second, func() { s.SetValues("new", "a") })
		s.Network.HealPartitions()
		s.Require(failed.Start())
	})
}

func TestFencedEndsStayFloorsAfterASecondRestart(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, absent, returned := findReplicaStores(s)
		leader.HangSyncs()
		s.SetValues("new", "a")
		s.Network.PartitionHosts([]string{absent.Name}, []string{returned.Name}) // They elect no leader.
		leader.CutPower(0)
		leader.ResumeSyncs()
		s.Require(errors.Join(absent.Stop(), returned.Stop(), leader.Start()))
		s.Network.HealPartitions()
		s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", s.FindNodeID(absent)))
		time.Sleep(2 * time.Second)
		s.Require(errors.Join(leader.Stop(), leader.Start(), returned.Start()))
		s.RequireDuration(5*time.Second, s.CheckValues)
		s.Require(absent.Start())
	})
}
