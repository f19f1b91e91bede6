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
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const failoverTimeout = 1200 * time.Millisecond

func checkTerm(t *testing.T, m *listMachine, expected uint64) {
	t.Helper()
	if leadership := m.group.GetLeadership(); leadership.Term != expected || !leadership.IsServing {
		t.Fatalf("node_id=%d has leadership=%+v: expected it to serve in term=%d", m.getNodeID(), leadership, expected)
	}
}

func TestOP4IdleLeaderIsReplacedInOneElection(t *testing.T) {
	for name, inject := range map[string]func(*testCluster){
		"power loss": func(c *testCluster) { c.nodes[1].crash(simnet.CrashSilently) },
		"kill":       func(c *testCluster) { c.nodes[1].crash(simnet.CrashWithResets) },
		"isolation":  func(c *testCluster) { c.network.IsolateHost("node1") },
		"sends but does not receive": func(c *testCluster) {
			c.network.SetFilter(func(_, to string, _ simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: to == "node1"}
			})
		},
		"receives from one follower for a tick longer": func(c *testCluster) {
			c.network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: from == "node3" && to == "node1"}
			})
			time.Sleep(tickInterval)
			c.network.SetFilter(func(_, to string, _ simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: to == "node1"}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				const groupCount = 20
				for i := range uint64(groupCount) {
					c.bootstrapGroup(i+1, 1, 2, 3)
				}
				time.Sleep(2 * time.Second)
				inject(c)
				deadline, leaderCounts := time.Now().Add(failoverTimeout), map[kv.NodeID]int{}
				for i := range uint64(groupCount) {
					leader := c.waitForLeader(i+1, time.Until(deadline), 1)
					checkTerm(t, leader, InitialTerm+2)
					leaderCounts[leader.getNodeID()]++
				}
				if len(leaderCounts) != 2 {
					t.Errorf("leader_counts=%v: expected leaders on both remaining nodes", leaderCounts)
				}
				time.Sleep(time.Until(deadline))
				if m := c.findMachine(1, 1); m != nil && m.group.GetLeadership().IsServing {
					t.Error("the leader without a quorum has not stepped down")
				}
			})
		})
	}
}

func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		state := listState{Index: InitialIndex, Term: InitialTerm, Membership: kv.NewMembership(1, 2)}
		checkNoError(t, c.getProcess(1).addGroup(1, state, true))
		checkNoError(t, c.getProcess(2).addGroup(1, state, true))
		checkTerm(t, c.waitForLeader(1, 10*time.Millisecond), InitialTerm+1)
	})
}

func TestQuicklyRestartedLeaderIsReplaced(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		time.Sleep(2 * time.Second)
		c.nodes[1].crash(simnet.CrashWithResets)
		c.startNodes(1)
		checkNoError(t, c.waitForLeader(1, 500*time.Millisecond).proposeValue("value"))
	})
}

func TestOP4FollowerFaultsCauseNoElection(t *testing.T) {
	for name, inject := range map[string]func(*testCluster){
		"link to the leader": func(c *testCluster) { c.network.PartitionHosts([]string{"node1"}, []string{"node2"}) },
		"one direction":      func(c *testCluster) { c.network.BlockLink("node2", "node1") },
		"isolation":          func(c *testCluster) { c.network.IsolateHost("node2") },
		"restart": func(c *testCluster) {
			c.nodes[2].crash(simnet.CrashSilently)
			c.startNodes(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				busy, idle := c.bootstrapGroup(1, 1, 2, 3), c.bootstrapGroup(2, 1, 2, 3)
				inject(c)
				c.fillLog(busy, 500)
				c.network.HealPartitions()
				c.waitForConvergence(1, 2*time.Second)
				time.Sleep(5 * time.Second)
				checkTerm(t, busy, InitialTerm+1)
				checkTerm(t, idle, InitialTerm+1)
				if leadership := c.findMachine(2, 2).group.GetLeadership(); leadership.LeaderNodeID != 1 {
					t.Errorf("leadership=%+v: expected the follower to know its leader", leadership)
				}
			})
		})
	}
}

func TestBlockedLoopCausesAnElectionOnlyIfItLasts(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.delaySplit(1, 2500*time.Millisecond)
		checkNoError(t, leader.proposeValue("split=2"))
		time.Sleep(time.Second)
		checkTerm(t, leader, InitialTerm+1)
		c.delaySplit(1, 10*time.Second)
		result := leader.startProposal("split=4")
		c.waitForLeader(1, stalledLoopTicks*tickInterval+failoverTimeout, 1)
		checkErrorIs(t, leader.confirmLeadership(), ErrNotLeader)
		checkNoError(t, <-result)
	})
}

func TestUnannouncedStepDownLeadsToAnElection(t *testing.T) {
	for name, testCase := range map[string]struct {
		timeout  time.Duration
		stepDown func(*Group)
	}{
		"follower": {failoverTimeout, (*Group).restartRaft},
		"removed":  {auditTicks*auditBucketCount*tickInterval + failoverTimeout, (*Group).removeReplica},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.bootstrapGroup(1, 1, 2, 3)
				c.bootstrapGroup(2, 1, 2, 3) // Keeps the heartbeats flowing.
				time.Sleep(2 * time.Second)
				c.inspectGroup(1, 1, testCase.stepDown)
				checkTerm(t, c.waitForLeader(1, testCase.timeout), InitialTerm+2)
			})
		})
	}
}

func TestVoteRequestWaitsForTheSyncOfItsTerm(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.nodes[1].syncDelay.Store(int64(200 * time.Millisecond))
		c.addGroup(1, 1, 2, 3)
		time.Sleep(190 * time.Millisecond)
		candidateTerm, voterTerm := c.findMachine(1, 1).group.GetTerm(), c.findMachine(1, 2).group.GetTerm()
		if candidateTerm != InitialTerm+1 || voterTerm != InitialTerm {
			t.Errorf("candidate_term=%d voter_term=%d: expected only the candidate in the new term", candidateTerm, voterTerm)
		}
	})
}

func TestOP3LeaderWithASlowDiskYields(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				slow, idle := c.bootstrapGroup(1, 1, 2, 3), c.bootstrapGroup(2, 1, 2, 3)
				c.nodes[1].syncDelay.Store(int64(delay))
				c.waitUntil(1500*time.Millisecond, "a transfer", func() bool { return slow.proposeValue("value") != nil })
				leader := c.waitForLeader(1, 10*time.Millisecond, 1)
				c.waitForLeader(2, 10*time.Millisecond, 1)
				c.fillLog(leader, 2000)
				checkTerm(t, leader, InitialTerm+2)
				if !idle.process.host.IsDiskSlow() {
					t.Error("IsDiskSlow is false: expected true")
				}
				if err := leader.group.TransferLeadership(t.Context(), 1); !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
					t.Errorf("transfer to the slow node: error=%v: expected CODE_UNAVAILABLE", err)
				}
				c.nodes[1].syncDelay.Store(0)
				c.waitUntil(20*time.Second, "a healthy disk", func() bool { return !idle.process.host.IsDiskSlow() })
				time.Sleep(2 * tickInterval)
				checkNoError(t, leader.group.TransferLeadership(t.Context(), 1))
			})
		})
	}
}

func TestOP3HungFollowerCostsNoLatencyAndBoundedMemory(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].syncDelay.Store(int64(time.Hour))
		for range 3 * maxInflightAppends {
			start := time.Now()
			checkNoError(t, leader.proposeValue("value"+strings.Repeat(" ", 1000)))
			if latency := time.Since(start); latency > 4*testLatency {
				t.Fatalf("latency=%v: expected one round trip", latency)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if size := c.getProcess(3).host.log.GetUnsyncedSize(); size > maxInflightAppends*1200 {
			t.Errorf("unsynced_size=%d: expected at most %d appends", size, maxInflightAppends)
		}
		c.nodes[3].syncDelay.Store(0)
		c.waitForConvergence(1, time.Second)
		checkTerm(t, leader, InitialTerm+1)
	})
}

func TestOP3SharedSlowDiskKeepsALeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		for _, n := range c.nodes {
			n.syncDelay.Store(int64(500 * time.Millisecond))
		}
		for range 60 {
			_ = c.waitForLeader(1, 5*time.Second).proposeValue("value")
		}
		leader := c.findLeader(1)
		if term := leader.group.GetTerm(); term > InitialTerm+3 || leader.process.host.IsDiskSlow() {
			t.Errorf("term=%d is_disk_slow=%v: expected at most two transfers and no refusal",
				term, leader.process.host.IsDiskSlow())
		}
		c.nodes[leader.getNodeID()].crash(simnet.CrashSilently)
		checkNoError(t, c.waitForLeader(1, 10*time.Second).proposeValue("value"))
	})
}

func TestResignationLeavesNoOutcomeUnknown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		single := c.bootstrapGroup(2, 1)
		var results []chan error
		var isResigned atomic.Bool
		go func() {
			time.Sleep(time.Millisecond)
			leader.process.host.ResignLeadership(context.Background())
			isResigned.Store(true)
		}()
		for !isResigned.Load() {
			results = append(results, leader.startProposal("value"))
			time.Sleep(testLatency / 2)
		}
		var expected []string
		for _, result := range results {
			if err := <-result; err == nil {
				expected = append(expected, "value")
			} else {
				checkErrorIs(t, err, ErrNotLeader)
			}
		}
		checkValues(t, c.waitForLeader(1, time.Millisecond, 1), expected...)
		checkTerm(t, single, InitialTerm+1)
	})
}

func TestTransferOfADeposedLeaderIsNotForwarded(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		c.inspectGroup(1, 1, func(g *Group) {
			target := g.leader.followers[0]
			g.handleMessage(&message{kind: raftpb.MsgHeartbeat, from: target.replicaID, to: g.replicaID, term: g.term + 1})
			g.startTransfer(target)
		})
		time.Sleep(time.Millisecond) // A forwarded request would reach the peer as a malformed frame.
		checkNoError(t, c.waitForLeader(1, 2*failoverTimeout).proposeValue("value"))
	})
}

func TestFailedTransferResumesProposals(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == raftpb.MsgTimeoutNow} })
		if err := leader.group.TransferLeadership(t.Context(), 2); !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
			t.Errorf("error=%v: expected CODE_UNAVAILABLE", err)
		}
		checkNoError(t, leader.proposeValue("value"))
		if err := leader.group.TransferLeadership(t.Context(), 9); !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
			t.Errorf("error=%v: expected CODE_INVALID_ARGUMENT", err)
		}
		checkErrorIs(t, c.findMachine(1, 2).group.TransferLeadership(t.Context(), 3), ErrNotLeader)
	})
}

func TestSlowVerdictDelaysNoElectionThatNeedsTheSlowNode(t *testing.T) {
	for name, slowNodeIDs := range map[string][]kv.NodeID{"both followers are slow": {2, 3}, "the other log is shorter": {2}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1, 2, 3)
				time.Sleep(2 * time.Second)
				for _, nodeID := range c.listNodeIDs() {
					c.getProcess(nodeID).host.SetSlowNodes(slowNodeIDs)
				}
				if len(slowNodeIDs) == 1 {
					c.network.BlockLink("node1", "node3")
					c.commitInOwnFrame(leader, "a")
				}
				c.nodes[1].crash(simnet.CrashSilently)
				c.waitForLeader(1, (unreachableTicks+avoidanceTicks-2)*tickInterval, 1)
			})
		})
	}
}
