package gateway_test

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

func TestFeedOfWatchPageReportsALagOnlyWhileItHasACaller(t *testing.T) {
	testtier.RequireIntegration(t)
	var registries sync.Map
	clusterConfig := testcluster.Config{
		MetaCount: 1, StoreCount: 1, Settings: &perkvpb.ClusterSettings{ReplicaCount: 1},
		ConfigureNode: func(n *testcluster.Node, config *node.Config) {
			registry := prometheus.NewRegistry()
			config.Metrics = registry
			registries.Store(n.Name, registry)
		},
	}
	runWithCluster(t, clusterConfig, func() gateway.Config { return gateway.Config{IdleTimeout: time.Hour} }, func(t *testing.T, h *harness) {
		requireLagSeries := func(isExpected bool) {
			t.Helper()
			hasSeries := false
			for _, registry := range registries.Range {
				families, err := registry.(*prometheus.Registry).Gather()
				requireSuccess(t, err)
				for _, family := range families {
					hasSeries = hasSeries || family.GetName() == "perkv_feed_lag_seconds"
				}
			}
			if hasSeries != isExpected {
				t.Fatalf("has_lag_series=%t: expected %t", hasSeries, isExpected)
			}
		}
		// The gateway divides this commit into pages, so the later calls send no request to the store.
		var operations []*pb.Operation
		request := &pb.WatchRequest{AfterTs: h.fetchReadTimestamp()}
		for _, key := range "abcdefg" {
			operations = append(operations, newSetOperation(string(key), string(make([]byte, 1<<20))))
		}
		_, err := h.executeOperations(operations...)
		requireSuccess(t, err)
		for range 3 {
			page, err := h.WatchPage(t.Context(), request)
			requireSuccess(t, err)
			request.AfterTs, request.SkipCount = page.ResolvedTs, page.PendingCount
			time.Sleep(kv.ConsumerTimeout / 2)
		}
		requireLagSeries(true)
		time.Sleep(kv.ConsumerTimeout)
		requireLagSeries(false)
	})
}
