package workload_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

func TestSequencedMixDetectsABrokenSequence(t *testing.T) {
	testtier.RequireIntegration(t)
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		database := cluster.MustNewClient(t)
		config := workload.Config{
			WalletCount: 20, RangeCount: 4, Rate: 100, Duration: time.Second, Skew: workload.SkewSingle, CrashRate: 0.1, API: workload.APISequenced,
		}
		for _, config.InstanceCount = range []int{2, 1} {
			result, err := workload.Run(t.Context(), database, config)
			if err != nil || result.ViolationCount+result.ErrorCount > 0 || result.TransferCount == 0 {
				t.Fatalf("result=%+v err=%v: expected transfers, no error and no violation", result, err)
			}
		}

		if _, err := database.ExecuteBatch(t.Context(), client.AddInt64([]byte("w/0000000000/c"), 1)); err != nil {
			t.Fatal(err)
		}
		result, err := workload.Run(t.Context(), database, config)
		if err != nil || !slices.ContainsFunc(result.Violations, func(message string) bool { return strings.Contains(message, "broken sequence") }) {
			t.Errorf("result=%+v err=%v: expected a broken sequence after a skipped number", result, err)
		}

		config.API = workload.APIBatch
		if _, err := workload.Run(t.Context(), database, config); err == nil || !strings.Contains(err.Error(), "loaded for --api sequenced") {
			t.Errorf("err=%v: expected a rejection of plain transfers on sequenced wallets", err)
		}
	})
}
