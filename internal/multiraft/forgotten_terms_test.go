package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/wal"
)

// forgetPosition gives the running nodes the state of ones that have restarted, have finished their comparison, and have had no
// frame from nodeID since. They cannot detect its old disk.
func (c *testCluster) forgetPosition(nodeID kv.NodeID) {
	for _, otherID := range c.listNodeIDs(nodeID) {
		if process := c.getProcess(otherID); process != nil {
			p := process.host.getPeer(nodeID)
			p.positionMutex.Lock()
			p.position = wal.Position{}
			p.positionMutex.Unlock()
		}
	}
}

// forgetVote elects node 1 with the votes of voterIDs, replicates nothing, crashes crashedIDs, and restores the disk of node 2
// from before its vote. It returns the term of node 1.
func (c *testCluster) forgetVote(voterIDs, crashedIDs []kv.NodeID) (term uint64) {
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
	for _, nodeID := range crashedIDs {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	c.forgetPosition(2)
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
		term := c.forgetVote([]kv.NodeID{1, 2}, c.listNodeIDs())
		c.discardsConflicts = true
		c.lostNodeID.Store(1)
		c.startNodes(2, 3)
		c.requireLeaderAfterTerm(term)
	})
}

// In TestForgottenVoteAmongFiveVotersElectsNoSecondLeader, only node 3 knows the term, and it sends no Raft message.
func TestForgottenVoteAmongFiveVotersElectsNoSecondLeader(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		term := c.forgetVote([]kv.NodeID{1, 2, 3}, []kv.NodeID{1, 2})
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.from) == 3} })
		c.startNodes(2)
		c.requireLeaderAfterTerm(term)
	})
}

// restartFiveVoters returns once every node of a new group has crashed before any campaign, and nodes 1 to 5 run again.
func (c *testCluster) restartFiveVoters() {
	c.bootstrapGroup(1, 3, 1, 2, 4, 5)
	for _, nodeID := range c.listNodeIDs() {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
	c.startNodes(c.listNodeIDs()...)
	c.waitUntil(5*time.Second, "the end of the comparisons", func() bool {
		return !slices.ContainsFunc(c.listNodeIDs(), func(nodeID kv.NodeID) bool { return len(c.getProcess(nodeID).host.ListPendingPeers()) > 0 })
	})
	time.Sleep(maxPositionQueryInterval) // The last queries end.
}

// forgetPendingVote lets candidateID collect the vote of node 2 and no other. It then isolates the candidate, and restarts node 2
// from oldDisk. It returns the candidate's term.
func (c *testCluster) forgetPendingVote(candidateID kv.NodeID, oldDisk *vfs.MemFS) (term uint64) {
	c.filterMessages(func(m *message) simnet.Action {
		from, to := kv.GetNodeID(m.from), kv.GetNodeID(m.to)
		isPreVote := m.kind == raftpb.MsgPreVote && from == candidateID || m.kind == raftpb.MsgPreVoteResp
		return simnet.Action{Drop: !isPreVote && (from != candidateID || to != 2) && (from != 2 || to != candidateID || m.kind == raftpb.MsgPreVote)}
	})
	c.waitUntil(time.Second*10, "the vote of node_id=2", func() (hasVoted bool) {
		c.inspectGroup(1, 2, func(g *Group) { term, hasVoted = g.term, kv.GetNodeID(g.vote) == candidateID })
		return hasVoted
	})
	time.Sleep(time.Millisecond) // The candidate receives the vote.
	c.network.IsolateHost(getHostName(candidateID))
	c.inspectGroup(1, candidateID, func(g *Group) { g.election.remainingTicks = 1 << 20 })
	c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
	c.nodes[2].crash(simnet.CrashSilently)
	c.forgetPosition(2)
	c.nodes[2].disk = oldDisk.CrashClone(vfs.CrashCloneCfg{})
	c.startNodes(2)
	return term
}

// findTermWithoutNode returns the term of a leader that is elected without nodeID, whose vote a pending candidate can still get.
func (c *testCluster) findTermWithoutNode(nodeID kv.NodeID) uint64 {
	c.filterMessages(func(m *message) simnet.Action {
		return simnet.Action{Drop: kv.GetNodeID(m.from) == nodeID || kv.GetNodeID(m.to) == nodeID}
	})
	return c.waitForLeader(1, 30*time.Second).group.GetTerm()
}

func TestPendingCandidateAmongFiveVotersSharesItsTermWithNoLeader(t *testing.T) {
	for _, discardsConflicts := range []bool{false, true} {
		t.Run(fmt.Sprint("discards_conflicts=", discardsConflicts), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.discardsConflicts = discardsConflicts
				c.restartFiveVoters()
				pendingTerm := c.forgetPendingVote(1, c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{}))
				if term := c.findTermWithoutNode(3); term <= pendingTerm {
					t.Errorf("the leader has term=%d: expected more than term=%d, which node_id=1 can win", term, pendingTerm)
				}
			})
		})
	}
}

// Node 2 skips terms beside the absent node 1, and tells only node 5. Its old disk lacks those terms.
func TestPendingCandidateInSkippedTermsSharesItsTermWithNoLeader(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.restartFiveVoters()
		c.network.IsolateHost(getHostName(1))
		c.dropsPromises.Store(true)
		c.nodes[2].crash(simnet.CrashSilently)
		oldDisk := c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{})
		c.startNodes(2)
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: kv.GetNodeID(m.from) != 2 || kv.GetNodeID(m.to) != 5}
		})
		c.waitUntil(10*time.Second, "skipped terms on node_id=5", func() bool {
			return c.findMachine(1, 5).group.GetTerm() > skippedTermCount
		})
		c.network.HealPartitions()
		pendingTerm := c.forgetPendingVote(5, oldDisk)
		c.dropsPromises.Store(false)
		if term := c.findTermWithoutNode(3); term <= pendingTerm {
			t.Errorf("the leader has term=%d: expected more than term=%d, which node_id=5 can win", term, pendingTerm)
		}
	})
}

// Node 2 has voted in terms that node 3 had skipped. Its old disk lacks them, and only node 3 can report them.
func TestSyncedTermSkipExceedsTheTermOfALateAnswer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.discardsConflicts = true
		c.bootstrapGroup(1, c.listNodeIDs()...)
		for _, nodeID := range c.listNodeIDs() {
			c.nodes[nodeID].crash(simnet.CrashSilently)
		}
		oldDisk := c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{})
		c.network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			isRaftFrame := frame.Method == methodMessages || frame.Method == methodHeartbeat
			isBetweenVoters := c.getProcess(1) != nil && from != getHostName(3)
			return simnet.Action{Drop: isRaftFrame && (to == getHostName(3) || !isBetweenVoters)}
		})
		c.lostNodeID.Store(1)
		c.startNodes(2, 3)
		c.waitUntil(10*time.Second, "skipped terms on both nodes", func() bool {
			return min(c.findMachine(1, 2).group.GetTerm(), c.findMachine(1, 3).group.GetTerm()) > skippedTermCount
		})
		c.lostNodeID.Store(0)
		c.startNodes(1)
		c.inspectGroup(1, 2, func(g *Group) { g.election.remainingTicks = 1 << 20 })
		forgottenTerm := c.waitForLeader(1, 10*time.Second).group.GetTerm()
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[2].crash(simnet.CrashSilently)

		c.nodes[2].disk = oldDisk
		c.oracle.clearClaims() // The first entry of forgottenTerm was never acknowledged.
		c.network.SetFilter(func(string, string, simnet.FrameInfo) simnet.Action { return simnet.Action{Drop: true} })
		c.startNodes(2)
		group, result := c.findMachine(1, 2).group, make(chan error)
		go func() { result <- group.SyncTermSkip(t.Context()) }()
		time.Sleep(time.Second)
		c.network.SetFilter(nil)
		checkNoError(t, <-result)
		c.lostNodeID.Store(1)
		c.requireLeaderAfterTerm(forgottenTerm)
	})
}
