package multiraft

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestGroupThatLosesItsQuorumUnderLargeWritesDoesNotPinTheLog(t *testing.T) {
	testtier.RequireIntegration(t)
	const valueSize = 8 << 20
	runSeededCluster(t, 3, 1, 512<<10, func(t *testing.T, c *testCluster) {
		stuck, leader := c.bootstrapGroup(1, 1, 3), c.bootstrapGroup(2, 1, 2)
		c.nodes[3].crash(simnet.CrashSilently)
		var results []chan error
		for range maxRewriteSize/valueSize + 1 {
			results = append(results, stuck.startProposal(strings.Repeat(" ", valueSize)))
			time.Sleep(10 * time.Millisecond)
		}
		for _, result := range results {
			if <-result == nil {
				t.Fatal("a proposal has succeeded without a quorum")
			}
		}
		for range maxRewriteSize / valueSize / 2 {
			checkNoError(t, leader.proposeValue(strings.Repeat(" ", valueSize)))
		}
		c.waitUntil(2*checkpointInterval, "that the log has only the uncommitted entries", func() bool {
			return leader.process.host.log.GetSize() <= maxRewriteSize
		})
	})
}
