package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/store"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestBatchThatIsCollectedBetweenItsSearchAndItsLatchResolvesAsCommitted(t *testing.T) {
	config := testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1, GcRetentionMs: 2000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		leader, group := s.FindLeader("a"), s.BeginTransaction("a", "group", longTTL)
		group.BatchIDs = []kv.Timestamp{s.GetTimestamp(), s.GetTimestamp()}
		runRound := sync.OnceValue(leader.GetServer().(*store.Server).OpenResolutionRound(group.PrimaryKey, s.GetTimestamp()))
		defer runRound()
		response, resolved := &pb.ResolveBatchResponse{}, make(chan error, 1)
		go func() {
			request := &pb.ResolveBatchRequest{AnchorKey: group.PrimaryKey, BatchId: group.BatchIDs[1]}
			resolved <- s.CallNode(s.Context, leader, transport.MethodResolveBatch, request, response)
		}()
		time.Sleep(100 * time.Millisecond) // The search finds no commit.

		commitTS := group.LockKeys("a").RequireCommit()
		s.SetValues("last", "a")
		overwriteTS := s.GetTimestamp()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.GcSafePoint > overwriteTS })
		time.Sleep(2 * time.Second) // The store moves the commit record to the outcome column.

		if idCount := runRound(); idCount != 2 {
			s.T.Fatalf("the round has id_count=%d: expected 2, with that of the request", idCount)
		}
		if s.Require(<-resolved); response.CommitTs != commitTS || response.Sequence != 1 {
			s.T.Fatalf("response={%v}: expected commit_ts=%d and sequence=1", response, commitTS)
		}
	})
}
