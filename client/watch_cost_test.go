package client_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// runWithMetrics is runWithDefaults with a function that sums a counter or a gauge over all nodes. It selects the series
// with labelValue, if that is not empty.
func runWithMetrics(t *testing.T, test func(f *fixture, sumMetric func(name, labelValue string) float64)) {
	var registries sync.Map
	config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, config *node.Config) {
		registry := prometheus.NewRegistry()
		config.Metrics = registry
		registries.Store(n.Name, registry)
	}}
	runWithCluster(t, config, func(f *fixture) {
		test(f, func(name, labelValue string) (sum float64) {
			for _, registry := range registries.Range {
				families, err := registry.(*prometheus.Registry).Gather()
				f.requireSuccess(err)
				for _, family := range families {
					for _, metric := range family.Metric {
						if family.GetName() == name && (labelValue == "" || metric.Label[0].GetValue() == labelValue) {
							sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
						}
					}
				}
			}
			return sum
		})
	})
}

func TestStalledConsumerCostsNothingAndShowsInMetrics(t *testing.T) {
	runWithMetrics(t, func(f *fixture, sumMetric func(name, labelValue string) float64) {
		requireMetric := func(name, labelValue string, low, high float64) {
			f.Helper()
			if value := sumMetric(name, labelValue); value < low || value > high {
				f.Fatalf("%s{%s} is %v: expected %v to %v", name, labelValue, value, low, high)
			}
		}
		_, err := f.beginWrites(f.client, "0", "a").Commit(f.ctx) // The client finds the leader.
		f.requireSuccess(err)
		requireMetric("perkv_feed_log_bytes", "", 0, 0)
		var changes []client.Change
		hasWritten := false
		for batch, err := range f.client.WatchChanges(f.ctx, nil, []byte("h"), client.WatchOptions{HoldName: "fraud", HoldTTL: time.Hour}) {
			f.requireSuccess(err)
			changes = append(changes, batch.Changes...)
			if !hasWritten {
				hasWritten = true
				f.commitWrites("1", "a")
			}
			if len(changes) == 2 {
				break
			}
			if len(batch.Changes) == 0 {
				continue
			}
			requireMetric("perkv_feed_log_bytes", "", 1, 1<<10)
			requireMetric("perkv_feed_consumers", "", 1, 1)
			requireMetric("perkv_feed_lag_seconds", "fraud", 0.01, 1)
			requestCount := sumMetric("perkv_feed_requests_total", "")
			time.Sleep(12 * time.Second)
			f.commitWrites("2", "a")
			requireMetric("perkv_feed_requests_total", "", requestCount, requestCount)
			requireMetric("perkv_feed_log_bytes", "", 0, 0)
			requireMetric("perkv_feed_lag_seconds", "fraud", 12, 13)
		}
		f.requireChanges(changes, "a=1 a=2")
		requireMetric("perkv_feed_changes_total", "log", 1, 1)
		requireMetric("perkv_feed_changes_total", "scan", 1, 1)
	})
}

func TestWatchMessagesFollowTheStoresAndNotTheRanges(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		const rangeCount, pollCount = 600, 20
		var splitKeys [][]byte
		for _, key := range formatKeys("r", rangeCount) {
			splitKeys = append(splitKeys, []byte(key))
		}
		f.requireSuccess(f.client.SplitRanges(f.ctx, splitKeys))
		f.requireSuccess(f.cluster.WaitUntilHealthy(f.ctx))
		var requestCount, storeFrameCount atomic.Int64
		f.cluster.Network.SetObserver(func(from, _ string, frame simnet.FrameInfo) {
			if frame.Method == transport.MethodReadChanges && !frame.IsReply() {
				requestCount.Add(1)
			} else if strings.HasPrefix(from, "store") {
				storeFrameCount.Add(1)
			}
		})
		// Leaders may still be moving, which costs further messages, so the cheapest poll counts.
		minRequestCount, minFrameCount, batchCount := int64(rangeCount), int64(rangeCount), 0
		for _, err := range f.client.WatchChanges(f.ctx, nil, nil, client.WatchOptions{}) {
			f.requireSuccess(err)
			minRequestCount, minFrameCount = min(minRequestCount, requestCount.Swap(0)), min(minFrameCount, storeFrameCount.Swap(0))
			batchCount++
			if batchCount == pollCount {
				break
			}
		}
		if minRequestCount > 3 || minFrameCount > 60 {
			f.Fatalf("a poll of %d ranges takes %d requests, and %d frames from stores: expected one request for each of 3 stores, "+
				"and at most 60 frames", rangeCount, minRequestCount, minFrameCount)
		}
	})
}
