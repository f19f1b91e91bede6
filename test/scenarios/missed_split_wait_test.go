package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// One voter misses a split, and another leaves the right range. All stores then crash, and all but the latter restart.
func TestRunningVotersElectALeaderAlthoughOneHasMissedTheSplit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint("replica_count=", replicaCount), func(t *testing.T) {
			settings := &pb.ClusterSettings{ReplicaCount: uint32(replicaCount), StoreRepairDelayMs: 3_600_000}
			scenario.Run(t, testcluster.Config{StoreCount: replicaCount + 1, Settings: settings}, func(s *scenario.Scenario) {
				s.Require(restartAfterAMissedSplit(s))
			})
		})
	}
}

func restartAfterAMissedSplit(s *scenario.Scenario) (violation error) {
	s.SetValues("before", "a", "t")
	followers := scenario.ExcludeNodes(s.ListReplicaStores("a"), s.FindLeader("a"))
	lagging, absent := followers[0], followers[1]
	s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: to == lagging.Name && frame.Method == methodRaftMessages}
	})
	s.Require(s.SplitRange(s.Context, []byte("m")))
	time.Sleep(5 * time.Second) // Meta may move a replica to the empty store.
	if voters := s.ListReplicaStores("t"); slices.Contains(voters, absent) {
		target := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
		s.Require(s.MoveReplica(s.Context, []byte("t"), s.FindNodeID(absent), s.FindNodeID(target)))
	}
	s.SetValues("before", "t")
	time.Sleep(time.Second)
	cutPowerOfNodes(s.ListStores()...)
	s.Network.SetFilter(nil)
	s.RestartNodes(scenario.ExcludeNodes(s.ListStores(), absent)...)
	violation = s.WriteValues(s.WithTimeout(15*time.Second), "before", "t")
	s.Require(absent.Start())
	return violation
}
