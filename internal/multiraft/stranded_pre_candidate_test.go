package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
)

// Node 2 sends one pre-vote while it still takes node 5 for reachable. After that it lacks a quorum, and only node 3 has one.
func TestPreCandidateWithoutAQuorumGrantsThePreVoteOfAHigherID(t *testing.T) {
	for _, delayTicks := range []time.Duration{0, 1, 2, 3, 4} {
		t.Run(fmt.Sprint("delay_ticks=", int(delayTicks)), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				const groupCount = 5 // One for each rotation of the ranks.
				for index := range uint64(groupCount) {
					c.bootstrapGroup(index+1, 1, 2, 3, 4, 5)
				}
				time.Sleep(2 * time.Second)
				c.network.PartitionHosts([]string{getHostName(2)}, []string{getHostName(4)})
				time.Sleep(2 * time.Second)
				c.nodes[1].crash(simnet.CrashSilently)
				time.Sleep(delayTicks * tickInterval)
				c.nodes[5].crash(simnet.CrashSilently)
				for index := range uint64(groupCount) {
					c.waitForLeader(index+1, time.Minute, 1, 5)
				}
			})
		})
	}
}
