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

// commitOnHolders commits a value on holderIDs alone, among them the leader, node 1, and rolls rolledBackIDs back to before it.
func (c *testCluster) commitOnHolders(holderIDs, rolledBackIDs []kv.NodeID) {
	leader, images := c.bootstrapGroup(1, c.listNodeIDs()...), map[kv.NodeID]diskImage{}
	for _, nodeID := range rolledBackIDs {
		images[nodeID] = c.copyDisk(nodeID)
	}
	c.filterMessages(func(m *message) simnet.Action {
		return simnet.Action{Drop: !slices.Contains(holderIDs, kv.GetNodeID(m.to))}
	})
	checkNoError(c.t, leader.proposeValue("acknowledged"))
	time.Sleep(time.Millisecond) // Every holder syncs the value.
	for _, nodeID := range holderIDs {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	for nodeID, image := range images {
		c.rollBackNode(nodeID, image)
	}
	c.network.SetFilter(nil)
}

func (c *testCluster) requireCommitAfterStart(holderIDs ...kv.NodeID) {
	c.t.Helper()
	time.Sleep(5 * time.Second)
	if leader := c.findLeader(1); leader != nil {
		c.t.Fatalf("node_id=%d leads: expected no leader without node_ids=%v", leader.getNodeID(), holderIDs)
	}
	c.startNodes(holderIDs...)
	c.waitForConvergence(1, 10*time.Second)
	checkValues(c.t, c.findMachine(1, 2), "acknowledged")
}

func TestTwoOldDisksWaitForTheAbsentHolders(t *testing.T) {
	for voterCount, absentIDs := range map[int][]kv.NodeID{5: {1}, 6: {1, 4}} {
		for _, isMeta := range []bool{false, true} {
			t.Run(fmt.Sprintf("voter_count=%d,is_meta=%t", voterCount, isMeta), func(t *testing.T) {
				runCluster(t, voterCount, func(_ *testing.T, c *testCluster) {
					c.setRole(isMeta)
					c.commitOnHolders(append([]kv.NodeID{2, 3}, absentIDs...), []kv.NodeID{2, 3})
					c.startNodes(2, 3)
					c.requireCommitAfterStart(absentIDs...)
				})
			})
		}
	}
}

// Node 2 needs no response from node 3, which has fenced it before the commit. Only the leader, node 1, waits for node 3.
func TestOldDiskWaitsForTheHolderThatItsRolledBackLeaderAwaits(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{1, 2})
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
		c.startNodes(1, 2)
		c.requireCommitAfterStart(3)
	})
}

// Only the leader, node 1, gets a response from the holder, which then crashes again.
func TestOldDiskTakesTheFloorOfItsRolledBackLeader(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{1, 2})
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
		c.startNodes(1, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		c.startNodes(2)
		c.waitUntil(5*time.Second, "the end of the suspension", func() bool {
			return c.getProcess(2).host.isRecovered.Load() && !c.isSuspended(1, 2)
		})
		c.network.SetFilter(nil)
		c.requireCommitAfterStart(3)
	})
}

func TestFiveVotersRecoverFromAPowerLossWithoutALostOne(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.commitOnHolders(c.listNodeIDs(), nil)
		c.startNodes(c.listNodeIDs(1)...)
		c.lostNodeID.Store(1)
		checkValues(t, c.waitForLeader(1, 10*time.Second), "acknowledged")
	})
}

// The leader commits with the lost acknowledgement after the other voters have responded to node 2, and then loses the entry too.
func TestResponseOfARestartedLeaderOutdatesTheEarlierOnes(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		leaderImage := c.copyDisk(1)
		c.rejectLeaderQueries()
		c.commitWithLostAcknowledgement(1, c.copyDisk(2))
		c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: info.Method == methodMessages || isPromiseRequest(info)}
		})
		c.nodes[3].crash(simnet.CrashSilently)
		c.rollBackNode(1, leaderImage)
		c.network.HealPartitions()
		c.startNodes(1)
		time.Sleep(3 * time.Second)
		c.network.SetFilter(nil)
		c.requireCommitAfterStart(3)
	})
}

// Only node 2 reaches the holder, from which it needs no response. The leader, node 1, then continues with the floor of node 2,
// which ends the doubt of node 2.
func TestFloorOfAFencedHolderOutlastsTheDoubt(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{1, 2})
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
		c.network.SetFilter(func(from, _ string, info simnet.FrameInfo) simnet.Action {
			var request pb.RaftPositionRequest
			isQuery := from == getHostName(1) && info.Method == methodGetPosition && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil
			return simnet.Action{Drop: isQuery && request.ToNodeId == 3 || from == getHostName(3) && info.Method == methodMessages}
		})
		c.startNodes(1, 2)
		time.Sleep(time.Second) // Both wait for the holder.
		c.startNodes(3)
		c.waitUntil(10*time.Second, "the end of the suspensions", func() bool { return !c.isSuspended(1, 1) && !c.isSuspended(1, 2) })
		c.nodes[3].crash(simnet.CrashSilently)
		c.network.SetFilter(nil)
		c.requireCommitAfterStart(3)
	})
}

// Node 1 learns of the commit from the holder, and passes that floor to node 2. It then restarts again without the holder, so only
// node 2 knows that the commit may exist.
func TestSecondRestartWaitsForTheHolderOfAFloorThatItHasPassedOn(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.commitOnHolders([]kv.NodeID{1, 2, 3}, []kv.NodeID{1, 2})
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
		c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
			var request pb.RaftPositionRequest
			isQuery := info.Method == methodGetPosition && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil
			return simnet.Action{Drop: isQuery && request.FromNodeId == 2 && request.ToNodeId == 3 || info.Method == methodMessages}
		})
		c.startNodes(1, 2, 3)
		c.waitUntil(10*time.Second, "the end of the suspensions", func() bool {
			return c.getProcess(1).host.isRecovered.Load() && !c.isSuspended(1, 1) && !c.getProcess(2).host.peerCheck.state.Load().hasUnansweredPeer
		})
		c.nodes[3].crash(simnet.CrashSilently)
		c.nodes[1].crash(simnet.CrashSilently)
		c.dropPositionQueries(func(request *pb.RaftPositionRequest) bool { return request.FromNodeId == 2 }) // It misses the restart.
		c.startNodes(1)
		c.requireNoLeaderWithoutHolder(1, 3)
		c.network.SetFilter(nil)
		c.requireCommitAfterStart(3)
	})
}
