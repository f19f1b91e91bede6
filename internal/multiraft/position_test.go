package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/testutil/simnet"
)

// rollBackDisk commits a value that node 3 acknowledges, stops the node and restores its disk from before the value.
func (c *testCluster) rollBackDisk(leader *listMachine) {
	n := c.nodes[3]
	oldDisk := n.disk.CrashClone(vfs.CrashCloneCfg{})
	checkNoError(c.t, leader.proposeValue("acknowledged"))
	c.waitForConvergence(1, time.Second)
	time.Sleep(2 * tickInterval)
	n.crash(simnet.CrashSilently)
	n.disk = oldDisk
}

func (c *testCluster) waitForStaleDisk(id uint32) {
	c.t.Helper()
	c.waitUntil(3*time.Second, "ErrStaleDisk", func() bool {
		return errors.Is(c.getProcess(id).getFailure(), ErrStaleDisk)
	})
	c.nodes[id].crash(simnet.CrashSilently)
}

func TestOldDiskIsRefusedAtStart(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.rollBackDisk(leader)
		checkErrorIs(t, c.nodes[3].start(), ErrStaleDisk)
		c.nodes[3].crash(simnet.CrashSilently)

		c.network.IsolateHost("node3")
		checkErrorIs(t, c.nodes[3].start(leader.process.host.ListPeerPositions()...), ErrStaleDisk)
	})
}

func TestOldDiskIsDetectedAfterAnIsolatedStart(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.rollBackDisk(c.bootstrapGroup(1, 1, 2, 3))
		c.network.IsolateHost("node3")
		start := time.Now()
		c.startNodes(3)
		if wait := time.Since(start); wait < absentPeerTimeout {
			t.Errorf("wait=%v for absent peers: expected %v", wait, absentPeerTimeout)
		}
		c.fillLog(c.bootstrapGroup(2, 3), 50) // The new incarnation's sequence passes the recorded one.
		c.network.HealPartitions()
		c.waitForStaleDisk(3)
	})
}

func TestStartDoesNotWaitForANodeThatTheLogRemoved(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		checkNoError(t, c.changeReplicas(1, 4, 3))
		c.nodes[3].crash(simnet.CrashSilently)
		c.nodes[1].crash(simnet.CrashSilently) // Its checkpoint still has node 3.
		start := time.Now()
		c.startNodes(1)
		if wait := time.Since(start); wait > time.Second {
			t.Errorf("wait=%v: expected at most 1s", wait)
		}
	})
}

func TestEmptyLogUnderAnOldIDIsDetected(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.bootstrapGroup(1, 1, 2, 3)
		c.nodes[3].crash(simnet.CrashSilently)
		c.nodes[3].disk = vfs.NewCrashableMem()
		c.startNodes(3)
		c.waitForStaleDisk(3)
	})
}

func TestLogShorterThanAcknowledgedIsAStaleDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		checkNoError(t, leader.proposeValue("acknowledged"))
		c.waitForConvergence(1, time.Second)
		c.inspectGroup(1, 3, func(g *Group) {
			g.log.Reset(InitialIndex, InitialTerm)
			g.appliedIndex = InitialIndex
			g.restartRaft()
		})
		c.waitForStaleDisk(3)
	})
}

func TestCheckpointBelowTheTruncatedLogIsAStaleDisk(t *testing.T) {
	runSeededCluster(t, 1, 1, 256<<10, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1)
		oldState := leader.getState()
		c.fillLog(leader, 100)
		c.nodes[1].crash(simnet.CrashSilently)
		c.nodes[1].flushed = map[uint64]listState{1: oldState}
		checkErrorIs(t, c.nodes[1].start(), ErrStaleDisk)
	})
}
