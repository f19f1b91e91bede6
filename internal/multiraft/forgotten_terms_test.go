package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/simnet"
)

// forgetVote elects node 1 with the votes of voterIDs, replicates nothing, crashes every node, and restores the disk of node 2
// from before its vote. It returns the term of node 1.
func (c *testCluster) forgetVote(voterIDs ...kv.NodeID) (term uint64) {
	c.bootstrapGroup(1, c.listNodeIDs()...)
	for _, nodeID := range c.listNodeIDs() {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	oldDisk := c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{})
	c.filterMessages(func(m *message) simnet.Action {
		isOtherCampaign := m.kind == raftpb.MsgPreVote && kv.GetNodeID(m.from) != 1
		return simnet.Action{Drop: m.kind == raftpb.MsgApp || isOtherCampaign || !slices.Contains(voterIDs, kv.GetNodeID(m.to))}
	})
	c.startNodes(c.listNodeIDs()...)
	c.waitUntil(10*time.Second, "the election of node_id=1", func() (isLeader bool) {
		c.inspectGroup(1, 1, func(g *Group) { term, isLeader = g.term, g.isLeader() })
		return isLeader
	})
	for _, nodeID := range c.listNodeIDs() {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	c.nodes[2].disk = oldDisk
	c.network.SetFilter(nil)
	return term
}

func (c *testCluster) requireLeaderAfterTerm(forgottenTerm uint64) {
	c.t.Helper()
	if term := c.waitForLeader(1, 30*time.Second).group.GetTerm(); term <= forgottenTerm {
		c.t.Errorf("the next leader has term=%d: expected more than term=%d of node_id=1", term, forgottenTerm)
	}
}

func TestTermOfADispensablePeerGetsNoSecondLeader(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		term := c.forgetVote(1, 2)
		c.discardsConflicts = true
		c.lostNodeID.Store(1)
		c.startNodes(2, 3)
		c.requireLeaderAfterTerm(term)
	})
}

// In TestForgottenVoteAmongFiveVotersElectsNoSecondLeader, only node 3 knows the term, and it sends no Raft message.
func TestForgottenVoteAmongFiveVotersElectsNoSecondLeader(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		term := c.forgetVote(1, 2, 3)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.from) == 3} })
		c.startNodes(2, 3, 4, 5)
		c.requireLeaderAfterTerm(term)
	})
}
