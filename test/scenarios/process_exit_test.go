package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The followers of a silent leader campaign after 800 ms. The machine of a killed one refuses their connections much sooner.
func TestKilledStoreIsReplacedBeforeItsSilenceIsNoticed(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		time.Sleep(time.Second) // Every follower has the last entry.
		leader := s.FindLeader("a")
		leader.Kill()
		s.RequireDuration(600*time.Millisecond, func() { s.SetValues("new", "a") })
		s.Require(leader.Start())
	})
}
