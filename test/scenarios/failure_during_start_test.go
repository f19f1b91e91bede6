package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Only the peers know that the disk is old, and their responses arrive while the start saves its fence record in meta.
func TestStoreThatFindsItsDiskOldDuringItsStartRejoins(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		store := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		oldID := s.FindNodeID(store)
		var isSavingRecord atomic.Bool
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			const methodGetPosition = transport.FirstRaftMethod + 4
			request := &pb.UpdateFencesRequest{}
			if from == store.Name && frame.Method == transport.MethodUpdateFences && request.UnmarshalVT(frame.Payload) == nil &&
				request.Record != nil && !isSavingRecord.Swap(true) {
				s.Network.ReleaseHeldFrames()
				return simnet.Action{Delay: 500 * time.Millisecond}
			}
			return simnet.Action{
				Drop: frame.Method == transport.MethodStoreHeartbeat,
				Hold: frame.Method == methodGetPosition && !isSavingRecord.Load(),
			}
		})
		restoreDisk := copyDisks(store)
		s.SetValues("new", "a")
		time.Sleep(200 * time.Millisecond) // The store's frames carry its position to the peers.
		restoreDisk()
		s.Require(store.Start())
		time.Sleep(3 * time.Second)
		s.Network.SetFilter(nil)
		s.Require(store.GetExitError())
		if newID := s.FindNodeID(store); newID == oldID {
			s.T.Errorf("node_id=%d: expected a new id", newID)
		}
	})
}
