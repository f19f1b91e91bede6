package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// A healthy voter may be unable to campaign, as while it still finds its peers unreachable after a partition.
func TestSlowVoterCampaignsInTheTurnAfterTheHealthyOne(t *testing.T) {
	for name, expectedLeaderID := range map[string]kv.NodeID{"the healthy voter campaigns": 3, "its campaigns are lost": 2} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				const groupCount = 3 // One for each rotation of the ranks.
				for index := range uint64(groupCount) {
					c.bootstrapGroup(index+1, 1, 2, 3)
				}
				time.Sleep(2 * time.Second)
				for _, nodeID := range c.listNodeIDs() {
					c.getProcess(nodeID).host.SetSlowNodes([]kv.NodeID{2})
				}
				c.filterMessages(func(m *message) simnet.Action {
					return simnet.Action{Drop: m.kind == raftpb.MsgPreVote && kv.GetNodeID(m.from) == 3 && expectedLeaderID == 2}
				})
				c.nodes[1].crash(simnet.CrashSilently)
				deadline := time.Now().Add(failoverTimeout)
				for index := range uint64(groupCount) {
					// A slow leader yields to node 3, in the next term.
					leader := c.waitForLeader(index+1, time.Until(deadline), 1)
					if leader.group.GetTerm() == InitialTerm+2 != (leader.getNodeID() == expectedLeaderID) {
						t.Errorf("leadership=%+v: expected that node_id=%d wins the election", leader.group.GetLeadership(), expectedLeaderID)
					}
				}
			})
		})
	}
}
