package workload_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

func TestMixRunsOnASimulatedCluster(t *testing.T) {
	testtier.RequireIntegration(t)
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		database := cluster.MustNewClient(t)
		for _, skew := range []string{workload.SkewMerchant, workload.SkewUniform, workload.SkewSingle} {
			result, err := workload.Run(t.Context(), database, workload.Config{
				WalletCount: 500, RangeCount: 4, Rate: 50, Duration: 3 * time.Second, Skew: skew, CrashRate: 0.1,
			})
			if err != nil {
				t.Fatal(err)
			}
			if result.ViolationCount+result.ErrorCount > 0 || result.TransferCount == 0 || result.CrashedCount == 0 {
				t.Fatalf("result is %+v: expected transfers, crashes, no error and no violation", result)
			}
		}
	})
}
