package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runWithLargeZone passes the nodes of a zone with one meta member and all stores but two. Those hold replicas of key "a".
func runWithLargeZone(t *testing.T, storeCount int, script func(s *scenario.Scenario, zone []*testcluster.Node)) {
	scenario.Run(t, testcluster.Config{StoreCount: storeCount}, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		s.SetValues("old", "a")
		time.Sleep(10 * time.Second) // Balancing ends.
		zone := append(scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")[:2]...), s.ListMetaMembers()[0])
		script(s, zone)
		s.RestartNodes(zone...)
	})
}

func TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, storeCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint("store_count=", storeCount), func(t *testing.T) {
			runWithLargeZone(t, storeCount, func(s *scenario.Scenario, zone []*testcluster.Node) {
				for _, n := range zone {
					n.CutPower(0)
				}
				s.RequireDuration(3*time.Second, func() { s.SetValues("without the zone", "a") })
				time.Sleep(2 * time.Second)
				member := s.ListMetaMembers()[1]
				s.Require(errors.Join(member.Stop(), member.Start()))
				s.RequireDuration(5*time.Second, func() { s.SetValues("after a restart", "a") })
				s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), zone...)...)
				s.RequireDuration(8*time.Second, func() { s.SetValues("after a crash", "a") })
			})
		})
	}
}

func TestSoleMetaMemberRestartsBesideOneStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		member, stores := s.ListMetaMembers()[0], s.ListStores()
		for _, store := range stores {
			store.Kill()
		}
		s.RestartNodes(member)
		if _, err := s.GetStatus(s.WithTimeout(absenceDuration)); !strings.Contains(fmt.Sprint(err), "start the stores") {
			t.Errorf("error=%v: expected the remedy", err)
		}
		s.Require(stores[0].Start())
		s.RequireDuration(3*time.Second, func() { s.WaitForProblem(unconfirmedStartProblem) })
		requireUnconfirmedStart(s)
		s.Require(stores[1].Start())
		s.RequireDuration(3*time.Second, func() { s.GetTimestamp() })
		s.Require(stores[2].Start())
	})
}

func TestDeclaringAMetaMemberLostNeedsNoLeader(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithLargeZone(t, 4, func(s *scenario.Scenario, zone []*testcluster.Node) {
		members := s.ListMetaMembers()
		lostID, session := s.FindNodeID(members[0]), &admin.Session{Connection: s.Admin}
		s.RequireCode(session.DeclareMemberLost(s.Context, lostID), pb.Code_CODE_INVALID_ARGUMENT)
		for _, n := range zone {
			n.CutPower(0)
		}
		s.RestartNodes(members[1])
		_, err := s.GetStatus(s.WithTimeout(absenceDuration))
		command := fmt.Sprintf("`perkv node declare-lost %d`", lostID)
		for _, err := range []error{err, members[1].CheckHealth(), members[2].CheckHealth()} {
			if !strings.Contains(fmt.Sprint(err), command) {
				t.Errorf("error=%v: expected the command %s", err, command)
			}
		}
		s.Require(session.DeclareMemberLost(s.Context, lostID))
		s.RequireDuration(5*time.Second, func() { s.WaitForProblem(unconfirmedStartProblem) })
		requireUnconfirmedStart(s) // The two absent stores are a quorum of the witnesses.
		s.Require(zone[0].Start())
		s.RequireDuration(5*time.Second, func() { s.SetValues("new", "a") })
		s.WaitForProblem(fmt.Sprint("without the log of the lost member ", lostID))
	})
}

func TestTimestampsContinueWithoutAMemberWhileStoreDisksAreExhausted(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		member := s.ListMetaMembers()[0]
		member.Kill()
		for _, store := range s.ListStores() {
			store.SetDiskExhausted(true)
		}
		time.Sleep(10 * time.Second)
		s.RequireDuration(time.Second, func() { s.GetTimestamp() })
		for _, store := range s.ListStores() {
			store.SetDiskExhausted(false)
		}
		s.RestartNodes(append(s.ListStores(), member)...)
	})
}

// TestRestartedMembersHearFromStoresThatTheyCannotCall drops the members' calls, as a change of the stores' addresses would
// until a leader has registered the new ones.
func TestRestartedMembersHearFromStoresThatTheyCannotCall(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		lost := s.ListMetaMembers()[0]
		lost.CutPower(0)
		dropMethod(s, transport.MethodGetMetaPositions)
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), lost)...)
		s.RequireDuration(15*time.Second, func() {
			s.Require(retry.WaitUntil(s.Context, s.ListMetaMembers()[1].CheckHealth))
			s.Network.SetFilter(nil)
			s.CheckValues()
		})
		s.Require(lost.Start())
	})
}

func createReportHold(s *scenario.Scenario) {
	s.Require(s.Client.CreateHold(s.Context, "report", client.Timestamp(s.GetTimestamp()), time.Hour))
}

func requireNoMetaLeader(s *scenario.Scenario) {
	s.T.Helper()
	if status, err := s.GetStatus(s.WithTimeout(absenceDuration)); err == nil {
		s.T.Fatalf("meta has a leader with holds=%v: expected none without the holder", status.Holds)
	}
}

// requireWaitForHolder checks that meta waits for holder, starts it and stores, and checks the hold of createReportHold.
func requireWaitForHolder(s *scenario.Scenario, holder *testcluster.Node, stores ...*testcluster.Node) {
	s.T.Helper()
	requireNoMetaLeader(s)
	if err := scenario.ExcludeNodes(s.ListMetaMembers(), holder)[0].CheckHealth(); !strings.Contains(fmt.Sprint(err), "declare-lost") {
		s.T.Errorf("error=%v: expected the command that ends the wait", err)
	}
	s.RestartNodes(append(stores, holder)...)
	waitForReportHold(s)
}

func waitForReportHold(s *scenario.Scenario) {
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" })
	})
}

// TestMetaDiskFromJustBeforeAStoreOutageIsDetected takes the image in the moment in which most stores crash.
func TestMetaDiskFromJustBeforeAStoreOutageIsDetected(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		stores := s.ListStores()
		leader, followers := rollBackMetaFollower(s, func() {
			for _, store := range stores[:3] {
				store.Kill()
			}
			createReportHold(s)
		})
		stores[3].Kill()
		stores[4].Kill()
		s.RestartNodes(append(followers, stores[:3]...)...)
		requireWaitForHolder(s, leader, stores[3:]...)
	})
}

func TestOneStoreIsNoQuorumOfWitnesses(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		member, stores := s.ListMetaMembers()[0], s.ListStores()[:2]
		storeIDs := []uint32{s.FindNodeID(stores[0]), s.FindNodeID(stores[1])}
		member.Kill()
		ts := client.Timestamp(s.GetTimestamp())
		stores[0].Kill()
		stores[1].Kill()
		if s.Client.CreateHold(s.WithTimeout(10*time.Second), "report", ts, time.Hour) == nil {
			t.Fatal("meta acknowledged a hold with one of three witnesses: expected a timeout")
		}
		for _, nodeID := range storeIDs {
			s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", nodeID))
			if gauge := s.SumMetric("perkv_meta_is_leader", s.ListMetaMembers()[1:]...); gauge != 0 {
				t.Errorf("perkv_meta_is_leader=%v: expected 0 while no transaction can start", gauge)
			}
			s.Require(declareNodeLost(s, nodeID))
		}
		createReportHold(s)
		s.RestartNodes(stores[0], stores[1], member)
	})
}

func TestReturningStoresReplaceWitnessesOnlyWithTheirQuorum(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		member, stores, ts := s.ListMetaMembers()[0], s.ListStores(), client.Timestamp(s.GetTimestamp())
		for _, nodes := range [][]*testcluster.Node{{member, stores[3], stores[4]}, stores[:3]} {
			for _, n := range nodes {
				n.Kill()
			}
			s.WaitForProblem(nodes[len(nodes)-1].Address)
			time.Sleep(5 * time.Second) // Stores that count as down cease to be witnesses.
		}
		s.RestartNodes(stores[3:]...)
		if s.Client.CreateHold(s.WithTimeout(10*time.Second), "report", ts, time.Hour) == nil {
			t.Fatal("meta acknowledged a hold without a witness that an old disk lists: expected a timeout")
		}
		s.RestartNodes(stores[:2]...)
		createReportHold(s)
		s.RestartNodes(stores[2], member)
	})
}

// TestStoreInTheImageOfAMemberIsNoWitness puts one member and one store on each machine, and rolls one machine back.
func TestStoreInTheImageOfAMemberIsNoWitness(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		stores := s.ListStores()
		leader, followers := rollBackMetaFollower(s, func() {
			stores[2].Kill()
			oldDisk := stores[1].CopyDisk()
			createReportHold(s)
			s.SetValues("new", "a")
			stores[0].Kill()
			stores[1].RestoreDisk(oldDisk)
		})
		s.RestartNodes(append(followers, stores[1:]...)...)
		requireWaitForHolder(s, leader, stores[0])
	})
}

// TestMetaImageFromAMembersAbsenceNeedsMostStores takes the image while one member is absent and the other has crashed
// together with one store. The absent member then returns, and acknowledges a hold with the imaged one.
func TestMetaImageFromAMembersAbsenceNeedsMostStores(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		members, stores := s.ListMetaMembers(), s.ListStores()
		holder, lagging, damaged := members[0], members[1], members[2]
		holder.Kill()
		time.Sleep(3 * time.Second)
		lagging.Kill()
		stores[0].Kill()
		oldDisk := damaged.CopyDisk()
		s.Require(holder.Start())
		s.Require(s.Client.CreateHold(s.Context, "report", client.Timestamp(s.GetTimestamp()), time.Hour))
		for _, n := range s.ListNodes() {
			n.CutPower(0)
		}
		damaged.RestoreDisk(oldDisk)
		s.RestartNodes(lagging, damaged, stores[0])
		if status, err := s.GetStatus(s.WithTimeout(absenceDuration)); err == nil {
			t.Errorf("meta has a leader with holds=%v: expected none without the holder", status.Holds)
		}
		s.RestartNodes(holder, stores[1], stores[2])
	})
}

func TestGracefullyStoppedClusterStartsWithoutOneMember(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		followers := scenario.ExcludeNodes(s.ListMetaMembers(), leader)
		for _, n := range append(slices.Concat(s.ListStores(), followers), leader) {
			s.Require(n.Stop())
			time.Sleep(250 * time.Millisecond)
		}
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), followers[0])...)
		s.RequireDuration(8*time.Second, s.CheckValues)
		s.Require(followers[0].Start())
	})
}

func TestMemberThatOnlyTheLogListsCanBeDeclaredLost(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		members := s.ListMetaMembers()
		members[2].WipeDisk()
		s.Require(members[2].Start())
		s.Require(s.WaitUntilHealthy(s.Context))
		newID := s.FindNodeID(members[2])
		time.Sleep(time.Second) // Every log records the commit of the new membership.
		for _, n := range s.ListNodes() {
			n.CutPower(0)
		}
		s.RestartNodes(members[:2]...)
		requireNoMetaLeader(s)
		cluster := &pb.GetClusterResponse{} // The command resolves its argument in this list.
		peer := s.Admin.Pool.GetPeer(members[0].Address, transport.LaneRequest)
		s.Require(peer.Call(s.Context, transport.MethodGetCluster, &pb.Empty{}, cluster, time.Second))
		if !slices.ContainsFunc(cluster.Members, func(member *pb.NodeAddress) bool { return member.NodeId == newID }) {
			t.Fatalf("members=%v: expected node_id=%d", cluster.Members, newID)
		}
		s.Require((&admin.Session{Connection: s.Admin}).DeclareMemberLost(s.Context, newID))
		s.Require(retry.WaitUntil(s.Context, members[0].CheckHealth))
		s.RestartNodes(append(s.ListStores(), members[2])...)
	})
}

func TestSlowWitnessesStopNoRequest(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodGetMetaPositions {
				return simnet.Action{Delay: 450 * time.Millisecond}
			}
			return simnet.Action{}
		})
		member := s.ListMetaMembers()[0]
		member.Kill()
		time.Sleep(5 * time.Second) // The oracle's last bound expires.
		s.RequireDuration(5*time.Second, func() { s.SetValues("new", "a") })
		s.Require(member.Start())
	})
}

func TestNoMemberResumesBesideAHolderOnAnOldDisk(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		members := s.ListMetaMembers()
		oldDisks := []*vfs.MemFS{members[0].CopyDisk(), members[1].CopyDisk(), members[2].CopyDisk()}
		createReportHold(s)
		time.Sleep(3 * time.Second)
		var newDisks []*vfs.MemFS
		for index, member := range members {
			member.Kill()
			newDisks = append(newDisks, member.CopyDisk())
			member.RestoreDisk(oldDisks[index])
		}
		isolateFromStores := func(member *testcluster.Node) {
			for _, store := range s.ListStores() {
				s.Network.PartitionHosts([]string{member.Name}, []string{store.Name})
			}
		}
		for _, member := range members {
			isolateFromStores(member)
		}
		s.RestartNodes(members...)
		time.Sleep(4 * time.Second)
		s.Network.HealPartitions()
		isolateFromStores(members[0])
		time.Sleep(10 * time.Second)
		if strings.Contains(s.GetLogs(1<<20), "resuming on an old disk") {
			t.Fatal("a member resumed on its old disk: expected it to wait")
		}
		s.Network.HealPartitions()
		for index, member := range members {
			member.RestoreDisk(newDisks[index])
		}
		s.RestartNodes(members...)
	})
}

func TestFenceIsLiftedDespiteSlowWitnesses(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, returned, failed := findReplicaStores(s)
		member := s.ListMetaMembers()[0]
		member.Kill()
		s.Network.IsolateHost(returned.Name)
		time.Sleep(3 * time.Second)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodGetMetaPositions {
				return simnet.Action{Delay: 550 * time.Millisecond}
			}
			return simnet.Action{}
		})
		s.Network.HealPartitions()
		time.Sleep(15 * time.Second)
		failed.Kill()
		s.RequireDuration(10*time.Second, func() { s.SetValues("new", "a") })
		s.Network.SetFilter(nil)
		s.RestartNodes(member, failed)
	})
}
