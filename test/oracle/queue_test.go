package oracle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// limitRequestRate makes each meta member's machine forward one timestamp or attestation request in each serviceTime.
func limitRequestRate(c *testcluster.Cluster, serviceTime time.Duration) {
	var mutex sync.Mutex
	idleTimes := map[string]time.Time{}
	c.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		if frame.Kind != transport.FrameRequest ||
			frame.Method != transport.MethodGetTimestamps && frame.Method != transport.MethodAttestTerm {
			return simnet.Action{}
		}
		mutex.Lock()
		defer mutex.Unlock()
		delay := max(time.Until(idleTimes[to]), 0)
		idleTimes[to] = time.Now().Add(delay + serviceTime)
		return simnet.Action{Delay: delay}
	})
}

// startArrivals makes each of callerCount callers request a timestamp at random times, callInterval apart on average.
func startArrivals(t *testing.T, c *testcluster.Cluster, callerCount int, callInterval time.Duration) *callerGroup {
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	g := newCallerGroup(func() { cancel(); calls.Wait() })
	for index := range callerCount {
		caller, random := connectCaller(t, c, fmt.Sprint("caller", index)), rand.New(rand.NewPCG(1, uint64(index)))
		calls.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(random.ExpFloat64() * float64(callInterval))) {
				calls.Go(func() { g.checkTimestamps(ctx, t, caller, 1) })
			}
		})
	}
	t.Cleanup(g.stop)
	return g
}

func getMedian(latencies []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)/2]
}

func TestCallersDrainTheQueueAtTheLeader(t *testing.T) {
	// The leader's machine forwards one request of each caller in a cycleTime. With two requests of each in flight, a timestamp
	// takes 2.5 times that.
	const callerCount, cycleTime = 12, 9 * time.Millisecond
	runCluster(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		callers := startArrivals(t, c, callerCount, 2*time.Millisecond)
		limitRequestRate(c, cycleTime/callerCount)
		time.Sleep(2 * time.Second)
		if median, limit := getMedian(callers.measureLatencies(t, 2*time.Second)), roundTrip+4*cycleTime/3; median > limit {
			t.Errorf("median latency=%v behind a queue: expected at most %v", median, limit)
		}

		c.Network.SetFilter(nil)
		time.Sleep(time.Second)
		if median, limit := getMedian(callers.measureLatencies(t, time.Second)), 3*roundTrip/2; median > limit {
			t.Errorf("median latency=%v after the queue has ended: expected at most %v", median, limit)
		}
	})
}

func TestDistantLeaderIsNotTakenForAQueue(t *testing.T) {
	const extraLatency = 3 * time.Millisecond
	runCluster(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		leader, _ := findMetaMembers(t, c)
		c.Network.SetLink("caller0", leader.Name, simnet.Link{Latency: roundTrip/2 + extraLatency})
		callers := startArrivals(t, c, 1, time.Millisecond)
		time.Sleep(2 * time.Second)
		if median, limit := getMedian(callers.measureLatencies(t, time.Second)), 3*(roundTrip+extraLatency)/2; median > limit {
			t.Errorf("median latency=%v: expected at most %v", median, limit)
		}
	})
}
