package multiraft

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Group 1 has no leader, and node 1 cannot apply its entries. Group 2 then writes to the same shared log.
func TestLargeLogOfADamagedReplicaWithoutALeaderDoesNotPinTheSharedLog(t *testing.T) {
	testtier.RequireIntegration(t)
	const valueSize, valueCount, laterValueCount = maxRewriteSize / 8, 9, 3
	for _, damage := range []string{"state_machine", "log_frame"} {
		t.Run(damage, func(t *testing.T) {
			const description = "a damaged replica with over 64 MiB of entries and no leader pins the shared log"
			knownbug.ExpectFailure(t, description, func() (violation error) {
				runCluster(t, 2, func(t *testing.T, c *testCluster) {
					leader, value := c.bootstrapGroup(1, 1, 2), strings.Repeat(" ", valueSize)
					c.bootstrapGroup(2, 1)
					checkpoints := leader.process.flushed
					c.commitInOwnFrame(leader, "damaged")
					for range valueCount {
						checkNoError(t, leader.proposeValue(value))
					}
					c.nodes[2].crash(simnet.CrashSilently)
					if damage == "log_frame" {
						c.damageEntries(1, "damaged")
						c.nodes[1].flushed = checkpoints
					} else {
						c.nodes[1].crash(simnet.CrashSilently)
						c.nodes[1].flushed = map[uint64]listState{2: checkpoints[2]}
					}
					c.maxLogSize = valueSize
					c.lostNodeID.Store(2)
					c.startNodes(1)
					healthyLeader := c.waitForLeader(2, 10*time.Second)
					for range laterValueCount {
						checkNoError(t, healthyLeader.proposeValue(value))
					}
					time.Sleep(2 * checkpointInterval)
					if size, limit := c.getProcess(1).host.log.GetSize(), valueCount*valueSize+2*c.maxLogSize; size > limit {
						violation = fmt.Errorf("log_size=%d: expected at most %d, the entries of group_id=1 plus twice MaxLogSize", size, limit)
					}
				})
				return violation
			})
		})
	}
}
