package requestcost

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxOrphanWait, maxOrphanAge = 100 * time.Millisecond, 5 * time.Second

// The workload's final check settles all locks, so only this test shows that the stores do so without a reader.
func TestOrphansOfABatchDelayNoReadAndExpire(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, crashPoint := range []coordinator.CrashPoint{
		coordinator.CrashAfterSecondaryPrewrite, coordinator.CrashAfterPrimaryPrewrite, coordinator.CrashAfterPrewrite,
		coordinator.CrashAfterPrimaryCommit,
	} {
		t.Run(fmt.Sprint("crash point ", crashPoint), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{SyncDelay: 500 * time.Microsecond}, func(s *scenario.Scenario) {
				splitAcrossStores(s)
				s.SetValues("cached route", "a", "b")
				abandonBatch := func(index int) [][]byte {
					keys := newTransferKeys(index)
					_, err := s.Client.ExecuteBatch(coordinator.WithCrashPoint(s.Context, crashPoint),
						client.AddInt64(keys.payerBalance, -1), client.AddInt64(keys.payeeBalance, 1))
					if !errors.Is(err, client.ErrCommitUnknown) {
						s.T.Fatalf("error=%v: expected ErrCommitUnknown", err)
					}
					return [][]byte{keys.payerBalance, keys.payeeBalance}
				}
				keys, expectedCount := abandonBatch(0), 0
				if crashPoint == coordinator.CrashAfterPrimaryCommit {
					expectedCount = len(keys)
				}
				s.RequireDuration(maxOrphanWait, func() {
					snapshot, err := s.Client.OpenSnapshot(s.Context)
					s.Require(err)
					defer snapshot.Close()
					values, err := snapshot.GetValues(s.Context, keys)
					if s.Require(err); len(values) != expectedCount {
						s.T.Errorf("value_count=%d: expected %d", len(values), expectedCount)
					}
				})
				s.RequireDuration(maxOrphanAge, func() {
					abandonBatch(1)
					s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.LockCount > 0 })
					s.WaitForLockCount(0)
				})
			})
		})
	}
}

// TestCostOfOrphanedBatchLocks runs the wallet mix on batches, first without faults and then with 1% of the coordinators crashing.
// The wallets are few, so that reads meet the orphans.
func TestCostOfOrphanedBatchLocks(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, skew := range []string{workload.SkewUniform, workload.SkewMerchant} {
		t.Run(skew, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{SyncDelay: 500 * time.Microsecond}, func(s *scenario.Scenario) {
				runMix := func(rate, crashRate float64) *workload.Result {
					result, err := workload.Run(s.Context, s.Client, workload.Config{
						WalletCount: 2000, RangeCount: 6, Rate: rate, Duration: 3 * time.Second, Skew: skew, API: workload.APIBatch,
						CrashRate: crashRate,
					})
					s.Require(err)
					if result.ErrorCount+result.ViolationCount > 0 {
						s.T.Fatalf("errors=%q violations=%q: expected none", result.Errors, result.Violations)
					}
					return result
				}
				runMix(1, 0) // Loads the wallets, and lets placement spread the leaders.
				baseline, faulty := runMix(500, 0), runMix(500, 0.01)
				s.T.Logf("read_p99_ms=%g, then %g; read_max_ms=%g, then %g; crashed_count=%d",
					baseline.ReadP99MS, faulty.ReadP99MS, baseline.ReadMaxMS, faulty.ReadMaxMS, faulty.CrashedCount)
				if faulty.CrashedCount == 0 || faulty.ReadP99MS > 2*baseline.ReadP99MS || faulty.ReadMaxMS > maxOrphanWait.Seconds()*1000 {
					s.T.Errorf("expected crashes, at most twice the read_p99_ms, and no read over %v", maxOrphanWait)
				}
			})
		})
	}
}
