package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// newSingleRangeConfig gives every store a replica of the first range, and sets a repair delay of 10 s.
func newSingleRangeConfig(storeCount int) testcluster.Config {
	settings := &pb.ClusterSettings{ReplicaCount: uint32(storeCount), StoreRepairDelayMs: 10_000}
	return testcluster.Config{MetaCount: 1, StoreCount: storeCount, Settings: settings}
}

func blockDialsFromMeta(s *scenario.Scenario, store *testcluster.Node) {
	meta := s.ListMetaMembers()[0]
	s.Network.BlockDials(meta.Name, store.Name)
	s.Network.ResetConnections(meta.Name, store.Name)
	s.WaitForProblem("cannot reach it at " + store.Address)
}

func TestRangeIsRepairedAlthoughMetaCannotDialItsLeader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newSingleRangeConfig(3), func(s *scenario.Scenario) {
		leader := s.FindLeader("a")
		lost := scenario.ExcludeNodes(s.ListStores(), leader)[0]
		lostID := s.FindNodeID(lost)
		blockDialsFromMeta(s, leader)
		startOnEmptyDisks(s, lost)
		waitForRepair(s, lostID, sleepOneSecond)
		time.Sleep(5 * time.Second)
		status, err := s.GetStatus(s.Context)
		if s.Require(err); !hasProblem(status, "cannot reach it at "+leader.Address) {
			t.Errorf("problems=%q: expected the failed dials", status.Problems)
		}
	})
}

func TestRangeIsRepairedAlthoughMetaCannotDialTheOnlyTarget(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newSingleRangeConfig(3), func(s *scenario.Scenario) {
		lost := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		lostID := s.FindNodeID(lost)
		target, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		blockDialsFromMeta(s, target)
		lost.Kill()
		waitForRepair(s, lostID, sleepOneSecond)
	})
}

func TestOnlyTargetWithABrokenLinkToTheLeaderReceivesTheReplica(t *testing.T) {
	t.Parallel()
	for name, isDrain := range map[string]bool{"repair": false, "drain": true} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, newSingleRangeConfig(3), func(s *scenario.Scenario) {
				leader := s.FindLeader("a")
				source := scenario.ExcludeNodes(s.ListStores(), leader)[0]
				sourceID := s.FindNodeID(source)
				addUnreachableStore(s, []*testcluster.Node{leader})
				if isDrain {
					s.Require(s.RemoveNode(s.Context, sourceID))
				} else {
					source.Kill()
				}
				waitForRepair(s, sourceID, sleepOneSecond)
				source.Kill()
				_ = source.TakeExitError() // It may already have exited as removed.
			})
		})
	}
}

// Each range has a voter on one successor and needs two more, while each lost id is a voter of some range.
func TestSuccessorsOfThreeLostDisksDoNotBlockEachOther(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newSingleRangeConfig(5), func(s *scenario.Scenario) {
		s.SplitRanges("b")
		s.SetValues("value", "a", "b")
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: strings.HasPrefix(from, "meta") && frame.Method == transport.MethodChangeReplicas}
		})
		stores := s.ListStores()
		lostIDs := []kv.NodeID{s.FindNodeID(stores[0]), s.FindNodeID(stores[1]), s.FindNodeID(stores[2])}
		startOnEmptyDisks(s, stores[:2]...)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { // The restart of meta needs both successors as witnesses.
			return len(status.Stores) == 7 && status.Stores[5].IsWitness && status.Stores[6].IsWitness
		})
		s.Require(s.MoveReplica(s.Context, []byte("a"), lostIDs[0], s.FindNodeID(stores[0])))
		s.Require(s.MoveReplica(s.Context, []byte("b"), lostIDs[1], s.FindNodeID(stores[1])))
		s.RestartNodes(s.ListMetaMembers()...) // It ends the actions in flight.
		startOnEmptyDisks(s, stores[2])
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 8 })
		s.Network.SetFilter(nil)
		for _, lostID := range lostIDs {
			waitForRepair(s, lostID, sleepOneSecond)
		}
	})
}

func TestOneOfTwoLostVotersIsRepairedIfThereIsOneTarget(t *testing.T) {
	t.Parallel()
	for _, wipedIndex := range []int{0, 1} {
		t.Run(fmt.Sprint("wiped_index=", wipedIndex), func(t *testing.T) {
			scenario.Run(t, newSingleRangeConfig(5), func(s *scenario.Scenario) {
				wiped, down := s.ListStores()[wipedIndex], s.ListStores()[1-wipedIndex]
				wipedID := s.FindNodeID(wiped)
				down.Kill()
				time.Sleep(15 * time.Second) // The repair delay has passed.
				startOnEmptyDisks(s, wiped)
				waitForRepair(s, wipedID, sleepOneSecond)
				s.Require(down.Start())
			})
		})
	}
}

func TestDrainContinuesAtOnceAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newSingleRangeConfig(3), func(s *scenario.Scenario) {
		drained := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		drainedID := s.FindNodeID(drained)
		target, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		targetID := s.FindNodeID(target)
		var isCopyBlocked atomic.Bool
		isCopyBlocked.Store(true)
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			isRaftCall := frame.Kind == transport.FrameRequest && frame.Method >= transport.FirstRaftMethod
			return simnet.Action{Drop: to == target.Name && isRaftCall && isCopyBlocked.Load()}
		})
		s.Require(s.RemoveNode(s.Context, drainedID))
		s.WaitForStatus(func(*pb.GetStatusResponse) bool { return slices.Contains(s.ListReplicaStores("a"), target) })
		s.RestartNodes(s.ListNodes()...)
		isCopyBlocked.Store(false)
		s.Require(s.WaitUntilHealthy(s.Context))
		s.RequireDuration(10*time.Second, func() { waitForRepair(s, drainedID, sleepOneSecond) })
		if !isVoterOfAnyRange(s, targetID) {
			t.Errorf("node_id=%d is no voter", targetID)
		}
		drained.Kill()
		_ = drained.TakeExitError() // It may already have exited as removed.
	})
}
