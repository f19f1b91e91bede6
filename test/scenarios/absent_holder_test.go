package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// absenceDuration exceeds every timeout of a starting node.
const absenceDuration = 30 * time.Second

// rollBackLastCommit commits "new" at the key "a" on two of three stores, kills both before meta has their positions,
// and restores an older disk on one of them. No store is running on return.
func rollBackLastCommit(s *scenario.Scenario, isLeaderDamaged bool) (holder, damaged, lagging *testcluster.Node) {
	s.SetValues("old", "a")
	holder = s.FindLeader("a")
	followers := scenario.ExcludeNodes(s.ListStores(), holder)
	if damaged, lagging = followers[0], followers[1]; isLeaderDamaged {
		holder, damaged = damaged, holder
	}
	lagging.Kill()
	time.Sleep(2 * time.Second)
	dropHeartbeats(s)
	time.Sleep(10 * time.Millisecond)
	oldDisk := damaged.CopyDisk()
	s.SetValues("new", "a")
	holder.Kill()
	damaged.RestoreDisk(oldDisk)
	s.Network.SetFilter(nil)
	return holder, damaged, lagging
}

func dropHeartbeats(s *scenario.Scenario) { dropMethod(s, transport.MethodStoreHeartbeat) }

func dropMethod(s *scenario.Scenario, method transport.Method) {
	s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == method}
	})
}

func requireUnavailableKey(s *scenario.Scenario, key string) {
	s.T.Helper()
	_, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(absenceDuration), s.GetTimestamp(), []byte(key))
	s.RequireCode(err, pb.Code_CODE_UNAVAILABLE)
}

func declareNodeLost(s *scenario.Scenario, nodeID uint32) error {
	request := &pb.DeclareNodeLostRequest{NodeId: nodeID}
	return s.Admin.Meta.Call(s.Context, transport.MethodDeclareNodeLost, request, &pb.Empty{})
}

func TestOldDiskDoesNotVoteWhileTheHolderIsAbsent(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isLeaderDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader_damaged=", isLeaderDamaged), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				holder, damaged, lagging := rollBackLastCommit(s, isLeaderDamaged)
				for range 2 { // A second restart must not end the wait.
					s.RestartNodes(damaged, lagging)
					requireUnavailableKey(s, "a")
				}
				s.Require(holder.Start())
			})
		})
	}
}

func TestOldDiskDoesNotVoteWhileTheHolderRunsOnAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder, damaged, lagging := rollBackLastCommit(s, false)
		restoreDisk := startOnEmptyDisks(s, holder)
		s.RestartNodes(damaged, lagging)
		requireUnavailableKey(s, "a")
		restoreDisk()
	})
}

func TestPowerLossWithOneEmptyDiskEndsWithTheCommandThatStatusNames(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader := s.FindLeader("a")
		for _, n := range s.ListNodes() {
			n.CutPower(0)
		}
		leader.WipeDisk()
		s.RestartNodes(s.ListNodes()...)
		defer testcluster.StartDeclaringLostStores(s.Admin.Meta)()
		s.RequireDuration(10*time.Second, s.CheckValues)
	})
}

func TestDeclaringAStoreLostEndsTheWait(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		stores := s.ListStores()
		lostID := s.FindNodeID(stores[0])
		s.RequireCode(declareNodeLost(s, lostID), pb.Code_CODE_INVALID_ARGUMENT)
		s.RequireCode(declareNodeLost(s, s.FindNodeID(s.ListMetaMembers()[0])), pb.Code_CODE_INVALID_ARGUMENT)
		for range 2 { // The declaration ends when the store returns.
			stores[0].CutPower(0)
			s.RestartNodes(stores[1:]...)
			requireUnavailableKey(s, "a")
			s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", lostID))
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.UnavailableRangeCount == 1 })
			if stores[1].CheckHealth() == nil {
				t.Error("a store with a suspended replica is healthy: expected an error")
			}
			s.Require(declareNodeLost(s, lostID))
			s.RequireDuration(3*time.Second, s.CheckValues)
			s.Require(stores[0].Start())
			s.Require(s.WaitUntilHealthy(s.Context))
		}
	})
}

func TestRestartBesideAnAbsentStoreNeedsNoOperator(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, stopStores := range map[string]func(s *scenario.Scenario, absent, restarted *testcluster.Node){
		"absent store crashes first": func(_ *scenario.Scenario, absent, restarted *testcluster.Node) {
			absent.Kill()
			time.Sleep(1500 * time.Millisecond)
			restarted.Kill()
		},
		"restarted store crashes first": func(_ *scenario.Scenario, absent, restarted *testcluster.Node) {
			restarted.Kill()
			time.Sleep(2 * time.Second)
			absent.Kill()
		},
		"absent store stops gracefully": func(s *scenario.Scenario, absent, restarted *testcluster.Node) {
			s.Require(absent.Stop())
			restarted.Kill()
		},
		"restarted store stops gracefully": func(s *scenario.Scenario, absent, restarted *testcluster.Node) {
			s.Require(restarted.Stop())
			absent.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SplitRanges("b", "c")
				s.SetValues("value", "a", "b", "c")
				stores := s.ListStores()
				stopStores(s, stores[0], stores[1])
				s.Require(stores[1].Start())
				s.RequireDuration(3*time.Second, func() { s.SetValues("new", "a", "b", "c") })
				s.Require(stores[0].Start())
			})
		})
	}
}

// rollBackMetaFollower runs writeState while one follower is down, and then kills the leader and restores the other
// follower's disk from before writeState. No member is running on return.
func rollBackMetaFollower(s *scenario.Scenario, writeState func()) (*testcluster.Node, []*testcluster.Node) {
	leader, err := s.FindMetaLeader(s.Context)
	s.Require(err)
	followers := scenario.ExcludeNodes(s.ListMetaMembers(), leader)
	followers[1].Kill()
	time.Sleep(2 * time.Second)
	dropHeartbeats(s)
	time.Sleep(10 * time.Millisecond)
	oldDisk := followers[0].CopyDisk()
	writeState()
	leader.Kill()
	followers[0].RestoreDisk(oldDisk)
	s.Network.SetFilter(nil)
	return leader, followers
}

func TestOldMetaDiskLosesNoAcknowledgedState(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	allocateRangeID := func(s *scenario.Scenario) uint64 {
		request, response := &pb.AllocateRangeIdsRequest{Count: 1}, &pb.AllocateRangeIdsResponse{}
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAllocateRangeIDs, request, response))
		return response.FirstRangeId
	}
	// Each function changes the state, and returns the check that the change is still present.
	for name, writeState := range map[string]func(*scenario.Scenario) func() bool{
		"hold": func(s *scenario.Scenario) func() bool {
			s.Require(s.Client.CreateHold(s.Context, "report", client.Timestamp(s.GetTimestamp()), time.Hour))
			return func() bool {
				status, err := s.GetStatus(s.Context)
				s.Require(err)
				return slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" })
			}
		},
		"range id": func(s *scenario.Scenario) func() bool {
			rangeID := allocateRangeID(s)
			return func() bool { return allocateRangeID(s) > rangeID }
		},
		"oracle bound": func(s *scenario.Scenario) func() bool {
			leader, err := s.FindMetaLeader(s.Context)
			s.Require(err)
			leader.SetClockOffset(5 * time.Minute)
			issuedTS := s.GetTimestamp()
			leader.SetClockOffset(0)
			return func() bool { return s.GetTimestamp() > issuedTS }
		},
	} {
		for _, hasRunningStores := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",has_running_stores=", hasRunningStores), func(t *testing.T) {
				scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
					var isPresent func() bool
					leader, followers := rollBackMetaFollower(s, func() { isPresent = writeState(s) })
					for _, store := range s.ListStores() {
						if store.CutPower(0); hasRunningStores {
							s.Require(store.Start())
						}
					}
					s.RestartNodes(followers...)
					if _, err := s.GetStatus(s.WithTimeout(absenceDuration)); err == nil && !isPresent() {
						t.Fatal("the followers elected a leader that lacks the acknowledged change")
					}
					s.RestartNodes(append(s.ListStores(), leader)...)
					if !isPresent() {
						t.Fatal("the acknowledged change is absent although its holder is running")
					}
				})
			})
		}
	}
}

func TestMetaRecoversFromPowerLossWithoutOneMember(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		leader.CutPower(0)
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), leader)...)
		s.RequireDuration(8*time.Second, s.CheckValues)
		s.Require(leader.Start())
	})
}

// TestOldMetaDiskIsDetectedByOtherStores tries to create a hold while most stores are down, and restarts the old disk
// beside only those stores.
func TestOldMetaDiskIsDetectedByOtherStores(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		stores, ts := s.ListStores(), client.Timestamp(s.GetTimestamp())
		stores[0].Kill()
		stores[1].Kill()
		time.Sleep(4 * time.Second)
		var holdError error
		leader, followers := rollBackMetaFollower(s, func() {
			holdError = s.Client.CreateHold(s.WithTimeout(10*time.Second), "report", ts, time.Hour)
		})
		stores[2].Kill()
		s.RestartNodes(append(followers, stores[:2]...)...)
		if status, err := s.GetStatus(s.WithTimeout(absenceDuration)); err == nil && holdError == nil &&
			!slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" }) {
			t.Error("the status lacks the acknowledged hold")
		}
		s.RestartNodes(leader, stores[2])
	})
}

func TestMetaOutlivesStoresThatWereRepairedButNotRemoved(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{StoreCount: 7, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 3000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		dead := s.ListStores()[:4]
		for _, store := range dead {
			store.Kill()
			time.Sleep(10 * time.Second)
		}
		members := s.ListMetaMembers()
		members[0].Kill()
		s.RestartNodes(members[1:]...)
		s.RequireDuration(8*time.Second, func() { s.SetValues("new", "a") })
		s.RestartNodes(append(dead, members[0])...)
	})
}

// TestMetaSurvivesTheLossOfUnacknowledgedEntries rolls a follower back by entries that no store has witnessed. The former
// leader then proves that the follower's disk is old, and has itself applied entries that the new leader lacks.
func TestMetaSurvivesTheLossOfUnacknowledgedEntries(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		leaderID, followers := s.FindNodeID(leader), scenario.ExcludeNodes(s.ListMetaMembers(), leader)
		followers[1].Kill()
		time.Sleep(2 * time.Second)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			isDropped := frame.Method == transport.MethodStoreHeartbeat || frame.Method == transport.MethodGetMetaPositions
			return simnet.Action{Drop: isDropped}
		})
		time.Sleep(10 * time.Millisecond)
		oldDisk := followers[0].CopyDisk()
		time.Sleep(time.Second)
		s.Network.IsolateHost(leader.Name)
		followers[0].RestoreDisk(oldDisk)
		s.Network.SetFilter(nil)
		s.RestartNodes(followers...)
		s.CheckValues()
		s.Network.HealPartitions()
		time.Sleep(absenceDuration)
		s.Require(s.WaitUntilHealthy(s.WithTimeout(absenceDuration)))
		if nodeID := s.FindNodeID(leader); nodeID != leaderID {
			t.Errorf("the former leader has node_id=%d: expected node_id=%d", nodeID, leaderID)
		}
	})
}

// stopClusterGracefully stops meta first, so that the stores can record no fences.
func stopClusterGracefully(s *scenario.Scenario, stores ...*testcluster.Node) {
	for _, n := range append(s.ListMetaMembers(), stores...) {
		s.Require(n.Stop())
	}
}

func TestGracefullyStoppedClusterStartsWithoutOneStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader := s.FindLeader("a")
		stopClusterGracefully(s, s.ListStores()...)
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), leader)...)
		s.RequireDuration(8*time.Second, s.CheckValues)
		s.Require(leader.Start())
	})
}

// TestGracefulStopOfTheHolderHidesNoOldDisk lets the holder start alone after its graceful stop, and fence the store with
// the old disk without having heard from it.
func TestGracefulStopOfTheHolderHidesNoOldDisk(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		holder, damaged, lagging := findReplicaStores(s)
		lagging.Kill()
		time.Sleep(2 * time.Second)
		dropHeartbeats(s)
		time.Sleep(10 * time.Millisecond)
		oldDisk := damaged.CopyDisk()
		s.SetValues("new", "a")
		damaged.RestoreDisk(oldDisk)
		for _, member := range s.ListMetaMembers() {
			member.Kill()
		}
		s.Require(holder.Stop())
		s.Network.SetFilter(nil)
		s.RestartNodes(append(s.ListMetaMembers(), holder)...)
		time.Sleep(10 * time.Second)
		holder.Kill()
		s.RestartNodes(damaged, lagging)
		requireUnavailableKey(s, "a")
		s.Require(holder.Start())
	})
}

func TestOldImageOfAGracefulStopDoesNotVote(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		holder, damaged, lagging := findReplicaStores(s)
		lagging.Kill()
		time.Sleep(2 * time.Second)
		stopClusterGracefully(s, damaged, holder)
		oldDisk := damaged.CopyDisk()
		dropHeartbeats(s)
		s.RestartNodes(append(s.ListMetaMembers(), holder, damaged)...)
		time.Sleep(10 * time.Second)
		holder.Kill()
		damaged.RestoreDisk(oldDisk)
		s.Network.SetFilter(nil)
		s.RestartNodes(damaged, lagging)
		requireUnavailableKey(s, "a")
		s.Require(holder.Start())
	})
}

// TestRestartedMemberFindsPeersThatOnlyItsLogLists stops the stores, so that the member needs the answers of its peers.
func TestRestartedMemberFindsPeersThatOnlyItsLogLists(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		originals := s.ListMetaMembers()
		for range 2 {
			_, err := s.AddNode(testcluster.RoleMeta)
			s.Require(err)
		}
		waitForMembers(s, 5)
		for _, original := range originals[1:] {
			removeNode(s, original)
			original.WipeDisk()
			_ = original.TakeExitError() // A removed member stops by itself.
		}
		waitForMembers(s, 3)
		for _, store := range s.ListStores() {
			store.Kill()
		}
		s.RestartNodes(originals[0])
		s.Require(retry.WaitUntil(s.WithTimeout(3*time.Second), originals[0].CheckHealth))
		s.RestartNodes(s.ListStores()...)
	})
}

func TestRestartedStoresCompareTheirLogsAcrossABrokenLink(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		for _, n := range s.ListNodes() {
			n.CutPower(0)
		}
		s.Network.PartitionHosts([]string{stores[0].Name}, []string{stores[1].Name})
		s.RestartNodes(s.ListNodes()...)
		s.RequireDuration(10*time.Second, func() { s.SetValues("new", "a") })
	})
}
