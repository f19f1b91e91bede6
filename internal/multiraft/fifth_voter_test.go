package multiraft

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commitAfterFifthVoter makes node 1 commit the promotion of node 5 with nodes 2 and 3, and a value with nodes 2 and 5. Node 3 does not
// learn that the promotion is committed, and node 5 does only if isPromotionKnown. It returns earlier images of nodes 1 and 2. The
// second has the promotion if isPromotionInImage.
func (c *testCluster) commitAfterFifthVoter(isPromotionKnown, isPromotionInImage bool) map[kv.NodeID]diskImage {
	leader := c.bootstrapGroup(1, 1, 2, 3, 4)
	images := map[kv.NodeID]diskImage{1: c.copyDisk(1), 2: c.copyDisk(2)}
	var isPromotionSent, isReleased atomic.Bool
	c.filterMessages(func(m *message) simnet.Action {
		from, to := kv.GetNodeID(m.from), kv.GetNodeID(m.to)
		for _, entry := range m.entries {
			if _, membership, _ := decodeMembershipChange(entry.Data); isMembershipChange(entry) && len(membership.GetVoters()) == 5 {
				isPromotionSent.Store(true)
				return simnet.Action{Drop: to == 4}
			}
		}
		if !isPromotionSent.Load() {
			return simnet.Action{}
		}
		return simnet.Action{Hold: from == 3 && !isReleased.Load(), Drop: to == 3 || to == 4 || to == 5 && isReleased.Load() && !isPromotionKnown}
	})
	go func() { _ = leader.group.ChangeReplicas(c.t.Context(), 5, 0) }()
	c.waitUntil(time.Second, "the promotion in an append", isPromotionSent.Load)
	if isPromotionInImage {
		time.Sleep(10 * time.Millisecond)
		images[2] = c.copyDisk(2)
	}
	result := leader.startProposal("acknowledged")
	time.Sleep(100 * time.Millisecond) // Nodes 2 and 5 acknowledge the value.
	isReleased.Store(true)
	c.network.ReleaseHeldFrames()
	checkNoError(c.t, <-result)
	if isPromotionKnown {
		checkNoError(c.t, leader.proposeValue("later")) // It syncs the commit index on node 5.
	}
	for _, nodeID := range []kv.NodeID{1, 2, 5} {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	c.network.SetFilter(nil)
	return images
}

// Every reachable log has applied only four voters, but two of the five that have committed the value are faulty.
func TestTwoFaultyDisksWaitForAnUnappliedFifthVoter(t *testing.T) {
	for name, test := range map[string]struct{ isLeaderLost, isFenced, isPromotionKnown bool }{
		"two old disks":                    {false, false, true},
		"two old disks and a fence":        {false, true, true},
		"lost leader and a fence":          {true, true, true},
		"promotion unknown to the learner": {false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				images := c.commitAfterFifthVoter(test.isPromotionKnown, false)
				c.rollBackNode(2, images[2])
				if test.isFenced {
					c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{5: {NodeId: 2}}
				}
				if test.isLeaderLost {
					c.lostNodeID.Store(1)
				} else {
					c.rollBackNode(1, images[1])
					c.startNodes(1)
				}
				c.startNodes(2)
				c.requireNoLeaderWithoutHolder(1, 5)
				c.startNodes(5)
				if values := c.waitForLeader(1, 20*time.Second).getState().Values; !slices.Contains(values, "acknowledged") {
					t.Errorf("values=%q: expected the acknowledged value", values)
				}
			})
		})
	}
}

// Node 2 has a fence with every peer but the lost leader, and gets no response. Only its own log names the promotion.
func TestOldDiskWaitsForTheFifthVoterThatOnlyItsLogPromotes(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.rollBackNode(2, c.commitAfterFifthVoter(true, true)[2])
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}, 4: {NodeId: 2}, 5: {NodeId: 2}}
		c.lostNodeID.Store(1)
		c.dropPositionQueries(func(*pb.RaftPositionRequest) bool { return true })
		c.startNodes(2)
		c.requireNoLeaderWithoutHolder(1, 5)
		c.network.SetFilter(nil)
		c.startNodes(5)
		checkValues(t, c.waitForLeader(1, 20*time.Second), "acknowledged", "later")
	})
}
