package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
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
		// The original misses the first probe, as if its machine were paused for the copy.
		pauseEndTime := time.Now().Add(1500 * time.Millisecond)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodProbeStore && time.Now().Before(pauseEndTime)}
		})
		s.Require(clone.Start())
		requireExit(s, clone, "this data directory is a copy")
		time.Sleep(5 * time.Second)
		requireNodeID(s, original, originalID)
		s.Require(original.CheckHealth())
	})
}
