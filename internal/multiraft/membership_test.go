package multiraft

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// waitForVoters waits until exactly the expected nodes have the group, all as voters with equal state.
func (c *testCluster) waitForVoters(groupID uint64, expected ...kv.NodeID) {
	c.t.Helper()
	c.waitUntil(5*time.Second, "the final membership", func() bool {
		leader := c.findLeader(groupID)
		if leader == nil {
			return false
		}
		membership := leader.getState().Membership
		isFinal := len(membership.Voters) == len(expected) && len(kv.ListReplicas(membership)) == len(expected)
		for _, id := range c.listNodeIDs() {
			isExpected := slices.Contains(expected, id)
			isFinal = isFinal && isExpected == (kv.FindReplica(membership, id) != 0) &&
				(c.getProcess(id) == nil || isExpected == (c.findMachine(groupID, id) != nil))
		}
		return isFinal && !isJoint(membership)
	})
	c.waitForConvergence(groupID, time.Second)
}

func TestChangeReplicasGrowsMovesAndShrinks(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		checkNoError(t, c.bootstrapGroup(1, 1).proposeValue("value"))
		for _, step := range []struct {
			add, remove kv.NodeID
			expected    []kv.NodeID
		}{
			{2, 1, []kv.NodeID{2}}, {3, 0, []kv.NodeID{2, 3}}, {4, 0, []kv.NodeID{2, 3, 4}}, {5, 3, []kv.NodeID{2, 4, 5}},
			{5, 3, []kv.NodeID{2, 4, 5}}, {1, 2, []kv.NodeID{1, 4, 5}}, {0, 4, []kv.NodeID{1, 5}}, {0, 5, []kv.NodeID{1}},
		} {
			checkNoError(t, c.changeReplicas(1, step.add, step.remove))
			c.waitForVoters(1, step.expected...)
			checkValues(t, c.findMachine(1, step.expected[0]), "value")
		}
		if err := c.changeReplicas(1, 0, 1); !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
			t.Errorf("removal of the last voter: error=%v: expected CODE_UNAVAILABLE", err)
		}
		c.nodes[1].crash(simnet.CrashSilently)
		c.startNodes(1)
		checkValues(t, c.waitForLeader(1, time.Second), "value")
	})
}

func TestChangeReplicasKeepsALiveQuorum(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		c.nodes[5].crash(simnet.CrashSilently)
		time.Sleep(time.Second)
		if err := c.changeReplicas(1, 0, 2); !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
			t.Errorf("error=%v: expected CODE_UNAVAILABLE", err)
		}
		checkErrorIs(t, c.changeReplicas(1, 5, 3), context.DeadlineExceeded)
		if learners := leader.getState().Membership.Learners; len(learners) != 1 {
			t.Fatalf("learners=%x: expected the abandoned one", learners)
		}
		checkNoError(t, c.changeReplicas(1, 0, 5))
		checkNoError(t, c.changeReplicas(1, 4, 3))
		c.startNodes(3)
		c.waitForVoters(1, 1, 2, 4)
	})
}

// removeDemotedReplica waits until the group has completed, by itself, the interrupted demotion of nodeID. It then
// removes that learner, as placement does.
func (c *testCluster) removeDemotedReplica(groupID uint64, nodeID kv.NodeID) {
	c.t.Helper()
	c.waitUntil(5*time.Second, "the demotion", func() bool {
		membership := c.findMachine(groupID, nodeID).getState().Membership
		return !isJoint(membership) && slices.Contains(membership.Learners, kv.FindReplica(membership, nodeID))
	})
	checkNoError(c.t, c.changeReplicas(groupID, 0, nodeID))
}

func TestGroupSurvivesItsLeaderWhenOnlyTheOutgoingVoterKnowsThatAMoveEnded(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		leader.process.setStepHook(func(step string) {
			if step == "membership" && isJoint(leader.state.Membership) {
				c.network.BlockLink("node1", "node3")
				c.network.BlockLink("node1", "node4")
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_ = leader.group.ChangeReplicas(ctx, 4, 2) // The last step may or may not finish.
		c.nodes[1].crash(simnet.CrashSilently)
		checkNoError(t, c.waitForLeader(1, 5*time.Second).proposeValue("value"))
	})
}

// The followers applied the demotion before the election, so applying it cannot tell them that their leader has left.
func TestLeaderThatAppliesItsOwnDemotionIsReplacedAtOnce(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		time.Sleep(2 * auditTicks * tickInterval) // The group's periodic audit has passed, and cannot repair the views.
		term, demotionIndex := leader.group.GetTerm(), leader.getState().Index+3
		c.filterMessages(func(m *message) simnet.Action {
			reportsDemotion := kv.GetNodeID(m.to) == 2 && m.term == term && m.commit >= demotionIndex
			competesWithNode2 := m.kind == raftpb.MsgPreVote && kv.GetNodeID(m.from) != 2 && m.term == term+1
			return simnet.Action{Drop: reportsDemotion || competesWithNode2}
		})
		ctx, cancel := context.WithCancel(t.Context())
		leader.process.setStepHook(func(step string) {
			if step == "membership" && isJoint(leader.state.Membership) {
				cancel() // The removal of the learner is never proposed.
			}
		})
		checkErrorIs(t, leader.group.ChangeReplicas(ctx, 4, 2), context.Canceled)
		time.Sleep(10 * time.Millisecond)
		c.nodes[1].crash(simnet.CrashSilently)
		c.waitUntil(2*time.Second, "the election of node_id=2", func() bool {
			return c.findMachine(1, 2).getState().Term > term
		})
		checkNoError(t, c.waitForLeader(1, time.Second, 2).proposeValue("value"))
	})
}

func TestOppositeChangesEnd(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, results := c.bootstrapGroup(1, 1, 2, 3), make(chan error, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		// Each promotion is undone before the next poll of the addition.
		hasLearner := make(chan struct{}, 1)
		leader.process.setStepHook(func(step string) {
			if step == "membership" && len(leader.state.Membership.Learners) == 1 {
				syncutil.SendSignal(hasLearner)
			}
		})
		go func() {
			<-hasLearner
			time.Sleep(pollInterval / 2)
			results <- leader.group.ChangeReplicas(ctx, 0, 4)
		}()
		if err := errors.Join(leader.group.ChangeReplicas(ctx, 4, 0), <-results); ctx.Err() != nil {
			t.Errorf("error=%v, membership={%v}: expected both calls to end before the timeout", err, leader.getState().Membership)
		}
	})
}

func TestRF5NewLeaderCompletesJointChange(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3, 4, 5)
		leader.process.setStepHook(func(step string) {
			if step == "membership" && len(leader.state.Membership.Learners) == 1 {
				c.network.IsolateHost("node1") // The joint membership is committed, and only the leader knows it.
			}
		})
		checkErrorIs(t, leader.group.ChangeReplicas(t.Context(), 6, 2), ErrNotLeader)
		c.nodes[1].crash(simnet.CrashSilently)
		c.removeDemotedReplica(1, 2)
		c.waitForVoters(1, 1, 3, 4, 5, 6)
	})
}

// A removal has two entries. The leader crashes after the sync of each entry, and after that of each commit index.
func TestRemovedVoterOutlivesTheUnsyncedCommitOfItsRemoval(t *testing.T) {
	for crashDelay := 150 * time.Millisecond; crashDelay < 500*time.Millisecond; crashDelay += 100 * time.Millisecond {
		t.Run(crashDelay.String(), func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1, 2)
				c.nodes[1].syncDelay.Store(int64(100 * time.Millisecond))
				go func() { _ = leader.group.ChangeReplicas(t.Context(), 0, 2) }()
				time.Sleep(crashDelay)
				if m := c.findMachine(1, 2); m != nil {
					m.group.RemoveIfExcluded(leader.getState().Membership)
				}
				time.Sleep(time.Millisecond)
				appliedIndex := leader.getState().Index
				c.nodes[1].crash(simnet.CrashSilently)
				c.nodes[1].syncDelay.Store(0)
				if commit := recoverCommitIndex(t, leader.process, c.nodes[1].disk); commit < appliedIndex {
					t.Errorf("recovered commit index is %d: expected at least applied_index=%d", commit, appliedIndex)
				}
				c.startNodes(1)
				c.waitUntil(5*time.Second, "node_id=1 as the only voter", func() bool {
					leader := c.findLeader(1)
					return leader != nil && len(leader.getState().Membership.Voters) == 1
				})
				checkNoError(t, c.changeReplicas(1, 0, 2)) // Removes the learner, if it is left.
				c.waitForVoters(1, 1)
			})
		})
	}
}

// recoverCommitIndex returns the commit index of group 1 in the synced part of disk, which process has written.
func recoverCommitIndex(t *testing.T, process *testProcess, disk *vfs.MemFS) uint64 {
	t.Helper()
	config := process.host.config
	log, err := wal.Open(wal.Config{
		FS: disk.CrashClone(vfs.CrashCloneCfg{}), Directory: config.Directory, ClusterID: config.ClusterID,
		SegmentSize: config.LogSegmentSize,
	})
	checkNoError(t, err)
	defer log.Close()
	_, _, commit := log.GetGroup(1).GetHardState()
	return commit
}

func TestRF5UnappliedChangePreventsCampaign(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		term := leader.group.GetTerm()
		c.nodes[2].syncDelay.Store(int64(300 * time.Millisecond)) // A follower applies only what it has synced.
		var requestCount atomic.Int64
		c.filterMessages(func(m *message) simnet.Action {
			if m.kind == raftpb.MsgPreVote || m.kind == raftpb.MsgVote {
				requestCount.Add(1)
			}
			return simnet.Action{}
		})
		go func() { _ = leader.group.ChangeReplicas(t.Context(), 0, 3) }()
		time.Sleep(50 * time.Millisecond)
		c.inspectGroup(1, 2, func(g *Group) {
			if g.commit <= g.appliedIndex {
				t.Errorf("commit=%d applied_index=%d: expected an unapplied change", g.commit, g.appliedIndex)
			}
			g.startCampaign()
			g.handleMessage(&message{kind: raftpb.MsgTimeoutNow, from: g.leaderID, to: g.replicaID, term: term})
		})
		c.waitForVoters(1, 1, 2)
		if requestCount.Load() != 0 || leader.group.GetTerm() != term {
			t.Errorf("request_count=%d term=%d: expected 0 and %d", requestCount.Load(), leader.group.GetTerm(), term)
		}
	})
}

func TestRF6TombstoneStopsOldMessagesAndCheckpoints(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		oldState := c.findMachine(1, 3).getState()
		oldID := kv.FindReplica(oldState.Membership, 3)
		checkOldReplicaIsGone := func(expectedID kv.ReplicaID) {
			checkErrorIs(t, c.getProcess(3).addGroup(1, oldState, true), ErrReplicaRemoved)
			c.inspectGroup(1, 1, func(g *Group) {
				g.loop.sendMessage(&message{kind: raftpb.MsgVote, groupID: 1, from: g.replicaID, to: oldID, term: 99})
			})
			time.Sleep(time.Second)
			c.inspectGroup(1, 3, func(g *Group) {
				if g == nil && expectedID != 0 || g != nil && (g.replicaID != expectedID || g.term == 99) {
					t.Errorf("replica=%+v: expected replica_id=%x", g, expectedID)
				}
			})
		}
		checkNoError(t, c.changeReplicas(1, 0, 3))
		c.waitForVoters(1, 1, 2)
		c.nodes[3].crash(simnet.CrashSilently) // Destroy was not flushed.
		c.startNodes(3)
		checkOldReplicaIsGone(0)
		checkNoError(t, c.changeReplicas(1, 3, 0))
		checkOldReplicaIsGone(kv.FindReplica(leader.getState().Membership, 3))
	})
}

func TestRF6HigherReplicaIDReplacesTheOldReplica(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		oldID := c.findMachine(1, 3).group.replicaID
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.to == oldID} })
		checkNoError(t, c.changeReplicas(1, 0, 3))
		checkNoError(t, c.changeReplicas(1, 3, 0))
		c.waitForVoters(1, 1, 2, 3)
		if replicaID := c.findMachine(1, 3).group.replicaID; replicaID <= oldID {
			t.Errorf("replica_id=%x: expected more than %x", replicaID, oldID)
		}
	})
}

func TestRemoveIfExcludedNeedsANewerMembership(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2)
		older := leader.getState().Membership
		checkNoError(t, c.changeReplicas(1, 3, 0))
		c.network.IsolateHost("node3")
		checkNoError(t, c.changeReplicas(1, 0, 3))
		removed := c.findMachine(1, 3)
		removed.group.RemoveIfExcluded(older)
		time.Sleep(time.Second)
		if c.findMachine(1, 3) == nil {
			t.Fatal("a membership from before the replica joined destroyed it")
		}
		removed.group.RemoveIfExcluded(leader.getState().Membership)
		c.waitForVoters(1, 1, 2)
	})
}

// delaySplit blocks the node's loop before it applies a split.
func (c *testCluster) delaySplit(id kv.NodeID, delay time.Duration) {
	c.getProcess(id).setStepHook(func(step string) {
		if step == "split" {
			time.Sleep(delay)
		}
	})
}

func TestRF6VoteSurvivesALateSplit(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		parent := c.bootstrapGroup(1, 1, 2, 3)
		c.delaySplit(2, 2*time.Millisecond)
		c.delaySplit(3, 300*time.Millisecond)
		checkNoError(t, parent.proposeValue("split=2"))
		child := c.waitForLeader(2, 5*time.Millisecond)
		checkNoError(t, child.proposeValue("value"))
		c.waitForConvergence(2, 320*time.Millisecond)
		c.inspectGroup(2, 3, func(g *Group) {
			if term, vote, _ := g.log.GetHardState(); term != InitialTerm+1 || vote != child.group.replicaID {
				t.Errorf("term=%d vote=%x: expected the vote for replica_id=%x", term, vote, child.group.replicaID)
			}
		})
		if count := c.getProcess(3).installCount.Load(); count != 0 {
			t.Errorf("install_count=%d: expected 0", count)
		}
	})
}

func TestRF3FollowersDoNotSplitBeforeTheLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		parent := c.bootstrapGroup(1, 1, 2, 3)
		c.delaySplit(1, 2*time.Second)
		result := parent.startProposal("split=2")
		time.Sleep(1900 * time.Millisecond)
		checkNoError(t, parent.confirmLeadership())
		if c.findMachine(2, 2) != nil || c.findMachine(2, 3) != nil {
			t.Error("a follower applied the split while the leader could still confirm reads of the whole range")
		}
		checkNoError(t, <-result)
	})
}

func TestUnflushedSplitKeepsTheLogOfTheNewGroup(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		checkNoError(t, c.bootstrapGroup(1, 1, 2, 3).proposeValue("split=2"))
		c.waitForConvergence(2, time.Second)
		c.nodes[3].crash(simnet.CrashSilently)
		checkNoError(t, c.findLeader(2).proposeValue("acknowledged"))
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[2].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		c.startNodes(2, 3)
		c.waitForConvergence(2, 5*time.Second)
		checkValues(t, c.findMachine(2, 3), "acknowledged")
	})
}

func TestReplicaWithALogButNoStateGetsASnapshot(t *testing.T) {
	runSeededCluster(t, 3, 1, 512<<10, func(t *testing.T, c *testCluster) {
		parent := c.bootstrapGroup(1, 1, 2, 3)
		checkNoError(t, parent.proposeValue("split=2"))
		checkNoError(t, c.waitForLeader(2, time.Second).proposeValue("value"))
		c.waitForConvergence(2, time.Second)
		c.nodes[3].crash(simnet.CrashSilently)
		checkNoError(t, c.changeReplicas(1, 0, 3))
		delete(c.nodes[3].flushed, 1) // The parent never replays the split.
		c.startNodes(3)
		c.waitForConvergence(2, 3*time.Second)
		checkValues(t, c.findMachine(2, 3), "value")
		// The parent's log has no state machine either, and nothing is addressed to it any more.
		c.waitUntil(time.Minute, "the removal of the parent", func() (isRemoved bool) {
			c.inspectGroup(1, 3, func(g *Group) { isRemoved = g == nil })
			return isRemoved
		})
	})
}

func TestRemovedReplicaFirstReplaysItsSplit(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		parent := c.bootstrapGroup(1, 1, 2, 3)
		checkNoError(t, c.changeReplicas(1, 4, 0)) // Replaying this change waits for a sync.
		checkNoError(t, parent.proposeValue("split=2"))
		checkNoError(t, c.waitForLeader(2, time.Second).proposeValue("value"))
		c.waitForConvergence(2, time.Second)
		c.nodes[3].crash(simnet.CrashSilently)
		checkNoError(t, c.changeReplicas(1, 0, 3))
		c.nodes[3].syncDelay.Store(int64(100 * time.Millisecond))
		c.startNodes(3)
		c.findMachine(1, 3).group.RemoveIfExcluded(parent.getState().Membership)
		c.waitUntil(time.Second, "the removal", func() bool { return c.findMachine(1, 3) == nil })
		if c.findMachine(2, 3) == nil || c.getProcess(3).installCount.Load() != 0 {
			t.Error("node_id=3 dropped the entry that creates group_id=2, whose quorum counts on it")
		}
	})
}

// The sync stands for one that the new group requests, on another loop, while the split is being applied.
func TestCommitIndexIsLoggedBeforeItsEntriesAreApplied(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		parent, follower := c.bootstrapGroup(1, 1, 2, 3), c.getProcess(3)
		crashedDisks := make(chan *vfs.MemFS, 1)
		follower.onStep.Store(new(func(step string) {
			if step == "split" {
				follower.host.log.Sync(func() { crashedDisks <- follower.node.disk.CrashClone(vfs.CrashCloneCfg{}) })
				time.Sleep(100 * time.Millisecond)
			}
		}))
		checkNoError(t, parent.proposeValue("split=2"))
		if commit := recoverCommitIndex(t, follower, <-crashedDisks); commit < parent.getState().Index {
			t.Errorf("recovered commit index is %d: expected the split's index %d", commit, parent.getState().Index)
		}
	})
}
