package tikvcompat

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestScanOutlastsTheRequestTimeout(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const rangeCount, requestTimeout = 30, time.Second
		for index := range rangeCount {
			if err := cluster.SplitRange(t.Context(), fmt.Appendf(nil, "%02d", index)); err != nil {
				t.Fatal(err)
			}
		}
		service := startService(t, cluster, requestTimeout)
		defer service.Cluster.Close()
		for _, store := range cluster.ListStores() {
			cluster.Network.SetLink("front-end", store.Name, simnet.Link{Latency: requestTimeout / 10})
		}
		scanRange := func(clientTimeout time.Duration) *kvrpcpb.ScanResponse {
			command, err := service.executeCommand(t.Context(), &commandRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Scan{
				Scan: &kvrpcpb.ScanRequest{
					Context: &kvrpcpb.Context{MaxExecutionDurationMs: uint64(clientTimeout.Milliseconds())},
					Limit:   1, Version: latestTimestamp,
				},
			}})
			if err != nil {
				t.Fatal(err)
			}
			return command.GetScan()
		}
		startTime := time.Now()
		if response := scanRange(time.Minute); response.Size() != 0 || time.Since(startTime) <= requestTimeout {
			t.Fatalf("the scan gave %v after %s: expected no row and no error, after more than %s",
				response, time.Since(startTime), requestTimeout)
		}
		if response := scanRange(requestTimeout); response.Error.GetAbort() == "" {
			t.Fatalf("a scan that outlasts its client's timeout gave %v: expected an error that is not retried", response)
		}
	})
}
