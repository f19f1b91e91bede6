package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// The original counts as down long before it responds again.
func TestCloneWaitsForAnUnresponsiveOriginal(t *testing.T) {
	testtier.RequireIntegration(t)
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
		s.Network.IsolateHost(original.Name)
		time.Sleep(5 * time.Second)
		clone.RestoreDisk(original.CopyDisk())
		s.Require(clone.Start())
		time.Sleep(15 * time.Second)
		s.Network.HealPartitions()
		requireExit(s, clone, "this data directory is a copy")
		s.Require(retry.WaitUntil(s.Context, original.CheckHealth))
		requireNodeID(s, original, originalID)
	})
}

func TestStoreRestartsIfOnlyItOrOnlyMetaReachesItsAddress(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		storeID := s.FindNodeID(store)
		for _, dropsOwnProbe := range []bool{false, true} {
			s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: frame.Method == transport.MethodProbeStore && to == store.Name && (from == to) == dropsOwnProbe}
			})
			s.RestartNodes(store)
			s.Require(retry.WaitUntil(s.WithTimeout(20*time.Second), func() error { return s.TransferLeader(s.Context, []byte("a"), storeID) }))
		}
		s.Network.SetFilter(nil)
	})
}
