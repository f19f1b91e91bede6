package multiraft

import (
	"fmt"
	"slices"
	"sync/atomic"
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

// Node 3 is not required when it responds provisionally, so its queries pause. The loss of node 1 makes it required, but does not
// outdate that response, because it came with a promise.
func TestLossOfAVoterResumesTheQueriesOfAProvisionalPeer(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		leader := c.bootstrapGroup(1, c.listNodeIDs()...)
		checkNoError(t, leader.proposeValue("acknowledged"))
		c.waitForConvergence(1, time.Second)
		var hasRestarted atomic.Bool // Node 3 promises only after its restart, and never gets a response from node 1.
		c.network.SetFilter(func(from, to string, info simnet.FrameInfo) simnet.Action {
			isBlocked := from == getHostName(3) && to == getHostName(1) || to == getHostName(3) && isPromiseRequest(info) && !hasRestarted.Load()
			return simnet.Action{Drop: isBlocked || info.Method == methodMessages || isRelayedQuery(info)}
		})
		leader.startProposal("uncommitted") // The floor of this entry keeps node 1 pending.
		time.Sleep(100 * time.Millisecond)
		for _, nodeID := range []kv.NodeID{1, 2} {
			c.nodes[nodeID].crash(simnet.CrashSilently)
			c.nodes[nodeID].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: nodeID}}
		}
		c.startNodes(2)
		getState := c.getProcess(2).host.peerCheck.state.Load
		c.waitUntil(10*time.Second, "the promise of node 4", func() bool { return getState().peers[4].promisedTerms[1] != 0 })
		c.nodes[3].crash(simnet.CrashSilently)
		c.startNodes(3)
		hasRestarted.Store(true)
		c.waitUntil(10*time.Second, "the promise of node 3", func() bool { return getState().peers[3].promisedTerms[1] != 0 })
		c.startNodes(1)
		c.waitUntil(10*time.Second, "every required response", func() bool { return !getState().hasUnansweredPeer })
		time.Sleep(2 * positionQueryTimeout) // The last query of node 3 ends.
		if result := getState().peers[3]; result.isRequired || !result.awaitsVoter() {
			t.Fatalf("node_id=3 has is_required=%t awaits_voter=%t: expected false and true", result.isRequired, result.awaitsVoter())
		}

		c.nodes[1].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		c.waitUntil(10*time.Second, "the loss of node 1", func() bool { return getState().peers[1].isSkipped })
		c.network.SetFilter(nil)
		c.waitUntil(10*time.Second, "a conclusive response of node 3", func() bool { return !getState().hasUnansweredPeer })
		checkValues(t, c.waitForLeader(1, 10*time.Second), "acknowledged")
	})
}

func isRelayedQuery(info simnet.FrameInfo) bool {
	request := &pb.RaftPositionRequest{}
	return info.Method == methodGetPosition && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil && request.IsForRelay
}

// The disk of node 2 predates the changes that made the group large, and only the lost leader had not fenced it. Only the vote
// requests of nodes 4 and 5 show that it must wait for node 3.
func TestOldDiskThatForgotItsLargeGroupWaitsBesideItsLostLeader(t *testing.T) {
	for _, isLostBeforeStart := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost_before_start=", isLostBeforeStart), func(t *testing.T) {
			runCluster(t, 5, func(_ *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, 1, 2, 3)
				image := c.copyDisk(2)
				c.growGroup()
				c.commitAndRollBack(1, map[kv.NodeID]diskImage{2: image})
				c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}, 4: {NodeId: 2}, 5: {NodeId: 2}}
				c.startBesideLostNode(1, isLostBeforeStart)
				c.requireCommitBesideLostNode(3)
			})
		})
	}
}

// Node 3 lags, and responds with three voters before the leader commits with the lost acknowledgement. Only after the loss of the leader
// does a response name the five voters.
func TestLossOfTheLeaderOutdatesTheResponsesForAGroupThatIsNamedLater(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		leader := c.bootstrapGroup(1, 1, 2, 3)
		image := c.copyDisk(2)
		var excludesNewVoters atomic.Bool
		setFilter := func(holdsAppends bool) {
			c.network.SetFilter(func(from, to string, info simnet.FrameInfo) simnet.Action {
				isToNewVoter, isMessage := to > getHostName(3), info.Method == methodMessages
				return simnet.Action{
					Hold: holdsAppends && isMessage && to == getHostName(3),
					Drop: isToNewVoter && (from == getHostName(2) || isMessage && excludesNewVoters.Load()) || isRelayedQuery(info),
				}
			})
		}
		setFilter(true)
		checkNoError(t, c.changeReplicas(1, 4, 0))
		checkNoError(t, c.changeReplicas(1, 5, 0))
		time.Sleep(10 * time.Millisecond)
		excludesNewVoters.Store(true)
		result := leader.startProposal("acknowledged")
		time.Sleep(10 * time.Millisecond)
		c.rollBackNode(2, image)
		c.cutLink(1, 2)
		started := make(chan error, 1)
		go func() { started <- c.nodes[2].start() }()
		getResult := func(nodeID kv.NodeID) peerResult { return c.getProcess(2).host.peerCheck.state.Load().peers[nodeID] }
		c.waitUntil(time.Second, "the response of node 3", func() bool { return c.getProcess(2) != nil && getResult(3).ends != nil })
		c.cutLink(2, 3)
		setFilter(false)
		c.network.ReleaseHeldFrames()
		checkNoError(t, <-result)
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[3].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		checkNoError(t, <-started)
		c.waitUntil(10*time.Second, "the loss of node 1", func() bool { return getResult(1).isSkipped })
		c.network.HealPartitions()
		c.network.SetFilter(nil)
		c.requireCommitBesideLostNode(3)
	})
}

// Responses report no membership that the log has committed, so a replica whose replay cannot reach it would never vote.
func TestVoteBesideALostPeerWaitsOnlyForAMembershipThatTheLogLacks(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.commitOnHolders([]kv.NodeID{1, 2, 3}, nil)
		c.startBesideLostNode(1, true)
		c.startNodes(3)
		c.waitForConvergence(1, 10*time.Second)
		g, state := c.findMachine(1, 2).group, c.getProcess(2).host.peerCheck.state.Load
		c.waitUntil(10*time.Second, "the end of the comparison", func() bool { return len(state().pendingNodeIDs) == 0 })
		version := state().startupGroups[1].membershipVersion
		if g.host.queryCandidateBesideLostPeer(1, 4, version) || !g.host.queryCandidateBesideLostPeer(1, 4, version+1) {
			t.Errorf("expected a wait only for a candidate above membership_version=%d", version)
		}
	})
}

// rollBackToThreeVoters commits a value on nodes 1, 2 and 3 of five, and restores a disk of node 2 on which the group has three
// voters. Only node 1 has not fenced node 2.
func (c *testCluster) rollBackToThreeVoters() {
	c.setRole(false)
	c.bootstrapGroup(1, 1, 2, 3)
	image := c.copyDisk(2)
	c.growGroup()
	c.commitAndRollBack(1, map[kv.NodeID]diskImage{2: image})
	c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}, 4: {NodeId: 2}, 5: {NodeId: 2}}
}

// Node 4 was declared lost, and has returned with its disk since node 2 started. It is the only candidate.
func TestOldDiskThatForgotItsLargeGroupQueriesACandidateThatWasLost(t *testing.T) {
	for _, isLostBeforeStart := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost_before_start=", isLostBeforeStart), func(t *testing.T) {
			runCluster(t, 5, func(_ *testing.T, c *testCluster) {
				c.rollBackToThreeVoters()
				c.nodes[2].returnedPeerID = 4
				c.network.BlockLink(getHostName(5), getHostName(2))
				c.startBesideLostNode(1, isLostBeforeStart)
				c.requireNoLeaderWithoutHolder(1, 3)
				c.network.HealPartitions()
				c.requireCommitBesideLostNode(3)
			})
		})
	}
}

// Only the response of the leader names the five voters to node 2, and the loss of the leader voids that response.
func TestOldDiskKeepsTheVotersThatOnlyItsLostLeaderHasNamed(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.rollBackToThreeVoters()
		c.nodes[1].peerFences = c.nodes[2].peerFences
		c.network.SetFilter(func(from, to string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: info.Method == methodMessages || from == getHostName(2) && to > getHostName(2) || isRelayedQuery(info)}
		})
		c.startNodes(1, 2)
		getState := c.getProcess(2).host.peerCheck.state.Load
		c.waitUntil(10*time.Second, "every required response", func() bool { return !getState().hasUnansweredPeer })
		time.Sleep(2 * positionQueryTimeout) // The last queries of the other nodes end.
		c.nodes[1].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		c.waitUntil(10*time.Second, "the loss of node 1", func() bool { return getState().peers[1].isSkipped })
		c.network.SetFilter(nil)
		c.requireCommitBesideLostNode(3)
	})
}

// Node 2 restarts again before any peer has named the five voters. It has fenced the lost leader by then, so it no longer requires it.
func TestSecondRestartRemembersTheLossOfARequiredPeer(t *testing.T) {
	for _, hasLeaderReturned := range []bool{false, true} {
		t.Run(fmt.Sprint("has_leader_returned=", hasLeaderReturned), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.rollBackToThreeVoters()
				n := c.nodes[2]
				n.fenceRecord.Store(&pb.FenceRecord{})
				c.network.IsolateHost(getHostName(2))
				c.startBesideLostNode(1, true)
				c.waitUntil(10*time.Second, "a fence against node 1", func() bool {
					return slices.ContainsFunc(n.fenceRecord.Load().Fences, func(fence *pb.PeerFence) bool { return fence.NodeId == 1 })
				})
				n.crash(simnet.CrashSilently)
				if hasLeaderReturned { // It has stopped again before any contact with node 2.
					c.lostNodeID.Store(0)
				}
				c.startNodes(2)
				c.network.HealPartitions()
				c.requireNoLeaderWithoutHolder(1, 3)
				if hasLeaderReturned {
					c.startNodes(1)
				}
				c.startNodes(3)
				c.waitForConvergence(1, 20*time.Second)
				checkValues(t, c.findMachine(1, 2), "acknowledged")
				c.waitUntil(10*time.Second, "a record that lists node 1 only while it is lost", func() bool {
					return slices.Contains(n.fenceRecord.Load().LostRequiredNodeIds, 1) != hasLeaderReturned
				})
			})
		})
	}
}

// The disk of node 2 predates the change that added the lost nodes, which hold every other copy of the commit. No rule can save it.
func TestLossBesideAnOldDiskThatForgotTheLostVotersIsRecorded(t *testing.T) {
	for _, test := range []struct{ isLarge, isLostBeforeStart bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("is_large=%t,is_lost_before_start=%t", test.isLarge, test.isLostBeforeStart), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, 4, 2, 5)
				image := c.copyDisk(2)
				if test.isLarge {
					checkNoError(t, c.changeReplicas(1, 1, 0))
					checkNoError(t, c.changeReplicas(1, 3, 0))
				} else {
					checkNoError(t, c.changeReplicas(1, 1, 5))
				}
				c.waitForConvergence(1, 5*time.Second)
				c.rollBackHolders(map[kv.NodeID]diskImage{2: image})
				n := c.nodes[2]
				n.peerFences, n.returnedPeerID = map[kv.NodeID]*pb.PeerFence{4: {NodeId: 2}, 5: {NodeId: 2}}, 3
				c.nodes[4].crash(simnet.CrashSilently) // Only an election is at stake.
				c.nodes[4].peerFences = map[kv.NodeID]*pb.PeerFence{1: {NodeId: 4}, 2: {NodeId: 4}, 3: {NodeId: 4}}
				c.startNodes(4)
				c.startBesideLostNode(1, test.isLostBeforeStart)
				c.waitForLeader(1, 20*time.Second)
				if _, isRecorded := n.discardedPeerIDs.Load(kv.NodeID(1)); !isRecorded {
					t.Error("node_id=2 has voted without a record of the loss of node_id=1: expected one")
				}
			})
		})
	}
}
