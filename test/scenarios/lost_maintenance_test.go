package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestMaintenanceOfALostStoreDoesNotResumeAtItsReturn(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		nodeID := s.FindNodeID(store)
		s.Require(maintainNode(s, store, time.Hour))
		s.Require(store.Stop())
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, nodeID) }))
		s.Require(store.Start())
		status := s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return !getNodeStatus(status, store).IsDeclaredLost })
		if node := getNodeStatus(status, store); node.NodeId != nodeID || node.MaintenanceTtlMs != 0 {
			s.T.Errorf("node_id=%d maintenance_ttl_ms=%d: expected %d and 0", node.NodeId, node.MaintenanceTtlMs, nodeID)
		}
	})
}
