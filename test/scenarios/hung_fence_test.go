package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestRestartBesideAStoreThatCrashedWithAHungDiskNeedsNoOperator(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a store with a hung disk records no fence", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			followers := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))
			hung, restarted := followers[0], followers[1]
			hungID := s.FindNodeID(hung)
			hung.HangSyncs()
			s.SetValues("unsynced", "a")
			time.Sleep(7 * time.Second)
			restarted.Kill()
			time.Sleep(6 * time.Second)
			hung.CutPower(0)
			hung.ResumeSyncs()
			s.Require(restarted.Start())
			if violation = s.WriteValues(s.WithTimeout(10*time.Second), "new", "a"); violation != nil {
				s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", hungID))
				s.Require(declareNodeLost(s, hungID))
				s.RequireDuration(5*time.Second, func() { s.SetValues("new", "a") })
			}
			s.Require(hung.Start())
		})
		return violation
	})
}
