package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Node 4 replaces node 2 without recorded positions, while node 3 lags. Node 1 returns on an old disk, and the upgrade is finalized while
// it awaits node 4, which reaches only meta.
func TestFinalizationEndsNoWaitForTheVoterOfAnUnrecordedMove(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts_again=", restartsAgain), func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				c.bootstrapGroup(1, 1, 2, 3)
				image := c.copyDisk(1)
				c.network.IsolateHost(getHostName(3))
				time.Sleep(time.Second)
				checkNoError(t, c.changeReplicas(1, 4, 2))
				time.Sleep(5 * time.Second) // Node 2 deletes its replica.
				checkNoError(t, c.waitForLeader(1, 5*time.Second).proposeValue("acknowledged"))
				c.nodes[4].crash(simnet.CrashSilently)
				c.rollBackNode(1, image)
				c.network.HealPartitions()
				c.nodes[1].fenceRecord.Store(&pb.FenceRecord{})
				c.startNodes(1)
				c.nodes[1].recordedPosition.Store(&pb.LogPosition{}) // Its responses now have AreVotersRecorded.
				if restartsAgain {
					time.Sleep(100 * time.Millisecond)
					c.nodes[1].crash(simnet.CrashSilently)
					c.startNodes(1)
				}
				c.requireValueAfterReturn(4)
			})
		})
	}
}
