package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// crashBesideHungDisk hangs the disk of a follower, kills the other one, and then cuts the power of the first.
func crashBesideHungDisk(s *scenario.Scenario) (hung, killed *testcluster.Node) {
	s.SetValues("old", "a")
	followers := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))
	hung, killed = followers[0], followers[1]
	hung.HangSyncs()
	s.SetValues("unsynced", "a")
	time.Sleep(7 * time.Second)
	killed.Kill()
	time.Sleep(6 * time.Second)
	hung.CutPower(0)
	hung.ResumeSyncs()
	return hung, killed
}

func TestRestartBesideAStoreThatCrashedWithAHungDiskNeedsNoOperator(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		hung, killed := crashBesideHungDisk(s)
		s.Require(killed.Start())
		s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "new", "a"))
		s.Require(hung.Start())
	})
}

// No recorded position covers the fence of the hung store, so that store must still compare its log with the fenced one.
func TestStoreThatCrashedWithAHungDiskAwaitsThePeerThatItHasFenced(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		hung, killed := crashBesideHungDisk(s)
		s.Require(hung.Start())
		s.WaitForProblem("at " + killed.Address + ", which may hold the only copy")
		s.Require(killed.Start())
		s.SetValues("new", "a")
	})
}
