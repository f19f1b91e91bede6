package tikvcompat

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/net/http2"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// runWithSmallBudget writes keys and values of 4 KB to two ranges, and starts a service that can hold the values once.
func runWithSmallBudget(t *testing.T, test func(t *testing.T, service *storeService, keys [][]byte)) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		var keys [][]byte
		var operations []client.Operation
		for index := range 20 {
			keys = append(keys, fmt.Appendf(nil, "%04000d", index))
			operations = append(operations, client.SetValue(keys[index], keys[index]))
		}
		if _, err := cluster.MustNewClient(t).ExecuteBatch(t.Context(), operations...); err != nil {
			t.Fatal(err)
		}
		if err := cluster.SplitRange(t.Context(), keys[10]); err != nil {
			t.Fatal(err)
		}
		service := startService(t, cluster, 10*time.Second)
		defer service.Cluster.Close()
		service.readBudget.Limit = 100_000
		test(t, service, keys)
	})
}

func TestAbandonedReadsLeaveNoCharge(t *testing.T) {
	runWithSmallBudget(t, func(t *testing.T, service *storeService, keys [][]byte) {
		request := &kvrpcpb.BatchGetRequest{Keys: keys, Version: latestTimestamp}
		for timeout := 100 * time.Microsecond; timeout < 20*time.Millisecond; timeout += 100 * time.Microsecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, _ = service.KvBatchGet(ctx, request)
			cancel()
			time.Sleep(50 * time.Millisecond)
		}
		if response, err := service.KvBatchGet(t.Context(), request); err != nil || len(response.Pairs) != len(keys) {
			t.Fatalf("the read gave %.200v, error %v: expected %d rows", response.String(), err, len(keys))
		}
	})
}

func TestDeleteRangeMayExceedTheReadBudget(t *testing.T) {
	runWithSmallBudget(t, func(t *testing.T, service *storeService, _ [][]byte) {
		if response, err := service.KvDeleteRange(t.Context(), newFullDeletion(t, service)); err != nil || response.Size() > 0 {
			t.Fatalf("the deletion gave %v, error %v: expected success", response, err)
		}
	})
}

func TestSilentClientLosesItsConnection(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		service := startService(t, cluster, time.Second)
		defer service.Cluster.Close()
		listener, err := cluster.GetHostNetwork("front-end").Listen("front-end:1")
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var server sync.WaitGroup
		defer server.Wait()
		defer cancel()
		server.Go(func() { _ = Serve(ctx, listener, service.Config) })
		connection, err := cluster.GetHostNetwork("caller").Dial(ctx, "front-end:1")
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_, _ = io.WriteString(connection, http2.ClientPreface)
		_ = http2.NewFramer(connection, nil).WriteSettings()
		startTime := time.Now()
		_ = connection.SetDeadline(startTime.Add(time.Minute))
		_, err = io.Copy(io.Discard, connection)
		if lifetime := time.Since(startTime); lifetime < 9*time.Second || lifetime > 15*time.Second {
			t.Fatalf("the connection ended after %s with error %v: expected about 10 s", lifetime, err)
		}
	})
}
