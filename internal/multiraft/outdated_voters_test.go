package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commitAndRollBack commits a value of groupID on nodes 1, 2 and 3 alone, crashes them, and restores images, whose keys are node ids.
func (c *testCluster) commitAndRollBack(groupID uint64, images map[kv.NodeID]diskImage) {
	c.commitOnFirstNodes(groupID)
	c.rollBackHolders(images)
}

// commitOnFirstNodes commits a value of groupID on nodes 1, 2 and 3 alone.
func (c *testCluster) commitOnFirstNodes(groupID uint64) {
	leader := c.waitForLeader(groupID, time.Second)
	c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.to) > 3} })
	checkNoError(c.t, leader.proposeValue("acknowledged"))
	time.Sleep(time.Millisecond) // Every holder syncs the value.
}

// rollBackHolders crashes nodes 1, 2 and 3, and restores images, whose keys are node ids.
func (c *testCluster) rollBackHolders(images map[kv.NodeID]diskImage) {
	for _, nodeID := range []kv.NodeID{1, 2, 3} {
		c.nodes[nodeID].crash(simnet.CrashSilently)
	}
	for nodeID, image := range images {
		c.rollBackNode(nodeID, image)
	}
	c.network.SetFilter(nil)
}

func (c *testCluster) requireNoLeaderWithoutHolder(groupID uint64, holderID kv.NodeID) {
	c.t.Helper()
	time.Sleep(8 * time.Second)
	if leader := c.findLeader(groupID); leader != nil {
		c.t.Fatalf("node_id=%d leads group_id=%d with values=%q: expected no leader without node_id=%d",
			leader.getNodeID(), groupID, leader.getState().Values, holderID)
	}
}

// requireWaitForHolder fails if groupID elects a leader without holderID, or lacks the value once that node runs.
func (c *testCluster) requireWaitForHolder(groupID uint64, holderID kv.NodeID) {
	c.t.Helper()
	c.requireNoLeaderWithoutHolder(groupID, holderID)
	c.startNodes(holderID)
	c.waitForConvergence(groupID, 20*time.Second)
	checkValues(c.t, c.findMachine(groupID, 2), "acknowledged")
}

// growGroup adds nodes 4 and 5 to group 1.
func (c *testCluster) growGroup() {
	checkNoError(c.t, c.changeReplicas(1, 4, 0))
	checkNoError(c.t, c.changeReplicas(1, 5, 0))
	c.waitForConvergence(1, 5*time.Second)
}

// splitGroup creates group 2, and syncs the commit index of the split with a further entry.
func (c *testCluster) splitGroup(parent *listMachine) {
	checkNoError(c.t, parent.proposeValue("split=2"))
	c.waitForConvergence(2, time.Second)
	checkNoError(c.t, parent.proposeValue("after"))
	c.waitForConvergence(1, time.Second)
}

// Neither old disk has a checkpoint of group 2. Node 3 promises and responds while it still replays the split.
func TestTwoOldDisksWaitForTheHolderDuringTheReplayOfASplit(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.splitGroup(c.bootstrapGroup(1, c.listNodeIDs()...))
		c.commitAndRollBack(2, map[kv.NodeID]diskImage{2: c.copyDisk(2), 3: c.copyDisk(3)})
		c.nodes[3].beforeStart = func(*Host) {
			c.getProcess(3).setStepHook(func(step string) {
				if step == "split" {
					time.Sleep(3 * time.Second)
				}
			})
		}
		c.startNodes(2, 3)
		c.requireWaitForHolder(2, 1)
	})
}

// The image of node 3 precedes the split, so that node has no log end of group 2, and promises with an uninitialized replica.
func TestTwoOldDisksWaitForTheHolderIfOneHasLostTheSplit(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		parent := c.bootstrapGroup(1, c.listNodeIDs()...)
		thirdImage := c.copyDisk(3)
		c.splitGroup(parent)
		c.commitAndRollBack(2, map[kv.NodeID]diskImage{2: c.copyDisk(2), 3: thirdImage})
		c.startNodes(2, 3)
		c.requireWaitForHolder(2, 1)
	})
}

// Node 3 has the log of group 2 but no checkpoint of any group, so it ends its recovery with an uninitialized replica.
func TestTwoOldDisksWaitForTheHolderIfOneHasLostItsCheckpoints(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(2, c.listNodeIDs()...)
		c.commitAndRollBack(2, map[kv.NodeID]diskImage{2: c.copyDisk(2), 3: {disk: c.copyDisk(3).disk}})
		c.startNodes(2, 3)
		c.requireWaitForHolder(2, 1)
	})
}

// The image of node 3, or both images, have three voters. The group has five at the commit.
func TestTwoOldDisksWaitForTheHolderIfAnImageHasThreeVoters(t *testing.T) {
	for name, areBothOutdated := range map[string]bool{"one image": false, "both images": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, 1, 2, 3)
				secondImage, thirdImage := c.copyDisk(2), c.copyDisk(3)
				c.growGroup()
				if !areBothOutdated {
					checkNoError(t, c.getProcess(2).Flush())
					secondImage = c.copyDisk(2)
				}
				c.commitAndRollBack(1, map[kv.NodeID]diskImage{2: secondImage, 3: thirdImage})
				c.startNodes(2, 3)
				c.requireWaitForHolder(1, 1)
			})
		})
	}
}

// requireWaitForFencedHolder starts the old disks of nodes 1 and 2. Node 2 needs no response from the holder, node 3, which has fenced
// it. If isHolderResponding, the holder responds to node 1 alone, and crashes again.
func (c *testCluster) requireWaitForFencedHolder(groupID uint64, isHolderResponding bool) {
	c.t.Helper()
	c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
	c.startNodes(1, 2)
	if isHolderResponding {
		c.network.SetFilter(func(from, _ string, info simnet.FrameInfo) simnet.Action {
			var request pb.RaftPositionRequest
			isQuery := from == getHostName(2) && info.Method == methodGetPosition && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil
			return simnet.Action{Drop: isQuery && request.ToNodeId == 3 || from == getHostName(3) && info.Method == methodMessages}
		})
		c.startNodes(3)
		c.waitUntil(10*time.Second, "the response of node_id=3", func() bool {
			return c.getProcess(1).host.peerCheck.state.Load().peers[3].ends != nil
		})
		time.Sleep(2 * time.Second) // The holder finishes its recovery, and responds conclusively.
		c.nodes[3].crash(simnet.CrashSilently)
		c.network.SetFilter(nil)
	}
	c.requireWaitForHolder(groupID, 3)
}

func TestOldDiskWaitsForTheHolderIfItsRolledBackLeaderHasLostTheSplit(t *testing.T) {
	for _, isHolderResponding := range []bool{false, true} {
		t.Run(fmt.Sprint("is_holder_responding=", isHolderResponding), func(t *testing.T) {
			runCluster(t, 5, func(_ *testing.T, c *testCluster) {
				c.setRole(false)
				parent := c.bootstrapGroup(1, c.listNodeIDs()...)
				leaderImage := c.copyDisk(1)
				c.splitGroup(parent)
				c.commitAndRollBack(2, map[kv.NodeID]diskImage{1: leaderImage, 2: c.copyDisk(2)})
				c.requireWaitForFencedHolder(2, isHolderResponding)
			})
		})
	}
}

func TestOldDiskWaitsForTheHolderIfItsRolledBackLeaderHasThreeVoters(t *testing.T) {
	for _, isHolderResponding := range []bool{false, true} {
		t.Run(fmt.Sprint("is_holder_responding=", isHolderResponding), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, 1, 2, 3)
				leaderImage := c.copyDisk(1)
				c.growGroup()
				checkNoError(t, c.getProcess(2).Flush())
				c.commitAndRollBack(1, map[kv.NodeID]diskImage{1: leaderImage, 2: c.copyDisk(2)})
				c.requireWaitForFencedHolder(1, isHolderResponding)
			})
		})
	}
}

func TestOldDiskWaitsForTheHolderIfItAndItsRolledBackLeaderHaveThreeVoters(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 2, 3)
		images := map[kv.NodeID]diskImage{1: c.copyDisk(1), 2: c.copyDisk(2)}
		c.growGroup()
		c.commitAndRollBack(1, images)
		c.requireWaitForFencedHolder(1, false)
	})
}

// Node 1 gets no response that names the five voters, so no log end in its response to node 2 says that it awaits the holder.
// Node 2 learns of the five voters from its own disk, or from nodes 4 and 5.
func TestOldDiskWaitsForTheHolderIfNoPeerInformsItsRolledBackLeader(t *testing.T) {
	for _, isFollowerOutdated := range []bool{false, true} {
		t.Run(fmt.Sprint("is_follower_outdated=", isFollowerOutdated), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, 1, 2, 3)
				images := map[kv.NodeID]diskImage{1: c.copyDisk(1), 2: c.copyDisk(2)}
				c.growGroup()
				if !isFollowerOutdated {
					checkNoError(t, c.getProcess(2).Flush())
					images[2] = c.copyDisk(2)
				}
				c.commitAndRollBack(1, images)
				c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
				c.network.SetFilter(func(from, _ string, info simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: from == getHostName(1) && info.Method == methodGetPosition && !info.IsReply()}
				})
				c.startNodes(1, 2)
				c.requireNoLeaderWithoutHolder(1, 3)
				c.network.SetFilter(nil)
				c.requireWaitForHolder(1, 3)
			})
		})
	}
}

// Node 2 requires only node 1, whose response precedes those that name the five voters. They make that response inconclusive, so
// node 2 must not count until it has queried node 1 again.
func TestOldDiskRepeatsAQueryWhoseResponseBecomesInconclusive(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 2, 3)
		images := map[kv.NodeID]diskImage{1: c.copyDisk(1), 2: c.copyDisk(2)}
		c.growGroup()
		c.commitAndRollBack(1, images)
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}, 4: {NodeId: 2}, 5: {NodeId: 2}}
		c.network.SetFilter(func(from, to string, info simnet.FrameInfo) simnet.Action {
			if info.Method != methodGetPosition || info.IsReply() {
				return simnet.Action{}
			}
			if from == getHostName(2) && to != getHostName(1) {
				return simnet.Action{Delay: positionQueryTimeout / 2}
			}
			return simnet.Action{Drop: from == getHostName(1)}
		})
		c.startNodes(1, 2)
		check := &c.getProcess(2).host.peerCheck
		time.Sleep(10 * time.Second)
		if leader := c.findLeader(1); leader != nil {
			t.Fatalf("node_id=%d leads with values=%q: expected no leader without node_id=3", leader.getNodeID(), leader.getState().Values)
		}
		c.network.SetFilter(nil)
		c.requireWaitForHolder(1, 3)
		c.waitUntil(10*time.Second, "a conclusive response on node_id=2", func() bool { return !check.state.Load().hasUnansweredPeer })
	})
}

// runWithOutdatedImages runs a test in which node 1 has led nodes 4 and 5 as a group of three, before nodes 2 and 3 joined. The images
// of nodes 1 and 2 are from that time, so a minority of each membership is old. The group has then committed on nodes 1, 2 and 3.
func runWithOutdatedImages(t *testing.T, run func(c *testCluster, images map[kv.NodeID]diskImage)) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 4, 5)
		images := map[kv.NodeID]diskImage{1: c.copyDisk(1), 2: c.copyDisk(2)}
		checkNoError(t, c.changeReplicas(1, 2, 0))
		checkNoError(t, c.changeReplicas(1, 3, 0))
		c.waitForConvergence(1, 5*time.Second)
		c.commitOnFirstNodes(1)
		run(c, images)
	})
}

// crashAndFenceFirstNode crashes node 1, and returns a fence against it for each of ownerIDs.
func (c *testCluster) crashAndFenceFirstNode(ownerIDs ...kv.NodeID) map[kv.NodeID]*pb.PeerFence {
	c.nodes[1].crash(simnet.CrashSilently)
	time.Sleep(time.Millisecond) // Its last frames arrive.
	fences := map[kv.NodeID]*pb.PeerFence{}
	for _, ownerID := range ownerIDs {
		fences[ownerID] = &pb.PeerFence{NodeId: 1, UncommittedEnds: c.listFencedEnds(ownerID, 1)}
	}
	return fences
}

// dropPositionQueries drops the position queries for which isDropped holds.
func (c *testCluster) dropPositionQueries(isDropped func(request *pb.RaftPositionRequest) bool) {
	c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
		var request pb.RaftPositionRequest
		return simnet.Action{Drop: info.Method == methodGetPosition && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil && isDropped(&request)}
	})
}

// Every running voter has fenced node 1, which therefore requires only node 2. No response names the five voters to node 1, so only
// the holder's fence tells it that node 2 relies on its floor.
func TestOldDiskTakesTheFencedFloorOfALeaderThatHasThreeVoters(t *testing.T) {
	runWithOutdatedImages(t, func(c *testCluster, images map[kv.NodeID]diskImage) {
		c.nodes[1].peerFences = c.crashAndFenceFirstNode(3, 4, 5)
		c.rollBackHolders(images)
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}}
		c.dropPositionQueries(func(request *pb.RaftPositionRequest) bool { return request.FromNodeId == 1 && request.ToNodeId != 2 })
		c.startNodes(1, 2)
		c.requireNoLeaderWithoutHolder(1, 3)
		c.network.SetFilter(nil)
		c.requireWaitForHolder(1, 3)
	})
}

// Node 2 requires only node 1, which awaits the holder. No response names the five voters to either, so only the vote requests tell
// node 2 that the response of node 1 is inconclusive.
func TestOldDiskRejectsACandidateOfFiveVotersThatNoResponseHasNamed(t *testing.T) {
	runWithOutdatedImages(t, func(c *testCluster, images map[kv.NodeID]diskImage) {
		c.rollBackHolders(images)
		c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}, 4: {NodeId: 2}, 5: {NodeId: 2}}
		c.dropPositionQueries(func(request *pb.RaftPositionRequest) bool { return request.ToNodeId > 2 })
		c.startNodes(1, 2)
		c.requireNoLeaderWithoutHolder(1, 3)
		c.network.SetFilter(nil)
		c.requireWaitForHolder(1, 3)
	})
}

// This is TestResponseOfARestartedLeaderOutdatesTheEarlierOnes with a leader whose image has three voters, and to which no response
// names the five.
func TestResponseOfALeaderThatHasThreeVotersOutdatesTheEarlierOnes(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 2, 3)
		leaderImage := c.copyDisk(1)
		c.growGroup()
		checkNoError(t, c.getProcess(2).Flush())
		c.rejectLeaderQueries()
		c.commitWithLostAcknowledgement(1, c.copyDisk(2))
		c.network.SetFilter(func(from, _ string, info simnet.FrameInfo) simnet.Action {
			isLeaderQuery := from == getHostName(1) && info.Method == methodGetPosition && !info.IsReply()
			return simnet.Action{Drop: info.Method == methodMessages || isPromiseRequest(info) || isLeaderQuery}
		})
		c.nodes[3].crash(simnet.CrashSilently)
		c.rollBackNode(1, leaderImage)
		c.startNodes(1)
		c.waitUntil(time.Second, "the end of the replay", c.getProcess(1).host.isRecovered.Load)
		c.network.HealPartitions()
		time.Sleep(3 * time.Second)
		c.network.SetFilter(nil)
		c.requireCommitAfterStart(3)
	})
}

// Node 2 may have been elected with the forgotten vote of the requester, by a voter that had already responded to it.
func TestOldDiskWithoutAReplicaReportsTheTermOfItsResponses(t *testing.T) {
	runWithOutdatedImages(t, func(c *testCluster, images map[kv.NodeID]diskImage) {
		expectedTerm := c.findMachine(1, 1).group.GetTerm()
		c.network.SetFilter(func(_, to string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == getHostName(2) && info.Method != methodGetPosition}
		})
		c.rollBackNode(2, images[2])
		c.startNodes(2)
		host := c.getProcess(2).host
		c.waitUntil(time.Second, "every response", func() bool { return host.isRecovered.Load() && !host.peerCheck.state.Load().hasUnansweredPeer })
		if end := indexLogEnds(host.listSharedLogEnds(host.getPeer(4), false, nil))[1]; end.GetCurrentTerm() != expectedTerm {
			t.Errorf("node_id=2 reports end=%v: expected current_term=%d", end, expectedTerm)
		}
	})
}
