package scenarios

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// countFailedLargeBatches runs 48 batches of operationCount operations on shared keys, callerCount at a time, all within one timeout.
func countFailedLargeBatches(t *testing.T, operationCount, callerCount int) int64 {
	const walletCount, batchCount, timeout = 20_000, 48, 2 * time.Second
	formatKey := func(index int) string { return fmt.Sprintf("wallet/%08d", index) }
	var failureCount atomic.Int64
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		var splitKeys []string
		for index := 1; index < 6; index++ {
			splitKeys = append(splitKeys, formatKey(index*walletCount/6))
		}
		s.SplitRanges(splitKeys...)
		ctx, random := s.WithTimeout(timeout), rand.New(rand.NewPCG(1, 2))
		startTime := time.Now()
		var callers errgroup.Group
		callers.SetLimit(callerCount)
		for range batchCount {
			operations := make([]client.Operation, operationCount)
			for index := range operations {
				operations[index] = client.AddInt64([]byte(formatKey(random.IntN(walletCount))), 1)
			}
			callers.Go(func() error {
				if _, err := s.Client.ExecuteBatch(ctx, operations...); err != nil {
					failureCount.Add(1)
				}
				return nil
			})
		}
		s.Require(callers.Wait())
		s.T.Logf("caller_count=%d duration=%v failure_count=%d", callerCount, time.Since(startTime), failureCount.Load())
	})
	return failureCount.Load()
}

func TestOverlappingLargeBatchesAreNoSlowerThanSequentialOnes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, operationCount := range []int{1000, 1100} { // The first goes to a home, and the second runs as a transaction.
		for _, callerCount := range []int{1, 48} {
			if failureCount := countFailedLargeBatches(t, operationCount, callerCount); failureCount > 0 {
				t.Errorf("failure_count=%d with operation_count=%d and caller_count=%d: expected 0", failureCount, operationCount, callerCount)
			}
		}
	}
}
