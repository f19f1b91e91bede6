package tikvcompat

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// newFullDeletion returns a request that deletes every current row.
func newFullDeletion(t *testing.T, service *storeService) *kvrpcpb.DeleteRangeRequest {
	epochTS, err := service.fetchTimestamp(t.Context(), service.RequestTimeout)
	if err != nil {
		t.Fatal(err)
	}
	return &kvrpcpb.DeleteRangeRequest{Context: &kvrpcpb.Context{RegionEpoch: newRegion(epochTS).RegionEpoch}}
}

func TestDeletionPassesOverwrittenRowsWithoutConflicts(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const rowCount = 1000
		service, database := startService(t, cluster, 10*time.Second), cluster.MustNewClient(t)
		defer service.Cluster.Close()
		writeRows := func(step int) client.Timestamp {
			var operations []client.Operation
			for index := 0; index < rowCount; index += step {
				operations = append(operations, client.SetValue(fmt.Append(nil, index), nil))
			}
			result, err := database.ExecuteBatch(t.Context(), operations...)
			if err != nil {
				t.Fatal(err)
			}
			return result.CommitTS
		}
		boundTS := uint64(writeRows(1))
		deletion := coordinator.SpanDeletion{BoundTS: boundTS, ArrivalTS: boundTS, StepTimeout: service.RequestTimeout}
		writeRows(2)
		startTime := time.Now()
		err := service.Cluster.Coordinator.DeleteSpan(admission.WithPriority(t.Context(), admission.PriorityNormal), deletion)
		if err != nil || time.Since(startTime) > 200*time.Millisecond {
			t.Fatalf("the deletion ended after %s with error %v: expected a few round trips", time.Since(startTime), err)
		}
		readTS, err := service.fetchTimestamp(t.Context(), time.Second)
		if err != nil {
			t.Fatal(err)
		}
		keys, err := listKeys(t.Context(), service, coordinator.Scan{ReadTS: readTS})
		if err != nil || len(keys) != rowCount/2 {
			t.Fatalf("%d rows remain (error %v): expected the %d overwritten ones", len(keys), err, rowCount/2)
		}
	})
}

func TestConcurrentDeletionsOfOneSpanDoNotAbortEachOther(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		service, database := startService(t, cluster, 10*time.Second), cluster.MustNewClient(t)
		defer service.Cluster.Close()
		var operations []client.Operation
		for index := range 8 * coordinator.DeletionKeyCount {
			operations = append(operations, client.SetValue(fmt.Append(nil, index), nil))
		}
		if _, err := database.ExecuteBatch(t.Context(), operations...); err != nil {
			t.Fatal(err)
		}
		var requestCount atomic.Int64
		cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			if from == "front-end" && frame.Method == transport.MethodPrewrite {
				requestCount.Add(1)
			}
			return simnet.Action{}
		})
		request := newFullDeletion(t, service)
		var attempts sync.WaitGroup
		for range 10 {
			attempts.Go(func() {
				if response := service.deleteRange(t.Context(), request); response.Size() > 0 {
					t.Error(response)
				}
			})
		}
		if attempts.Wait(); requestCount.Load() > 16 {
			t.Fatalf("the attempts sent %d prewrites: expected at most two for each of 8 transactions", requestCount.Load())
		}
	})
}

func listKeys(ctx context.Context, service *storeService, scan coordinator.Scan) (keys [][]byte, err error) {
	for page, err := range service.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, page.Keys...)
	}
	return keys, nil
}
