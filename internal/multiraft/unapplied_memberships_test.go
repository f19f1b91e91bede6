package multiraft

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func hasJointMembership(m *message) bool {
	return slices.ContainsFunc(m.entries, func(entry *raftpb.Entry) bool {
		_, membership, _ := decodeMembershipChange(entry.Data)
		return isMembershipChange(entry) && isJoint(membership)
	})
}

// Node 1 replaces node 5 with node 6, through nodes 2 and 3. Node 2 acknowledges a value, and restarts on an old disk. One slow sync of
// node 3 covers the commit index of the joint membership and the promise, so its next response precedes the apply if that is slow too.
func TestPromisesOfAnOutdatedMembershipLoseNoCommit(t *testing.T) {
	for name, applyDelay := range map[string]time.Duration{"all faults": 50 * time.Millisecond, "control without a slow apply": 0} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *testCluster) { commitBesideReplacement(t, c, applyDelay) })
		})
	}
}

func commitBesideReplacement(t *testing.T, c *testCluster, applyDelay time.Duration) {
	c.setRole(false)
	leader := c.bootstrapGroup(1, 1, 2, 3, 4, 5)
	var isJointSent, holdsThirdNode, dropsThirdNode, dropsSixthNode atomic.Bool
	holdsThirdNode.Store(true)
	dropsSixthNode.Store(true)
	c.filterMessages(func(m *message) simnet.Action {
		from, to := kv.GetNodeID(m.from), kv.GetNodeID(m.to)
		if hasJointMembership(m) {
			isJointSent.Store(true)
		}
		if !isJointSent.Load() {
			return simnet.Action{}
		}
		return simnet.Action{
			Hold: from == 3 && to == 1 && holdsThirdNode.Load(),
			Drop: from == 1 && (to == 4 || to == 5 || to == 3 && dropsThirdNode.Load() || to == 6 && dropsSixthNode.Load()) ||
				to == 1 && (from == 4 || from == 5) || (from == 6 || to == 6) && from != 1 && to != 1,
		}
	})
	go func() { _ = leader.group.ChangeReplicas(t.Context(), 6, 5) }()
	c.waitUntil(time.Second, "the joint membership in an append", isJointSent.Load)
	time.Sleep(5 * time.Millisecond)
	image := c.copyDisk(2)
	c.nodes[3].syncDelay.Store(int64(time.Hour))
	c.getProcess(3).setStepHook(func(step string) {
		if step == "membership" {
			time.Sleep(applyDelay)
		}
	})
	leader.startProposal("earlier") // Its sync on node 3 delays the following ones.
	time.Sleep(5 * time.Millisecond)
	holdsThirdNode.Store(false)
	c.network.ReleaseHeldFrames()
	time.Sleep(5 * time.Millisecond) // Nodes 2 and 3 get the entry that ends the joint membership.
	dropsThirdNode.Store(true)
	result := leader.startProposal("acknowledged")
	time.Sleep(5 * time.Millisecond)
	c.rejectLeaderQueries()
	c.rollBackNode(2, image)
	c.cutLink(1, 2)
	c.startNodes(2)
	// Node 2 gets the time to request a promise, which it must either omit or not count.
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline) && c.findMachine(1, 3).group.GetTerm() < skippedTermCount; {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(5 * time.Millisecond)
	c.nodes[3].syncDelay.Store(0)
	time.Sleep(10 * time.Millisecond)
	dropsSixthNode.Store(false)
	checkNoError(t, <-result)
	c.network.IsolateHost(getHostName(1))
	time.Sleep(10 * time.Second)
	if elected := c.findLeader(1, 1); elected != nil {
		checkValues(t, elected, "earlier", "acknowledged")
	}
	c.network.SetFilter(nil)
	c.nodes[1].crash(simnet.CrashSilently)
	c.network.HealPartitions()
	c.startNodes(1)
	checkValues(t, c.waitForLeader(1, 10*time.Second), "earlier", "acknowledged")
}

// Node 1 commits the joint membership that replaces node 3 with node 4 through one follower, which does not learn of that commit. Node 4
// then commits a value with node 2. The old disk of node 2 has every message to node 1, so it awaits only node 4, which is no voter
// of any applied membership that it can reach.
func TestOldDiskWaitsForTheVoterOfAnUnappliedMembership(t *testing.T) {
	for _, test := range []struct {
		followerID            kv.NodeID
		isCandidateUnanswered bool
	}{{2, false}, {3, false}, {3, true}} {
		t.Run(fmt.Sprintf("follower_id=%d,is_candidate_unanswered=%t", test.followerID, test.isCandidateUnanswered), func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				leader := c.bootstrapGroup(1, 1, 2, 3)
				var isJointSent, hasImage atomic.Bool
				c.filterMessages(func(m *message) simnet.Action {
					from, to := kv.GetNodeID(m.from), kv.GetNodeID(m.to)
					switch {
					case from == 1 && to != 4 && hasJointMembership(m):
						return simnet.Action{Drop: to != test.followerID || isJointSent.Swap(true)}
					case !isJointSent.Load(), to == 1, from == 1 && to == 4:
						return simnet.Action{}
					}
					return simnet.Action{Drop: from == 1 || from == 3 || to == 3 || !hasImage.Load()}
				})
				go func() { _ = leader.group.ChangeReplicas(t.Context(), 4, 3) }()
				c.waitUntil(time.Second, "the joint membership on node_id=4", func() bool {
					joining := c.findMachine(1, 4)
					return joining != nil && isJoint(joining.getState().Membership)
				})
				image := c.copyDisk(2)
				hasImage.Store(true)
				c.cutLink(1, 2)
				checkNoError(t, c.waitForLeader(1, 20*time.Second, 1, 2).proposeValue("acknowledged"))
				c.nodes[1].crash(simnet.CrashSilently)
				c.nodes[4].crash(simnet.CrashSilently)
				c.rollBackNode(2, image)
				c.network.SetFilter(nil)
				c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{1: {NodeId: 2}}
				if test.isCandidateUnanswered {
					c.nodes[2].peerFences[3] = &pb.PeerFence{NodeId: 2}
					c.dropPositionQueries(func(request *pb.RaftPositionRequest) bool { return request.ToNodeId == 3 })
				}
				c.startNodes(2)
				c.requireNoLeaderWithoutHolder(1, 4)
				c.network.SetFilter(nil)
				c.startNodes(1, 4)
				checkValues(t, c.waitForLeader(1, 20*time.Second), "acknowledged")
			})
		})
	}
}
