package multiraft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Group 1 has no leader, and node 1 cannot apply its entries. Group 2 then writes to the same shared log. Finally both nodes
// restart.
func TestLargeLogOfADamagedReplicaWithoutALeaderDoesNotPinTheSharedLog(t *testing.T) {
	testtier.RequireIntegration(t)
	const valueSize, valueCount, laterValueCount = maxRewriteSize / 8, 9, 3
	for _, damage := range []string{"state_machine", "log_frame"} {
		t.Run(damage, func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *testCluster) {
				leader, value := c.bootstrapGroup(1, 1, 2), strings.Repeat(" ", valueSize)
				c.bootstrapGroup(2, 1)
				checkpoints := leader.process.flushed
				c.commitInOwnFrame(leader, "damaged")
				for range valueCount {
					checkNoError(t, leader.proposeValue(value))
				}
				expectedValues := slices.Clone(leader.getState().Values)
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
				c.isUnfinalized.Store(true)
				c.startNodes(1)
				healthyLeader := c.waitForLeader(2, 10*time.Second)
				writeValues := func() (logSize int64) {
					for range laterValueCount {
						checkNoError(t, healthyLeader.proposeValue(value))
					}
					time.Sleep(2 * checkpointInterval)
					return c.getProcess(1).host.log.GetSize()
				}
				limit := valueCount*valueSize + 2*c.maxLogSize
				if size := writeValues(); size <= limit {
					t.Errorf("log_size=%d before the finalization: expected over %d, because no entry may be relocated", size, limit)
				}
				c.isUnfinalized.Store(false)
				if size := writeValues(); size > limit {
					t.Errorf("log_size=%d: expected at most %d, the entries of group_id=1 plus twice MaxLogSize", size, limit)
				}
				c.nodes[1].crash(simnet.CrashSilently)
				c.lostNodeID.Store(0)
				c.startNodes(1, 2)
				c.waitForConvergence(1, time.Minute)
				if values := c.findMachine(1, 1).getState().Values; !slices.Equal(values, expectedValues) {
					t.Errorf("value_count=%d: expected the %d values from before the damage", len(values), len(expectedValues))
				}
			})
		})
	}
}
