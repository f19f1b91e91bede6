package multiraft

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// commitInOwnFrame separates value from other entries by enough frames that each damaged frame has a summary.
func (c *testCluster) commitInOwnFrame(leader *listMachine, value string) {
	c.t.Helper()
	for _, command := range []string{value, "spacer", "spacer"} {
		checkNoError(c.t, leader.proposeValue(command))
		time.Sleep(tickInterval)
	}
}

// damageEntries crashes the node, and inverts a bit of each of values in its log.
func (c *testCluster) damageEntries(nodeID kv.NodeID, values ...string) {
	c.t.Helper()
	c.nodes[nodeID].crash(simnet.CrashSilently)
	disk := c.nodes[nodeID].disk
	names, err := disk.List("log")
	checkNoError(c.t, err)
	for _, value := range values {
		isFound := false
		for _, name := range names {
			content, err := disk.UnsafeGetFileDataBuffer("log/" + name)
			checkNoError(c.t, err)
			if offset := bytes.Index(content, []byte(value)); offset >= 0 && strings.HasSuffix(name, ".wal") {
				content[offset], isFound = content[offset]^1, true
			}
		}
		if !isFound {
			c.t.Fatalf("the log of node_id=%d lacks value=%q", nodeID, value)
		}
	}
}

// truncateLog flushes a checkpoint on the node, and drops the entries of group 1 that it covers.
func (c *testCluster) truncateLog(nodeID kv.NodeID) {
	c.getProcess(nodeID).host.FlushCheckpoints(c.t.Context())
	c.inspectGroup(1, nodeID, func(g *Group) { g.log.Truncate(g.checkpointIndex) })
	synced := make(chan struct{})
	c.getProcess(nodeID).host.log.Sync(func() { close(synced) })
	<-synced
}

func TestQuarantinedReplicaReportsASplitInItsSalvagedLog(t *testing.T) {
	for _, lostValue := range []string{"earlier", "split=2"} {
		t.Run(lostValue, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1, 2, 3)
				c.commitInOwnFrame(leader, "earlier")
				splitIndex := leader.getState().Index + 1
				c.commitInOwnFrame(leader, "split=2")
				c.damageEntries(2, lostValue)
				c.nodes[2].flushed = nil
				c.nodes[2].beforeStart = func(h *Host) {
					replicas, err := h.ListUninitializedReplicas()
					for _, replica := range replicas {
						if replica.GroupID == 1 && replica.SplitIndex != splitIndex {
							t.Errorf("split_index=%d: expected %d", replica.SplitIndex, splitIndex)
						}
					}
					if len(replicas) != 2 {
						t.Errorf("replicas=%v error=%v: expected groups 1 and 2", replicas, err)
					}
				}
				c.startNodes(2)
				c.waitForConvergence(1, 10*time.Second)
			})
		})
	}
}

// Node 2 has the only copy of "last". Node 3 has the lost entry only in its state machine.
func TestQuarantinedReplicaWithASalvagedLogIsElected(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.commitInOwnFrame(leader, "earlier")
		c.truncateLog(3)
		c.nodes[3].crash(simnet.CrashSilently)
		c.commitInOwnFrame(leader, "split=2")
		c.commitInOwnFrame(leader, "last")
		expected := leader.getState()
		c.nodes[1].crash(simnet.CrashSilently)
		c.damageEntries(2, "earlier")
		c.nodes[2].flushed = nil
		c.nodes[2].minSnapshotIndex = expected.Index - 5 // Of the split.
		c.lostNodeID.Store(1)
		c.startNodes(2, 3)
		c.waitForConvergence(1, time.Minute)
		checkValues(t, c.findMachine(1, 3), expected.Values...)
	})
}

// Only node 1 has "second", between its two damaged frames.
func TestSalvageKeepsTheEntriesBetweenTwoGaps(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		for _, value := range []string{"first", "second", "third"} {
			c.commitInOwnFrame(leader, value)
		}
		expected := leader.getState()
		c.damageEntries(1, "first", "third")
		c.damageEntries(2, "second")
		c.startNodes(1, 2, 3)
		c.waitForConvergence(1, time.Minute)
		checkValues(t, c.findMachine(1, 3), expected.Values...)
	})
}

// Node 2 has the only data of group 2, and needs the split in its detached log to create that group again. Its checkpoint
// covers the damaged entry.
func TestSalvagedReplicaAppliesItsSplitBeforeItDeletesItsData(t *testing.T) {
	for name, deleteParent := range listParentDeletions() {
		t.Run(name, func(t *testing.T) {
			runSeededCluster(t, 4, 1, 256<<10, func(t *testing.T, c *testCluster) {
				parent := c.bootstrapGroup(1, 1, 2, 3)
				c.commitInOwnFrame(parent, "earlier")
				c.getProcess(2).host.FlushCheckpoints(t.Context())
				c.nodes[3].crash(simnet.CrashSilently)
				c.commitInOwnFrame(parent, "split=2")
				c.damageEntries(2, "earlier")
				c.truncateLog(1)
				c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.groupID == 2} })
				c.lostNodeID.Store(2)
				c.startNodes(3)
				c.waitForConvergence(1, 10*time.Second)
				deleteParent(c)
				c.nodes[1].crash(simnet.CrashWithResets)
				c.network.SetFilter(nil)
				c.lostNodeID.Store(1)
				c.nodes[2].beforeStart = func(h *Host) { // A leader's message precedes the first election timeout.
					h.getLoop(1).postTask(func() { h.getLoop(1).groups[1].election.abstentionTicks = 100 })
					h.RemoveIfExcluded(1, c.findMachine(1, 3).getState().Membership)
				}
				c.startNodes(2)
				c.waitForConvergence(2, time.Minute)
				c.waitForConvergence(1, time.Minute)
			})
		})
	}
}
