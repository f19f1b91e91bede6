package multiraft

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

func (c *testCluster) checkBypass(groupID uint64, expected bool, nodeIDs ...kv.NodeID) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		c.inspectGroup(groupID, nodeID, func(g *Group) {
			if isBypassing := g.raft == nil; isBypassing != expected {
				c.t.Errorf("node_id=%d is_bypassing=%t: expected %t", nodeID, isBypassing, expected)
			}
		})
	}
}

func TestReplicasBypassRaftAgainAfterAMembershipChangeAndAnElection(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		replicateValue := func(leader *listMachine) {
			checkNoError(t, leader.proposeValue("value"))
			c.waitForConvergence(1, time.Second)
			time.Sleep(time.Second)
		}
		replicateValue(c.bootstrapGroup(1, 1, 2, 3))
		c.checkBypass(1, true, 1, 2, 3)

		checkNoError(t, c.changeReplicas(1, 4, 3))
		replicateValue(c.waitForLeader(1, time.Second))
		c.checkBypass(1, true, 1, 2, 4)

		checkNoError(t, c.findLeader(1).group.TransferLeadership(t.Context(), 2))
		replicateValue(c.waitForLeader(1, time.Second))
		c.checkBypass(1, true, 1, 2, 4)
	})
}

func TestFollowerLeavesOtherMessagesToRaft(t *testing.T) {
	for name, modify := range map[string]func(m *message){
		"later term":      func(m *message) { m.term++ },
		"earlier term":    func(m *message) { m.term-- },
		"gap":             func(m *message) { m.index++ },
		"different term":  func(m *message) { m.logTerm-- },
		"committed index": func(m *message) { m.index-- },
		"transfer":        func(m *message) { m.kind = raftpb.MsgTimeoutNow },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				checkNoError(t, c.bootstrapGroup(1, 1, 2, 3).proposeValue("value"))
				c.waitForConvergence(1, time.Second)
				c.inspectGroup(1, 2, func(g *Group) {
					m := message{kind: raftpb.MsgApp, from: g.leaderID, to: g.replicaID, term: g.term, index: g.lastIndex, logTerm: g.term}
					if !g.isRoutineMessage(&m) {
						t.Errorf("message=%+v is not routine: expected a routine message", m)
					}
					if modify(&m); g.isRoutineMessage(&m) {
						t.Errorf("message=%+v is routine: expected one for package raft", m)
					}
				})
			})
		})
	}
}

func TestRebuiltRaftKnowsTheLeaderAndTheLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		checkNoError(t, c.bootstrapGroup(1, 1, 2, 3).proposeValue("value"))
		c.waitForConvergence(1, time.Second)
		c.checkBypass(1, true, 2)
		c.inspectGroup(1, 2, func(g *Group) {
			status := g.ensureRaft().BasicStatus()
			if status.Lead != g.leaderID || status.GetTerm() != g.term || status.GetVote() != g.vote || status.GetCommit() != g.commit {
				t.Errorf("status=%v: expected leader_id=%d term=%d vote=%d commit=%d", status, g.leaderID, g.term, g.vote, g.commit)
			}
			g.forgetLeader()
			if g.handleReady(); g.leaderID != 0 {
				t.Errorf("leader_id=%d after forgetLeader: expected 0", g.leaderID)
			}
		})
	})
}

// startBypassingGroup returns the leader, node 1, of a group on three nodes that all bypass their RawNodes.
func (c *testCluster) startBypassingGroup() *listMachine {
	leader := c.bootstrapMeasuredGroup(1)
	c.checkBypass(1, true, 1, 2, 3)
	return leader
}

func TestBypassCommitsOnlyWhatAQuorumHasSynced(t *testing.T) {
	for _, syncingNodeID := range []kv.NodeID{1, 2, 3} {
		t.Run(fmt.Sprint("node_id=", syncingNodeID), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				const syncDelay = 40 * time.Millisecond
				leader := c.startBypassingGroup()
				for _, nodeID := range c.listNodeIDs(syncingNodeID) {
					c.nodes[nodeID].syncDelay.Store(int64(syncDelay))
				}
				if latency := measureProposal(t, leader); latency < syncDelay {
					t.Errorf("latency=%v: expected at least the second sync's %v", latency, syncDelay)
				}
				c.checkBypass(1, true, 1, 2, 3)
			})
		})
	}
}

func TestBypassingFollowerAppliesOnlySyncedEntries(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, index := c.startBypassingGroup(), uint64(0)
		c.inspectGroup(1, 3, func(g *Group) { index = g.appliedIndex })
		c.nodes[3].syncDelay.Store(int64(time.Hour))
		for range 3 {
			checkNoError(t, leader.proposeValue("value"))
			time.Sleep(idleConvergenceTime / 2)
		}
		c.inspectGroup(1, 3, func(g *Group) {
			if g.appliedIndex != index || g.commit <= index {
				t.Errorf("applied_index=%d commit=%d: expected applied_index=%d and a higher commit", g.appliedIndex, g.commit, index)
			}
		})
		c.nodes[3].syncDelay.Store(0)
		c.waitForConvergence(1, time.Second)
	})
}

// Each end of the bypass compares its commit index with the RawNode's.
func TestLeaderUpdatesRaftAtAnyPointOfABypass(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.startBypassingGroup()
		c.network.SetDefaultLink(simnet.Link{Latency: time.Millisecond, Jitter: time.Millisecond})
		var results []chan error
		for index := range 3 * maxBypassEntryCount {
			value := fmt.Sprint("value", index)
			if index == 2*maxBypassEntryCount {
				value += strings.Repeat(" ", maxBypassEntrySize)
			}
			results = append(results, leader.startProposal(value))
			if time.Sleep(entryInterval); index > maxBypassEntryCount+10 && index%7 == 0 {
				c.inspectGroup(1, 1, func(g *Group) { g.ensureRaft() })
			}
		}
		for _, result := range results {
			checkNoError(t, <-result)
		}
		c.waitForConvergence(1, time.Second)
		checkTerm(t, leader, InitialTerm+1)
	})
}

func TestLostAppendOfABypassIsSentAgain(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.startBypassingGroup()
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: len(m.entries) > 0 && kv.GetNodeID(m.to) == 3}
		})
		checkNoError(t, leader.proposeValue("lost"))
		time.Sleep(tickInterval)
		c.network.SetFilter(nil)
		checkNoError(t, leader.proposeValue("next"))
		c.waitForConvergence(1, time.Second)
	})
}

func TestTruncationEndsTheLeadersBypass(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.startBypassingGroup()
		for range 3 {
			checkNoError(t, leader.proposeValue("value"))
		}
		time.Sleep(tickInterval)
		c.checkBypass(1, true, 1)
		c.inspectGroup(1, 1, func(g *Group) {
			if g.truncateLog(g.appliedIndex, g.appliedIndex, 0); g.raft == nil {
				t.Error("the leader still bypasses its RawNode: expected an update before the truncation")
			}
		})
		checkNoError(t, leader.proposeValue("next"))
		c.waitForConvergence(1, time.Second)
	})
}
