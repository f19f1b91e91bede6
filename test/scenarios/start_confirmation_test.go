package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const unconfirmedStartProblem = "too few stores have confirmed"

// requireUnconfirmedStart checks that meta has a leader, which issues no timestamp, hold or range id.
func requireUnconfirmedStart(s *scenario.Scenario) {
	s.T.Helper()
	if snapshot, err := s.Client.OpenSnapshot(s.WithTimeout(5 * time.Second)); err == nil {
		s.T.Fatalf("opened a snapshot at timestamp=%d: expected none before the stores have confirmed the start", snapshot.GetTimestamp())
	}
	if s.Admin.Meta.Call(s.WithTimeout(time.Second), transport.MethodAllocateRangeIDs,
		&pb.AllocateRangeIdsRequest{Count: 1}, &pb.AllocateRangeIdsResponse{}) == nil {
		s.T.Error("meta allocated a range id: expected none before the stores have confirmed the start")
	}
	hold := &pb.Hold{Name: "unconfirmed", Timestamp: kv.NewTimestamp(time.Now()), TtlMs: 1000}
	if s.Admin.Meta.Call(s.WithTimeout(time.Second), transport.MethodSetHold, hold, &pb.Empty{}) == nil {
		s.T.Error("meta acknowledged a hold: expected none before the stores have confirmed the start")
	}
	s.WaitForProblem(unconfirmedStartProblem)
}

func TestOldDisksOfAllMembersIssueNoTimestampBesideEmptyStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		restoreNewestDisks := rollBackAllMembers(s, s.ListMetaMembers()...)
		restoreStoreDisks := runMembersBesideEmptyStores(s)
		_, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		requireUnconfirmedStart(s)
		status, err := s.GetStatus(s.Context)
		s.Require(err)
		if nodeCount := len(status.Stores) + len(status.MetaMembers); nodeCount != 6 {
			t.Errorf("node_count=%d: expected no new node id", nodeCount)
		}
		restoreStoreDisks()
		restoreNewestDisks()
		s.RestartNodes(s.ListNodes()...)
		waitForReportHold(s)
	})
}

// runMembersBesideLaggingStores rolls back all members to images from the absence of laggingCount stores, and restarts them beside
// only those. The result restores the members' newest disks, and restarts them and the other stores.
func runMembersBesideLaggingStores(s *scenario.Scenario, laggingCount int, writeLostState func()) (recoverCluster func()) {
	members, lagging, others := s.ListMetaMembers(), s.ListStores()[:laggingCount], s.ListStores()[laggingCount:]
	time.Sleep(time.Second) // Meta records the stores' positions.
	for _, store := range lagging {
		store.Kill()
	}
	restoreImages := copyDisks(members...)
	writeLostState()
	time.Sleep(2 * time.Second) // The stores save the members' positions.
	for _, n := range s.ListNodes() {
		n.Kill()
	}
	restoreNewestDisks := copyDisks(members...)
	restoreImages()
	s.RestartNodes(append(members, lagging...)...)
	time.Sleep(20 * time.Second)
	return func() {
		restoreNewestDisks()
		s.RestartNodes(append(s.ListMetaMembers(), others...)...)
	}
}

// The lagging store keeps running, so the old disks must have given it neither a log position nor a safe point beyond the hold.
func TestOldDisksOfAllMembersIssueNoTimestampBesideALaggingStore(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 5000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		holdTS := s.GetTimestamp()
		s.Require(s.Client.CreateHold(s.Context, "report", client.Timestamp(holdTS), 15*time.Second))
		time.Sleep(8 * time.Second) // Only the hold keeps the safe point at holdTS.
		recoverCluster := runMembersBesideLaggingStores(s, 1, func() {
			s.Require(s.Client.CreateHold(s.Context, "report", client.Timestamp(holdTS), time.Hour))
		})
		requireUnconfirmedStart(s)
		recoverCluster()
		waitForReportHold(s)
		s.Require(s.WaitUntilHealthy(s.Context))
		s.Require(s.TransferLeader(s.Context, []byte("a"), s.FindNodeID(s.ListStores()[0])))
		s.RequireValueAt("a", holdTS, "value")
	})
}

func TestOldDisksOfAllMembersIssueNoTimestampBesideAQuorumOfLaggingStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, laggingCount := range []int{2, 3} {
		t.Run(fmt.Sprint("lagging_count=", laggingCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
				recoverCluster := runMembersBesideLaggingStores(s, laggingCount, func() { createReportHold(s) })
				requireUnconfirmedStart(s)
				recoverCluster()
				waitForReportHold(s)
			})
		})
	}
}

func TestRestartedMetaServesOnceItsLostStoresAreDeclared(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second) // Meta records the stores' positions.
		var storeIDs []kv.NodeID
		for _, store := range s.ListStores() {
			storeIDs = append(storeIDs, s.FindNodeID(store))
		}
		restoreStoreDisks := runMembersBesideEmptyStores(s)
		for _, nodeID := range storeIDs {
			requireUnconfirmedStart(s)
			s.Require((&admin.Session{Connection: s.Admin}).DeclareNodeLost(s.Context, nodeID))
		}
		s.RequireDuration(2*time.Second, func() { s.GetTimestamp() })
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 6 })
		restoreStoreDisks()
		s.RestartNodes(s.ListStores()...)
		// The new stores may have become the only witnesses, and have now lost their disks. The status then names the command.
		defer testcluster.StartDeclaringLostStores(s.Admin.Meta)()
		s.Require(s.WaitUntilHealthy(s.Context))
	})
}

// TestRestartedMetaServesExactlyBesideAReadQuorum stops the whole cluster, and starts the members and then one store after another.
func TestRestartedMetaServesExactlyBesideAReadQuorum(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, test := range []struct{ memberCount, storeCount, replicaCount, zoneCount, requiredCount int }{
		{1, 1, 1, 0, 1}, {3, 2, 1, 0, 2}, {3, 3, 3, 3, 2}, {3, 5, 3, 0, 4}, {5, 5, 5, 0, 3}, {6, 6, 3, 3, 4}, {1, 8, 3, 3, 5}, {3, 9, 3, 0, 6},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			config := newCommitteeConfig(test.memberCount, test.storeCount, test.zoneCount)
			config.Settings = &pb.ClusterSettings{ReplicaCount: uint32(test.replicaCount)}
			scenario.Run(t, config, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				time.Sleep(2 * time.Second) // The committee includes every store.
				stores := s.ListStores()
				for _, n := range append(s.ListMetaMembers(), stores...) {
					n.CutPower(0)
				}
				s.RestartNodes(append(s.ListMetaMembers(), stores[:test.requiredCount-1]...)...)
				if test.requiredCount > 1 { // A sole member elects itself only after the answer of a store.
					requireUnconfirmedStart(s)
				}
				s.Require(stores[test.requiredCount-1].Start())
				s.RequireDuration(3*time.Second, func() { s.GetTimestamp() })
				s.RestartNodes(stores[test.requiredCount:]...)
			})
		})
	}
}

// The read quorum is four of the five stores, and includes only two replicas of the range.
func TestRestartedMetaCommitsBesideAReadQuorumAndTheQuorumOfOneRange(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		absent := s.ListReplicaStores("a")[2]
		for _, store := range s.ListStores() {
			s.Require(store.Stop())
		}
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), absent)...)
		s.RequireDuration(5*time.Second, func() { s.SetValues("new", "a") })
		s.Require(absent.Start())
	})
}

func TestOpenSnapshotOutlivesAWaitOfMetaForTheStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, disturbMembers := range map[string]func(*scenario.Scenario){
		"unconfirmed start": func(s *scenario.Scenario) { s.RestartNodes(s.ListMetaMembers()...) },
		"missing witnesses": func(s *scenario.Scenario) { s.ListMetaMembers()[0].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 4000}}, func(s *scenario.Scenario) {
				s.SetValues("value", "a")
				snapshot, err := s.Client.OpenSnapshot(s.Context)
				s.Require(err)
				defer snapshot.Close()
				time.Sleep(6 * time.Second) // Only the client's hold keeps the snapshot.
				for _, store := range s.ListStores()[1:] {
					store.Kill()
				}
				disturbMembers(s)
				time.Sleep(15 * time.Second) // It exceeds the TTL of the hold.
				for _, n := range s.ListNodes() {
					if !n.IsRunning() {
						s.Require(n.Start())
					}
				}
				s.Require(s.WaitUntilHealthy(s.Context))
				time.Sleep(3 * time.Second) // A GC round passes.
				_, _, err = snapshot.GetValue(s.Context, []byte("a"))
				s.Require(err)
			})
		})
	}
}
