package scenarios

import (
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestStatusReportsAWaitOnlyWhileARangeListsTheAbsentStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		_, restarted, absent := findReplicaStores(s)
		spare := scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)[0]
		absentID, spareID := s.FindNodeID(absent), s.FindNodeID(spare)
		waitForAwaitedStores := func(expectedIDs ...uint32) {
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
				var awaitedIDs []uint32
				downCount := 0
				for _, store := range status.Stores {
					if store.IsAwaited {
						awaitedIDs = append(awaitedIDs, store.NodeId)
					}
					if !store.IsLive {
						downCount++
					}
				}
				return downCount == 1 && slices.Equal(awaitedIDs, expectedIDs)
			})
		}
		spare.Kill()
		restarted.Kill()
		s.Require(restarted.Start())
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.NodeId == spareID && store.State == "down" })
		})
		waitForAwaitedStores()

		s.Require(spare.Start())
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Problems) == 0 })
		absent.Kill()
		restarted.Kill()
		s.Require(restarted.Start())
		waitForAwaitedStores(absentID)
		s.Require(absent.Start())
	})
}
