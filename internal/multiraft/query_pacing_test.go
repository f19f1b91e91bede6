package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// listLargeClusterPeers returns 200 peers of node 1, of which those above the nodes of the test cluster never respond.
func listLargeClusterPeers() (nodeIDs []kv.NodeID) {
	for nodeID := range kv.NodeID(200) {
		nodeIDs = append(nodeIDs, nodeID+2)
	}
	return nodeIDs
}

func TestSuspendedReplicaPollsAnUnrelatedPeerSlowly(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		for _, nodeID := range []kv.NodeID{1, 2, 3} {
			c.nodes[nodeID].crash(simnet.CrashSilently)
		}
		c.nodes[1].requiredPeerIDs = listLargeClusterPeers()
		c.startNodes(1)
		c.waitUntil(20*time.Second, "a response of node 4", func() bool {
			return !slices.Contains(c.getProcess(1).host.ListPendingPeers(), 4)
		})
		time.Sleep(3 * time.Second) // The backoff reaches its maximum.
		counts := c.countFrames()
		time.Sleep(10 * time.Second)
		if count := counts[methodGetPosition].Load(); count == 0 || count > 20 {
			t.Errorf("position_frame_count=%d in 10 s: expected 1 to 20", count)
		}
	})
}

func TestUnrelatedPeerIsQueriedAtOnceWhenItGetsAGroup(t *testing.T) {
	const nodeCount = 9
	runCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[1].requiredPeerIDs = listLargeClusterPeers()
		c.startNodes(1)
		for nodeID := kv.NodeID(2); nodeID <= nodeCount; nodeID++ {
			c.addGroup(uint64(nodeID), 1, nodeID)
		}
		c.waitUntil(time.Second, "the response of each peer with a group", func() bool {
			return c.getProcess(1).host.ListPendingPeers()[0] > nodeCount
		})
	})
}
