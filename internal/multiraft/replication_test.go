package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func checkValues(t *testing.T, m *listMachine, expected ...string) {
	t.Helper()
	if values := m.getState().Values; !slices.Equal(values, expected) {
		t.Fatalf("node_id=%d has values=%q: expected %q", m.getNodeID(), values, expected)
	}
}

func TestProposalsShareEntriesAndApplyInOrder(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		var expected []string
		var results []chan error
		for i := range 1000 {
			expected = append(expected, fmt.Sprint(i))
			results = append(results, leader.startProposal(expected[i]))
		}
		for _, result := range results {
			checkNoError(t, <-result)
		}
		c.waitForConvergence(1, idleConvergenceTime)
		checkValues(t, c.findMachine(1, 3), expected...)
		if leader.entryCount > 10 {
			t.Errorf("entry_count=%d: expected at most 10", leader.entryCount)
		}
	})
}

func TestProposeReportsEachRefusal(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		checkErrorIs(t, leader.proposeValue("refuse"), errRefusedCommand)
		checkErrorIs(t, c.findMachine(1, 2).proposeValue("follower"), ErrNotLeader)
		leader.group.Propose(leader.group.GetTerm()-1, nil, func(err error) { checkErrorIs(t, err, ErrNotLeader) })
		if err := leader.proposeValue(strings.Repeat(" ", MaxCommandSize+1)); !kv.HasCode(err, pb.Code_CODE_TOO_LARGE) {
			t.Errorf("error=%v: expected CODE_TOO_LARGE", err)
		}
		checkNoError(t, leader.proposeValue("large"+strings.Repeat(" ", MaxCommandSize-5)))
		checkNoError(t, leader.proposeValue(""))
		c.waitForConvergence(1, time.Second)
		checkValues(t, c.findMachine(1, 2), "refuse", "large", "")
	})
}

func TestQueuedProposalsAreBounded(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.IsolateHost("node1")
		var last error
		data := make([]byte, 1<<20)
		for range maxInflightCount + maxQueuedSize>>20 + 1 {
			leader.group.Propose(leader.group.GetTerm(), data, func(err error) {
				if err == ErrOverloaded { //nolint:errorlint // The sentinel is not wrapped.
					last = err
				}
			})
		}
		checkErrorIs(t, last, ErrOverloaded)
	})
}

func TestRF8AppendedProposalHasUnknownOutcome(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.BlockLink("node2", "node1")
		c.network.BlockLink("node3", "node1")
		checkErrorIs(t, leader.proposeValue("replicated"), ErrOutcomeUnknown)
		checkErrorIs(t, leader.proposeValue("refused"), ErrNotLeader)
		c.waitForLeader(1, 2*time.Second, 1)
		c.network.HealPartitions()
		c.waitForConvergence(1, 2*time.Second)
		checkValues(t, leader, "replicated")
	})
}

func TestCommitIndexRidesOnAppendsAndGetsNoReply(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		time.Sleep(time.Second)
		frameCounts := c.countFrames()
		const proposalCount = 100
		for range proposalCount {
			checkNoError(t, leader.proposeValue("value"))
		}
		c.waitForConvergence(1, idleConvergenceTime)
		if count := frameCounts[methodMessages].Load(); count > 2*proposalCount+8 {
			t.Errorf("frame_count=%d: expected 2 for each proposal, 3 merged appends with their replies, and 2 commit index updates", count)
		}
	})
}

func TestStableGroupsGetNoTicksAndSendNoMessages(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		// Multiples of auditBucketCount are audited only after 31 s.
		for i := range uint64(20) {
			checkNoError(t, c.bootstrapGroup((i+1)*auditBucketCount, 1, 2, 3).proposeValue("value"))
		}
		c.nodes[3].crash(simnet.CrashSilently)
		checkNoError(t, c.findLeader(auditBucketCount).proposeValue("lagging"))
		time.Sleep(2 * time.Second)
		frameCounts := c.countFrames()
		time.Sleep(10 * time.Second)
		if count := frameCounts[methodMessages].Load(); count != 0 {
			t.Errorf("frame_count=%d: expected 0", count)
		}
		for _, id := range c.listNodeIDs(3) {
			c.inspectGroup(auditBucketCount, id, func(g *Group) {
				if count := len(g.loop.awakeGroups); count != 0 {
					t.Errorf("node_id=%d awake_count=%d: expected 0", id, count)
				}
			})
		}
		c.startNodes(3)
		c.waitForConvergence(auditBucketCount, time.Second)
	})
}

func TestFollowerCatchesUpAfterAnyLostMessage(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgAppResp, msgCommitNotice} {
		t.Run(kind.String(), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1, 2, 3)
				time.Sleep(time.Second)
				var lossCount atomic.Int64
				c.filterMessages(func(m *message) simnet.Action {
					return simnet.Action{Drop: m.kind == kind && lossCount.Add(1) <= 2}
				})
				for range 2 { // A proposal causes one commit index update: the lazy follower's is part of its append.
					checkNoError(t, leader.proposeValue("value"))
					c.waitForConvergence(1, time.Second)
				}
				if lossCount.Load() < 2 {
					t.Errorf("loss_count=%d: expected at least 2", lossCount.Load())
				}
			})
		})
	}
}

func TestST2AllNodesRecoverFromPowerLossAfterTruncation(t *testing.T) {
	runSeededCluster(t, 3, 1, 512<<10, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		idle := c.bootstrapGroup(2, 1, 2, 3)
		checkNoError(t, idle.proposeValue("idle"))
		expected := c.fillLog(leader, 500)
		for id, n := range c.nodes {
			if size := c.getProcess(id).host.log.GetSize(); size > 2*c.maxLogSize {
				t.Errorf("node_id=%d log_size=%d: expected at most %d", id, size, 2*c.maxLogSize)
			}
			n.crash(simnet.CrashSilently)
		}
		start := time.Now()
		c.startNodes(1, 2, 3)
		c.waitForConvergence(1, 3*time.Second-time.Since(start))
		c.waitForConvergence(2, time.Second)
		for id := range c.nodes {
			checkValues(t, c.findMachine(1, id), expected...)
			checkValues(t, c.findMachine(2, id), "idle")
			if !c.findMachine(1, id).group.HasReplayedLog() {
				t.Errorf("node_id=%d has not replayed its log", id)
			}
		}
	})
}

// fillLog commits count entries of 4 KiB at 100 a second, and returns their values.
func (c *testCluster) fillLog(leader *listMachine, count int) (values []string) {
	c.t.Helper()
	for i := range count {
		values = append(values, fmt.Sprint(i))
		checkNoError(c.t, leader.proposeValue(values[i]+strings.Repeat(" ", 4<<10)))
		time.Sleep(10 * time.Millisecond)
	}
	return values
}

func TestST2CheckpointAheadOfTheSyncedLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[1].syncDelay.Store(int64(time.Hour))
		checkNoError(t, leader.proposeValue("unsynced"))
		checkNoError(t, leader.WriteCheckpoint())
		checkNoError(t, leader.process.Flush())
		checkNoError(t, leader.proposeValue("unflushed"))
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[1].syncDelay.Store(0)
		c.startNodes(1)
		if c.findMachine(1, 1).group.HasReplayedLog() {
			t.Error("HasReplayedLog is true: expected false before the entry that the former leader applied")
		}
		c.waitForConvergence(1, 3*time.Second)
		checkValues(t, c.findMachine(1, 1), "unsynced", "unflushed")
	})
}

func TestGroupWithoutQuorumDoesNotPinTheLog(t *testing.T) {
	runSeededCluster(t, 3, 1, 512<<10, func(t *testing.T, c *testCluster) {
		stuck, leader := c.bootstrapGroup(1, 1, 3), c.bootstrapGroup(2, 1, 2)
		c.nodes[3].crash(simnet.CrashSilently)
		checkErrorIs(t, stuck.proposeValue("uncommitted"), ErrOutcomeUnknown)
		c.fillLog(leader, 500)
		if size := leader.process.host.log.GetSize(); size > 2*c.maxLogSize {
			t.Errorf("log_size=%d: expected at most %d", size, 2*c.maxLogSize)
		}
		c.nodes[1].crash(simnet.CrashSilently)
		c.startNodes(1, 3)
		c.waitForConvergence(1, 3*time.Second)
		checkValues(t, c.findMachine(1, 3), "uncommitted")
	})
}

func TestCloseFailsPendingCallbacks(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.IsolateHost("node1")
		proposal, confirmation := leader.startProposal("value"), leader.startConfirmation(leader.group.GetTerm())
		time.Sleep(time.Millisecond)
		checkNoError(t, leader.process.host.Close())
		if len(proposal) != 1 || len(confirmation) != 1 {
			t.Fatal("Close returned before the callbacks ran")
		}
		checkErrorIs(t, <-proposal, ErrOutcomeUnknown)
		checkErrorIs(t, <-confirmation, ErrNotLeader)
		checkErrorIs(t, leader.proposeValue("late"), ErrNotLeader)
	})
}

func TestCommitFollowsTheLeadersSyncIfThatCompletesLast(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const syncDelay = minFallbackDelay / 3
		leader := c.bootstrapMeasuredGroup(1)
		c.nodes[1].syncDelay.Store(int64(syncDelay))
		if latency := measureProposal(t, leader); latency != syncDelay {
			t.Errorf("latency=%v: expected %v", latency, syncDelay)
		}
	})
}
