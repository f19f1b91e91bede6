package client_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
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

// Every group of the payer consumes its counter, so its batches that wait for the busy merchant soon count as bypassed.
func TestBatchesOfAHotPayerShareTheTurnsOfAHotMerchant(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		const workerCount, maxLatency = 120, 500 * time.Millisecond
		f.separateLeaders("a", "q")
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 2 * time.Millisecond, Jitter: time.Millisecond})
		var nextID atomic.Int64
		transfer := func(workerIndex int) error {
			payer, payee := "a/cashback", "q/merchant"
			switch workerIndex % 3 {
			case 0:
				payer = fmt.Sprint("j/customer", nextID.Add(1))
			case 1:
				payee = fmt.Sprint("j/shop", nextID.Add(1)%64)
			}
			time.Sleep(rand.N(40 * time.Millisecond))
			_, err := f.client.ExecuteBatch(f.ctx, slices.Concat(newPosting(payer, -1, "debit", 0), newPosting(payee, 1, "credit", 2))...)
			return err
		}
		if load := f.runLoad(workerCount, 2*time.Second, transfer); load.maxLatency > maxLatency {
			f.Errorf("max_latency=%v of virtual time: expected at most %v", load.maxLatency, maxLatency)
		}
	})
}
