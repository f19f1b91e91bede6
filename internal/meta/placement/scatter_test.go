package placement

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runScatter scatters 30 ranges on stores 1 to 3 of storeCount, and fails unless that ends within timeout. Leader transfers succeed, and
// replica moves fail after 5 to 14 s. changeStores precedes each round.
func runScatter(t *testing.T, storeCount int, timeout time.Duration, changeStores func(elapsed time.Duration, stores []Store)) {
	synctest.Test(t, func(t *testing.T) {
		s, ranges := newSimulation(t, storeCount, 1), &directory.Directory{}
		s.addRanges(30, 0, 1, 2, 3)
		for _, entry := range s.Ranges {
			ranges.AddReport(&pb.RangeReport{Range: entry.Descriptor, Term: 1}, entry.Leader, time.Now())
		}
		var actionCount atomic.Int64
		executor := NewExecutor(ExecutorConfig{
			Directory: ranges, Logger: slog.New(slog.DiscardHandler), OnResult: func(Reason, error) { actionCount.Add(1) },
			CallStore: func(ctx context.Context, _ kv.NodeID, _ transport.Method, request transport.Message) error {
				transfer, isTransfer := request.(*pb.TransferLeaderRequest)
				if !isTransfer {
					rangeID := ranges.FindRange(request.(*pb.ChangeReplicasRequest).Key).Descriptor.RangeId
					return errors.Join(retry.Sleep(ctx, 5*time.Second+time.Duration(rangeID)*300*time.Millisecond), errors.New("the copy has failed"))
				}
				entry := ranges.FindRange(transfer.Key)
				ranges.AddReport(&pb.RangeReport{Range: entry.Descriptor, Term: entry.Term + 1}, transfer.NodeId, time.Now())
				return nil
			},
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer executor.Wait()
		defer cancel()
		layout := UpdateLayout(nil, s.Stores, s.ReplicaCount)
		for startTime := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			pendingCount, err := executor.Scatter(&pb.KeySpan{})
			if err != nil || time.Since(startTime) > timeout {
				t.Fatalf("pending_count=%d error=%v after %v: expected the end of the scatter", pendingCount, err, time.Since(startTime))
			} else if pendingCount == 0 {
				break
			}
			stores := slices.Clone(s.Stores)
			changeStores(time.Since(startTime), stores)
			executor.RunRound(ctx, stores, layout, &pb.ClusterSettings{ReplicaCount: 3, RangeSizeBytes: defaultRangeSize})
		}
		if actionCount.Load() < 30 {
			t.Errorf("action_count=%d: expected at least one for each of 30 ranges", actionCount.Load())
		}
	})
}

func avoidStoresInTurn(elapsed time.Duration, stores []Store) {
	avoided := &stores[int(elapsed/(200*time.Millisecond))%3]
	avoided.EvictsLeaders, avoided.AcceptsLeaders = true, false
}

func TestScatterEndsWhileHealthVerdictsKeepChanging(t *testing.T) {
	runScatter(t, 3, 15*time.Second, avoidStoresInTurn)
}

func TestScatterEndsWhileMovesKeepFailing(t *testing.T) {
	runScatter(t, 6, 5*time.Minute, func(time.Duration, []Store) {})
}

// Each leader transfer of a range resets its count of consecutive failures.
func TestScatterEndsWhileFailedMovesAlternateWithTransfers(t *testing.T) {
	runScatter(t, 6, 5*time.Minute, avoidStoresInTurn)
}
