package multiraft

import (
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
