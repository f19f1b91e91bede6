package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// No node records positions, as before a finalization. Node 5 has never had a replica, and node 6 is no voter.
func TestVoterThatNeverHadAReplicaDoesNotCountAsReplaced(t *testing.T) {
	for _, restartsFifthNode := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts_fifth_node=", restartsFifthNode), func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.nodes[5].crash(simnet.CrashWithResets)
				c.startNodes(5) // Its next process has the role of a store.
				c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.to) == 5} })
				checkNoError(t, c.bootstrapOnFirstNodes(4).proposeValue("value"))
				restartedIDs := c.listNodeIDs(5, 6)
				if restartsFifthNode {
					restartedIDs = append(restartedIDs, 5)
				}
				for _, nodeID := range append(restartedIDs, 6) {
					c.nodes[nodeID].crash(simnet.CrashSilently)
				}
				c.network.SetFilter(nil)
				c.startNodes(restartedIDs...)
				checkValues(t, c.waitForLeader(1, 10*time.Second), "value")
			})
		})
	}
}
