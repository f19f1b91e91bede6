package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestOldWitnessConfirmsNoOldDisksOfTwoMembers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	if violation := rollBackTwoMembersAndAWitness(t, testcluster.Config{MetaCount: 5}); violation != nil {
		t.Fatal(violation)
	}
}

func TestOldWitnessWithAZoneConfirmsNoOldDisksOfTwoMembers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	zones := map[string]string{"store0": "a", "store1": "b", "store2": "c", "meta0": "a", "meta1": "a", "meta2": "b", "meta3": "b", "meta4": "c"}
	config := testcluster.Config{MetaCount: 5, ConfigureNode: func(n *testcluster.Node, config *node.Config) { config.Zone = zones[n.Name] }}
	if violation := rollBackTwoMembersAndAWitness(t, config); violation != nil {
		t.Fatal(violation)
	}
}

// rollBackTwoMembersAndAWitness lets three of five members and two of three witnesses save a hold. Two of those members and one of those
// witnesses return on old disks.
func rollBackTwoMembersAndAWitness(t *testing.T, config testcluster.Config) (violation error) {
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second)
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		followers, stores := scenario.ExcludeNodes(s.ListMetaMembers(), leader), s.ListStores()
		rolledBack, absent := []*testcluster.Node{followers[0], followers[1], stores[0]}, []*testcluster.Node{leader, stores[1]}
		holders, ts := slices.Concat(rolledBack, absent), s.GetTimestamp()
		s.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: crossesPartition(from, to, holders...)}
		})
		var images []*vfs.MemFS
		for _, n := range rolledBack {
			images = append(images, n.CopyDisk())
		}
		hold := &pb.Hold{Name: "report", Timestamp: ts, RequestTs: ts, TtlMs: 3_600_000}
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodSetHold, hold, &pb.Empty{}))
		cutPowerOfNodes(append(holders, stores[2])...)
		for index, n := range rolledBack {
			n.RestoreDisk(images[index])
		}
		s.Network.SetFilter(nil)
		s.RestartNodes(append(rolledBack, stores[2])...)
		hasHold := func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" })
		}
		if status, err := s.GetStatus(s.WithTimeout(15 * time.Second)); err == nil && !hasHold(status) {
			violation = fmt.Errorf("meta has a leader with holds=%v: expected the acknowledged hold, or no leader", status.Holds)
		}
		s.RestartNodes(absent...)
		s.WaitForStatus(hasHold)
	})
	return violation
}
