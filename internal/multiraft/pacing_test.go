package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// addGroupsOnOneLoop returns the ids of count groups that share a loop, once node 1 leads them all.
func (c *testCluster) addGroupsOnOneLoop(count int) (groupIDs []uint64) {
	loopCount := len(c.getProcess(1).host.loops)
	for index := range count {
		groupIDs = append(groupIDs, uint64((index+1)*loopCount))
	}
	state := listState{Index: InitialIndex, Term: InitialTerm, Membership: kv.NewMembership(1, 2, 3)}
	for _, nodeID := range []kv.NodeID{3, 2, 1} {
		for _, groupID := range groupIDs {
			checkNoError(c.t, c.getProcess(nodeID).addGroup(groupID, state, nodeID == 1))
		}
		checkNoError(c.t, c.getProcess(nodeID).Flush())
	}
	for _, groupID := range groupIDs {
		c.waitForConvergence(groupID, 10*time.Second)
	}
	return groupIDs
}

// dropAndCountMessages drops every frame of Raft messages to nodeID, and counts the messages of kind in them.
func (c *testCluster) dropAndCountMessages(nodeID kv.NodeID, kind raftpb.MessageType) *atomic.Int64 {
	count := new(atomic.Int64)
	c.network.SetFilter(func(_, to string, info simnet.FrameInfo) simnet.Action {
		var f frame
		if to != getHostName(nodeID) || info.Method != methodMessages || f.UnmarshalVTUnsafe(info.Payload) != nil {
			return simnet.Action{}
		}
		for d := (decoder{data: f.body}); len(d.data) > 0; {
			if d.readMessage(&f).kind == kind {
				count.Add(1)
			}
		}
		return simnet.Action{Drop: true}
	})
	return count
}

// getWindowAllowance returns the number of requests that a window with limit admits in tickCount ticks without a response.
func getWindowAllowance(limit, tickCount int) int64 {
	return int64(limit + (tickCount+1)*limit/windowExpiryDivisor)
}

func TestReturnedNodeThatDoesNotRespondGetsBoundedHeartbeats(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		groupIDs := c.addGroupsOnOneLoop(2 * maxPendingHeartbeatCount)
		c.nodes[3].crash(simnet.CrashSilently)
		time.Sleep(3 * time.Second)
		heartbeatCount := c.dropAndCountMessages(3, raftpb.MsgHeartbeat)
		startTime := time.Now()
		c.startNodes(3)
		time.Sleep(2 * time.Second)
		const senderCount = 2
		allowance := senderCount * getWindowAllowance(maxPendingHeartbeatCount, int(time.Since(startTime)/tickInterval))
		if count := heartbeatCount.Load(); count == 0 || count > allowance {
			t.Errorf("heartbeat_count=%d: expected 1 to %d", count, allowance)
		}
		c.network.SetFilter(nil)
		for _, groupID := range groupIDs {
			c.waitForConvergence(groupID, 10*time.Second)
		}
	})
}

func TestCampaignsWithoutResponsesAreBounded(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		groupIDs := c.addGroupsOnOneLoop(2 * maxPendingCampaignCount)
		preVoteCount := c.dropAndCountMessages(3, raftpb.MsgPreVote)
		c.nodes[1].crash(simnet.CrashSilently)
		c.waitUntil(5*time.Second, "a pre-vote", func() bool { return preVoteCount.Load() > 0 })
		const tickCount = 15
		time.Sleep(tickCount * tickInterval)
		if count, allowance := preVoteCount.Load(), getWindowAllowance(maxPendingCampaignCount, tickCount); count > allowance {
			t.Errorf("pre_vote_count=%d: expected at most %d", count, allowance)
		}
		c.network.SetFilter(nil)
		for _, groupID := range groupIDs {
			c.waitForLeader(groupID, 10*time.Second, 1)
		}
	})
}

func TestFormerlyWatchedPeerDoesNotFindItsWatcherUnreachable(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		watcher, watched := c.getProcess(1).host, c.getProcess(2).host
		watcher.SetWatchedPeers([]kv.NodeID{2})
		c.waitUntil(time.Second, "heartbeats in both directions", func() bool { return len(watcher.ListHeardPeers()) == 1 })
		watcher.SetWatchedPeers(nil)
		c.waitUntil(10*time.Second, "the end of the heartbeats", func() bool {
			monitoredCount := uint32(0)
			for _, host := range []*Host{watcher, watched} {
				unreachableIDs, reachableCount := host.ListUnreachablePeers()
				if len(unreachableIDs) > 0 {
					t.Fatalf("unreachable_node_ids=%v: expected none, because both nodes run", unreachableIDs)
				}
				monitoredCount += reachableCount
			}
			return monitoredCount == 0
		})
	})
}
