package tikvcompat

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestRecoveredRangeServesWhileAnotherHoldsEveryProbe(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		if err := cluster.SplitRange(t.Context(), []byte("m")); err != nil {
			t.Fatal(err)
		}
		service := startService(t, cluster, time.Minute)
		defer service.Cluster.Close()
		readKey := func(ctx context.Context, key string) *kvrpcpb.GetResponse {
			response, _ := service.KvGet(ctx, &kvrpcpb.GetRequest{Key: []byte(key), Version: latestTimestamp})
			return response
		}
		router := service.Cluster.Router
		readKey(t.Context(), "a")
		readKey(t.Context(), "z")
		for _, store := range cluster.ListStores() {
			store.Kill()
		}
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		readers.Go(func() { readKey(ctx, "a") })
		readers.Go(func() { readKey(ctx, "z") })
		time.Sleep(10 * time.Second)
		cancel()
		readers.Wait()
		request := &commandRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: &kvrpcpb.GetRequest{Key: []byte("a")}}}
		for index := range maxProbeCount + 1 { // These commands never finish.
			if _, refusal := service.probes.admitCommand(router, request); (refusal != nil) != (index == maxProbeCount) {
				t.Fatalf("command %d has the refusal %v: expected one only beyond %d commands", index, refusal, maxProbeCount)
			}
		}
		for _, store := range cluster.ListStores() {
			if err := store.Start(); err != nil {
				t.Fatal(err)
			}
		}
		if err := cluster.WaitUntilHealthy(t.Context()); err != nil {
			t.Fatal(err)
		}
		if response := readKey(t.Context(), "z"); !response.NotFound {
			t.Fatalf("a read of the recovered range gave %v: expected not_found", response)
		}
	})
}
