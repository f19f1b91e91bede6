package multiraft

import (
	"testing"
	"time"
)

func TestLogStaysBoundedWhileCheckpointsRunWithoutAPause(t *testing.T) {
	runSeededCluster(t, 1, 1, 4<<20, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1)
		c.nodes[1].flushDelay.Store(int64(2 * time.Second)) // The next checkpoint is due when this one ends.
		defer c.nodes[1].flushDelay.Store(0)
		for range 30 {
			c.fillLog(leader, 100)
			if size := leader.process.host.log.GetSize(); size > 2*c.maxLogSize {
				t.Fatalf("log_size=%d: expected at most %d", size, 2*c.maxLogSize)
			}
		}
	})
}

func TestSnapshotLargerThanTheLogLimitCompletesUnderWrites(t *testing.T) {
	const maxLogSize = 256 << 10
	runSeededCluster(t, 2, 1, maxLogSize, func(t *testing.T, c *testCluster) {
		leader, receiver := c.bootstrapGroup(1, 1), c.getProcess(2)
		leader.process.snapshotPadding.Store(8 << 20)
		receiver.setStepHook(func(step string) {
			if step == "chunk" {
				time.Sleep(100 * time.Millisecond)
			}
		})
		result := make(chan error, 1)
		go func() { result <- leader.group.ChangeReplicas(t.Context(), 2, 0) }()
		c.fillLog(leader, 800) // Five times maxLogSize during the copy, and more afterwards.
		installCount, logSize := receiver.installCount.Load(), leader.process.host.log.GetSize()
		if len(result) == 0 || installCount != 1 || logSize > 2*maxLogSize {
			t.Errorf("is_finished=%v install_count=%d log_size=%d: expected true, 1 and at most %d",
				len(result) > 0, installCount, logSize, 2*maxLogSize)
		}
		checkNoError(t, <-result)
	})
}

func TestCheckpointWaitsWhileAFlushIsPrematureUpToHalfOfTheLog(t *testing.T) {
	runSeededCluster(t, 1, 1, 4<<20, func(t *testing.T, c *testCluster) {
		leader, node := c.bootstrapGroup(1, 1), c.nodes[1]
		host, initialCount := leader.process.host, node.flushCount.Load()
		expectFlushCount := func(appliedSize, expected int64) {
			t.Helper()
			for host.appliedSize.Load() < appliedSize && node.flushCount.Load()-initialCount < max(expected, 1) {
				c.fillLog(leader, 20)
			}
			time.Sleep(2 * truncationInterval)
			if count := node.flushCount.Load() - initialCount; count != expected {
				t.Fatalf("applied_size=%d flush_count=%d: expected %d", appliedSize, count, expected)
			}
		}
		node.isFlushPremature.Store(true)
		expectFlushCount(c.maxLogSize/3, 0)
		node.isFlushPremature.Store(false)
		expectFlushCount(0, 1)
		node.isFlushPremature.Store(true)
		expectFlushCount(c.maxLogSize/delayedSizeDivisor, 2)
	})
}
