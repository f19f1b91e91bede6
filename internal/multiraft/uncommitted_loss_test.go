package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/simnet"
)

// Node 2 does not learn that its acknowledgement has committed the entry that it then loses.
func TestLostEntryIsKeptWhileItsOtherHolderIsAbsent(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.bootstrapGroup(2, 2, 1)
		c.nodes[3].crash(simnet.CrashSilently)
		index := leader.getState().Index + 1
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.groupID == 1 && m.commit >= index} })
		checkNoError(t, leader.proposeValue("acknowledged"))
		c.commitInOwnFrame(c.findLeader(2), "summary")
		c.nodes[1].crash(simnet.CrashSilently)
		c.damageEntries(2, "acknowledged")
		c.network.SetFilter(nil)
		c.lostNodeID.Store(1)
		c.startNodes(2, 3)
		c.requireNoLeaderUntilNodeStarts(1)
	})
}

func TestLostEntryIsKeptIfTheLogRecordsItsCommit(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		oldDisk := c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{})
		c.commitInOwnFrame(leader, "acknowledged")
		c.nodes[2].crash(simnet.CrashSilently)
		c.nodes[2].disk = oldDisk
		c.damageEntries(1, "acknowledged")
		c.startNodes(1, 2, 3)
		time.Sleep(time.Minute)
		if leader := c.findLeader(1); leader != nil {
			t.Errorf("node_id=%d leads: expected no leader, because no replica has the commit", leader.getNodeID())
		}
	})
}

func TestLostEntryIsDiscardedOnceEveryVoterLacksIt(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, c.listNodeIDs()...)
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: m.kind == raftpb.MsgApp && kv.GetNodeID(m.from) == 1}
		})
		for _, value := range []string{"uncommitted", "later"} {
			leader.startProposal(value)
			time.Sleep(tickInterval)
		}
		c.damageEntries(1, "uncommitted")
		for _, nodeID := range c.listNodeIDs() {
			c.nodes[nodeID].crash(simnet.CrashSilently)
		}
		c.network.SetFilter(nil)
		c.startNodes(c.listNodeIDs()...)
		c.waitForConvergence(1, 10*time.Second)
		checkValues(t, c.findLeader(1))
	})
}
