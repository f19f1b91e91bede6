package recovery

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// exclusionDelay exceeds the time after which meta or a peer has told a store that its replica is excluded.
const exclusionDelay = 10 * time.Second

// runWithSpareStores passes script the voters of the only range, which has the keys "a" and "z" and is led by the last voter, and the
// other stores. Meta moves no replica until the script replaces the network's filter.
func runWithSpareStores(t *testing.T, storeCount int, script func(s *scenario.Scenario, voters, spares []*testcluster.Node)) {
	runClusterWithSpareStores(t, testcluster.Config{StoreCount: storeCount}, script)
}

func runClusterWithSpareStores(t *testing.T, config testcluster.Config, script func(s *scenario.Scenario, voters, spares []*testcluster.Node)) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		dropRaftMessages(s, func(_, _ string) bool { return false })
		time.Sleep(replicationDelay)
		voters := s.ListReplicaStores("a")
		moveLeaders(s, voters[2], "a")
		script(s, voters, scenario.ExcludeNodes(s.ListStores(), voters...))
	})
}

func moveReplica(s *scenario.Scenario, key string, from, to *testcluster.Node) {
	s.Require(retry.WaitUntil(s.Context, func() error { return s.MoveReplica(s.Context, []byte(key), s.FindNodeID(from), s.FindNodeID(to)) }))
}

// interruptPlan ends ApplyPlan at the step whose description starts with step.
func interruptPlan(s *scenario.Scenario, ranges *recovery.Ranges, plan *recovery.Plan, step string) {
	s.T.Helper()
	ctx, cancel := context.WithCancel(s.Context)
	defer cancel()
	_, err := ranges.ApplyPlan(ctx, plan, func(description string) {
		if strings.HasPrefix(description, step) {
			cancel()
		}
	})
	requireErrorText(s, err, "canceled")
}

func waitForReplicaCount(s *scenario.Scenario, store *testcluster.Node, expected uint32) {
	nodeID := s.FindNodeID(store)
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		for _, node := range status.Stores {
			if node.NodeId == nodeID {
				return node.IsLive && node.Statistics.GetReplicaCount() == expected
			}
		}
		return false
	})
}

func TestReturningStoreKeepsTheLastCopyOfARange(t *testing.T) {
	runWithSpareStores(t, 7, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		voters[0].CutPower(0)
		moveReplica(s, "a", voters[0], spares[0])
		lostIDs := destroyDisks(s, voters[1], voters[2], spares[0])
		startNodes(s, voters[0])
		time.Sleep(exclusionDelay)
		requireSpans(s, s.RecoverRanges(lostIDs...), "-")
		s.Network.SetFilter(nil)
		startNodes(s, voters[1], voters[2], spares[0])
	})
}

// The fence lets the returning store register, and meta then tells it of its exclusion.
func TestInterruptedRecoveryKeepsItsSource(t *testing.T) {
	runWithSpareStores(t, 4, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		voters[0].CutPower(0)
		moveReplica(s, "a", voters[0], spares[0])
		ranges, lostIDs := s.OpenRangeRecovery(), destroyDisks(s, voters[1], voters[2], spares[0])
		startNodes(s, voters[0])
		plan, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		interruptPlan(s, ranges, plan, "Rebuilding")
		time.Sleep(exclusionDelay)
		_, err = ranges.ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		s.Network.SetFilter(nil)
		startNodes(s, voters[1], voters[2], spares[0])
	})
}

// The returning store has missed a split. The left half is live, reports the exclusion, and offers the store a later replica.
func TestExcludedReplicaOfALiveRangeSuppliesTheOtherHalf(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		voters[0].CutPower(0)
		s.Require(s.SplitRange(s.Context, []byte("m")))
		moveReplica(s, "a", voters[0], spares[0])
		moveReplica(s, "a", voters[1], spares[1])
		s.SetValues("on the new stores", "a")
		ranges, lostIDs := s.OpenRangeRecovery(), destroyDisks(s, voters[1], voters[2])
		startNodes(s, voters[0])
		_ = s.MoveReplica(s.WithTimeout(exclusionDelay), []byte("a"), lostIDs[1], s.FindNodeID(voters[0]))
		time.Sleep(exclusionDelay)
		plan, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		report, err := ranges.ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		requireSpans(s, report, "m-")
		s.CheckValues()

		s.Network.SetFilter(nil)
		waitForReplicaCount(s, voters[0], 2)
		_, err = ranges.ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		if replicaCount := s.SumMetric("perkv_raft_replicas", voters[0]); replicaCount != 2 {
			s.T.Fatalf("replica_count=%v: expected the repetition to keep the later replica of the left half", replicaCount)
		}
		startNodes(s, voters[1], voters[2])
	})
}

// The range loses its voters after the follower has applied its own removal, and before a leader has answered it.
func TestFollowerKeepsItsDataUntilAQuorumIsConfirmed(t *testing.T) {
	runWithSpareStores(t, 7, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == voters[0].Name && (frame.Method == transport.MethodResolveLocks || frame.Method == transport.MethodForward)}
		})
		moveReplica(s, "a", voters[0], spares[0])
		time.Sleep(replicationDelay)
		lost := s.ListReplicaStores("a")
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		s.RestartNodes(voters[0])
		time.Sleep(exclusionDelay)
		requireSpans(s, s.RecoverRanges(lostIDs...), "-")
		startNodes(s, lost...)
	})
}

// The right half has no quorum until the returning store, its voter, has replaced the excluded replica of the left half.
func TestSnapshotReplacesAnExcludedReplicaWithoutAQuorum(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		voters[0].CutPower(0)
		s.Require(s.SplitRange(s.Context, []byte("m")))
		moveReplica(s, "a", voters[0], spares[0])
		s.SetValues("after the split", "a", "z")
		time.Sleep(replicationDelay)
		s.Require(voters[1].Stop())
		startNodes(s, voters[0])
		s.SetValues("with the returning store", "z")
		s.Network.SetFilter(nil)
		startNodes(s, voters[1])
	})
}

func TestExcludedReplicaIsDeletedOnceItsRangeHasAQuorum(t *testing.T) {
	runWithSpareStores(t, 7, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		voters[0].CutPower(0)
		moveReplica(s, "a", voters[0], spares[0])
		s.Require(voters[1].Stop())
		s.Require(voters[2].Stop())
		startNodes(s, voters[0])
		time.Sleep(exclusionDelay)
		waitForReplicaCount(s, voters[0], 1)
		startNodes(s, voters[1], voters[2])
		waitForReplicaCount(s, voters[0], 0)
		s.Network.SetFilter(nil)
	})
}
