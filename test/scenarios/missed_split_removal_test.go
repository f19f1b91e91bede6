package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Two of five voters miss a split and are removed from the left range, so they never apply the split. The other three crash, and one of
// those is declared lost. The right range still has four running, connected voters.
func TestRightRangeElectsALeaderWithVotersRemovedFromTheLeftRange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{StoreCount: 7, Settings: &pb.ClusterSettings{ReplicaCount: 5, StoreRepairDelayMs: 3_600_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		lost := loseVoterAfterMissedSplit(s)
		s.Require(s.WriteValues(s.WithTimeout(20*time.Second), "served", "t"))
		s.RestartNodes(lost)
	})
}

func loseVoterAfterMissedSplit(s *scenario.Scenario) (lost *testcluster.Node) {
	s.SetValues("before", "a", "t")
	voters := s.ListReplicaStores("a")
	lagging, spares := scenario.ExcludeNodes(voters, s.FindLeader("a"))[:2], scenario.ExcludeNodes(s.ListStores(), voters...)
	holders := scenario.ExcludeNodes(voters, lagging...)
	lostID := s.FindNodeID(holders[0])
	for _, spare := range spares { // Otherwise meta starts moves of its own after the split.
		s.Require(maintainNode(s, spare, time.Hour))
	}
	s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: (to == lagging[0].Name || to == lagging[1].Name) && frame.Method == methodRaftMessages}
	})
	s.Require(s.SplitRange(s.Context, []byte("m")))
	for index, source := range lagging {
		s.Require(s.MoveReplica(s.Context, []byte("a"), s.FindNodeID(source), s.FindNodeID(spares[index])))
	}
	s.SetValues("after", "a", "t")
	time.Sleep(10 * time.Second) // Lets the left range finish both removals.
	cutPowerOfNodes(holders...)
	s.Network.SetFilter(nil)
	s.RestartNodes(holders[1:]...)
	time.Sleep(5 * time.Second) // Meta must regard holders[0] as down.
	s.Require(declareNodeLost(s, lostID))
	return holders[0]
}
