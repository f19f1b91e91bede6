package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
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

// Raft does not say for which follower it reads, so the index at which one follower is probed can be taken for part of another's round.
func TestBacklogReadsOfTwoFollowersDoNotRequestEachOther(t *testing.T) {
	runSeededCluster(t, 5, 1, 1<<30, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, c.listNodeIDs()...)
		for _, nodeID := range []kv.NodeID{5, 4} {
			time.Sleep(time.Second) // The lazy followers acknowledge every entry.
			c.nodes[nodeID].crash(simnet.CrashWithResets)
			time.Sleep(2 * time.Second)
			for range 10 {
				checkNoError(t, leader.proposeValue(backlogValue))
			}
		}
		time.Sleep(time.Second)
		c.evictLogCache(leader)
		c.nodes[1].readDelay.Store(int64(time.Microsecond))
		c.inspectGroup(1, 1, func(g *Group) {
			fourth, fifth := g.leader.followers[2], g.leader.followers[3]
			fourthIndex := fourth.match + 1
			g.ensureRaft().ReportUnreachable(fourth.replicaID)
			g.raft.ReportUnreachable(fifth.replicaID)
			// This is the state of a new leader, which knows no match.
			fourth.match, fourth.round = 0, catchUpRound{endIndex: fourthIndex, isUnanswered: true}
			fifth.match, fifth.round = 0, catchUpRound{endIndex: g.lastIndex + 1, isUnanswered: true}
			g.loop.backlogReader.requestRead(fifth, fourthIndex)
		})
		time.Sleep(10 * time.Millisecond)
		c.inspectGroup(1, 1, func(g *Group) {
			if requestCount := len(g.loop.backlogReader.followers); requestCount != 0 {
				t.Errorf("request_count=%d without a message from either follower: expected 0", requestCount)
			}
		})
	})
}
