package multiraft

import (
	"testing"
	"time"
)

// evictLogCache leaves the entries of leader only on disk.
func (c *testCluster) evictLogCache(leader *listMachine) {
	c.inspectGroup(leader.groupID, leader.getNodeID(), func(g *Group) { g.log.ReleaseCache(g.lastIndex) })
}

func TestBacklogOnASlowDiskDoesNotDelayCommits(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testCluster, leader *listMachine) {
		const readDelay = time.Millisecond
		c.evictLogCache(leader)
		c.nodes[1].readDelay.Store(int64(readDelay))
		c.startNodes(3)
		startTime := time.Now()
		for follower := c.findMachine(1, 3); len(follower.getState().Values) < backlogEntryCount; time.Sleep(10 * time.Millisecond) {
			if latency := measureProposal(t, leader); latency > 2*testLatency || time.Since(startTime) > 5*time.Second {
				t.Fatalf("latency=%v catch_up_time=%v: expected one round trip, and at most 5s", latency, time.Since(startTime))
			}
		}
		if catchUpTime := time.Since(startTime); catchUpTime < backlogEntryCount*readDelay {
			t.Errorf("catch_up_time=%v: expected a read from the disk for each entry", catchUpTime)
		}
		c.waitForConvergence(1, time.Second)
	})
}

func TestHungBacklogReadCountsAsASlowDisk(t *testing.T) {
	runWithBacklog(t, func(_ *testing.T, c *testCluster, leader *listMachine) {
		c.evictLogCache(leader)
		c.nodes[1].readDelay.Store(int64(time.Hour))
		c.startNodes(3)
		c.waitForLeader(1, 3*time.Second, 1)
		c.waitForConvergence(1, 3*time.Second)
	})
}
