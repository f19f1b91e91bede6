package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// listFencedEnds returns the uncommitted ends of a new fence of nodeID against peerID, which must be down.
func (c *testCluster) listFencedEnds(nodeID, peerID kv.NodeID) []*pb.RaftLogEnd {
	host := c.getProcess(nodeID).host
	f := &fencer{host: host, fences: map[kv.NodeID]*pb.PeerFence{}}
	checkNoError(c.t, f.addFences([]*peer{host.getPeer(peerID)}))
	host.getPeer(peerID).isFenced.Store(false) // The host has no fencer that would lift the fence.
	return f.fences[peerID].UncommittedEnds
}

func TestFenceListsEntriesThatThePeerMayHaveCommitted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == msgCommitNotice} })
		checkNoError(t, leader.proposeValue("acknowledged"))
		index := leader.getState().Index
		time.Sleep(time.Millisecond)
		c.nodes[1].crash(simnet.CrashSilently)
		if ends := c.listFencedEnds(2, 1); len(ends) != 1 || ends[0].Index != index {
			t.Errorf("ends=%v: expected one with index=%d", ends, index)
		}
	})
}

func TestFenceOmitsEntriesOfItsOwnersTerms(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		followedIndex := c.bootstrapGroup(1, 1, 2, 3).getState().Index
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == raftpb.MsgApp} })
		c.nodes[1].crash(simnet.CrashSilently)
		time.Sleep(time.Minute) // Each new leader appends an entry that it cannot commit.
		for _, nodeID := range []kv.NodeID{2, 3} {
			if ends := c.listFencedEnds(nodeID, 1); len(ends) != 1 || ends[0].Index != followedIndex {
				t.Errorf("node_id=%d has ends=%v: expected one with index=%d", nodeID, ends, followedIndex)
			}
		}
	})
}

// Node 2 loses an entry that precedes the addition of node 4, so its applied membership lacks that node.
func TestFenceListsTheEndOfASalvagedLog(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.commitInOwnFrame(leader, "lost")
		checkNoError(t, c.changeReplicas(1, 4, 0))
		c.commitInOwnFrame(leader, "intact")
		index := leader.getState().Index
		c.damageEntries(2, "lost")
		for _, nodeID := range c.listNodeIDs() {
			c.nodes[nodeID].crash(simnet.CrashSilently)
		}
		c.startNodes(2)
		// A leader that has sent no replacement for the lost entries need not be the one that committed them.
		for _, followedID := range []kv.NodeID{0, 3} {
			c.inspectGroup(1, 2, func(g *Group) { g.followedNodeID = followedID })
			for _, peerID := range c.listNodeIDs(2) {
				if ends := c.listFencedEnds(2, peerID); len(ends) != 1 || ends[0].Index != index {
					t.Errorf("followed_id=%d peer_id=%d has ends=%v: expected one with index=%d", followedID, peerID, ends, index)
				}
			}
		}
	})
}
