package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestStatusNamesTheDiskAfterRepeatedTableRepairs(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		damaged := s.ListStores()[0]
		for index := range 4 {
			value := setRandomValue(s, fmt.Sprint("key", index))
			time.Sleep(35 * time.Second) // The store flushes a checkpoint.
			s.Require(damaged.FlipBitWhileRunning(".sst", value[100:132]))
			waitForConsistentRanges(s)
		}
		s.WaitForProblem(damaged.Address + " has crashed or reopened after disk damage")
	})
}
