package multiraft

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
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

// loseUncommittedEntry lets leader append an entry that only it and holderIDs get, damages that entry on those nodes, and restarts
// every node.
func (c *testCluster) loseUncommittedEntry(leader *listMachine, holderIDs ...kv.NodeID) {
	c.filterMessages(func(m *message) simnet.Action {
		return simnet.Action{Drop: m.kind == raftpb.MsgApp && !slices.Contains(holderIDs, kv.GetNodeID(m.to))}
	})
	for _, value := range []string{"uncommitted", "later"} {
		leader.startProposal(value)
		time.Sleep(tickInterval)
	}
	for _, nodeID := range c.listNodeIDs() {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	for _, nodeID := range append(holderIDs, leader.getNodeID()) {
		c.damageEntries(nodeID, "uncommitted")
	}
	c.network.SetFilter(nil)
	c.startNodes(c.listNodeIDs()...)
}

func TestLostEntryIsDiscardedIfOnlyAMinorityHadIt(t *testing.T) {
	for _, holderIDs := range [][]kv.NodeID{nil, {2}} {
		t.Run(fmt.Sprint("holder_ids=", holderIDs), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.loseUncommittedEntry(c.bootstrapGroup(1, c.listNodeIDs()...), holderIDs...)
				c.waitForConvergence(1, 10*time.Second)
				checkValues(t, c.findLeader(1))
			})
		})
	}
}

// The leader does not learn of the commit.
func TestLostEntryIsKeptIfAMajorityHadIt(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, c.listNodeIDs()...)
		c.network.BlockLink("node3", "node1")
		defer time.AfterFunc(time.Second, c.network.HealPartitions).Stop()
		c.loseUncommittedEntry(leader, 2, 3)
		time.Sleep(time.Minute)
		if leader := c.findLeader(1); leader != nil {
			t.Errorf("node_id=%d leads: expected no leader, because the lost entry may be committed", leader.getNodeID())
		}
	})
}

// Node 3 does not know that node 4 is a voter.
func TestLostEntryIsDiscardedBesideAVoterWithAnOldMembership(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		checkNoError(t, c.changeReplicas(1, 4, 1))
		checkNoError(t, c.waitForLeader(1, 5*time.Second).group.TransferLeadership(t.Context(), 4))
		time.Sleep(time.Second)
		c.loseUncommittedEntry(c.waitForLeader(1, 5*time.Second))
		c.waitForConvergence(1, 10*time.Second)
	})
}

func TestLostEntryIsDiscardedAfterAnUncommittedMembershipChange(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == raftpb.MsgApp} })
		ctx, cancel := context.WithTimeout(t.Context(), tickInterval)
		defer cancel()
		checkErrorIs(t, leader.group.ChangeReplicas(ctx, 4, 3), context.DeadlineExceeded)
		c.loseUncommittedEntry(leader)
		c.waitForLeader(1, 10*time.Second)
	})
}

// Only a membership change that node 1 has not applied names node 4 as a voter.
func TestLostEntryIsKeptWhileAVoterOfAnUnappliedChangeIsAbsent(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: slices.ContainsFunc(m.entries, isJointChange)}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*tickInterval)
		defer cancel()
		checkErrorIs(t, leader.group.ChangeReplicas(ctx, 4, 3), context.DeadlineExceeded)
		c.network.BlockLink("node1", "node4")
		c.loseUncommittedEntry(leader)
		c.nodes[4].crash(simnet.CrashSilently)
		c.network.HealPartitions()
		c.requireDetachedLog(1)
		c.startNodes(4)
		c.waitForLeader(1, 10*time.Second)
	})
}

func isJointChange(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return false
	}
	_, membership, err := decodeMembershipChange(entry.Data)
	return err == nil && len(membership.OutgoingVoters) > 0
}

// Only nodes 1 and 2 have had the entry. But node 1 still counts the acknowledgement of node 2, and commits with the next one.
func TestLostEntryIsKeptWhileItsLeaderCountsTheAcknowledgement(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, c.listNodeIDs()...)
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: m.kind == raftpb.MsgApp && kv.GetNodeID(m.to) != 2}
		})
		for _, value := range []string{"acknowledged", "later"} {
			leader.startProposal(value)
			time.Sleep(tickInterval)
		}
		c.damageEntries(2, "acknowledged")
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: m.kind == raftpb.MsgApp || kv.GetNodeID(m.from) == 2 || kv.GetNodeID(m.to) == 2}
		})
		c.startNodes(2)
		c.requireDetachedLog(2)
		c.network.SetFilter(nil)
		c.waitForConvergence(1, 10*time.Second)
	})
}

// requireDetachedLog requires that the node keeps a detached log of group 1 for several election timeouts.
func (c *testCluster) requireDetachedLog(nodeID kv.NodeID) {
	c.t.Helper()
	time.Sleep(5 * electionTicks * tickInterval)
	if c.getProcess(nodeID).host.log.GetGroup(1).GetDetachedLog() == nil {
		c.t.Fatalf("node_id=%d has discarded its lost entries: expected a detached log", nodeID)
	}
}
