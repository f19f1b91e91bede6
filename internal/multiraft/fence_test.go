package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// listFencedEnds returns the uncommitted ends of a new fence of nodeID against peerID, which must be down.
func (c *testCluster) listFencedEnds(nodeID, peerID kv.NodeID) []*pb.RaftLogEnd {
	host := c.getProcess(nodeID).host
	f := &fencer{host: host, fences: map[kv.NodeID]*pb.PeerFence{}}
	checkNoError(c.t, f.addFences([]*peer{host.getPeer(peerID)}))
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
