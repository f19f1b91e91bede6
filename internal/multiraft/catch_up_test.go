package multiraft

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

const backlogEntrySize, backlogEntryCount = 2 << 10, 1000

var backlogValue = "value" + strings.Repeat(" ", backlogEntrySize)

// runWithBacklog calls test once node 3 has crashed and missed backlogEntryCount entries of group 1.
func runWithBacklog(t *testing.T, test func(t *testing.T, c *testCluster, leader *listMachine)) {
	runSeededCluster(t, 3, 1, 1<<30, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashWithResets)
		for range backlogEntryCount {
			checkNoError(t, leader.proposeValue(backlogValue))
		}
		time.Sleep(time.Second)
		test(t, c, leader)
	})
}

func TestBacklogIsSentOnceAndInRounds(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testCluster, _ *listMachine) {
		var sentCount, acknowledgedIndex atomic.Uint64
		c.filterMessages(func(m *message) simnet.Action {
			if m.kind == raftpb.MsgAppResp && kv.GetNodeID(m.from) == 3 && !m.reject {
				acknowledgedIndex.Store(max(acknowledgedIndex.Load(), m.index))
			} else if count := uint64(len(m.entries)); count > 0 {
				sentCount.Add(count)
				startIndex := acknowledgedIndex.Load()
				if startIndex == 0 {
					startIndex = m.index
				}
				if size := (m.index + count - startIndex) * backlogEntrySize; size > catchUpChunkSize {
					t.Errorf("unacknowledged_size=%d: expected at most %d", size, catchUpChunkSize)
				}
			}
			return simnet.Action{}
		})
		c.startNodes(3)
		c.nodes[3].syncDelay.Store(int64(3 * tickInterval)) // The leader sends heartbeats during each round.
		c.waitForConvergence(1, time.Minute)
		if count := sentCount.Load(); count != backlogEntryCount {
			t.Errorf("sent_entry_count=%d: expected %d", count, backlogEntryCount)
		}
	})
}

func TestFollowerCatchesUpWhenWritesExceedOneChunkPerRoundTrip(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testCluster, leader *listMachine) {
		const latency, proposalsPerRoundTrip = 50 * time.Millisecond, 3 * catchUpChunkSize / backlogEntrySize
		c.network.SetLink("node1", "node3", simnet.Link{Latency: latency})
		c.startNodes(3)
		follower := c.findMachine(1, 3)
		for startTime := time.Now(); follower.getState().Index+2*proposalsPerRoundTrip < leader.getState().Index; {
			if time.Since(startTime) > 5*time.Second {
				t.Fatalf("the follower has not caught up under load\n%s", c.describeReplicas())
			}
			for range 16 {
				leader.startProposal(backlogValue)
				time.Sleep(latency / proposalsPerRoundTrip)
			}
		}
		c.waitForConvergence(1, time.Second)
	})
}

func TestBacklogIsNotPacedIfTheQuorumNeedsIt(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testCluster, leader *listMachine) {
		const latency = 100 * time.Millisecond
		c.network.SetLink("node1", "node3", simnet.Link{Latency: latency})
		c.getProcess(2).host.ResignLeadership(t.Context())
		c.startNodes(3)
		c.waitForConvergence(1, backlogEntryCount*backlogEntrySize/catchUpChunkSize*latency*3/4)
		checkNoError(t, leader.proposeValue("last"))
	})
}

func TestLeadershipWaitsUntilEveryGroupOfTheTargetHasCaughtUp(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testCluster, _ *listMachine) {
		c.network.SetLink("node1", "node3", simnet.Link{Latency: 3 * tickInterval}) // Group 1 needs 5 s to catch up.
		c.startNodes(3)
		host, idleLeader := c.getProcess(3).host, c.bootstrapGroup(2, 2, 1, 3)
		time.Sleep(2 * time.Second)
		transferLeadership := func() error { return idleLeader.group.TransferLeadership(context.Background(), 3) }
		if err := transferLeadership(); err == nil || host.HasCaughtUp() {
			t.Fatalf("error=%v has_caught_up=%v: expected a refusal and false", err, host.HasCaughtUp())
		}
		c.waitUntil(10*time.Second, "that node 3 has caught up", host.HasCaughtUp)
		checkNoError(t, transferLeadership())
	})
}

func TestFlushCheckpointsLeavesNothingToReplay(t *testing.T) {
	runSeededCluster(t, 3, 1, 1<<30, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		checkNoError(t, leader.proposeValue("value"))
		c.waitForConvergence(1, time.Second)
		c.getProcess(3).host.FlushCheckpoints(t.Context())
		c.nodes[3].crash(simnet.CrashWithResets)
		if index, expected := c.nodes[3].flushed[1].Index, leader.getState().Index; index != expected {
			t.Errorf("flushed_index=%d: expected %d", index, expected)
		}
	})
}
