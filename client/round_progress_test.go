package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// makeQueuedKeyHot teaches the leader of "q" and f.client that the key is hot. It leaves "q" with 22.
func (f *fixture) makeQueuedKeyHot() {
	f.Helper()
	f.prepareCounters()
	var batches [][]client.Operation
	for index := range 12 {
		batches = append(batches, newQueuedTransfer(fmt.Sprint("warm-up", index)))
	}
	for _, outcome := range f.executeTogether(batches...) {
		f.requireSuccess(outcome.err)
	}
}

// reserveQueuedKey waits until a transaction with priority holds "q", for ttl.
func (f *fixture) reserveQueuedKey(priority kv.Timestamp, ttl time.Duration) {
	request := &pb.ReserveKeysRequest{Keys: [][]byte{[]byte("q")}, Owner: priority, Priority: priority, TtlMs: kv.ConvertToMilliseconds(ttl)}
	response := new(pb.ReserveKeysResponse)
	err := f.cluster.Admin.Router.CallKey(f.ctx, request.Keys[0], transport.MethodReserveKeys, request, response)
	if err != nil || response.Status != pb.ReserveStatus_RESERVE_STATUS_GRANTED {
		f.Errorf("reservation has status=%v and err=%v: expected a grant", response.Status, err)
	}
}

func TestQueueOfTransactionsLeavesRoundsEverySecondTurn(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		f.makeQueuedKeyHot()
		var transactionCount, nextID atomic.Int64
		stopTransactions := f.startTransfers(100, 0, func() error {
			defer transactionCount.Add(1)
			return f.transferInteractively(f.observer, fmt.Append(nil, "j/", nextID.Add(1)), []byte("q"))
		})
		defer stopTransactions()
		counts, firstTransactionCount := f.countPaths(nil), transactionCount.Load()
		load := f.runLoad(4, time.Second, func(int) error {
			_, err := f.client.ExecuteBatch(f.newDeadline(3*time.Second), newQueuedTransfer(fmt.Sprint(nextID.Add(1)))...)
			return err
		})
		f.requirePaths(counts, load.getTotal(), load.getTotal(), 0)
		if count := transactionCount.Load() - firstTransactionCount; count < slices.Min(load.counts)/2 || count > 4*slices.Min(load.counts) {
			f.Errorf("transaction_count=%d beside batch_counts=%v: expected about one transaction for each batch of a caller", count, load.counts)
		}
	})
}

// The wait exceeds the lock TTL and the delay of the sweep.
func TestReadersAndSweepsDoNotRollBackABatchThatWaitsForItsRound(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.makeQueuedKeyHot()
		f.reserveQueuedKey(1, 450*time.Millisecond)
		counts := f.countPaths(nil)
		defer f.startReader("a/first", "q/first")()
		defer f.startReader("a/second", "q/second")()
		for _, outcome := range f.executeTogether(newQueuedTransfer("first"), newQueuedTransfer("second")) {
			f.requireSuccess(outcome.err)
		}
		f.requirePaths(counts, 2, 2, 0)
	})
}

// Each attempt waits 500 ms for "q", and its rollback takes longer than the backoff.
func TestBatchStaysOnTheFastPathWhileItsQueuedKeyIsBusy(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.makeQueuedKeyHot()
		f.reserveQueuedKey(1, 5*time.Second)
		counts := f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodResolveLocks && !frame.IsReply() {
				return simnet.Action{Delay: 20 * time.Millisecond}
			}
			return simnet.Action{}
		})
		var renewals sync.WaitGroup
		defer renewals.Wait()
		renewals.Go(func() {
			for range 2 {
				time.Sleep(4 * time.Second)
				f.reserveQueuedKey(1, 5*time.Second)
			}
		})
		f.executeBatch(newQueuedTransfer("delayed")...)
		if attemptCount := counts.commits.Load(); attemptCount <= 17 {
			f.Errorf("attempt_count=%d: expected more than the 17 after which other delays select the home", attemptCount)
		}
		f.requirePaths(counts, counts.commits.Load(), counts.commits.Load(), 0)
		f.requireInt64("q", 23)
	})
}

// The holder is older than the second attempt, but younger than the first, so it loses the key after a quarter of its TTL.
func TestRoundKeepsThePriorityOfAFirstAttempt(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.makeQueuedKeyHot()
		f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodCommitOperations && !frame.IsReply() {
				return simnet.Action{Delay: 20 * time.Millisecond}
			}
			return simnet.Action{}
		})
		var holder sync.WaitGroup
		defer holder.Wait()
		holder.Go(func() {
			time.Sleep(8 * time.Millisecond)
			f.reserveQueuedKey(kv.Timestamp(f.fetchTimestamp()), 4*time.Second)
		})
		startTime := time.Now()
		f.executeBatch(newQueuedTransfer("older")...)
		if duration := time.Since(startTime); duration < time.Second || duration > 2*time.Second {
			f.Errorf("duration=%v of virtual time: expected a little over a quarter of the holder's TTL of 4s", duration)
		}
	})
}

// The rows of the waiting batches exceed the size of one round.
func TestOneReservationServesAllBatchesThatWaitForAKey(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		const batchCount = 400
		f.makeQueuedKeyHot()
		f.reserveQueuedKey(1, 200*time.Millisecond)
		var calls sync.WaitGroup
		calls.Go(func() {
			f.reserveQueuedKey(2, time.Millisecond)
			f.requireInt64("q", 22+batchCount)
		})
		for index := range batchCount {
			calls.Go(func() {
				f.executeBatch(client.AddInt64([]byte("q"), 1), client.SetValue(fmt.Append(nil, "q/", index), make([]byte, 4000)))
			})
		}
		calls.Wait()
	})
}
