package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// Node 3 misses the replacement of node 1 with node 4, and the old disk of node 2 predates it. Node 1 is removed, so no node awaits it.
func TestOldDiskThatListsARemovedStoreWaitsForTheCurrentVoters(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 2, 3)
		image := c.copyDisk(2)
		c.network.IsolateHost(getHostName(3))
		time.Sleep(time.Second)
		checkNoError(t, c.changeReplicas(1, 4, 0))
		checkNoError(t, c.changeReplicas(1, 0, 1))
		checkNoError(t, c.waitForLeader(1, 5*time.Second).proposeValue("acknowledged"))
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[4].crash(simnet.CrashSilently)
		c.rollBackNode(2, image)
		c.network.HealPartitions()
		c.nodes[2].requiredPeerIDs, c.nodes[2].removedPeerIDs = []kv.NodeID{3, 4}, []kv.NodeID{1}
		c.startNodes(2)
		c.requireWaitForHolder(1, 4)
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
