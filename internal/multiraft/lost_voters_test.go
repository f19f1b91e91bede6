package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// In each test, three of five voters have committed a value. Node 2 has lost it with an old disk, a second holder is lost, and the third
// is absent with an intact disk.

// requireCommitBesideLostNode is requireCommitAfterStart for a group of which one node never returns.
func (c *testCluster) requireCommitBesideLostNode(holderID kv.NodeID) {
	c.t.Helper()
	time.Sleep(5 * time.Second)
	if leader := c.findLeader(1); leader != nil {
		c.t.Fatalf("node_id=%d leads: expected no leader without node_id=%d", leader.getNodeID(), holderID)
	}
	c.startNodes(holderID)
	checkValues(c.t, c.waitForLeader(1, 10*time.Second), "acknowledged")
}

// startBesideLostNode starts node 2, and makes lostID lost before or after that.
func (c *testCluster) startBesideLostNode(lostID kv.NodeID, isLostBeforeStart bool) {
	if isLostBeforeStart {
		c.lostNodeID.Store(lostID)
	}
	c.startNodes(2)
	c.lostNodeID.Store(lostID)
}

func TestOldDiskWaitsForItsLeaderBesideALostFollower(t *testing.T) {
	for _, isLostBeforeStart := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost_before_start=", isLostBeforeStart), func(t *testing.T) {
			runCluster(t, 5, func(_ *testing.T, c *testCluster) {
				c.setRole(false)
				c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{2})
				c.startBesideLostNode(3, isLostBeforeStart)
				c.requireCommitBesideLostNode(1)
			})
		})
	}
}

// Node 3 has fenced node 2 before the commit, so only the loss of the leader makes its response necessary.
func TestOldDiskWaitsForAFencedHolderBesideItsLostLeader(t *testing.T) {
	for _, isLostBeforeStart := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost_before_start=", isLostBeforeStart), func(t *testing.T) {
			runCluster(t, 5, func(_ *testing.T, c *testCluster) {
				c.setRole(false)
				c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{2})
				c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
				c.startBesideLostNode(1, isLostBeforeStart)
				c.requireCommitBesideLostNode(3)
			})
		})
	}
}

// The leader has responded, which ends the queries of node 3. Its floor goes when it is lost.
func TestOldDiskWaitsForAFencedHolderIfTheSourceOfItsFloorIsLost(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{2})
		for _, nodeID := range []kv.NodeID{1, 2} {
			c.nodes[nodeID].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: nodeID}}
		}
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
		c.startNodes(1, 2)
		c.waitUntil(10*time.Second, "every required response", func() bool { return !c.getProcess(2).host.peerCheck.state.Load().hasUnansweredPeer })
		time.Sleep(2 * positionQueryTimeout) // The last query of node 3 ends.
		c.nodes[1].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		c.network.SetFilter(nil)
		c.requireCommitBesideLostNode(3)
	})
}

// The leader commits with the lost acknowledgement after node 3 has responded to node 2, and is lost before node 3 has promised a term.
func TestLossOfTheLeaderOutdatesTheEarlierResponses(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		c.rejectLeaderQueries()
		c.commitWithLostAcknowledgement(1, c.copyDisk(2))
		c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: info.Method == methodMessages || isPromiseRequest(info)}
		})
		c.nodes[3].crash(simnet.CrashSilently)
		c.nodes[1].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		c.network.HealPartitions()
		time.Sleep(3 * time.Second)
		c.network.SetFilter(nil)
		c.requireCommitBesideLostNode(3)
	})
}

// Node 3, which is not required, responds and then commits. It promises a term only after it has lost that commit too. That
// provisional response must not become conclusive when node 3 is lost.
func TestProvisionalResponseOfALostVoterProvesNothing(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
		hasPromised := func(nodeID kv.NodeID) bool {
			return c.getProcess(2).host.peerCheck.state.Load().peers[nodeID].largeGroupTerms[1] != 0
		}
		holderImage := c.copyDisk(3)
		c.rejectLeaderQueries()
		c.commitWithLostAcknowledgement(1, c.copyDisk(2))
		c.nodes[1].crash(simnet.CrashSilently)
		c.rollBackNode(3, holderImage)
		c.network.HealPartitions()
		c.network.SetFilter(nil)
		c.waitUntil(10*time.Second, "the promise of node 4", func() bool { return hasPromised(4) })
		c.startNodes(3)
		c.waitUntil(10*time.Second, "the promise of node 3", func() bool { return hasPromised(3) })
		c.nodes[3].crash(simnet.CrashSilently)
		c.lostNodeID.Store(3)
		c.requireCommitBesideLostNode(1)
	})
}
