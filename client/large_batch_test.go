package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// startTransfers calls transfer in a closed loop from workerCount workers, until the result is called.
func (f *fixture) startTransfers(workerCount int, pause time.Duration, transfer func() error) (stopTransfers func()) {
	var isStopped atomic.Bool
	var workers errgroup.Group
	for range workerCount {
		workers.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); time.Sleep(pause) {
				err = transfer()
			}
			return err
		})
	}
	time.Sleep(100 * time.Millisecond)
	return func() {
		isStopped.Store(true)
		f.requireSuccess(workers.Wait())
	}
}

func (f *fixture) requireWalletSum(walletCount int, expected int64) {
	f.Helper()
	var keys [][]byte
	for index := range walletCount {
		keys = append(keys, getSpreadKey(index))
	}
	values, err := f.openSnapshot().GetValues(f.ctx, keys)
	f.requireSuccess(err)
	var sum int64
	for _, value := range values {
		sum += decodeInt64(value)
	}
	if sum != expected {
		f.Fatalf("the balances have sum=%d: expected %d", sum, expected)
	}
}

func TestLargeBatchesCommitBesideSmallTransfers(t *testing.T) {
	testtier.RequireIntegration(t)
	const timeout = 30 * time.Second // The transfers last as long, so a starved batch exceeds it.
	for _, test := range []struct {
		name                    string
		walletCount, batchCount int
		hasHotPayer             bool // Wallet 0 pays every small transfer.
		isInteractive           bool // The small transfers use RunTransaction.
	}{
		{name: "in a store", walletCount: 1024, batchCount: 1},
		{name: "in the client", walletCount: 1025, batchCount: 1},
		{name: "in several requests for each range", walletCount: 5000, batchCount: 1},
		{name: "beside transactions", walletCount: 1024, batchCount: 1, isInteractive: true},
		{name: "at a hot home", walletCount: 500, batchCount: 1, hasHotPayer: true},
		{name: "three in stores", walletCount: 300, batchCount: 3},
		{name: "three in the client", walletCount: 1025, batchCount: 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 4 * time.Millisecond, Jitter: 4 * time.Millisecond})
				stopTransfers := f.startTransfers(100, 0, func() error {
					payer, transfer := rand.N(test.walletCount), f.transferByBatch
					if test.hasHotPayer {
						payer = 0
					} else if test.isInteractive {
						transfer = f.transferInteractively
					}
					payee := (payer + 1 + rand.N(test.walletCount-1)) % test.walletCount
					return transfer(f.observer, getSpreadKey(payer), getSpreadKey(payee))
				})
				var operations []client.Operation
				for index := range test.walletCount {
					operations = append(operations, client.AddInt64(getSpreadKey(index), 1))
				}
				var batches errgroup.Group
				ctx, startTime := f.newDeadline(timeout), time.Now()
				for range test.batchCount {
					batches.Go(func() error {
						_, err := f.client.ExecuteBatch(ctx, operations...)
						return err
					})
				}
				err := batches.Wait()
				f.Logf("duration=%v", time.Since(startTime))
				stopTransfers()
				f.requireSuccess(err)
				f.requireWalletSum(test.walletCount, int64(test.batchCount*test.walletCount))
			})
		})
	}
}

// runSlowLargeTransaction sets walletCount wallets in a transaction whose attempts each call pauseAttempt.
func (f *fixture) runSlowLargeTransaction(ctx context.Context, walletCount int, pauseAttempt func()) error {
	_, err := f.client.RunTransaction(ctx, func(transaction *client.Transaction) error {
		pauseAttempt()
		for index := range walletCount {
			if err := transaction.SetValue(getSpreadKey(index), encodeInt64(0)); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func TestLargeTransactionKeepsItsReservationsBeyondTheirTTL(t *testing.T) {
	const walletCount = 2000
	runWithDefaults(t, func(f *fixture) {
		defer f.startTransfers(4, 100*time.Millisecond, func() error {
			return f.transferByBatch(f.observer, getSpreadKey(rand.N(walletCount)), getSpreadKey(rand.N(walletCount)))
		})()
		f.requireSuccess(f.runSlowLargeTransaction(f.newDeadline(30*time.Second), walletCount, func() { time.Sleep(8 * time.Second) }))
	})
}

func TestLostLargeTransactionDelaysWritersAtMostFiveSeconds(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(f.ctx)
		attemptCount := 0
		_ = f.runSlowLargeTransaction(ctx, 2000, func() {
			time.Sleep(8 * time.Second)
			if attemptCount++; attemptCount > 1 {
				defer cancel()
				f.cluster.Network.IsolateHost("client")
			}
			_, err := f.observer.ExecuteBatch(f.newDeadline(5100*time.Millisecond), client.AddInt64(getSpreadKey(0), 1))
			f.requireSuccess(err)
		})
	})
}

func TestHungLargeTransactionStopsRenewingItsLease(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(f.ctx)
		attemptCount := 0
		_ = f.runSlowLargeTransaction(ctx, 2000, func() {
			if attemptCount++; attemptCount > 1 { // This attempt holds the lease until the other writer has finished.
				defer cancel()
			}
			_, err := f.observer.ExecuteBatch(f.newDeadline(6*time.Second), client.AddInt64(getSpreadKey(0), 1))
			f.requireSuccess(err)
		})
		if attemptCount != 2 {
			f.Fatalf("attempt_count=%d: expected 2", attemptCount)
		}
	})
}

func TestBlindWritesToAnUnavailableRangeDoNotStopAHotKey(t *testing.T) {
	runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
		increment, blindKey := client.AddInt64([]byte("hot"), 1), string(f.findForeignKey("hot", "blind"))
		incrementHotKey := func(int) error {
			_, err := f.client.ExecuteBatch(f.newDeadline(5*time.Second), increment)
			return err
		}
		f.runLoad(10, 50*time.Millisecond, incrementHotKey)
		f.findLeader(blindKey).CutPower(0)
		var blindWrites sync.WaitGroup
		defer blindWrites.Wait()
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		blindWrites.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				blindWrites.Go(func() {
					_, _ = f.observer.ExecuteBatch(ctx, increment, client.SetValue(fmt.Append(nil, blindKey, index), nil))
				})
				time.Sleep(20 * time.Millisecond)
			}
		})
		time.Sleep(2 * time.Second) // The store detects the failure.
		if load := f.runLoad(2, 2*time.Second, incrementHotKey); load.maxLatency > 200*time.Millisecond {
			f.Errorf("max_latency=%v: expected at most 200ms", load.maxLatency)
		}
	})
}
