package multiraft

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// idleConvergenceTime is the time after a commit by which every follower has been told of it.
const idleConvergenceTime = commitUpdateDelay + 2*flushInterval

// bootstrapMeasuredGroup creates a group on all nodes, which node 1 leads, and waits until the latencies are measured.
// Among equal peers, those with the lowest ids are then eager.
func (c *testCluster) bootstrapMeasuredGroup(groupID uint64) *listMachine {
	leader := c.bootstrapGroup(groupID, c.listNodeIDs()...)
	time.Sleep(2 * time.Second)
	return leader
}

func measureProposal(t *testing.T, leader *listMachine) time.Duration {
	t.Helper()
	start := time.Now()
	checkNoError(t, leader.proposeValue("value"))
	return time.Since(start)
}

// listEagerNodes returns the nodes that leader sends a new entry before its commit.
func (c *testCluster) listEagerNodes(leader *listMachine) []kv.NodeID {
	time.Sleep(idleConvergenceTime)
	var mutex sync.Mutex
	var nodeIDs []kv.NodeID
	c.filterMessages(func(m *message) simnet.Action {
		mutex.Lock()
		defer mutex.Unlock()
		if len(m.entries) > 0 {
			nodeIDs = append(nodeIDs, kv.GetNodeID(m.to))
		}
		return simnet.Action{}
	})
	measureProposal(c.t, leader)
	c.network.SetFilter(nil)
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Sorted(slices.Values(nodeIDs))
}

func (c *testCluster) checkEagerNodes(leader *listMachine, expected ...kv.NodeID) {
	c.t.Helper()
	if actual := c.listEagerNodes(leader); !slices.Equal(actual, expected) {
		c.t.Errorf("leader_id=%d eager_node_ids=%v: expected %v", leader.getNodeID(), actual, expected)
	}
}

func TestOnlyAQuorumGetsEntriesAtOnce(t *testing.T) {
	for nodeCount, expected := range map[int][]kv.NodeID{2: {2}, 3: {2}, 4: {2, 3}, 5: {2, 3}} {
		t.Run(fmt.Sprint(nodeCount, " replicas"), func(t *testing.T) {
			runCluster(t, nodeCount, func(_ *testing.T, c *testCluster) {
				c.checkEagerNodes(c.bootstrapMeasuredGroup(1), expected...)
				c.waitForConvergence(1, idleConvergenceTime)
			})
		})
	}
}

func TestEachNodePrefersAnotherOfEqualPeersForAllItsGroups(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		for i, nodeIDs := range [][]kv.NodeID{{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}} {
			c.checkEagerNodes(c.bootstrapGroup(uint64(i+1), nodeIDs...), nodeIDs[0]%3+1)
		}
	})
}

func TestNearestFollowerIsEager(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		c.network.SetLink("node1", "node2", simnet.Link{Latency: minFallbackDelay / 2}) // Too short for a demotion.
		c.checkEagerNodes(c.bootstrapMeasuredGroup(1), 3)
	})
}

func TestLatencyClassHasHysteresis(t *testing.T) {
	const lowestLatency = 1500 * time.Microsecond // The bound between the first two classes is 2,500 microseconds.
	var class uint32
	for _, step := range []struct {
		latency       time.Duration
		expectedClass uint32
	}{{2400, 0}, {2600, 0}, {3000, 1}, {2400, 1}, {2600, 1}, {2000, 0}, {60_000, 8}} {
		if class = selectLatencyClass(class, step.latency*time.Microsecond, lowestLatency); class != step.expectedClass {
			t.Errorf("latency_us=%d class=%d: expected %d", step.latency, class, step.expectedClass)
		}
	}
}

// The first commit after the fault waits for the fallback. Later ones, in every group, and confirmations do not.
func TestFaultyEagerFollowerDelaysOneCommitByMilliseconds(t *testing.T) {
	for name, inject := range map[string]func(*testCluster){
		"power loss": func(c *testCluster) { c.nodes[2].crash(simnet.CrashSilently) },
		"kill":       func(c *testCluster) { c.nodes[2].crash(simnet.CrashWithResets) },
		"pause":      func(c *testCluster) { c.network.PauseHost("node2") },
		"slow link":  func(c *testCluster) { c.network.SetLink("node2", "node1", simnet.Link{Latency: 60 * time.Millisecond}) },
		"slow disk":  func(c *testCluster) { c.nodes[2].syncDelay.Store(int64(30 * time.Millisecond)) },
	} {
		for _, nodeCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", nodeCount), func(t *testing.T) {
				runCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
					leaders := []*listMachine{c.bootstrapGroup(1, c.listNodeIDs()...), c.bootstrapMeasuredGroup(2)}
					inject(c)
					if latency := measureProposal(t, leaders[0]); latency > minFallbackDelay+2*testLatency {
						t.Errorf("first_latency=%v: expected at most %v and a round trip", latency, minFallbackDelay)
					}
					for i := range 50 {
						time.Sleep(10 * time.Millisecond)
						latency := max(measureProposal(t, leaders[(i+1)%2]), measureConfirmation(t, leaders[0]))
						if latency > 2*testLatency {
							t.Fatalf("call %d has latency=%v: expected one round trip", i, latency)
						}
					}
				})
			})
		}
	}
}

func TestLateSyncOfTheLeaderDelaysCommitsByMilliseconds(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapMeasuredGroup(1)
		c.nodes[1].syncDelay.Store(int64(50 * time.Millisecond))
		var latency time.Duration
		for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(30 * time.Millisecond) {
			if latency = measureProposal(t, leader); latency > minFallbackDelay+2*testLatency {
				t.Fatalf("latency=%v: expected at most %v and a round trip", latency, minFallbackDelay)
			}
		}
		if latency > 2*testLatency {
			t.Errorf("last_latency=%v: expected one round trip, with two eager followers", latency)
		}
	})
}

func TestLongRoundTripsCauseNoFallback(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.network.SetDefaultLink(simnet.Link{Latency: minFallbackDelay * 2 / 3})
		leader := c.bootstrapMeasuredGroup(1)
		for range 30 {
			measureProposal(t, leader)
		}
		c.checkEagerNodes(leader, 2)
	})
}

func TestDeferredEntriesDoNotDelayAHandover(t *testing.T) {
	for name, handOver := range map[string]func(*testing.T, *testCluster, *listMachine){
		"transfer": func(t *testing.T, c *testCluster, leader *listMachine) {
			go func() { _ = leader.group.TransferLeadership(t.Context(), 3) }()
			c.waitForLeader(1, 2*time.Millisecond, 1, 2)
		},
		"split": func(t *testing.T, c *testCluster, leader *listMachine) {
			checkNoError(t, leader.proposeValue("split=2"))
			c.waitUntil(2*time.Millisecond, "the new group on node 3", func() bool { return c.findMachine(2, 3) != nil })
		},
		"membership change": func(t *testing.T, c *testCluster, leader *listMachine) {
			go func() { _ = leader.group.ChangeReplicas(t.Context(), 0, 2) }()
			c.waitUntil(pollInterval+2*time.Millisecond, "the change on node 3", func() bool {
				return len(c.findMachine(1, 3).getState().Membership.Voters) == 2
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapMeasuredGroup(1)
				measureProposal(t, leader)
				handOver(t, c, leader)
			})
		})
	}
}

// An append after the announcement would make the follower trust the former leader again.
func TestDeferredAppendPrecedesTheStepDown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapMeasuredGroup(1)
		measureProposal(t, leader)
		checkNoError(t, leader.group.StepDown(t.Context(), leader.group.GetTerm()))
		time.Sleep(2 * flushInterval)
		if leadership := c.findMachine(1, 3).group.GetLeadership(); leadership.Term == InitialTerm+1 && leadership.LeaderNodeID != 0 {
			t.Errorf("leadership=%+v: expected no leader in that term", leadership)
		}
	})
}

func TestLazyFollowerDoesNotDelayAnElection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		// The three groups rank their voters differently.
		leaders := []*listMachine{c.bootstrapGroup(1, 1, 2, 3), c.bootstrapGroup(2, 1, 2, 3), c.bootstrapMeasuredGroup(3)}
		for _, leader := range leaders {
			measureProposal(t, leader)
		}
		c.nodes[1].crash(simnet.CrashSilently)
		c.waitForLeader(1, failoverTimeout, 1)
		time.Sleep(tickInterval) // The nodes count ticks at different phases.
		for i := range uint64(len(leaders)) {
			checkTerm(t, c.waitForLeader(i+1, 5*time.Millisecond, 1), InitialTerm+2)
		}
	})
}

func TestLazyFollowerIsNeitherStuckNorLagging(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapMeasuredGroup(1)
		c.filterMessages(func(m *message) simnet.Action {
			if m.kind == raftpb.MsgAppResp && m.reject || len(m.entries) > maxDeferredEntryCount {
				t.Errorf("type=%v entry_count=%d: expected no rejection, and at most %d entries", m.kind, len(m.entries), maxDeferredEntryCount)
			}
			return simnet.Action{}
		})
		for range 2 * maxStuckSampleCount {
			for range 100 {
				measureProposal(t, leader)
			}
			time.Sleep(2 * flushInterval)
			measureProposal(t, leader)
			sample, err := leader.process.host.ListServingGroups()
			checkNoError(t, err)
			if len(sample.GroupIDs) != 1 || len(sample.StuckNodeIDs)+len(sample.LaggingNodeIDs) > 0 || c.getProcess(3).host.isCatchingUp() {
				t.Fatalf("sample=%+v: expected a serving group and no fault of node 3", sample)
			}
		}
	})
}

func TestAllFollowersAreEagerForASingleCallerIfSyncsTakeTime(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.syncDelay.Store(int64(2 * testLatency))
		}
		leader := c.bootstrapGroup(1, 1, 2, 3)
		for range 100 {
			measureProposal(t, leader)
			time.Sleep(flushInterval)
		}
		c.checkEagerNodes(leader, 2, 3)
		entryCount := &leader.process.host.inflightEntryCount
		if count := entryCount.Load(); count != 0 {
			t.Errorf("inflight_entry_count=%d: expected 0 on an idle node", count)
		}
		entryCount.Add(8) // As if a few contended ranges were busy.
		c.checkEagerNodes(leader, 2, 3)
		entryCount.Add(maxLatencyBoundEntryCount)
		c.checkEagerNodes(leader, 2)
	})
}

func TestBusyLoopMergesTheCommittedEntriesOfSeveralFlushes(t *testing.T) {
	const (
		groupCount    = 160
		roundCount    = 20
		entryInterval = flushInterval + flushInterval/4 // For each group, so one flush alone merges nothing.
	)
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		var leaders []*listMachine
		for groupID := range uint64(groupCount) {
			leaders = append(leaders, c.bootstrapGroup(groupID+1, 1, 2, 3))
		}
		time.Sleep(2 * time.Second)
		leaders = slices.DeleteFunc(leaders, func(leader *listMachine) bool { return leader.group.loop != leaders[0].group.loop })
		runRounds := func() {
			for range roundCount {
				for _, leader := range leaders {
					time.Sleep(entryInterval/time.Duration(len(leaders)) - measureProposal(t, leader))
				}
			}
		}
		runRounds()
		var appendCount atomic.Int64
		c.filterMessages(func(m *message) simnet.Action {
			if len(m.entries) > 0 && kv.GetNodeID(m.to) == 3 {
				appendCount.Add(1)
			}
			return simnet.Action{}
		})
		runRounds()
		if entryCount := roundCount * len(leaders); appendCount.Load() > int64(entryCount/2) {
			t.Errorf("append_count=%d for entry_count=%d of the lazy follower: expected at most half", appendCount.Load(), entryCount)
		}
		c.waitForConvergence(leaders[0].group.id, idleConvergenceTime+maxCommittedDeferral)
	})
}
