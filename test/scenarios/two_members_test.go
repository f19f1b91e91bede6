package scenarios

import (
	"testing"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestStatusListsTwoMetaMembersAsAZoneProblem(t *testing.T) {
	t.Parallel()
	configureNode := func(n *testcluster.Node, config *node.Config) { config.Zone = n.Name }
	scenario.Run(t, testcluster.Config{MetaCount: 2, ConfigureNode: configureNode}, func(s *scenario.Scenario) {
		requireZoneProblem(s, "needs both of its 2 members")
		_, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		waitForNoProblems(s)
	})
}
