package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The followers of an idle range otherwise learn of a commit after 200 ms.
func TestRangeCheckDoesNotWaitForADelayedCommitIndexUpdate(t *testing.T) {
	const rangeCount, maxDurationPerRange = 10, 100 * time.Millisecond
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		for index := range rangeCount - 1 {
			if err := cluster.SplitRange(t.Context(), fmt.Append(nil, index)); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(10 * time.Second) // Placement spreads the leaders.
		startTime := time.Now()
		if err := cluster.CheckAllRanges(t.Context()); err != nil {
			t.Fatal(err)
		}
		if duration := time.Since(startTime); duration > rangeCount*maxDurationPerRange {
			t.Errorf("duration=%v of virtual time for %d ranges: expected at most %v for each", duration, rangeCount, maxDurationPerRange)
		}
	})
}
