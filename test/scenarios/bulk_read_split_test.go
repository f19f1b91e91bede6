package scenarios

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// The test is not parallel, because the load at which a range splits follows GOMAXPROCS.
func TestSustainedBulkReadsSplitARange(t *testing.T) {
	testtier.RequireIntegration(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		keys := make([][]byte, 400)
		for index := range keys {
			keys[index] = fmt.Appendf(nil, "key%03d", index)
		}
		snapshot, err := s.Client.OpenSnapshot(s.Context)
		s.Require(err)
		defer snapshot.Close()
		// countRangesAfterReads reads about 36,000 keys a second, until duration has passed or the range has split.
		countRangesAfterReads := func(priority client.Priority, duration time.Duration) (rangeCount int) {
			for startTime := time.Now(); time.Since(startTime) < duration && rangeCount < 2; time.Sleep(8 * time.Millisecond) {
				_, err := snapshot.GetValues(client.WithPriority(s.Context, priority), keys)
				s.Require(err)
				ranges, err := s.ListRanges(s.Context)
				s.Require(err)
				rangeCount = len(ranges)
			}
			return rangeCount
		}
		if rangeCount := countRangesAfterReads(client.PriorityLow, 5*time.Second); rangeCount != 1 {
			s.T.Errorf("range_count=%d after reads of low priority: expected 1", rangeCount)
		}
		if rangeCount := countRangesAfterReads(client.PriorityNormal, 30*time.Second); rangeCount < 2 {
			s.T.Errorf("range_count=%d after reads of normal priority: expected a split", rangeCount)
		}
	})
}
