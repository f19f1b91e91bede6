package scenarios

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// TestOP5FullStoreRefusesOnlyNewWork fills a store with prewrites that wait for one lock, up to the number of pending
// requests that its memory limit allows.
func TestOP5FullStoreRefusesOnlyNewWork(t *testing.T) {
	t.Parallel()
	const pendingLimit, excessCount, waitTime = 4096, 100, 3 * time.Second
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a", "b")
		admitted, err := s.Client.BeginTransaction(s.Context)
		s.Require(err)
		_, _, err = admitted.GetValue(s.Context, []byte("b"))
		s.Require(errors.Join(err, admitted.SetValue([]byte("b"), []byte("admitted"))))

		holder, leader := s.BeginTransaction("a", "holder", longTTL).LockKeys("a"), s.FindLeader("a")
		request := &pb.PrewriteRequest{
			StartTs: s.GetTimestamp(), PrimaryKey: []byte("a"), Mutations: []*pb.Mutation{{Key: []byte("a")}},
			MaxWaitMs: uint32(waitTime.Milliseconds()), IsFirstStep: true,
		}
		var waiters sync.WaitGroup
		for range pendingLimit + excessCount {
			waiters.Go(func() { _ = s.CallNode(s.Context, leader, transport.MethodPrewrite, request, nil) })
		}
		time.Sleep(healthyLatency)
		if refusedCount := s.SumMetric("perkv_store_refused_requests_total", leader); refusedCount != excessCount {
			s.T.Errorf("refused_count=%g: expected %d", refusedCount, excessCount)
		}

		s.RequireCode(s.CallNode(s.Context, leader, transport.MethodCommitOnePhase, &pb.PrewriteRequest{
			StartTs: s.GetTimestamp(), PrimaryKey: []byte("c"), Mutations: []*pb.Mutation{{Key: []byte("c")}},
			LockTtlMs: 1000, IsLeaderTimed: true, IsFirstStep: true,
		}, &pb.PrewriteResponse{}), pb.Code_CODE_OVERLOADED)

		// Without latency no deadline falls while a batch is in flight, which would make its outcome unknown.
		s.Network.SetLink(scenario.ClientHost, leader.Name, simnet.Link{})
		s.Network.SetLink(leader.Name, scenario.ClientHost, simnet.Link{})
		const timeout = 200 * time.Millisecond
		snapshot, err := s.Client.OpenSnapshot(s.Context)
		s.Require(err)
		defer snapshot.Close()
		_, _, readError := snapshot.GetValue(s.WithTimeout(timeout), []byte("b"))
		_, batchError := s.Client.ExecuteBatch(s.WithTimeout(timeout), client.SetValue([]byte("c"), nil))
		for _, err := range []error{readError, batchError, s.WriteValues(s.WithTimeout(timeout), "refused", "c")} {
			if !errors.Is(err, client.ErrOverloaded) {
				s.T.Errorf("new work returned %v: expected ErrOverloaded", err)
			}
		}
		s.ExpectValues(scenario.Absent, "c")
		s.ExpectValues("admitted", "b")
		s.RequireDuration(healthyLatency, func() {
			_, err := admitted.Commit(s.Context)
			s.Require(err)
			holder.RequireCommit("a")
		})
		waiters.Wait()
		s.RequireDuration(healthyLatency, s.CheckValues)
	})
}
