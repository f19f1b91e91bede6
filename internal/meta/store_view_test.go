package meta

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestStuckStoreGetsNoReplicasWhileItsReportsAreInterrupted(t *testing.T) {
	table := storeTable{activities: map[kv.NodeID]storeActivity{}}
	table.recordProbe(1, true, 0)
	table.recordHeartbeat(&pb.StoreHeartbeatRequest{NodeId: 2, StuckPeerIds: []kv.NodeID{1}, ServingIntervalMs: 1000}, 0)
	for _, uptimeMs := range []uint64{1000, 20_000, 40_000} {
		table.recordHeartbeat(&pb.StoreHeartbeatRequest{NodeId: 1}, uptimeMs)
		view := storeView{storeActivity: table.getActivity(1), record: &pb.NodeRecord{Phase: pb.NodePhase_NODE_PHASE_ACTIVE}}
		view.setPlacement(uptimeMs, 0)
		if hasRecovered := uptimeMs == 40_000; view.AcceptsReplicas != hasRecovered || !view.AcceptsRepairs {
			t.Errorf("uptime_ms=%d: store=%+v, expected AcceptsRepairs and AcceptsReplicas=%v", uptimeMs, view.Store, hasRecovered)
		}
	}
}
