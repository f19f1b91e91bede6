package oracle

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxRequestRate = 1500

func newThrottledConfig(metaCount, storeCount, maxRate int) testcluster.Config {
	return testcluster.Config{
		MetaCount: metaCount, StoreCount: storeCount,
		ConfigureNode: func(_ *testcluster.Node, config *node.Config) { config.MaxOracleRequestRate = maxRate },
	}
}

// requireLimitedRate returns the requests of two seconds.
func requireLimitedRate(t *testing.T, c *testcluster.Cluster, callers *callerGroup) requestCounts {
	t.Helper()
	counts := countRequests(c, func() { callers.measureLatencies(t, 2*time.Second) })
	if rate := counts.getTotal(transport.MethodGetTimestamps) / 2; rate > maxRequestRate*11/10 {
		t.Errorf("the leader receives %d requests/s: expected about %d at most", rate, maxRequestRate)
	}
	return counts
}

func TestPacingLimitsTheRateOfASmallCluster(t *testing.T) {
	runCluster(t, newThrottledConfig(3, 3, maxRequestRate), func(t *testing.T, c *testcluster.Cluster) {
		callers := startCallers(t, c, 12, 2, time.Millisecond)
		time.Sleep(3 * time.Second)
		if count := requireLimitedRate(t, c, callers).getTotal(transport.MethodRelayTimestamps); count > 0 {
			t.Errorf("%d requests went to relays: expected none with 3 stores", count)
		}
	})
}

func TestRelaysLimitTheRateAndKeepRealTimeOrder(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, newThrottledConfig(3, 16, maxRequestRate), func(t *testing.T, c *testcluster.Cluster) {
		lightCaller := startCallers(t, c, 1, 1, 50*time.Millisecond)
		callers := startCallers(t, c, 24, 1, time.Millisecond)
		time.Sleep(5 * time.Second)
		relayCounts := requireLimitedRate(t, c, callers)[transport.MethodRelayTimestamps]
		if len(relayCounts) != 2 {
			t.Fatalf("requests for each relay=%v: expected 2 relays", relayCounts)
		}

		c.Network.PauseHost(slices.Min(slices.Collect(maps.Keys(relayCounts))))
		latencies := callers.measureLatencies(t, 4*time.Second)
		slowLatencies := slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency < 8*roundTrip })
		if len(slowLatencies) == 0 || len(slowLatencies) > 24 || slices.Max(slowLatencies) > 100*time.Millisecond {
			t.Errorf("latencies=%v with a silent relay: expected at most one short timeout for each caller", slowLatencies)
		}

		leader, _ := findMetaMembers(t, c)
		leader.Kill()
		time.Sleep(7 * time.Second)
		requireLimitedRate(t, c, callers)

		callers.stop()
		time.Sleep(8 * time.Second)
		if latency := slices.Max(lightCaller.measureLatencies(t, time.Second)); latency > roundTrip {
			t.Errorf("latency=%v after the load ended: expected one round trip", latency)
		}
	})
}

func TestRelayRefusesAnInvalidCount(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		relay := c.Admin.Pool.GetPeer(c.ListStores()[0].Address, transport.LaneRequest)
		for _, count := range []uint32{0, metaclient.MaxTimestampCount + 1, 1<<32 - 1} {
			err := relay.Call(t.Context(), transport.MethodRelayTimestamps, &pb.GetTimestampsRequest{Count: count}, nil, 0)
			if !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
				t.Errorf("count=%d: err=%v, expected CODE_INVALID_ARGUMENT", count, err)
			}
		}
	})
}
