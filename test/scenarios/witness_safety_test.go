package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// requireNoOlderTimestamp requires that meta issues either no timestamp, or one above lastTS.
func requireNoOlderTimestamp(s *scenario.Scenario, lastTS kv.Timestamp) {
	s.T.Helper()
	if ts, err := s.Admin.Meta.GetTimestamp(s.WithTimeout(6 * time.Second)); err == nil && ts <= lastTS {
		s.T.Fatalf("timestamp=%d: expected none, or one above %d", ts, lastTS)
	}
}

// restartOnOldDisks restarts members, which are stopped, with their clocks behind. The result restarts them on their newest disks.
func restartOnOldDisks(s *scenario.Scenario, restoreImages func(), members ...*testcluster.Node) (recoverMembers func()) {
	restoreNewestDisks := copyDisks(members...)
	restoreImages()
	for _, member := range members {
		member.SetClockOffset(-10 * time.Minute)
	}
	s.RestartNodes(members...)
	return func() {
		restoreNewestDisks()
		for _, member := range members {
			member.SetClockOffset(0)
		}
		s.RestartNodes(members...)
	}
}

// TestOldMetaDisksHideNoCommitOfIntactStores varies the time of the images against the stores' periodic saves.
func TestOldMetaDisksHideNoCommitOfIntactStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for index, memberCount := range []int{1, 3, 5, 6, 1, 3, 1, 3, 1, 3} {
		phase := time.Duration(index) * 100 * time.Millisecond
		t.Run(fmt.Sprintf("member_count=%d/phase=%s", memberCount, phase), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{MetaCount: memberCount, IsUnfinalized: index >= 6}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				time.Sleep(2*time.Second + phase)
				restoreImages := copyDisks(s.ListMetaMembers()...)
				time.Sleep(700 * time.Millisecond)
				s.SetValues("new", "a")
				lastTS := s.GetTimestamp()
				cutPowerOfNodes(s.ListNodes()...)
				s.RestartNodes(s.ListStores()...)
				recoverMembers := restartOnOldDisks(s, restoreImages, s.ListMetaMembers()...)
				requireNoOlderTimestamp(s, lastTS)
				recoverMembers()
			})
		})
	}
}

// TestOldMetaDisksLoseNoChangeAcknowledgedJustBeforeAPowerLoss leaves the stores no time for a heartbeat or a periodic save.
func TestOldMetaDisksLoseNoChangeAcknowledgedJustBeforeAPowerLoss(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, changeState := range map[string]func(*scenario.Scenario) error{
		"hold": func(s *scenario.Scenario) error { createReportHold(s); return nil },
		"range id": func(s *scenario.Scenario) error {
			return s.Admin.Meta.Call(s.Context, transport.MethodAllocateRangeIDs, &pb.AllocateRangeIdsRequest{Count: 1}, &pb.AllocateRangeIdsResponse{})
		},
		"setting": func(s *scenario.Scenario) error {
			_, err := (&admin.Session{Connection: s.Admin}).ChangeSetting(s.Context, &pb.ClusterSettings{GcRetentionMs: 3_600_000})
			return err
		},
		"removal": func(s *scenario.Scenario) error { return s.RemoveNode(s.Context, s.FindNodeID(s.ListMetaMembers()[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
				s := &scenario.Scenario{Cluster: cluster, T: t, Context: t.Context(), Client: cluster.MustNewClient(t)}
				time.Sleep(2 * time.Second)
				restoreImages := copyDisks(s.ListMetaMembers()...)
				s.Require(changeState(s))
				cutPowerOfNodes(s.ListNodes()...)
				restoreImages()
				s.RestartNodes(s.ListNodes()...)
				if ts, err := s.Admin.Meta.GetTimestamp(s.WithTimeout(6 * time.Second)); err == nil {
					t.Errorf("timestamp=%d: expected none from disks that lack an acknowledged change", ts)
				}
			})
		})
	}
}

// TestIntactLeaderIssuesNoTimestampBesideOldVoters cuts the old voters off from the stores, so that only the leader is compared.
func TestIntactLeaderIssuesNoTimestampBesideOldVoters(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		time.Sleep(2 * time.Second)
		intact, rolledBack := findMetaRoles(s)
		s.Network.IsolateHost(intact.Name)
		time.Sleep(10 * time.Millisecond)
		restoreImages := copyDisks(rolledBack...)
		time.Sleep(500 * time.Millisecond) // The intact member's log gets longer than the images, so it wins the election.
		intact.Kill()
		s.Network.HealPartitions()
		restoreIntactDisk := copyDisks(intact)
		time.Sleep(3 * time.Second)
		lastTS := s.GetTimestamp()
		cutPowerOfNodes(rolledBack...)
		// The intact member hears the stores only after its election. It would otherwise pass their records on to its peers.
		partitionFromStores(s)
		recoverMembers := restartOnOldDisks(s, restoreImages, rolledBack...)
		intact.SetClockOffset(-10 * time.Minute)
		s.Require(intact.Start())
		if leader, _ := findMetaRoles(s); leader != intact {
			t.Fatalf("leader=%s: expected %s", leader.Name, intact.Name)
		}
		oldNames, storeNames := listHostNames(rolledBack), listHostNames(s.ListStores())
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			isProbe := frame.Method == transport.FirstMetaPeerMethod && slices.Contains(oldNames, from) && !frame.IsReply()
			return simnet.Action{Drop: isProbe || slices.Contains(storeNames, from) && slices.Contains(oldNames, to)}
		})
		s.Network.HealPartitions()
		requireNoOlderTimestamp(s, lastTS)
		s.Network.SetFilter(nil)
		restoreIntactDisk()
		recoverMembers()
		s.Require(intact.Start())
	})
}

// TestOldMetaDisksAreExposedByAFormerCommittee replaces every witness of the images in several changes. The stores that the
// images do not list as witnesses stay down.
func TestOldMetaDisksAreExposedByAFormerCommittee(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 18}, func(s *scenario.Scenario) {
		former := findWitnesses(s)
		cutPowerOfNodes(former[:4]...) // These keep the positions of the images.
		restoreImages := copyDisks(s.ListMetaMembers()...)
		for _, store := range former[4:] {
			time.Sleep(2 * time.Second)
			store.CutPower(0)
		}
		if witnesses := findWitnesses(s); len(scenario.ExcludeNodes(witnesses, former...)) != 9 {
			t.Fatalf("witnesses=%v: expected 9 that are not among %v", listHostNames(witnesses), listHostNames(former))
		}
		lastTS := s.GetTimestamp()
		cutPowerOfNodes(s.ListNodes()...)
		s.RestartNodes(former[:4]...)
		recoverMembers := restartOnOldDisks(s, restoreImages, s.ListMetaMembers()...)
		requireUnconfirmedStart(s)
		s.Require(former[4].Start())
		time.Sleep(2 * time.Second)
		requireNoMetaLeader(s)
		recoverMembers()
		s.RestartNodes(s.ListStores()...)
		if ts := s.GetTimestamp(); ts <= lastTS {
			t.Errorf("timestamp=%d: expected more than %d", ts, lastTS)
		}
	})
}

// TestOldMetaDisksWaitForRemovedWitnesses starts the members beside the one store that saved nothing after the images.
func TestOldMetaDisksWaitForRemovedWitnesses(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		former := findWitnesses(s)
		former[0].Kill()
		restoreImages := copyDisks(s.ListMetaMembers()...)
		for range 3 {
			_, err := s.AddNode(testcluster.RoleStore)
			s.Require(err)
		}
		time.Sleep(2 * time.Second)
		for index, store := range former {
			s.Require(s.RemoveNode(s.Context, s.FindNodeID(store)))
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 5-index })
			store.Kill()
			_ = store.TakeExitError() // A removed store exits.
		}
		cutPowerOfNodes(s.ListNodes()...)
		s.Require(former[0].Start())
		recoverMembers := restartOnOldDisks(s, restoreImages, s.ListMetaMembers()...)
		requireUnconfirmedStart(s)
		former[0].Kill()
		recoverMembers()
		s.RestartNodes(scenario.ExcludeNodes(s.ListStores(), former...)...)
	})
}

// TestZoneOnOldDisksDoesNotReplaceAnAbsentMember rolls back one zone while a second is down, and starts it beside the third, which
// was down when the two acknowledged a hold. Six of the nine witnesses answer, and none has a later position.
func TestZoneOnOldDisksDoesNotReplaceAnAbsentMember(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 9, 3), func(s *scenario.Scenario) {
		findWitnesses(s)
		leader, followers := findMetaRoles(s)
		listZone := func(member *testcluster.Node) []*testcluster.Node {
			return listNodesInZone(s.ListNodes(), getNodeNumber(member)%3)
		}
		cutPowerOfNodes(listZone(followers[0])...)
		restoreImages := copyDisks(listZone(followers[1])...)
		createReportHold(s)
		cutPowerOfNodes(s.ListNodes()...)
		restoreImages()
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), listZone(leader)...)...)
		requireWaitForHolder(s, leader, listNodesInZone(s.ListStores(), getNodeNumber(leader)%3)...)
	})
}

func TestMissingWitnessesFailATimestampWithTheRemedy(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		stores := findWitnesses(s)[1:]
		command := fmt.Sprintf("`perkv node declare-lost %d`", s.FindNodeID(stores[0]))
		stores[0].Kill()
		stores[1].Kill()
		s.WaitForProblem(command)
		if _, err := s.Client.OpenSnapshot(s.WithTimeout(2 * time.Second)); !strings.Contains(fmt.Sprint(err), "start the stores") {
			t.Errorf("error=%v: expected the remedy", err)
		}
		s.Require(stores[0].Start())
		s.RequireDuration(time.Second, func() { s.GetTimestamp() })
		s.Require(stores[1].Start())
	})
}
