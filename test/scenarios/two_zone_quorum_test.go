package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// listNodesInOneOfTwoZones is listNodesInZone for a cluster with two zones.
func listNodesInOneOfTwoZones(nodes []*testcluster.Node, zoneIndex int) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *testcluster.Node) bool { return getNodeNumber(n)%2 != zoneIndex })
}

// Zone 0 has two members and a write quorum, so it acknowledges the hold while zone 1 is down.
func TestOldDisksInOneOfTwoZonesLoseNoHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 4, 2), func(s *scenario.Scenario) {
		rolledBack := append(listNodesInOneOfTwoZones(s.ListStores(), 0), s.ListMetaMembers()[2])
		s.Require(rollBackMemberAndWitnesses(s, listNodesInOneOfTwoZones(s.ListNodes(), 1), rolledBack))
		waitForReportHold(s)
	})
}

// The stores of zone 1 have been down for so long that every witness is in zone 0.
func TestOldDisksInTheOnlyZoneWithWitnessesLoseNoHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 6, 2), func(s *scenario.Scenario) {
		members, downStores := s.ListMetaMembers(), listNodesInOneOfTwoZones(s.ListStores(), 1)
		findWitnesses(s)
		cutPowerOfNodes(append(downStores, members[1])...)
		time.Sleep(3 * time.Second)
		rolledBack := append(listNodesInOneOfTwoZones(s.ListStores(), 0), members[2])
		s.Require(rollBackMemberAndWitnesses(s, append(downStores, members[1]), rolledBack))
		waitForReportHold(s)
	})
}

func TestMachineRestartsAfterTheLossOfOneOfTwoZones(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 4, 2), func(s *scenario.Scenario) {
		findWitnesses(s)
		lost := listNodesInOneOfTwoZones(s.ListNodes(), 1)
		cutPowerOfNodes(lost...)
		time.Sleep(3 * time.Second)
		s.RestartNodes(s.ListMetaMembers()[0], s.ListStores()[0])
		s.RequireDuration(5*time.Second, func() { s.GetTimestamp() })
		s.RestartNodes(lost...)
	})
}

// Every range is on all three stores, so old disks on a write quorum exceed the fault model.
func TestThreeStoresInTwoZonesReplaceAnAbsentMemberAfterAPowerLoss(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 3, 2), func(s *scenario.Scenario) {
		findWitnesses(s)
		absent := s.ListMetaMembers()[0]
		cutPowerOfNodes(s.ListNodes()...)
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), absent)...)
		s.RequireDuration(5*time.Second, func() { s.GetTimestamp() })
		s.RestartNodes(absent)
	})
}
