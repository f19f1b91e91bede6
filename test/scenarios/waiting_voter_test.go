package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Two of the five voters of the key "t" crash together with a sixth store, and one of the voters stays down. A move onto the sixth would
// make the three a majority, which suspends the restarted voter as soon as it queries the new one.
func TestMoveOntoAWaitingStoreSuspendsNoRestartedVoter(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isLeaderMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader_moved=", isLeaderMoved), func(t *testing.T) {
			config := testcluster.Config{StoreCount: 6, Settings: &pb.ClusterSettings{ReplicaCount: 5, StoreRepairDelayMs: 3_600_000}}
			scenario.Run(t, config, func(s *scenario.Scenario) { moveOntoWaitingStore(s, isLeaderMoved) })
		})
	}
}

func moveOntoWaitingStore(s *scenario.Scenario, isLeaderMoved bool) {
	s.Require(s.SplitRange(s.Context, []byte("m")))
	var target *testcluster.Node
	for ; target == nil; time.Sleep(3 * time.Second) { // Meta moves a replica to the empty store.
		s.Require(s.Context.Err())
		if others := scenario.ExcludeNodes(s.ListReplicaStores("a"), s.ListReplicaStores("t")...); len(others) > 0 {
			target = others[0]
		}
	}
	source := scenario.ExcludeNodes(s.ListReplicaStores("t"), s.ListReplicaStores("a")...)[0]
	followers := scenario.ExcludeNodes(s.ListReplicaStores("t"), source, s.FindLeader("t"))
	absent, restarted, sourceID, targetID := followers[0], followers[1], s.FindNodeID(source), s.FindNodeID(target)
	s.SetValues("before", "a", "t")
	time.Sleep(time.Second)
	cutPowerOfNodes(absent, restarted, target)
	s.RestartNodes(restarted, target)
	time.Sleep(5 * time.Second)
	s.SetValues("restarted", "t")
	if isLeaderMoved {
		s.Require(s.TransferLeader(s.Context, []byte("t"), sourceID))
	}
	_ = s.MoveReplica(s.WithTimeout(5*time.Second), []byte("t"), sourceID, targetID) // It may be rejected.
	time.Sleep(3 * time.Second)
	_ = s.MoveReplica(s.WithTimeout(5*time.Second), []byte("t"), s.FindNodeID(restarted), sourceID) // A change makes it query the voters.
	time.Sleep(3 * time.Second)
	s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "during", "t"))
	s.Require(absent.Start())
	s.Require(s.MoveReplica(s.Context, []byte("t"), sourceID, targetID))
}
