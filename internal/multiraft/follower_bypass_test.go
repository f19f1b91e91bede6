package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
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

func TestFollowersBypassRaftAgainAfterAMembershipChangeAndAnElection(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		replicateValue := func(leader *listMachine) {
			checkNoError(t, leader.proposeValue("value"))
			c.waitForConvergence(1, time.Second)
			time.Sleep(time.Second)
		}
		replicateValue(c.bootstrapGroup(1, 1, 2, 3))
		c.checkBypass(1, true, 2, 3)

		checkNoError(t, c.changeReplicas(1, 4, 3))
		replicateValue(c.waitForLeader(1, time.Second))
		c.checkBypass(1, true, 2, 4)

		checkNoError(t, c.findLeader(1).group.TransferLeadership(t.Context(), 2))
		replicateValue(c.waitForLeader(1, time.Second))
		c.checkBypass(1, true, 1, 4)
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
