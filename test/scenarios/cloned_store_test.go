package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The clone has the flags of the original, and a disk that is not old, because the cluster is idle.
func TestCloneOfAnIdleStoreExitsWithoutRetiringItsOriginal(t *testing.T) {
	t.Parallel()
	var clonedAddress string
	config := testcluster.Config{ConfigureNode: func(_ *testcluster.Node, nodeConfig *node.Config) {
		if clonedAddress != "" {
			nodeConfig.AdvertiseAddress = clonedAddress
		}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		original := s.ListStores()[0]
		originalID := s.FindNodeID(original)
		clonedAddress = original.Address
		clone, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		clone.Kill()
		time.Sleep(4 * time.Second)
		clone.RestoreDisk(original.CopyDisk())
		s.Require(clone.Start())
		requireExit(s, clone, "this data directory is a copy")
		time.Sleep(5 * time.Second)
		requireNodeID(s, original, originalID)
		s.Require(original.CheckHealth())
	})
}
