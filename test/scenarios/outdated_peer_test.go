package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// B and C lag while A replaces another of five voters and becomes the leader. A commits with them, all three lose power, and B and C return
// on disks that do not list A. They respond to each other, and then only B reaches the other voters, which name A. C reports no wait for a voter.
func TestOldDiskDiscountsAPeerWhoseVotersAreOutdated(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 6, Settings: &pb.ClusterSettings{ReplicaCount: 5}}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		voters := s.ListReplicaStores("a")
		leader, followers := scenario.ExcludeNodes(s.ListStores(), voters...)[0], scenario.ExcludeNodes(voters, s.FindLeader("a"))
		leaderID, rolledBack, replacedID := s.FindNodeID(leader), followers[:2], s.FindNodeID(followers[2])
		holders := append(slices.Clone(rolledBack), leader)
		time.Sleep(time.Second)
		cutOffFromOtherStores := func(nodes ...*testcluster.Node) {
			for _, n := range nodes {
				for _, store := range scenario.ExcludeNodes(s.ListStores(), holders...) {
					s.Network.PartitionHosts([]string{n.Name}, []string{store.Name})
				}
			}
		}
		cutOffFromOtherStores(rolledBack...)
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			isToRolledBack := to == rolledBack[0].Name || to == rolledBack[1].Name
			return simnet.Action{Hold: from == leader.Name && isToRolledBack && frame.Method == methodRaftMessages}
		})
		time.Sleep(2 * time.Second)
		s.Require(s.MoveReplica(s.Context, []byte("a"), replacedID, leaderID))
		s.Require(s.TransferLeader(s.Context, []byte("a"), leaderID))
		s.SetValues("old", "b") // The leader fetches a timestamp, so it accepts the next commit timestamp without a call to meta.
		commit := lockKeyWithLongTTL(s)
		images := []*vfs.MemFS{rolledBack[0].CopyDisk(), rolledBack[1].CopyDisk()}
		s.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: crossesPartition(from, to, holders...)}
		})
		s.Network.ReleaseHeldFrames()
		s.Require(commit())
		s.ExpectValues("new", "a")
		cutPowerOfNodes(holders...)
		for index, n := range rolledBack {
			n.RestoreDisk(images[index])
		}
		s.Network.SetFilter(nil)
		s.RestartNodes(rolledBack...)
		time.Sleep(3 * time.Second) // B and C respond to each other.
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == rolledBack[1].Name && frame.Method == methodRaftPosition && !frame.IsReply()}
		})
		s.Network.HealPartitions()
		cutOffFromOtherStores(rolledBack[1])
		time.Sleep(10 * time.Second) // B and the two other voters can elect a leader meanwhile.
		requireValueOrNoResponse(s, "a", "new")
		s.Require(leader.Start())
	})
}
