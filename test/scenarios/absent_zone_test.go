package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// The members that are left see the same in these tests: zone 0 has restarted, and zone 1 is absent. Only the first has lost a hold.

// Zone 2 is cut off while the others acknowledge a hold. It then either loses power too, or keeps running.
func TestZoneOnOldDisksDoesNotReplaceTwoAbsentMembers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isPowerLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_power_lost=", isPowerLost), func(t *testing.T) {
			scenario.Run(t, newCommitteeConfig(6, 9, 3), func(s *scenario.Scenario) {
				findWitnesses(s)
				restarted, absent, lagging := listNodesInZone(s.ListNodes(), 0), listNodesInZone(s.ListNodes(), 1), listNodesInZone(s.ListNodes(), 2)
				restoreImages := copyDisks(restarted...)
				s.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
					isLagging := func(name string) bool { return slices.Contains(listHostNames(lagging), name) }
					return simnet.Action{Drop: isLagging(from) != isLagging(to)}
				})
				createReportHold(s)
				if isPowerLost {
					restarted = append(restarted, lagging...)
				}
				cutPowerOfNodes(append(absent, restarted...)...)
				restoreImages()
				s.Network.SetFilter(nil)
				s.RestartNodes(restarted...)
				requireLeaderlessZone(s)
				s.RestartNodes(absent...)
				waitForReportHold(s)
			})
		})
	}
}

// requireLeaderlessZone checks that meta has no leader, and that the restarted members of zone 0 name the remedy.
func requireLeaderlessZone(s *scenario.Scenario) {
	s.T.Helper()
	if status, err := s.GetStatus(s.WithTimeout(8 * time.Second)); err == nil {
		s.T.Fatalf("meta has a leader with holds=%v: expected none without zone 1", status.Holds)
	}
	for _, member := range listNodesInZone(s.ListMetaMembers(), 0) {
		if err := member.CheckHealth(); !strings.Contains(fmt.Sprint(err), "perkv node declare-lost") {
			s.T.Fatalf("%s has the error %v: expected the command that ends the wait", member.Name, err)
		}
	}
}

// requireServiceAfterDeclaration checks that meta waits, and issues timestamps once zone 1 is declared lost.
func requireServiceAfterDeclaration(s *scenario.Scenario, absent []*testcluster.Node, storeIDs []kv.NodeID) {
	s.T.Helper()
	requireLeaderlessZone(s)
	session := &admin.Session{Connection: s.Admin}
	s.RequireDuration(6*time.Second, func() {
		if memberIDs := session.DeclareAwaitedMembersLost(s.Context); len(memberIDs) != 2 {
			s.T.Fatalf("member_ids=%v: expected the two absent members", memberIDs)
		}
		for _, storeID := range storeIDs {
			s.Require(retry.WaitUntil(s.Context, func() error { return session.DeclareNodeLost(s.Context, storeID) }))
		}
		s.GetTimestamp()
	})
	s.RestartNodes(absent...)
}

func TestSixMembersRecoverFromPowerLossOnceTheAbsentZoneIsDeclaredLost(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(6, 9, 3), func(s *scenario.Scenario) {
		findWitnesses(s)
		absent := listNodesInZone(s.ListNodes(), 1)
		cutPowerOfNodes(s.ListNodes()...)
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), absent...)...)
		requireServiceAfterDeclaration(s, absent, nil)
	})
}

func TestSixMembersOutliveOverlappingZoneOutagesOnceOneIsDeclaredLost(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(6, 12, 3), func(s *scenario.Scenario) {
		findWitnesses(s)
		restarted, absent := listNodesInZone(s.ListNodes(), 0), listNodesInZone(s.ListNodes(), 1)
		var storeIDs []kv.NodeID
		for _, store := range listNodesInZone(s.ListStores(), 1) {
			storeIDs = append(storeIDs, s.FindNodeID(store))
		}
		cutPowerOfNodes(restarted...)
		time.Sleep(10 * time.Second)
		cutPowerOfNodes(absent...)
		s.RestartNodes(restarted...)
		requireServiceAfterDeclaration(s, absent, storeIDs)
	})
}
