package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// loseLastCommit commits a value on the leader and one follower of nodes 1 and 2, crashes both, and restores the disk
// of node 2 from before the value.
func (c *testCluster) loseLastCommit(oldDisk *vfs.MemFS) {
	checkNoError(c.t, c.waitForLeader(1, 5*time.Second, 3).proposeValue("acknowledged"))
	time.Sleep(tickInterval)
	c.getProcess(1).host.FlushCheckpoints(c.t.Context())
	c.nodes[1].crash(simnet.CrashSilently)
	c.nodes[2].crash(simnet.CrashSilently)
	c.nodes[2].disk = oldDisk
}

func runWithLostCommit(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Helper()
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		c.loseLastCommit(c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{}))
		test(t, c)
	})
}

func (c *testCluster) requireNoLeaderUntilNodeStarts(nodeID uint32) {
	c.t.Helper()
	time.Sleep(time.Minute)
	if leader := c.findLeader(1); leader != nil {
		c.t.Fatalf("node_id=%d leads: expected no leader without node_id=%d", leader.getNodeID(), nodeID)
	}
	c.startNodes(nodeID)
	c.waitForConvergence(1, 5*time.Second)
	checkValues(c.t, c.findMachine(1, 3), "acknowledged")
}

func TestRestartedReplicaWaitsForAnAbsentVoter(t *testing.T) {
	runWithLostCommit(t, func(_ *testing.T, c *testCluster) {
		c.startNodes(2, 3)
		c.requireNoLeaderUntilNodeStarts(1)
	})
}

func TestHolderWithoutItsStateMachineSetsAVoteFloor(t *testing.T) {
	runWithLostCommit(t, func(t *testing.T, c *testCluster) {
		c.nodes[1].flushed = nil
		c.startNodes(1)
		time.Sleep(time.Second)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.from) == 1} })
		c.startNodes(2, 3)
		time.Sleep(time.Minute)
		if leader := c.findLeader(1); leader != nil {
			t.Errorf("node_id=%d leads: expected no leader without the log of node_id=1", leader.getNodeID())
		}
	})
}

func TestVoteFloorHasNoDeadline(t *testing.T) {
	runWithLostCommit(t, func(_ *testing.T, c *testCluster) {
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == raftpb.MsgPreVote} })
		c.startNodes(1, 2, 3)
		time.Sleep(2 * time.Second)
		c.nodes[1].crash(simnet.CrashSilently)
		c.network.SetFilter(nil)
		c.requireNoLeaderUntilNodeStarts(1)
	})
}

func TestRolledBackReplicaAttestsNoForgottenTerm(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposedTerm := c.bootstrapGroup(1, 3, 1, 2).group.GetTerm()
		c.nodes[3].crash(simnet.CrashSilently)
		c.loseLastCommit(c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{}))
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
		for _, nodeID := range []uint32{2, 1} {
			c.startNodes(nodeID)
			time.Sleep(time.Minute)
			group := c.findMachine(1, 2).group
			if group.AttestTerm(group.replicaID, group.host.GetPosition().Nonce, deposedTerm) {
				t.Errorf("node_id=2 attests term=%d after the start of node_id=%d: expected a refusal", deposedTerm, nodeID)
			}
		}
	})
}

func TestHolderOfAnOverwrittenCommitStopsWithoutRetiring(t *testing.T) {
	runWithLostCommit(t, func(t *testing.T, c *testCluster) {
		c.lostNodeID.Store(1)
		c.oracle.clearClaims() // Without node 1, the group reuses the index of the lost commit.
		c.startNodes(2, 3)
		checkNoError(t, c.waitForLeader(1, 5*time.Second).proposeValue("other"))
		c.startNodes(1)
		c.waitUntil(5*time.Second, "ErrLogConflict", func() bool {
			return errors.Is(c.getProcess(1).getFailure(), ErrLogConflict)
		})
		c.nodes[1].crash(simnet.CrashSilently)
	})
}
