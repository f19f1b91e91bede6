package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The nodes of these tests record no position before a change ends, as those of the previous release do not.

// commitAfterReplacement replaces node 1 with node 4 while node 3 is isolated, commits a value on nodes 2 and 4, and crashes nodes 1, 2
// and 4. It restores the disk of node 2 from before the replacement.
func (c *testCluster) commitAfterReplacement() {
	c.setRole(false)
	c.bootstrapGroup(1, 1, 2, 3)
	secondImage := c.copyDisk(2)
	c.network.IsolateHost(getHostName(3))
	time.Sleep(time.Second)
	checkNoError(c.t, c.changeReplicas(1, 4, 0))
	checkNoError(c.t, c.changeReplicas(1, 0, 1))
	checkNoError(c.t, c.waitForLeader(1, 5*time.Second).proposeValue("acknowledged"))
	c.nodes[1].crash(simnet.CrashSilently)
	c.nodes[4].crash(simnet.CrashSilently)
	c.rollBackNode(2, secondImage)
	c.network.HealPartitions()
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

// Node 4 replaces node 2 while node 3 lags. Node 1 returns on the only old disk, and node 2 responds without the group.
func TestOldDiskAfterAMoveWithoutRecordedPositionsWaitsForTheNewVoter(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 2, 3)
		image := c.copyDisk(1)
		c.network.IsolateHost(getHostName(3))
		time.Sleep(time.Second)
		checkNoError(t, c.changeReplicas(1, 4, 2))
		time.Sleep(5 * time.Second) // Node 2 deletes its replica.
		checkNoError(t, c.waitForLeader(1, 5*time.Second).proposeValue("acknowledged"))
		c.nodes[2].crash(simnet.CrashSilently)
		c.nodes[4].crash(simnet.CrashSilently)
		c.rollBackNode(1, image)
		c.network.HealPartitions()
		c.startNodes(2, 1)
		c.requireValueAfterReturn(4)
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
