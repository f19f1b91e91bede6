package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// A voter stops gracefully. A store with which it shares no range then gets a replica, and crashes before it has
// fenced the stopped one.
func TestNewVoterDoesNotAwaitAStoreThatHadStoppedGracefully(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithSpareStores(t, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		sourceID, stopped, target := s.FindNodeID(voters[1]), voters[2], spares[0]
		targetID := s.FindNodeID(target)
		s.Require(stopped.Stop())
		s.Require(s.MoveReplica(s.Context, []byte("a"), sourceID, targetID))
		s.RestartNodes(target)
		s.Require(s.WriteValues(s.WithTimeout(20*time.Second), "before", "a"))
		s.Require(stopped.Start())
	})
}
