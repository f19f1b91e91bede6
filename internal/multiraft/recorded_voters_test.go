package multiraft

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// restartAsStores restarts every node with a fencer, whose updates record its position.
func (c *testCluster) restartAsStores() {
	c.setRole(false)
	for _, n := range c.nodes {
		n.crash(simnet.CrashWithResets)
		n.recordedPosition.Store(&pb.LogPosition{})
	}
	c.startNodes(c.listNodeIDs()...)
	time.Sleep(time.Second) // The comparisons end, after which no node updates its record.
}

// dropMessagesOf makes nodeIDs lag. Their heartbeats still pass, so no node fences them, which would record its position.
func (c *testCluster) dropMessagesOf(nodeIDs ...kv.NodeID) {
	c.filterMessages(func(m *message) simnet.Action {
		return simnet.Action{Drop: slices.Contains(nodeIDs, kv.GetNodeID(m.to)) || slices.Contains(nodeIDs, kv.GetNodeID(m.from))}
	})
}

func (c *testCluster) copyDisks(nodeIDs ...kv.NodeID) map[kv.NodeID]diskImage {
	images := map[kv.NodeID]diskImage{}
	for _, nodeID := range nodeIDs {
		images[nodeID] = c.copyDisk(nodeID)
	}
	return images
}

// commitAndRestoreImages commits a value, crashes holderIDs and the nodes of images, and starts the latter on their images. A node
// that finds its disk old stays down. The result has those nodes.
func (c *testCluster) commitAndRestoreImages(images map[kv.NodeID]diskImage, holderIDs ...kv.NodeID) (detectedIDs []kv.NodeID) {
	checkNoError(c.t, c.waitForLeader(1, 5*time.Second).proposeValue("acknowledged"))
	for _, nodeID := range holderIDs {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	for nodeID, image := range images {
		c.rollBackNode(nodeID, image)
	}
	c.network.SetFilter(nil)
	for _, nodeID := range c.listNodeIDs() {
		if _, isOld := images[nodeID]; !isOld {
			continue
		}
		if err := c.nodes[nodeID].start(); errors.Is(err, ErrRolledBack) {
			c.nodes[nodeID].crash(simnet.CrashWithResets)
			detectedIDs = append(detectedIDs, nodeID)
		} else {
			checkNoError(c.t, err)
		}
	}
	return detectedIDs
}

// requireValueAfterReturn fails if group 1 elects a leader without holderIDs, or lacks the value once they run.
func (c *testCluster) requireValueAfterReturn(holderIDs ...kv.NodeID) {
	c.t.Helper()
	c.requireNoLeaderWithoutHolder(1, holderIDs[0])
	c.startNodes(holderIDs...)
	checkValues(c.t, c.waitForLeader(1, 20*time.Second), "acknowledged")
}

// replaceSecondVoter replaces node 2 with node 4 while node 3 lags. Node 1 leads. It returns earlier images of nodes 1 and 2.
func (c *testCluster) replaceSecondVoter() map[kv.NodeID]diskImage {
	c.restartAsStores()
	c.bootstrapGroup(1, 1, 2, 3)
	images := c.copyDisks(1, 2)
	c.dropMessagesOf(3)
	checkNoError(c.t, c.changeReplicas(1, 4, 2))
	return images
}

// Both old disks and the lagging node list only the former voters. Nodes 1 and 2 retire their ids, which makes them lost.
func TestOldDisksOnAMajorityOfTheFormerVotersWaitForTheCurrentOnes(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		detectedIDs := c.commitAndRestoreImages(c.replaceSecondVoter(), 4)
		c.lostNodeID.Store(1)
		c.requireValueAfterReturn(4)
		if !slices.Equal(detectedIDs, []kv.NodeID{1, 2}) {
			t.Errorf("detected_ids=%v: expected [1 2]", detectedIDs)
		}
	})
}

// The former voter is removed or lost, so no node awaits it.
func TestOldDiskThatListsAnAbsentFormerVoterWaitsForTheCurrentVoters(t *testing.T) {
	for name, isLost := range map[string]bool{"removed": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(_ *testing.T, c *testCluster) {
				images := c.replaceSecondVoter()
				if delete(images, 2); isLost {
					c.lostNodeID.Store(2)
				} else {
					c.nodes[1].requiredPeerIDs = []kv.NodeID{3, 4}
				}
				c.commitAndRestoreImages(images, 2, 4)
				c.lostNodeID.Store(1)
				c.requireValueAfterReturn(4)
			})
		})
	}
}

// The images are the oldest that the recorded positions admit.
func TestOldDisksFromTheJointMembershipWaitForTheCurrentVoters(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		c.bootstrapGroup(1, 1, 2, 3)
		c.dropMessagesOf(3)
		c.startChangeWithoutRecords(4, 2)
		images := c.copyDisks(1, 2)
		c.finishChange(4, 2)
		c.requireNoDetection(c.commitAndRestoreImages(images, 4))
		c.requireValueAfterReturn(4)
	})
}

func (c *testCluster) requireNoDetection(detectedIDs []kv.NodeID) {
	if c.t.Helper(); len(detectedIDs) > 0 {
		c.t.Fatalf("detected_ids=%v: expected none", detectedIDs)
	}
}

func (c *testCluster) setUpdateRejection(isRejected bool) {
	for _, n := range c.nodes {
		n.rejectsUpdates.Store(isRejected)
	}
}

// startChangeWithoutRecords runs a change of group 1 until it waits for the positions, which no node can record.
func (c *testCluster) startChangeWithoutRecords(addNodeID, removeNodeID kv.NodeID) {
	c.setUpdateRejection(true)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	checkErrorIs(c.t, c.findLeader(1).group.ChangeReplicas(ctx, addNodeID, removeNodeID), context.DeadlineExceeded)
}

func (c *testCluster) finishChange(addNodeID, removeNodeID kv.NodeID) {
	c.setUpdateRejection(false)
	checkNoError(c.t, c.changeReplicas(1, addNodeID, removeNodeID))
}

func TestJointMembershipServesUntilALaterLeaderHasItsRecords(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.startChangeWithoutRecords(4, 2)
		checkNoError(t, leader.proposeValue("joint"))
		c.waitForConvergence(1, 5*time.Second)
		c.nodes[1].crash(simnet.CrashWithResets)
		checkNoError(t, c.waitForLeader(1, 10*time.Second).proposeValue("later"))
		if membership := c.findLeader(1).getState().Membership; !isJoint(membership) {
			t.Fatalf("membership={%v}: expected a joint one", membership)
		}
		c.finishChange(4, 2)
		checkValues(t, c.waitForLeader(1, 5*time.Second), "joint", "later")
	})
}

// Node 1 commits the value with node 2 alone, after the demotion of node 4. The old disks of nodes 2 and 4 and the lagging node 3 would
// be a quorum of the four former voters.
func TestOldDisksOnAVoterAndADemotedOneWaitForTheHolder(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		c.bootstrapGroup(1, 1, 2, 3, 4)
		c.dropMessagesOf(3)
		c.startChangeWithoutRecords(0, 4)
		images := c.copyDisks(2, 4)
		c.finishChange(0, 4)
		c.requireNoDetection(c.commitAndRestoreImages(images, 1))
		c.requireValueAfterReturn(1)
	})
}

// The images of nodes 2 and 3 precede the promotion of node 5, and node 4 lags. Nodes 1 and 5 are down.
func TestTwoOldDisksThatLackThePromotionOfAFifthVoterWaitForTheHolders(t *testing.T) {
	for name, hasLearner := range map[string]bool{"images before the learner": false, "images with the learner": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.restartAsStores()
				c.bootstrapGroup(1, 1, 2, 3, 4)
				if c.dropMessagesOf(4); hasLearner {
					c.startChangeWithoutRecords(5, 0)
				}
				images := c.copyDisks(2, 3)
				c.finishChange(5, 0)
				detectedIDs := c.commitAndRestoreImages(images, 1, 5)
				if hasLearner != (len(detectedIDs) == 0) {
					t.Errorf("detected_ids=%v: expected none only if the images have the learner", detectedIDs)
				}
				if !hasLearner { // A retired id counts as lost. The test cluster has one lost node, so the holders omit the other.
					c.nodes[1].requiredPeerIDs, c.nodes[5].requiredPeerIDs = []kv.NodeID{4, 5}, []kv.NodeID{1, 4}
				}
				c.requireValueAfterReturn(1, 5)
			})
		})
	}
}

// Node 2 awaits the unrelated node 5, and its disk lists the removed node 1. The other voters have joined the cluster after its restart,
// so its comparison omits them.
func TestReplicaThatListsARemovedStoreFollowsANewerLeader(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[2].crash(simnet.CrashWithResets)
		c.nodes[5].crash(simnet.CrashWithResets)
		time.Sleep(time.Second)
		checkNoError(t, c.changeReplicas(1, 4, 1))
		c.nodes[1].crash(simnet.CrashWithResets)
		c.nodes[2].requiredPeerIDs = []kv.NodeID{5}
		c.startNodes(2)
		c.waitForConvergence(1, 10*time.Second)
	})
}

// Nodes 2 and 3 have the joint membership, but only nodes 1 and 4 have learnt of its commit. Node 4 may therefore lead.
func TestOldDiskAwaitsTheVoterOfAnUnappliedMembershipAfterEveryOtherResponse(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		c.bootstrapGroup(1, 1, 2, 3)
		image := c.copyDisk(1)
		var isJointSent atomic.Bool
		c.filterMessages(func(m *message) simnet.Action {
			if hasJointMembership(m) {
				isJointSent.Store(true)
				return simnet.Action{}
			}
			to := kv.GetNodeID(m.to)
			return simnet.Action{Drop: isJointSent.Load() && (to == 2 || to == 3)}
		})
		c.startChangeWithoutRecords(4, 3)
		c.nodes[4].crash(simnet.CrashSilently)
		c.rollBackNode(1, image)
		c.nodes[1].rejectsUpdates.Store(false)
		c.startNodes(1)
		if time.Sleep(5 * time.Second); !c.isSuspended(1, 1) {
			t.Error("node_id=1 is not suspended: expected it to await node_id=4")
		}
	})
}

// Node 4 has last queried node 2 while that one awaited a peer. It misses the promotion of node 5, and node 2 then stays down.
func TestLaggingVoterQueriesACandidateBesideAnInconclusiveResponse(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		c.bootstrapGroup(1, 1, 2, 3, 4)
		c.dropMessagesOf(4)
		checkNoError(t, c.changeReplicas(1, 5, 0))
		c.getProcess(4).host.peerCheck.updateState(func(state *checkState) {
			for nodeID, result := range state.peers {
				result.isRequired, result.isRecovering, result.isAwaitingPeer = true, false, nodeID == 2
				state.peers[nodeID] = result
			}
		})
		c.nodes[2].crash(simnet.CrashWithResets)
		c.nodes[3].crash(simnet.CrashWithResets)
		time.Sleep(5 * time.Second) // Node 1 steps down.
		c.network.SetFilter(nil)
		c.waitForLeader(1, 10*time.Second)
	})
}

func TestRequiredPositionThatTheLogLacksIsRejected(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.restartAsStores()
		host := c.getProcess(1).host
		ahead := host.GetPosition()
		ahead.Sequence++
		checkErrorIs(t, host.recordOwnPosition(t.Context(), ahead), ErrRolledBack)
		if err := host.recordOwnPosition(t.Context(), c.getProcess(2).host.GetPosition()); !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
			t.Errorf("error=%v: expected CODE_UNAVAILABLE for the position of another node", err)
		}
	})
}
