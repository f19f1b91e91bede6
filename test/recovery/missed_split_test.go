package recovery

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// missSplit stops voters[0], splits the range, and moves the left half from voters[1:] to spares, as far as there are any. Those began
// with a snapshot, so they cannot send the split.
func missSplit(s *scenario.Scenario, voters, spares []*testcluster.Node) {
	s.Require(voters[0].Stop())
	s.Require(s.SplitRange(s.Context, []byte("m")))
	for index, spare := range spares {
		moveReplica(s, "a", voters[1+index], spare)
	}
	s.SetValues("after the split", "a")
	time.Sleep(replicationDelay)
}

// The returning store is a voter of both halves, and has the last copy of the right one. With one move, the left half needs it for a quorum.
func TestSnapshotOfOneHalfKeepsTheLastCopyOfTheOther(t *testing.T) {
	for name, test := range map[string]struct {
		moveCount     int
		restartsStore bool
	}{
		"one move": {moveCount: 1}, "two moves": {moveCount: 2}, "restarts during the recovery": {moveCount: 1, restartsStore: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
				missSplit(s, voters, spares[:test.moveCount])
				ranges, lostIDs := s.OpenRangeRecovery(), destroyDisks(s, voters[1:]...)
				startNodes(s, voters[0])
				time.Sleep(exclusionDelay)
				plan, err := ranges.CreatePlan(s.Context, lostIDs)
				if s.Require(err); len(plan.Ranges) != 1 || plan.Ranges[0].IsEmpty {
					s.T.Fatalf("ranges=%+v: expected the right half from the returning store", plan.Ranges)
				}
				if test.restartsStore {
					for _, step := range []string{"Rebuilding", "Waiting"} {
						interruptPlan(s, ranges, plan, step)
						s.RestartNodes(voters[0])
					}
				}
				for range 2 { // The repetition must keep the replica that the snapshot has installed.
					report, err := ranges.ApplyPlan(s.Context, plan, s.LogStep)
					s.Require(err)
					requireSpans(s, report, "m-")
					s.CheckValues()
					s.SetValues("after the recovery", "b", "y")
					waitForReplicaCount(s, voters[0], 2)
				}
				s.Network.SetFilter(nil)
				startNodes(s, voters[1:]...)
				requireWorkingCluster(s)
			})
		})
	}
}

// Neither half has a quorum without the returning store, whose old replica blocks the snapshot of the right one.
func TestBothHalvesRegainAQuorumWithAStoreThatMissedTheirSplit(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		missSplit(s, voters, spares[:1])
		moveReplica(s, "z", voters[1], spares[1])
		s.SetValues("on the new store", "z")
		s.Require(voters[2].Stop())
		startNodes(s, voters[0])
		s.SetValues("with the returning store", "a", "z")
		s.Network.SetFilter(nil)
		startNodes(s, voters[2])
	})
}

// The stores were only down, so the snapshot follows once the right half has a quorum again.
func TestRejectedSnapshotIsInstalledOnceTheOtherHalfHasAQuorum(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		missSplit(s, voters, spares)
		s.Require(voters[1].Stop())
		s.Require(voters[2].Stop())
		startNodes(s, voters[0])
		time.Sleep(exclusionDelay)
		startNodes(s, voters[1])
		s.Require(spares[0].Stop())
		s.SetValues("with the returning store", "a", "z")
		s.Network.SetFilter(nil)
		startNodes(s, voters[2], spares[0])
	})
}

// Each half needs another one of the two returning stores for its quorum, so neither store can wait for the quorum of the other half.
func TestHalvesOfFiveRegainAQuorumWithDifferentStoresThatMissedTheirSplit(t *testing.T) {
	config := testcluster.Config{StoreCount: 7, Settings: &pb.ClusterSettings{ReplicaCount: 5}}
	runClusterWithSpareStores(t, config, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		s.Require(voters[0].Stop())
		s.Require(voters[1].Stop())
		s.Require(s.SplitRange(s.Context, []byte("m")))
		for key, excluded := range map[string]*testcluster.Node{"a": voters[1], "z": voters[0]} {
			moveReplica(s, key, excluded, spares[0])
			moveReplica(s, key, voters[2], spares[1])
		}
		s.SetValues("after the split", "a", "z")
		time.Sleep(replicationDelay)
		s.Require(voters[3].Stop())
		s.Require(voters[4].Stop())
		startNodes(s, voters[0], voters[1])
		s.RequireDuration(30*time.Second, func() { s.SetValues("with the returning stores", "a", "z") })
		s.Network.SetFilter(nil)
		startNodes(s, voters[3], voters[4])
	})
}
