package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const repairTimeout = time.Minute

// runRepairScenario runs script on four stores with eight ranges and a repair delay of 10 s.
func runRepairScenario(t *testing.T, script func(s *scenario.Scenario, stores []*testcluster.Node)) {
	config := testcluster.Config{MetaCount: 1, StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 10_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		keys := []string{"1", "2", "3", "4", "5", "6", "7"}
		s.SplitRanges(keys...)
		s.SetValues("value", keys...)
		script(s, s.ListStores())
	})
}

// isVoterOfAnyRange reads the directory.
func isVoterOfAnyRange(s *scenario.Scenario, nodeID kv.NodeID) bool {
	routes, err := s.ListRanges(s.Context)
	s.Require(err)
	return slices.ContainsFunc(routes, func(route *pb.RangeRoute) bool {
		return slices.Contains(route.Range.Membership.Voters, kv.FindReplica(route.Range.Membership, nodeID))
	})
}

// waitForRepair calls step, which must take some time, until nodeID is a voter of no range.
func waitForRepair(s *scenario.Scenario, nodeID kv.NodeID, step func()) {
	s.T.Helper()
	for deadline := time.Now().Add(repairTimeout); isVoterOfAnyRange(s, nodeID); step() {
		if time.Now().After(deadline) {
			s.T.Fatalf("node_id=%d is still a voter after %s", nodeID, repairTimeout)
		}
	}
}

func sleepOneSecond() { time.Sleep(time.Second) }

// addUnreachableStore adds a store that exchanges no frames with peers.
func addUnreachableStore(s *scenario.Scenario, peers []*testcluster.Node) *testcluster.Node {
	s.Network.PartitionHosts([]string{fmt.Sprint("store", len(s.ListStores()))}, listHostNames(peers))
	added, err := s.AddNode(testcluster.RoleStore)
	s.Require(err)
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return status.Stores[len(status.Stores)-1].Address == added.Address
	})
	sleepOneSecond() // Meta probes it, and then selects it as a target.
	return added
}

func TestRepairAvoidsAnUnreachableEmptyStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
		added, lostID := addUnreachableStore(s, stores), s.FindNodeID(stores[0])
		stores[0].Kill()
		waitForRepair(s, lostID, sleepOneSecond)
		for range 40 { // The fault stays known although the store shares no range any more.
			status, err := s.GetStatus(s.Context)
			if s.Require(err); !hasProblem(status, "reach it at "+added.Address) || added.CheckHealth() == nil {
				t.Fatalf("problems=%q, health=%v: expected the unreachable store in both", status.Problems, added.CheckHealth())
			}
			sleepOneSecond()
		}
		s.Network.HealPartitions()
		addedID := s.FindNodeID(added)
		s.WaitForStatus(func(*pb.GetStatusResponse) bool { return isVoterOfAnyRange(s, addedID) })
	})
}

func TestDrainAvoidsAnUnreachableEmptyStore(t *testing.T) {
	t.Parallel()
	runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
		addUnreachableStore(s, stores)
		drainedID := s.FindNodeID(stores[0])
		s.Require(s.RemoveNode(s.Context, drainedID))
		waitForRepair(s, drainedID, sleepOneSecond)
		stores[0].Kill()
		_ = stores[0].TakeExitError() // It may already have exited as removed.
	})
}

func TestRepairPrefersATargetThatHasNotFailed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == "store4" && len(frame.Payload) > 32<<10} // Every snapshot is larger.
		})
		value := make([]byte, 256<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
		s.SetValues(string(value), "0", "1", "2", "3", "4", "5", "6", "7")
		_, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		lostID := s.FindNodeID(stores[0])
		stores[0].Kill()
		waitForRepair(s, lostID, sleepOneSecond)
	})
}

func TestStoreThatFailsProbesDoesNotPermitARemoval(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == "store3" && frame.Method == transport.MethodProbeStore}
		})
		added, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		s.WaitForProblem("cannot reach it at " + added.Address)
		s.RequireCode(s.RemoveNode(s.Context, s.FindNodeID(s.ListStores()[0])), pb.Code_CODE_INVALID_ARGUMENT)
	})
}

func TestVoterThatReachesOnlyMetaIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
		isolated, isolatedID := stores[0], s.FindNodeID(stores[0])
		s.Network.PartitionHosts([]string{isolated.Name}, listHostNames(stores[1:]))
		s.RequireDuration(10*time.Second, func() {
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
				return findStoreStatus(status, isolatedID).State == "unreachable" && status.UnderReplicatedRangeCount > 0 &&
					isolated.CheckHealth() != nil
			})
		})
		waitForRepair(s, isolatedID, sleepOneSecond)
		s.Network.HealPartitions()
		waitForNoProblems(s)
	})
}

func TestBrokenLinkIsReportedAndIsolatesNoStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		stores := s.ListStores()
		s.Network.PartitionHosts([]string{stores[0].Name}, []string{stores[1].Name})
		s.WaitForProblem("cannot reach each other")
		time.Sleep(10 * time.Second)
		status, err := s.GetStatus(s.Context)
		if s.Require(err); len(status.Problems) != 1 {
			t.Errorf("problems=%q: expected only the link", status.Problems)
		}
		s.Network.HealPartitions()
		waitForNoProblems(s)
	})
}

func TestStoreInACrashLoopIsReportedAndRepaired(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, sendsHeartbeats := range map[string]bool{"before heartbeats": false, "after heartbeats": true} {
		t.Run(name, func(t *testing.T) {
			runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
				faulty, faultyID := stores[0], s.FindNodeID(stores[0])
				s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: !sendsHeartbeats && from == faulty.Name && frame.Method == transport.MethodStoreHeartbeat}
				})
				waitForRepair(s, faultyID, func() {
					faulty.Kill()
					sleepOneSecond()
					s.Require(faulty.Start())
					sleepOneSecond()
				})
				s.WaitForProblem("keeps failing")
				s.Network.SetFilter(nil)
				waitForNoProblems(s)
			})
		})
	}
}

func TestDrainingStoreTakesReplicasThatNoOtherCan(t *testing.T) {
	t.Parallel()
	runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
		drainingID, lostID := s.FindNodeID(stores[0]), s.FindNodeID(stores[1])
		stores[1].Kill() // It counts as up for the removal.
		s.Require(s.RemoveNode(s.Context, drainingID))
		waitForRepair(s, lostID, sleepOneSecond)
		var problems []string
		err := (&admin.Session{Connection: s.Admin}).WaitForRemoval(s.WithTimeout(5*time.Second), drainingID,
			func(problem string) { problems = append(problems, problem) })
		if err == nil || len(problems) != 1 || !strings.Contains(problems[0], "add a store") {
			t.Errorf("error=%v, problems=%q: expected a timeout, and one problem with the remedy", err, problems)
		}

		stores[0].Kill()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			store := findStoreStatus(status, drainingID)
			return store.State == "draining" && !store.IsLive && hasProblem(status, store.Address+" is down")
		})
		_, err = s.AddNode(testcluster.RoleStore)
		s.Require(err)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return findStoreStatus(status, drainingID) == nil })
	})
}

func TestNoReplicaMovesToAStoreWhoseRemovalIsEnding(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprint("replica_count=", replicaCount), func(t *testing.T) { testMoveDuringRemoval(t, replicaCount) })
	}
}

func testMoveDuringRemoval(t *testing.T, replicaCount int) {
	config := testcluster.Config{StoreCount: replicaCount, Settings: &pb.ClusterSettings{ReplicaCount: uint32(replicaCount)}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		stores := s.ListStores()
		added, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		addedID, leader := s.FindNodeID(added), s.FindLeader("a")
		isVacated := make(chan struct{}, 1)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			var heartbeat pb.StoreHeartbeatRequest
			if frame.Method != transport.MethodStoreHeartbeat || frame.IsReply() ||
				heartbeat.UnmarshalVT(frame.Payload) != nil || len(heartbeat.VacatedSpans) == 0 {
				return simnet.Action{}
			}
			syncutil.SendSignal(isVacated)
			return simnet.Action{Delay: 500 * time.Millisecond}
		})
		s.Require(s.RemoveNode(s.Context, addedID))
		<-isVacated
		sourceID := s.FindNodeID(append(scenario.ExcludeNodes(stores, leader), leader)[0]) // A follower, if there is one.
		s.RequireCode(s.MoveReplica(s.Context, []byte("a"), sourceID, addedID), pb.Code_CODE_INVALID_ARGUMENT)
		added.Kill()
	})
}

func TestNoReplicaMovesToAStoreThatMissedItsRemoval(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1, StoreCount: 4}, func(s *scenario.Scenario) {
		voters := s.ListReplicaStores("a")
		removed := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
		removedID, sourceID := s.FindNodeID(removed), s.FindNodeID(scenario.ExcludeNodes(voters, s.FindLeader("a"))[0])
		s.Network.PartitionHosts([]string{removed.Name}, listHostNames(s.ListMetaMembers()))
		s.Require(s.RemoveNode(s.Context, removedID))
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return findStoreStatus(status, removedID) == nil })
		sleepOneSecond() // The stores learn that the removal check has ended.
		s.RequireCode(s.MoveReplica(s.WithTimeout(10*time.Second), []byte("a"), sourceID, removedID), pb.Code_CODE_INVALID_ARGUMENT)
		removed.Kill()
	})
}

func TestRemovalWaitsForAnEarlierMoveToTheStore(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{MetaCount: 1, StoreCount: 3, Settings: &pb.ClusterSettings{ReplicaCount: 1}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader := s.FindLeader("a")
		others := scenario.ExcludeNodes(s.ListStores(), leader)
		leaderID, spareID, removedID := s.FindNodeID(leader), s.FindNodeID(others[0]), s.FindNodeID(others[1])
		moveResult := make(chan error, 1)
		leader.HangSyncs()
		if s.MoveReplica(s.WithTimeout(time.Second), []byte("a"), leaderID, spareID) == nil {
			t.Error("the first move succeeded without a sync: expected an uncommitted change that blocks the second")
		}
		go func() { moveResult <- s.MoveReplica(s.WithTimeout(20*time.Second), []byte("a"), leaderID, removedID) }()
		sleepOneSecond()
		others[0].Kill()                                                                       // Only the second move can finish.
		s.Network.PartitionHosts([]string{others[1].Name}, listHostNames(s.ListMetaMembers())) // It misses its removal.
		s.Require(s.RemoveNode(s.Context, removedID))
		time.Sleep(3 * time.Second)
		leader.ResumeSyncs()
		sleepOneSecond()
		s.Network.HealPartitions()
		t.Logf("move_error=%v", <-moveResult) // The drain may interrupt the move.
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return findStoreStatus(status, removedID) == nil })
		if isVoterOfAnyRange(s, removedID) {
			t.Fatalf("the removed node_id=%d is a voter: expected a drain before the removal", removedID)
		}
		others[1].Kill()
		_ = others[1].TakeExitError() // It may have learnt of its removal.
		s.Require(others[0].Start())
	})
}

func TestStoreThatKeepsCrashingAfterLongerRunsIsReported(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1}, func(s *scenario.Scenario) {
		crashing, restarted := s.ListStores()[0], s.ListStores()[1]
		for crashCount := 1; crashCount <= 5; crashCount++ {
			s.Require(errors.Join(restarted.Stop(), restarted.Start()))
			time.Sleep(5 * time.Second)
			crashing.Kill()
			sleepOneSecond()
			s.Require(crashing.Start())
			time.Sleep(15 * time.Second)
			status, err := s.GetStatus(s.Context)
			s.Require(err)
			expectedCount := crashCount / 4 // Meta has not seen the start of the first run.
			if downCount := s.SumMetric("perkv_meta_down_stores", s.ListMetaMembers()...); int(downCount) != expectedCount ||
				len(status.Problems) != expectedCount || expectedCount > 0 && !hasProblem(status, crashing.Address+" has crashed") {
				t.Fatalf("crash_count=%d: down_stores=%v, problems=%q: expected %d of each", crashCount, downCount, status.Problems, expectedCount)
			}
		}
		waitForNoProblems(s)
	})
}

func TestReplacedStoreDoesNotCountAsDown(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1}, func(s *scenario.Scenario) {
		replacedID := s.FindNodeID(s.ListStores()[0])
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodChangeReplicas}
		})
		startOnEmptyDisks(s, s.ListStores()[0])
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return findStoreStatus(status, replacedID).State == "replaced"
		})
		if downCount := s.SumMetric("perkv_meta_down_stores", s.ListMetaMembers()...); downCount != 0 {
			t.Errorf("down_stores=%v: expected 0 while every store runs", downCount)
		}
	})
}
