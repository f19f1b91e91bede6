package scenarios

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commitSender sends one commit attempt with id, which writes rowKey and the key "a".
type commitSender func(ctx context.Context, s *scenario.Scenario, leader *testcluster.Node, id kv.Timestamp, rowKey string) error

func newSetOperations(keys ...string) (operations []*pb.BatchOperation) {
	for _, key := range keys {
		operations = append(operations, &pb.BatchOperation{Kind: pb.OperationKind_OPERATION_KIND_SET, Key: []byte(key), Value: []byte("new")})
	}
	return operations
}

func sendOnePhaseCommit(ctx context.Context, s *scenario.Scenario, leader *testcluster.Node, id kv.Timestamp, rowKey string) error {
	request := &pb.PrewriteRequest{StartTs: id, PrimaryKey: []byte(rowKey), LockTtlMs: 3000, IsLeaderTimed: true}
	for _, key := range []string{"a", rowKey} {
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_PUT, Key: []byte(key), Value: []byte("new")})
	}
	return s.CallNode(ctx, leader, transport.MethodCommitOnePhase, request, new(pb.PrewriteResponse))
}

func sendQueuedCommit(ctx context.Context, s *scenario.Scenario, leader *testcluster.Node, id kv.Timestamp, rowKey string) error {
	request := &pb.OperationsRequest{
		StartTs: id, PrimaryKey: []byte(rowKey), LockTtlMs: 3000, Operations: newSetOperations("a", rowKey), QueuedOperationNumber: 1,
	}
	return s.CallNode(ctx, leader, transport.MethodCommitOperations, request, new(pb.ExecuteBatchResponse))
}

func sendPairBatch(ctx context.Context, s *scenario.Scenario, leader *testcluster.Node, id kv.Timestamp, rowKey string) error {
	request := &pb.ExecuteBatchRequest{
		BatchId: id, Operations: newSetOperations("z", "a", rowKey), HomeRank: 10, PartnerOperationNumber: 2, SharedHomeKey: []byte("z/anchor"),
	}
	response := new(pb.ExecuteBatchResponse)
	if err := s.CallNode(ctx, leader, transport.MethodExecuteBatch, request, response); err != nil || response.Failure == nil {
		return err
	}
	return response.Failure
}

// The first commit occupies the key "a" while the stores wait for their timestamps. The second waits behind it.
func TestWaitingCommitIsRejectedBeforeItsDeadline(t *testing.T) {
	const oracleDelay, timeout = 400 * time.Millisecond, 200 * time.Millisecond
	for name, sendCommit := range map[string]commitSender{"latch": sendOnePhaseCommit, "round": sendQueuedCommit, "pair": sendPairBatch} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader := splitOverTwoLeaders(s)
				time.Sleep(time.Second) // The lock of "z" is resolved.
				firstID, secondID := s.GetTimestamp(), s.GetTimestamp()
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					if frame.Method == transport.MethodGetTimestamps && frame.IsReply() {
						return simnet.Action{Delay: oracleDelay}
					}
					return simnet.Action{}
				})
				firstResult := make(chan error, 1)
				go func() { firstResult <- sendCommit(s.Context, s, leader, firstID, "a/first") }()
				time.Sleep(50 * time.Millisecond)

				if err := sendCommit(s.WithTimeout(timeout), s, leader, secondID, "a/second"); !kv.ConvertError(err).GetIsQueueFull() {
					s.T.Errorf("error=%v: expected the rejection of an expired request", err)
				}
				s.Network.SetFilter(nil)
				s.Require(<-firstResult)
				s.RequireCode(sendCommit(s.Context, s, leader, secondID, "a/second"), pb.Code_CODE_OUTCOME_UNKNOWN) // A duplicate has no effect.
				s.ExpectValues("new", "a", "a/first")
				if name == "pair" {
					s.ExpectValues("new", "z")
				}
				s.RequireValueAt("a/second", s.GetTimestamp(), scenario.Absent)
				s.Require(sendCommit(s.Context, s, leader, s.GetTimestamp(), "a/third"))
			})
		})
	}
}

// A commit that has been evaluated must exclude the next writer of its keys until its command is applied.
func TestProposedCommitKeepsItsLatchesAfterItsDeadline(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{SyncDelay: 100 * time.Millisecond}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, firstID, secondID := s.FindLeader("a"), s.GetTimestamp(), s.GetTimestamp()
		if err := sendOnePhaseCommit(s.WithTimeout(10*time.Millisecond), s, leader, firstID, "a/first"); kv.ConvertError(err).GetIsQueueFull() {
			s.T.Fatalf("error=%v: expected no rejection of an evaluated commit", err)
		}
		s.RequireCode(sendOnePhaseCommit(s.Context, s, leader, secondID, "a/second"), pb.Code_CODE_WRITE_CONFLICT)
		s.ExpectValues("new", "a", "a/first")
	})
}

// countLoads returns the LoadRows calls that callerCount callers complete in the last 3 of 5 s, each with a timeout of 500 ms.
func countLoads(t *testing.T, callerCount int) int64 {
	var successCount atomic.Int64
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.Network.SetDefaultLink(simnet.Link{Latency: 5 * time.Millisecond})
		startTime := time.Now()
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				time.Sleep(time.Duration(caller) * 500 * time.Millisecond / time.Duration(callerCount))
				for index := 0; time.Since(startTime) < 5*time.Second; index++ {
					ctx, cancel := context.WithTimeout(s.Context, 500*time.Millisecond)
					err := s.Client.LoadRows(ctx, []client.KeyValue{{Key: fmt.Append(nil, caller, "/", index), Value: []byte("1")}}, client.LoadOptions{})
					if cancel(); err == nil && time.Since(startTime) > 2*time.Second {
						successCount.Add(1)
					}
				}
			})
		}
		callers.Wait()
	})
	return successCount.Load()
}

func TestOverloadedRangeLoadsRowsOfCallersThatStillWait(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	if peakCount, overloadCount := countLoads(t, 3), countLoads(t, 64); overloadCount < peakCount*85/100 {
		t.Fatalf("success_count=%d with 64 callers: expected at least 85%% of the %d with 3 callers", overloadCount, peakCount)
	}
}
