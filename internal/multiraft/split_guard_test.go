package multiraft

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// listSplit is the command "split=ID".
type listSplit struct {
	cluster *testCluster
	groupID uint64
}

func (c *testCluster) decodeSplit(command []byte) Split {
	split := listSplit{cluster: c}
	if _, err := fmt.Sscanf(string(command), "split=%d", &split.groupID); err != nil {
		return nil
	}
	return split
}

func (s listSplit) GetGroupID() uint64 { return s.groupID }

func (s listSplit) IsVoidInSnapshot(sink SnapshotSink) bool {
	return !slices.Contains(strings.Fields(sink.(*listSnapshot).header), fmt.Sprint("split=", s.groupID))
}

func (s listSplit) ResolveOutcome(context.Context, kv.ReplicaID) SplitOutcome {
	if _, isVoid := s.cluster.voidSplitIDs.Load(s.groupID); isVoid {
		return SplitVoid
	}
	return SplitOutcome(s.cluster.splitOutcome.Load())
}

// listParentDeletions returns the ways in which group 1 makes node 2, which is cut off, delete its data once it returns.
func listParentDeletions() map[string]func(*testCluster) {
	return map[string]func(*testCluster){
		"removal":  func(c *testCluster) { checkNoError(c.t, c.changeReplicas(1, 4, 2)) },
		"snapshot": func(c *testCluster) { c.fillLog(c.findLeader(1), 400) },
	}
}

// Nodes 1 and 2 hold the only data of group 2, and node 2 does not know that the split is committed. Node 1 is lost.
func TestReplicaThatMissedTheCommitOfASplitKeepsItsData(t *testing.T) {
	for name, deleteParent := range listParentDeletions() {
		for _, proofSource := range []string{"peer", "application"} {
			t.Run(name+"/"+proofSource, func(t *testing.T) {
				runSeededCluster(t, 4, 1, 256<<10, func(t *testing.T, c *testCluster) {
					parent := c.bootstrapGroup(1, 1, 2, 3)
					c.network.IsolateHost("node3")
					time.Sleep(time.Second)
					c.fillLog(parent, 400)
					splitIndex := parent.getState().Index + 1
					c.filterMessages(func(m *message) simnet.Action {
						isForNode2 := kv.GetNodeID(m.to) == 2
						return simnet.Action{Drop: isForNode2 && m.commit >= splitIndex ||
							m.groupID == 2 && (isForNode2 || kv.GetNodeID(m.from) == 3 || proofSource != "peer")}
					})
					checkNoError(t, parent.proposeValue("split=2"))
					c.network.HealPartitions()
					c.network.IsolateHost("node2")
					c.waitUntil(10*time.Second, "a snapshot on node_id=3", func() bool {
						return c.getProcess(3).installCount.Load() > 0 &&
							(proofSource != "peer" || c.getProcess(3).host.HasSeenGroup(2))
					})
					time.Sleep(time.Second)
					deleteParent(c)
					if proofSource == "application" {
						c.splitOutcome.Store(int32(SplitCommitted))
					}
					c.nodes[1].crash(simnet.CrashWithResets)
					c.network.SetFilter(nil)
					c.network.HealPartitions()
					c.waitForConvergence(2, time.Minute)
					c.waitForConvergence(1, time.Minute)
				})
			})
		}
	}
}

func TestOverwrittenSplitDelaysNeitherRemovalNorSnapshot(t *testing.T) {
	for name, deleteParent := range listParentDeletions() {
		t.Run(name, func(t *testing.T) {
			runSeededCluster(t, 4, 1, 256<<10, func(t *testing.T, c *testCluster) {
				deposed := c.bootstrapGroup(1, 2, 1, 3)
				c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.from) == 2} })
				c.network.IsolateHost("node2")
				checkErrorIs(t, deposed.proposeValue("split=2"), ErrOutcomeUnknown)
				c.waitForLeader(1, 5*time.Second, 2)
				deleteParent(c)
				if name == "removal" {
					c.splitOutcome.Store(int32(SplitVoid))
				}
				c.network.SetFilter(nil)
				c.network.HealPartitions()
				c.waitUntil(10*time.Second, "the deletion on node_id=2", func() bool { return c.findMachine(1, 2) != deposed })
				if c.findMachine(2, 2) != nil {
					t.Error("node_id=2 applied a split that was never committed")
				}
			})
		})
	}
}
