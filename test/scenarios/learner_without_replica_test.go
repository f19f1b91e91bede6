package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A range of four voters splits, and its right half gets a new learner. Every store loses power before that learner has its snapshot.
func TestThreeOfFourVotersServeBesideALearnerWithoutAReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{StoreCount: 6, Settings: &pb.ClusterSettings{ReplicaCount: 4, StoreRepairDelayMs: 3_600_000}}
	for range 8 { // About one run in four has the required timing.
		scenario.Run(t, config, func(s *scenario.Scenario) { s.Require(loseLeaderDuringFifthCopy(s)) })
	}
}

func loseLeaderDuringFifthCopy(s *scenario.Scenario) (violation error) {
	s.SetValues("value", "a", "z")
	time.Sleep(2 * time.Second)
	session := &admin.Session{Connection: s.Admin}
	s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action { // The promotion waits for its barrier.
		return simnet.Action{Drop: frame.Method == transport.MethodUpdateFences}
	})
	_, err := session.ChangeSetting(s.Context, &pb.ClusterSettings{ReplicaCount: 5})
	s.Require(err)
	time.Sleep(1500 * time.Millisecond)
	s.Require(session.SplitRange(s.Context, []byte("m")))
	s.SetValues("value", "a", "m", "z")
	lost := s.FindLeader("a")
	lostID := s.FindNodeID(lost)
	cutPowerOfNodes(s.ListStores()...)
	s.Network.SetFilter(nil)
	s.RestartNodes(scenario.ExcludeNodes(s.ListStores(), lost)...)
	time.Sleep(5 * time.Second)
	s.Require(session.DeclareNodeLost(s.WithTimeout(5*time.Second), lostID))
	violation = s.WriteValues(s.WithTimeout(10*time.Second), "value", "z")
	if s.RestartNodes(lost); violation != nil { // Only a restart of every store ends the wait.
		time.Sleep(10 * time.Second)
		s.RestartNodes(s.ListStores()...)
	}
	return violation
}
