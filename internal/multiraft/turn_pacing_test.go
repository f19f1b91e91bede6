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

func TestProposalsArePacedOnlyWhileTheLoopIsBusyAndMostPeersAreDelayed(t *testing.T) {
	const (
		delay           = maxProposalInterval
		commandCount    = 1000
		commandInterval = pacedTurnInterval / minBusyInputCount / 2
		pacedCount      = int(commandCount * commandInterval / maxProposalInterval)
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
			countEntriesOfStream(t, leader, 2*commandCount, commandInterval) // Covers a whole tick.
			entryCount := countEntriesOfStream(t, leader, commandCount, commandInterval)
			if step.isPaced != (entryCount <= 2*pacedCount) {
				t.Errorf("node=%s latency=%v entry_count=%d: expected is_paced=%v, which means about %d entries",
					step.nodeName, step.latency, entryCount, step.isPaced, pacedCount)
			}
		}
	})
}

func TestCommitOfABusyLoopOnASlowNetworkWaitsForOneProposalInterval(t *testing.T) {
	const (
		roundTrip       = 4 * time.Millisecond
		commandCount    = 2000
		commandInterval = pacedTurnInterval / minBusyInputCount / 2
		maxLatency      = roundTrip + maxProposalInterval + 3*pacedTurnInterval
	)
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.network.SetDefaultLink(simnet.Link{Latency: roundTrip / 2})
		leader := c.bootstrapMeasuredGroup(1)
		countEntriesOfStream(t, leader, commandCount, commandInterval)
		var callers sync.WaitGroup
		callers.Go(func() {
			for range 40 {
				if latency := measureProposal(t, leader); latency > maxLatency {
					t.Errorf("latency=%v: expected at most %v", latency, maxLatency)
				}
			}
		})
		if count, limit := countEntriesOfStream(t, leader, commandCount, commandInterval), commandCount*commandInterval/maxProposalInterval+5; count > int(limit) {
			t.Errorf("entry_count=%d: expected at most %d", count, limit)
		}
		callers.Wait()
	})
}

func TestHeldProposalNeedsNoFurtherInput(t *testing.T) {
	const roundTrip = 4 * maxProposalInterval
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.network.SetDefaultLink(simnet.Link{Latency: roundTrip / 2})
		leader := c.bootstrapMeasuredGroup(1)
		for range 20 { // The fallback's delay follows the round trip, so its timer does not wake the loop earlier.
			measureProposal(t, leader)
		}
		time.Sleep(idleConvergenceTime)
		l := leader.group.loop
		l.postTask(func() {
			l.pacer.proposalInterval, l.pacer.proposalTime = maxProposalInterval, l.now.Add(-time.Nanosecond)
		})
		if latency, limit := measureProposal(t, leader), roundTrip+maxProposalInterval+pacedTurnInterval; latency > limit {
			t.Errorf("latency=%v: expected at most %v", latency, limit)
		}
	})
}

func TestProposalIntervalFollowsTheWriteBudgetWhileClientsArePaced(t *testing.T) {
	for cpuWriteRate, expected := range map[float64]time.Duration{500: 4 * time.Millisecond, 2000: time.Millisecond, 2500: 0} {
		if interval := computeProposalInterval(nil, cpuWriteRate); interval != expected {
			t.Errorf("cpu_write_rate=%g interval=%v: expected %v", cpuWriteRate, interval, expected)
		}
	}
}
