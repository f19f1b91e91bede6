package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commitAfterReplacement replaces node 1 with node 4 while node 3 is isolated, commits a value on nodes 2 and 4, and crashes nodes 1, 2
// and 4. It restores the disk of node 2 from before the replacement, and returns such an image of node 1.
func (c *testCluster) commitAfterReplacement() (firstImage diskImage) {
	c.setRole(false)
	c.bootstrapGroup(1, 1, 2, 3)
	firstImage, secondImage := c.copyDisk(1), c.copyDisk(2)
	c.network.IsolateHost(getHostName(3))
	time.Sleep(time.Second)
	checkNoError(c.t, c.changeReplicas(1, 4, 0))
	checkNoError(c.t, c.changeReplicas(1, 0, 1))
	checkNoError(c.t, c.waitForLeader(1, 5*time.Second).proposeValue("acknowledged"))
	c.nodes[1].crash(simnet.CrashSilently)
	c.nodes[4].crash(simnet.CrashSilently)
	c.rollBackNode(2, secondImage)
	c.network.HealPartitions()
	return firstImage
}

// Node 1 is removed, so no node awaits it.
func TestOldDiskThatListsARemovedStoreWaitsForTheCurrentVoters(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		c.commitAfterReplacement()
		c.nodes[2].requiredPeerIDs, c.nodes[2].removedPeerIDs = []kv.NodeID{3, 4}, []kv.NodeID{1}
		c.startNodes(2)
		c.requireWaitForHolder(1, 4)
	})
}

// Node 1, which has no replica any more, is declared lost. Node 2 has fenced it by its second start.
func TestOldDiskThatListsALostFormerVoterWaitsForTheCurrentVoters(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		c.commitAfterReplacement()
		c.lostNodeID.Store(1)
		c.nodes[2].fenceRecord.Store(&pb.FenceRecord{})
		c.startNodes(2)
		c.requireNoLeaderWithoutHolder(1, 4)
		c.nodes[2].crash(simnet.CrashSilently)
		c.startNodes(2)
		c.requireWaitForHolder(1, 4)
	})
}

// Every running node lists the former voters, so nothing names node 4.
func TestOldDisksOnAMajorityOfTheFormerVotersWaitForTheCurrentOnes(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.rollBackNode(1, c.commitAfterReplacement())
		c.oracle.clearClaims() // The violation below reports the loss.
		c.startNodes(1, 2)
		knownbug.ExpectFailure(t, "old disks on a voter and on the one that a move has just replaced lose a commit", func() error {
			time.Sleep(8 * time.Second)
			if leader := c.findLeader(1); leader != nil {
				return fmt.Errorf("node_id=%d leads with values=%q: expected no leader without node_id=4", leader.getNodeID(), leader.getState().Values)
			}
			return nil
		})
	})
}

// Node 2 awaits the unrelated node 5, and its disk lists the removed node 1. The other voters have joined the cluster after its restart,
// so its comparison omits them.
func TestReplicaThatListsARemovedStoreQueriesANewerLeader(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[2].crash(simnet.CrashWithResets)
		c.nodes[5].crash(simnet.CrashWithResets)
		time.Sleep(time.Second)
		checkNoError(t, c.changeReplicas(1, 4, 1))
		c.nodes[1].crash(simnet.CrashWithResets)
		c.nodes[2].requiredPeerIDs, c.nodes[2].removedPeerIDs = []kv.NodeID{5}, []kv.NodeID{1}
		c.startNodes(2)
		c.waitForConvergence(1, 10*time.Second)
	})
}
