package oracle

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

const roundTrip = 3500 * time.Microsecond

// runCluster simulates a network without jitter, and waits until the meta leader knows every member.
func runCluster(t *testing.T, config testcluster.Config, test func(*testing.T, *testcluster.Cluster)) {
	t.Helper()
	testcluster.RunSimulated(t, config, func(t *testing.T, c *testcluster.Cluster) {
		c.Network.SetDefaultLink(simnet.Link{Latency: roundTrip / 2})
		time.Sleep(3 * time.Second)
		test(t, c)
	})
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectCaller(t testing.TB, c *testcluster.Cluster, host string) *metaclient.Client {
	t.Helper()
	opened, err := connection.Open(t.Context(), c.GetHostNetwork(host), nil, c.Endpoints)
	requireSuccess(t, err)
	t.Cleanup(opened.Close)
	return opened.Meta
}

func findMetaMembers(t *testing.T, c *testcluster.Cluster) (leader *testcluster.Node, followers []*testcluster.Node) {
	t.Helper()
	leader, err := c.FindMetaLeader(t.Context())
	requireSuccess(t, err)
	for _, member := range c.ListMetaMembers() {
		if member != leader && member.IsRunning() {
			followers = append(followers, member)
		}
	}
	return leader, followers
}

// callerGroup requests timestamps continuously and checks that they are unique and in real-time order.
type callerGroup struct {
	stop func()

	mutex     sync.Mutex
	highestTS kv.Timestamp
	issued    map[kv.Timestamp]bool
	latencies []time.Duration
}

func newCallerGroup(stop func()) *callerGroup {
	return &callerGroup{issued: map[kv.Timestamp]bool{}, stop: stop}
}

// startCallers connects callerCount callers, on the hosts "caller0" and so on. Each runs depth loops that pause for
// interval after every call.
func startCallers(t *testing.T, c *testcluster.Cluster, callerCount, depth int, interval time.Duration) *callerGroup {
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	g := newCallerGroup(func() { cancel(); loops.Wait() })
	for index := range callerCount {
		caller := connectCaller(t, c, fmt.Sprint("caller", index))
		for range depth {
			time.Sleep(interval / time.Duration(depth))
			loops.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(interval) {
					g.checkTimestamps(ctx, t, caller, 1+index%3)
				}
			})
		}
	}
	t.Cleanup(g.stop)
	return g
}

func (g *callerGroup) checkTimestamps(ctx context.Context, t *testing.T, caller *metaclient.Client, count int) {
	g.mutex.Lock()
	earlierTS, startTime := g.highestTS, time.Now()
	g.mutex.Unlock()
	firstTS, err := caller.GetTimestamps(ctx, count)
	if err != nil {
		if ctx.Err() == nil {
			t.Errorf("get timestamps: %v", err)
		}
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for ts := firstTS; ts < firstTS+kv.Timestamp(count); ts++ {
		if ts <= earlierTS || g.issued[ts] {
			t.Errorf("ts=%d is_duplicate=%t: expected a new timestamp above %d", ts, g.issued[ts], earlierTS)
		}
		g.highestTS, g.issued[ts] = max(g.highestTS, ts), true
	}
	g.latencies = append(g.latencies, time.Since(startTime))
}

// measureLatencies returns the latencies of the calls that end within duration. It fails t if there are none.
func (g *callerGroup) measureLatencies(t *testing.T, duration time.Duration) []time.Duration {
	t.Helper()
	g.mutex.Lock()
	g.latencies = nil
	g.mutex.Unlock()
	time.Sleep(duration)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.latencies) == 0 {
		t.Fatalf("no caller received a timestamp in %v", duration)
	}
	return g.latencies
}

// requestCounts holds the number of requests for each method and receiving host.
type requestCounts map[transport.Method]map[string]int

func (r requestCounts) getTotal(method transport.Method) (total int) {
	for _, count := range r[method] {
		total += count
	}
	return total
}

// countRequests counts the requests that are sent while run runs.
func countRequests(c *testcluster.Cluster, run func()) requestCounts {
	var mutex sync.Mutex
	counts, isRunning := requestCounts{}, true
	c.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		mutex.Lock()
		defer mutex.Unlock()
		if isRunning && frame.Kind == transport.FrameRequest {
			if counts[frame.Method] == nil {
				counts[frame.Method] = map[string]int{}
			}
			counts[frame.Method][to]++
		}
		return simnet.Action{}
	})
	run()
	c.Network.SetFilter(nil)
	mutex.Lock()
	defer mutex.Unlock()
	isRunning = false
	return counts
}
