package multiraft

import (
	"context"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestPausedLeaderWhoseFollowersHaveMovedStepsDown(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *testCluster) {
		stale := c.bootstrapGroup(1, 1, 2, 3)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.to) == 1} })
		pause, resume := context.WithCancel(t.Context())
		defer resume()
		stale.group.loop.postTask(func() { <-pause.Done() })
		leader := c.waitForLeader(1, 10*time.Second, 1)
		checkNoError(t, leader.group.ChangeReplicas(t.Context(), 4, 1))
		for _, nodeID := range []kv.NodeID{2, 3} {
			c.waitUntil(10*time.Second, "a replica move", func() bool {
				return c.waitForLeader(1, 3*time.Second, 1).group.ChangeReplicas(t.Context(), nodeID+3, nodeID) == nil
			})
		}
		c.waitUntil(time.Minute, "two tombstones", func() bool { return c.findMachine(1, 2) == nil && c.findMachine(1, 3) == nil })
		c.network.SetFilter(nil)
		resume()
		c.waitUntil(40*time.Second, "a step-down", func() bool { return stale.group.GetLeadership().LeaderNodeID == 0 })
	})
}

// Node 4 has the longest log, but has not learnt that the last membership change in it is committed. Node 2 has.
func TestLongestLogWithAnOutdatedMembershipWinsTheElection(t *testing.T) {
	for name, test := range map[string]struct {
		removedID      kv.NodeID
		changeCount    uint64
		node3SyncDelay time.Duration
	}{
		"promotion":             {0, 1, 0},
		"start of joint change": {3, 1, 0},
		"end of joint change":   {3, 2, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1, 2, 3)
				advanceChange := func(g *Group) {
					if _, err := g.advanceChange(4, test.removedID, 0); err != nil {
						t.Error(err)
					}
				}
				c.inspectGroup(1, 1, advanceChange)
				c.waitUntil(time.Second, "a learner", func() bool { return c.findMachine(1, 4) != nil })
				time.Sleep(time.Second)
				changeIndex, term := leader.getState().Index+test.changeCount, leader.group.GetTerm()
				c.nodes[3].syncDelay.Store(int64(test.node3SyncDelay))
				c.filterMessages(func(m *message) simnet.Action {
					return simnet.Action{Drop: kv.GetNodeID(m.to) == 3 || kv.GetNodeID(m.to) == 4 && m.commit >= changeIndex ||
						m.index+uint64(len(m.entries)) > changeIndex}
				})
				c.inspectGroup(1, 1, advanceChange)
				c.waitUntil(time.Second, "the change on node_id=2", func() bool {
					return c.findMachine(1, 2).getState().Index == changeIndex
				})
				c.nodes[1].crash(simnet.CrashWithResets)
				// A write that the leader sent before the change was committed, and that only node 4 received.
				c.inspectGroup(1, 4, func(g *Group) {
					g.handleMessage(&message{
						kind: raftpb.MsgApp, from: leader.group.replicaID, to: g.replicaID, term: term, index: changeIndex,
						logTerm: term, entries: []*raftpb.Entry{{Term: &term, Index: new(changeIndex + 1)}},
					})
				})
				c.network.SetFilter(nil)
				checkNoError(t, c.waitForLeader(1, 10*time.Second).proposeValue("value"))
			})
		})
	}
}

func TestNewLeaderDoesNotCountADeadVoterAsLive(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.nodes[3].crash(simnet.CrashSilently)
		state := listState{Index: InitialIndex, Term: InitialTerm, Membership: kv.NewMembership(1, 2, 3)}
		for _, nodeID := range []kv.NodeID{2, 1} {
			checkNoError(t, c.getProcess(nodeID).addGroup(1, state, nodeID == 1))
		}
		if err := c.changeReplicas(1, 0, 2); !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
			t.Errorf("error=%v: expected CODE_UNAVAILABLE", err)
		}
		if voters := c.findMachine(1, 1).getState().Membership.Voters; !slices.Equal(voters, state.Membership.Voters) {
			t.Errorf("voters=%x: expected %x", voters, state.Membership.Voters)
		}
	})
}

func TestRestartedNodeHasNotCaughtUpBeforeItsSnapshot(t *testing.T) {
	for name, installCount := range map[string]int64{"value": 1, "split=2": 2} {
		t.Run(name, func(t *testing.T) {
			runSeededCluster(t, 3, 1, 256<<10, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1, 2, 3)
				c.nodes[3].crash(simnet.CrashWithResets)
				time.Sleep(time.Second)
				checkNoError(t, leader.proposeValue(name))
				c.fillLog(leader, maxFollowerLag/2)
				c.startNodes(3)
				restarted := c.getProcess(3)
				restarted.setStepHook(func(step string) {
					if step == "chunk" {
						time.Sleep(2 * time.Second)
					}
				})
				c.waitUntil(time.Minute, "that node_id=3 has caught up", restarted.host.HasCaughtUp)
				if count := restarted.installCount.Load(); count != installCount {
					t.Errorf("install_count=%d: expected %d", count, installCount)
				}
			})
		})
	}
}

func TestRestartedNodeHasNotCaughtUpWithoutALeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashWithResets)
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.to) == 3} })
		c.startNodes(3)
		time.Sleep(5 * time.Second)
		if c.getProcess(3).host.HasCaughtUp() {
			t.Error("node_id=3 has caught up without a message from its leader")
		}
		c.network.SetFilter(nil)
		c.waitUntil(5*time.Second, "that node_id=3 has caught up", c.getProcess(3).host.HasCaughtUp)
	})
}
