package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// Node 3 leads nothing, as after its restart.
func TestResignationEqualizesTheLeadersOfThePeers(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const resignedCount, keptCount = 12, 8
		for index := range uint64(resignedCount) {
			c.bootstrapGroup(1+index, 1, 2, 3)
		}
		for index := range uint64(keptCount) {
			c.bootstrapGroup(1+resignedCount+index, 2, 1, 3)
		}
		time.Sleep(2 * time.Second)
		c.getProcess(1).host.ResignLeadership(t.Context())
		leaderCounts := map[kv.NodeID]int{}
		for index := range uint64(resignedCount + keptCount) {
			leaderCounts[c.waitForLeader(1+index, failoverTimeout, 1).getNodeID()]++
		}
		// The event loops select their successors concurrently.
		if difference := leaderCounts[2] - leaderCounts[3]; max(difference, -difference) > 2 {
			t.Errorf("leader_counts=%v: expected a difference of at most 2", leaderCounts)
		}
	})
}
