package multiraft

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
)

// countEntriesOfStream proposes commandCount commands, interval apart, and returns the number of entries that they take.
func countEntriesOfStream(t *testing.T, leader *listMachine, commandCount int, interval time.Duration) int {
	t.Helper()
	getLastIndex := func() uint64 {
		index, err := callOnLoop(t.Context(), leader.group.loop, func() (uint64, error) { return leader.group.lastIndex, nil })
		checkNoError(t, err)
		return index
	}
	firstIndex := getLastIndex()
	var proposals sync.WaitGroup
	for range commandCount {
		proposals.Go(func() {
			if err := leader.proposeValue("value"); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(interval)
	}
	proposals.Wait()
	return int(getLastIndex() - firstIndex)
}

func TestLoopIsPacedOnlyWhileItIsBusyAndMostPeersAreDelayed(t *testing.T) {
	const (
		delay           = 3 * maxTurnInterval
		commandCount    = 600
		commandInterval = entryInterval / 2
		pacedCount      = int(commandCount * commandInterval / maxTurnInterval)
	)
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapMeasuredGroup(1)
		for _, step := range []struct {
			nodeName string
			latency  time.Duration
			isPaced  bool
		}{{"node2", delay, false}, {"node3", delay, true}, {"node2", testLatency, false}} {
			c.network.SetLink("node1", step.nodeName, simnet.Link{Latency: step.latency})
			time.Sleep(3 * time.Second)
			leader.group.loop.postTask(func() {}) // A paced loop would delay the turn after this one.
			time.Sleep(testLatency)
			if latency := measureProposal(t, leader); step.isPaced && latency != delay+testLatency {
				t.Errorf("latency=%v for a single caller: expected the round trip, %v", latency, delay+testLatency)
			}
			countEntriesOfStream(t, leader, commandCount, commandInterval) // Lasts longer than a tick.
			entryCount := countEntriesOfStream(t, leader, commandCount, commandInterval)
			if step.isPaced != (entryCount <= 2*pacedCount) {
				t.Errorf("node=%s latency=%v entry_count=%d: expected is_paced=%v, which means about %d entries",
					step.nodeName, step.latency, entryCount, step.isPaced, pacedCount)
			}
		}
	})
}

func TestSyncsArePacedOnlyWhileTheNodeIsBusyAndItsPeersAreDelayed(t *testing.T) {
	const (
		syncDelay       = maxSyncInterval / 4
		commandCount    = 600
		commandInterval = entryInterval / 2
		pacedCount      = uint64(commandCount * commandInterval / maxSyncInterval)
	)
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapMeasuredGroup(1)
		c.nodes[1].syncDelay.Store(int64(syncDelay))
		c.nodes[3].syncDelay.Store(int64(2 * maxSyncInterval)) // A commit thus needs the leader's sync.
		log := leader.process.host.log
		for _, latency := range []time.Duration{testLatency, minTurnInterval} { // Neither paces the loop.
			c.network.SetLink("node1", "node2", simnet.Link{Latency: latency})
			c.network.SetLink("node1", "node3", simnet.Link{Latency: latency})
			var latencies []time.Duration
			for range 30 { // The node measures its syncs, and is not busy.
				time.Sleep(tickInterval)
				measureProposal(t, leader)
				latencies = append(latencies, measureProposal(t, leader))
			}
			// Pacing would delay every one of these, whereas other syncs of the log delay a few.
			if latencies = latencies[20:]; slices.Min(latencies) > syncDelay {
				t.Errorf("latencies=%v for a single caller: expected %v", latencies, syncDelay)
			}
			countEntriesOfStream(t, leader, 3*commandCount, commandInterval)
			firstSequence := log.GetPosition().Sequence
			countEntriesOfStream(t, leader, commandCount, commandInterval)
			syncCount, isPaced := log.GetPosition().Sequence-firstSequence, latency == minTurnInterval
			if isPaced != (syncCount <= 2*pacedCount) {
				t.Errorf("latency=%v sync_count=%d: expected is_paced=%v, which means about %d syncs", latency, syncCount, isPaced, pacedCount)
			}
			time.Sleep(time.Second)
		}
	})
}
