package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Node 1 commits with nodes 2 and 3, and returns on an old disk without node 3. It collects its promises, and gets the value from node 2
// only if catchesUp. Nodes 1 and 2 then crash, and node 2, which had fenced node 3, loses the value.
func TestSecondCrashWaitsForTheAbsentHolderUnlessTheLeaderHadCaughtUp(t *testing.T) {
	for _, catchesUp := range []bool{false, true} {
		t.Run(fmt.Sprint("catches_up=", catchesUp), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, c.listNodeIDs()...)
				images := c.copyDisks(1, 2)
				c.commitOnFirstNodes(1)
				c.nodes[3].crash(simnet.CrashSilently)
				c.rollBackNode(1, images[1])
				c.network.SetFilter(func(_, to string, info simnet.FrameInfo) simnet.Action {
					carriesEntries := info.Method == methodMessages || info.Method == methodGetEntries
					return simnet.Action{Drop: carriesEntries && !catchesUp}
				})
				c.nodes[1].fenceRecord.Store(&pb.FenceRecord{})
				c.nodes[1].recordedPosition.Store(&pb.LogPosition{})
				c.startNodes(1)
				time.Sleep(5 * time.Second)
				if c.isSuspended(1, 1) {
					t.Fatal("node_id=1 is suspended: expected its promises")
				}
				c.nodes[1].crash(simnet.CrashSilently)
				c.rollBackNode(2, images[2])
				c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
				c.network.SetFilter(nil)
				c.startNodes(1, 2)
				if catchesUp {
					checkValues(t, c.waitForLeader(1, 10*time.Second), "acknowledged")
				} else {
					c.requireValueAfterReturn(3)
				}
			})
		})
	}
}

// Node 1 catches up without node 3, and then crashes with node 2. It cannot catch up without both.
func TestRecordKeepsCaughtUpGroupsOnlyForThePeersThatStayFenced(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		c.nodes[1].fenceRecord.Store(&pb.FenceRecord{})
		c.nodes[1].recordedPosition.Store(&pb.LogPosition{})
		checkLists := func(groupIDs []uint64, nodeIDs []kv.NodeID) {
			t.Helper()
			time.Sleep(5 * time.Second)
			if record := c.nodes[1].fenceRecord.Load(); !slices.Equal(record.CaughtUpGroupIds, groupIDs) ||
				!slices.Equal(record.FencedAwaitedNodeIds, nodeIDs) {
				t.Fatalf("record={%v}: expected caught_up_group_ids=%v fenced_awaited_node_ids=%v", record, groupIDs, nodeIDs)
			}
		}
		for _, peerID := range []kv.NodeID{3, 2, 2} {
			c.nodes[1].crash(simnet.CrashSilently)
			c.nodes[peerID].crash(simnet.CrashSilently)
			c.startNodes(1)
			checkLists([]uint64{1}, []kv.NodeID{3})
		}
		c.startNodes(3)
		time.Sleep(5 * time.Second)
		if record := c.nodes[1].fenceRecord.Load(); slices.Contains(record.FencedAwaitedNodeIds, 3) {
			t.Fatalf("record={%v}: expected no exception for node_id=3, which has returned", record)
		}
	})
}
