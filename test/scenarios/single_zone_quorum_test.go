package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// rollBackMemberAndWitnesses stops absent, which includes one of three members, and requests a hold. The nodes of rolledBack, which
// includes the second member, then return without it, beside every other node except the third member.
func rollBackMemberAndWitnesses(s *scenario.Scenario, absent, rolledBack []*testcluster.Node) (violation error) {
	holder := scenario.ExcludeNodes(s.ListMetaMembers(), slices.Concat(absent, rolledBack)...)[0]
	findWitnesses(s)
	ts := s.GetTimestamp()
	cutPowerOfNodes(absent...)
	restoreImages := copyDisks(rolledBack...)
	hold := &pb.Hold{Name: "report", Timestamp: ts, RequestTs: ts, TtlMs: 3_600_000}
	isAcknowledged := s.Admin.Meta.Call(s.WithTimeout(5*time.Second), transport.MethodSetHold, hold, &pb.Empty{}) == nil
	cutPowerOfNodes(scenario.ExcludeNodes(s.ListNodes(), absent...)...)
	restoreImages()
	s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), holder)...)
	if status, err := s.GetStatus(s.WithTimeout(15 * time.Second)); err == nil && isAcknowledged && len(status.Holds) == 0 {
		violation = fmt.Errorf("meta has a leader without the hold at ts=%d: expected that acknowledged hold, or no leader", ts)
	}
	s.RestartNodes(holder)
	s.Require(s.Client.CreateHold(s.Context, "later", client.Timestamp(s.GetTimestamp()), time.Hour))
	return violation
}

// The two stores of zone 0 are a write quorum of the four witnesses, but a minority of each range.
func TestOldDisksOfAZoneWithAWriteQuorumLoseNoHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 4, 3), func(s *scenario.Scenario) {
		absent := append(listNodesInZone(s.ListNodes(), 1), listNodesInZone(s.ListStores(), 2)...)
		s.Require(rollBackMemberAndWitnesses(s, absent, listNodesInZone(s.ListNodes(), 0)))
	})
}

func TestOneZoneIsAWriteQuorumOnlyWhileEveryMemberFollows(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 4, 3), func(s *scenario.Scenario) {
		findWitnesses(s)
		stores := scenario.ExcludeNodes(s.ListStores(), listNodesInZone(s.ListStores(), 0)...)
		command := fmt.Sprintf("`perkv node declare-lost %d`", s.FindNodeID(stores[0]))
		cutPowerOfNodes(stores...)
		time.Sleep(3 * time.Second) // The oracle's last bound expires.
		s.GetTimestamp()
		_, followers := findMetaRoles(s)
		followers[0].Kill()
		s.WaitForProblem(command)
		s.RestartNodes(stores[0])
		s.GetTimestamp()
		s.RestartNodes(stores[1], followers[0])
	})
}

// Two of five witnesses exceed the fault model, which allows for a third of them.
func TestOldDisksOnAMemberAndAWriteQuorumOfWitnessesLoseNoHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "restarted witnesses replace an absent member, although a write quorum of them may be old", func() (violation error) {
		scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
			members, stores := s.ListMetaMembers(), s.ListStores()
			violation = rollBackMemberAndWitnesses(s, append(stores[2:5:5], members[0]), append(stores[:2:2], members[1]))
		})
		return violation
	})
}
