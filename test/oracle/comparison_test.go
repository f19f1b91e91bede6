package oracle

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

var scaleStoreCount = flag.Int("store-count", 0, "stores in TestRequestRateAtScale; 0 skips it")

// With -v this prints the latencies and frame counts of journal/oracle-confirmation.md.
func TestAdaptiveConfirmationMatchesTheFasterDesign(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, memberCount := range []int{3, 5} {
		runCluster(t, testcluster.Config{MetaCount: memberCount}, func(t *testing.T, c *testcluster.Cluster) {
			callers := connectCallers(t, c, 2)
			for _, depth := range []int{1, 30} {
				medians := map[metaclient.Confirmation]time.Duration{}
				for _, confirmation := range confirmations {
					for _, caller := range callers {
						caller.SetConfirmation(confirmation.value)
					}
					median, summary := measureFrames(t, c, callers, depth)
					t.Logf("members=%d depth=%d %s: %s", memberCount, depth, confirmation.name, summary)
					medians[confirmation.value] = median
				}
				if medians[metaclient.ConfirmAdaptively] > medians[metaclient.ConfirmAtLeader]*9/10 {
					t.Errorf("median latencies=%v: expected the default to be below the leader's", medians)
				}
			}
		})
	}
}

// The limit and the callers are in the proportion of 1,000 stores, 100 clients and meta members with 8 cores.
func TestRequestRateAtScale(t *testing.T) {
	if *scaleStoreCount == 0 {
		t.Skip("pass -store-count")
	}
	maxRate := 40 * *scaleStoreCount
	runCluster(t, newThrottledConfig(5, *scaleStoreCount, maxRate), func(t *testing.T, c *testcluster.Cluster) {
		callers := connectCallers(t, c, *scaleStoreCount*11/10)
		for round := range 3 {
			_, summary := measureFrames(t, c, callers, 6)
			t.Logf("second %d: %s", 3*round+2, summary)
		}
		counts := countRequests(c, func() { measureCalls(t, callers, 6, 10*time.Millisecond, time.Second) })
		rate, relayRates := counts.getTotal(transport.MethodGetTimestamps), counts[transport.MethodRelayTimestamps]
		t.Logf("requests/s: leader=%d relays=%v", rate, slices.Sorted(maps.Values(relayRates)))
		if rate > maxRate*11/10 {
			t.Errorf("the leader receives %d requests/s: expected about %d at most", rate, maxRate)
		}
	})
}

func connectCallers(t *testing.T, c *testcluster.Cluster, callerCount int) (callers []*metaclient.Client) {
	for index := range callerCount {
		callers = append(callers, connectCaller(t, c, fmt.Sprint("caller", index)))
	}
	return callers
}

// measureFrames returns the median latency, and a summary with the frames that are sent or received in a second.
func measureFrames(
	t *testing.T, c *testcluster.Cluster, callers []*metaclient.Client, depth int,
) (median time.Duration, summary string) {
	const interval = 10 * time.Millisecond
	leader, _ := findMetaMembers(t, c)
	measureCalls(t, callers, depth, interval, 2*time.Second)
	var callerCount, leaderCount, followerCount, relayCount atomic.Int64
	c.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		for _, host := range []string{from, to} {
			switch {
			case host == leader.Name:
				leaderCount.Add(1)
			case strings.HasPrefix(host, "meta"):
				followerCount.Add(1)
			case strings.HasPrefix(host, "caller"):
				callerCount.Add(1)
			case frame.Method == transport.MethodRelayTimestamps || frame.Method == transport.MethodGetTimestamps ||
				frame.Method == transport.MethodAttestTerm:
				relayCount.Add(1)
			}
		}
		return simnet.Action{}
	})
	defer c.Network.SetFilter(nil)
	latencies := measureCalls(t, callers, depth, interval, time.Second)
	median = latencies[len(latencies)/2]
	return median, fmt.Sprintf("calls=%d p50=%v p99=%v frames: each_caller=%d leader=%d followers=%d relays=%d",
		len(latencies), median, latencies[len(latencies)*99/100], callerCount.Load()/int64(len(callers)),
		leaderCount.Load(), followerCount.Load(), relayCount.Load())
}
