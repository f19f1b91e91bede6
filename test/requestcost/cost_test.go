package requestcost

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

const (
	roundTripTime  = 2 * time.Millisecond // Between any two hosts, without jitter. Syncs take no time.
	operationCount = 40
	// drainDuration covers the work that follows the last response: secondary commits and commit index updates.
	drainDuration = 300 * time.Millisecond
	// placementDuration covers the leader transfers with which meta follows a split.
	placementDuration = 3 * time.Second
)

// cost is that of one operation: the median of the round trips, and the mean of each count.
type cost struct {
	roundTripCount, commandCount, raftMessageCount float64
	frameCounts                                    map[transport.Method]float64 // Requests and one-way messages.
}

// measureCost runs operationCount operations in sequence, after as many that open connections and fill caches.
func measureCost(s *scenario.Scenario, runOperation func(index int)) cost {
	s.Network.SetDefaultLink(simnet.Link{Latency: roundTripTime / 2})
	for index := range operationCount {
		runOperation(index)
	}
	time.Sleep(drainDuration)

	var mutex sync.Mutex
	frameCounts := map[transport.Method]float64{}
	s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		mutex.Lock()
		defer mutex.Unlock()
		if !frame.IsReply() {
			frameCounts[frame.Method] += 1.0 / operationCount
		}
		return simnet.Action{}
	})
	defer s.Network.SetFilter(nil)
	startCounter := func(name string) (getIncrease func() float64) {
		startValue := s.SumMetric(name, s.ListStores()...)
		return func() float64 { return (s.SumMetric(name, s.ListStores()...) - startValue) / operationCount }
	}
	getCommandCount := startCounter("perkv_raft_proposed_commands_total")
	getRaftMessageCount := startCounter("perkv_raft_sent_messages_total")
	var latencies []time.Duration
	for index := range operationCount {
		startTime := time.Now()
		runOperation(operationCount + index)
		latencies = append(latencies, time.Since(startTime))
	}
	time.Sleep(drainDuration)
	slices.Sort(latencies)
	mutex.Lock()
	defer mutex.Unlock()
	return cost{
		roundTripCount: float64(latencies[operationCount/2]) / float64(roundTripTime),
		commandCount:   getCommandCount(), raftMessageCount: getRaftMessageCount(), frameCounts: maps.Clone(frameCounts),
	}
}

func (c cost) String() string {
	text := fmt.Sprintf("%.2f round trips, %.2f commands, %.2f Raft messages; frames by method, with background traffic:",
		c.roundTripCount, c.commandCount, c.raftMessageCount)
	for _, method := range slices.Sorted(maps.Keys(c.frameCounts)) {
		text += fmt.Sprintf(" %d=%.2f", method, c.frameCounts[method])
	}
	return text
}

// requireCost fails the test if actual exceeds a field of limit other than frameCounts.
func requireCost(s *scenario.Scenario, actual, limit cost) {
	s.T.Helper()
	s.T.Log(actual)
	// A periodic command, such as a raise of the safe point, adds a fraction to the means.
	const backgroundCommandCount, backgroundMessageCount = 0.1, 0.8
	if actual.roundTripCount > limit.roundTripCount || actual.commandCount > limit.commandCount+backgroundCommandCount ||
		actual.raftMessageCount > limit.raftMessageCount+backgroundMessageCount {
		s.T.Errorf("an operation costs %v: expected at most %g round trips, %g commands and %g Raft messages",
			actual, limit.roundTripCount, limit.commandCount, limit.raftMessageCount)
	}
}

// splitAcrossStores makes "b" the start of a range, and gives it another leader than that of the keys below it.
func splitAcrossStores(s *scenario.Scenario) {
	s.SplitRanges("b")
	s.Require(retry.WaitUntil(s.Context, func() error {
		time.Sleep(placementDuration)
		leader := s.FindLeader("a")
		if s.FindLeader("b") != leader {
			return nil
		}
		otherStore := scenario.ExcludeNodes(s.ListStores(), leader)[0]
		s.Require(s.TransferLeader(s.Context, []byte("b"), s.FindNodeID(otherStore)))
		return fmt.Errorf("%s leads both ranges", leader.Name)
	}))
}
