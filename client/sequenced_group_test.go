package client_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A batch of another home reserves its row while it waits for the counter, as the reservation here does.
func TestReservedRowDoesNotAbortTheGroupThatHoldsItsCounter(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.disableFastPath()
		request := &pb.ReserveKeysRequest{Keys: [][]byte{getRowKey("q", 1)}, Owner: 1, Priority: 1, TtlMs: 5000}
		f.requireSuccess(f.cluster.Admin.Router.CallKey(f.ctx, request.Keys[0], transport.MethodReserveKeys, request, new(pb.ReserveKeysResponse)))
		_, err := f.client.ExecuteBatch(f.newDeadline(time.Second), insertRow("q", "first"))
		f.requireSuccess(err)
		f.requireSequence("q", "first")
	})
}

// The first attempt meets an existing row, so the second reads that row. Another batch has raised the counter by then. A stale read of
// the row would abort the whole group, and make its other batches read their rows too.
func TestGroupDoesNotLockTheRowOfAnEarlierAttempt(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.disableFastPath()
		home, wallet := []byte("q"), string(f.findForeignKey("q", "wallet"))
		firstRowKey := getRowKey(wallet, 1)
		f.warmUp(client.AddInt64(home, 1), client.SetValue(firstRowKey, []byte("first")))
		var prewriteCount, reservationCount atomic.Int64
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.IsReply() || !bytes.Contains(frame.Payload, firstRowKey) {
				return simnet.Action{}
			}
			if frame.Method == transport.MethodPrewrite {
				prewriteCount.Add(1)
			}
			return simnet.Action{Hold: frame.Method == transport.MethodReserveKeys && reservationCount.Add(1) == 1}
		})
		result := make(chan error, 1)
		go func() {
			_, err := f.client.ExecuteBatch(f.ctx, client.AddInt64(home, 1), insertRow(wallet, "second"))
			result <- err
		}()
		for reservationCount.Load() == 0 && f.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_, err := f.observer.ExecuteBatch(f.ctx, client.AddInt64([]byte(wallet+"/count"), 1))
		f.requireSuccess(err)
		f.cluster.Network.ReleaseHeldFrames()
		f.requireSuccess(<-result)
		f.requireSequence(wallet, "first", "second")
		if count := prewriteCount.Load(); count != 1 {
			f.Errorf("prewrite_count=%d with key=%q: expected only that of the first attempt", count, firstRowKey)
		}
	})
}
