package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// The scenario's cluster is the foreign one: two of the three addresses belong to a cluster that is down.
func TestEmptyMetaMemberWaitsWhileOnlyAnotherClusterAnswers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, nodeConfig *node.Config) {
		if n.Name == "meta3" {
			nodeConfig.JoinAddresses = []string{nodeConfig.JoinAddresses[0], "own1:7400", "own2:7400"}
		}
	}}
	var violation error
	scenario.Run(t, config, func(s *scenario.Scenario) {
		added, err := s.AddNode(testcluster.RoleMeta)
		if s.Require(err); added.Name != "meta3" {
			s.T.Fatalf("name=%q: expected meta3", added.Name)
		}
		if nodeID, err := s.GetNodeID(s.WithTimeout(10*time.Second), added); err == nil {
			violation = fmt.Errorf("the member has node_id=%d from another cluster: expected it to wait", nodeID)
		} else {
			added.Kill()
		}
	})
	knownbug.ExpectFailure(t, "an empty meta member joins the only cluster that answers", violation)
}
