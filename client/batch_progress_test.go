package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

func TestOverlappingBatchesMakeProgress(t *testing.T) {
	testtier.RequireIntegration(t)
	const timeout = 2 * time.Second
	for _, test := range []struct {
		name                               string
		walletCount, keyCount, workerCount int
	}{
		{"3 of 60 keys", 60, 3, 200},
		{"8 of 60 keys", 60, 8, 64},
		{"8 of 300 keys", 300, 8, 128},
		{"60 of 200 keys", 200, 60, 16},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				balances := make([]atomic.Int64, test.walletCount)
				f.runLoad(test.workerCount, timeout, func(workerIndex int) error {
					var operations []client.Operation
					for _, index := range rand.Perm(test.walletCount)[:test.keyCount] {
						balances[index].Add(1)
						operations = append(operations, client.AddInt64(getSpreadKey(index), 1))
					}
					sender := []*client.Client{f.client, f.observer}[workerIndex%2]
					_, err := sender.ExecuteBatch(f.newDeadline(timeout), operations...)
					return err
				})
				for index := range balances {
					f.requireInt64(string(getSpreadKey(index)), balances[index].Load())
				}
			})
		})
	}
}

// The transfers' groups consume the reservations of the payees at different times.
func TestBatchIsNotStarvedByTheGroupsOfItsHome(t *testing.T) {
	const payeeCount = 12
	runWithDefaults(t, func(f *fixture) {
		defer f.startTransfers(40, 0, func() error {
			return f.transferByBatch(f.client, []byte("hot"), getSpreadKey(rand.N(payeeCount)))
		})()
		operations := []client.Operation{client.AddInt64([]byte("hot"), -payeeCount)}
		for index := range payeeCount {
			operations = append(operations, client.AddInt64(getSpreadKey(index), 1))
		}
		for range 5 {
			_, err := f.client.ExecuteBatch(f.newDeadline(500*time.Millisecond), operations...)
			f.requireSuccess(err)
		}
	})
}

// selectSpreadKeys returns keyCount random keys of walletCount.
func selectSpreadKeys(walletCount, keyCount int) (keys [][]byte) {
	for _, index := range rand.Perm(walletCount)[:keyCount] {
		keys = append(keys, getSpreadKey(index))
	}
	return keys
}

func (f *fixture) incrementByBatch(timeout time.Duration, keys [][]byte) error {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.AddInt64(key, 1))
	}
	_, err := f.client.ExecuteBatch(f.newDeadline(timeout), operations...)
	return err
}

func TestOverlappingLargeBatchesSendNoRequestPerKey(t *testing.T) {
	const batchCount, keyCount, walletCount = 8, 500, 1000
	runWithDefaults(t, func(f *fixture) {
		var requestCount atomic.Int64
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if !frame.IsReply() && (frame.Method == transport.MethodReserveKeys ||
				frame.Method == transport.MethodUpdatePriority || frame.Method == transport.MethodYieldClaim) {
				requestCount.Add(1)
			}
			return simnet.Action{}
		})
		var batches errgroup.Group
		for index := range batchCount {
			payer := f.findForeignKey("a", fmt.Sprint("/payer", index))
			keys := append([][]byte{payer}, selectSpreadKeys(walletCount, keyCount)...)
			batches.Go(func() error { return f.incrementByBatch(time.Minute, keys) })
		}
		f.requireSuccess(batches.Wait())
		f.Logf("request_count=%d", requestCount.Load())
		if count, limit := requestCount.Load(), int64(batchCount*keyCount/2); count > limit {
			f.Fatalf("request_count=%d for reservations: expected at most %d", count, limit)
		}
	})
}

func TestOverlappingBatchesAndTransactionsMakeProgress(t *testing.T) {
	const workerCount, keyCount, walletCount, timeout = 64, 8, 60, 4 * time.Second
	runWithDefaults(t, func(f *fixture) {
		f.runLoad(workerCount, 2*time.Second, func(workerIndex int) error {
			keys := selectSpreadKeys(walletCount, keyCount)
			if workerIndex%2 == 0 {
				return f.incrementByBatch(timeout, keys)
			}
			ctx := f.newDeadline(timeout)
			_, err := f.observer.RunTransaction(ctx, func(transaction *client.Transaction) error {
				values, err := transaction.GetValues(ctx, keys)
				for _, key := range keys {
					err = errors.Join(err, transaction.SetValue(key, encodeInt64(decodeInt64(values[string(key)])+1)))
				}
				return err
			})
			return err
		})
	})
}

// A wait for each busy key would exceed the store's limit of 4,096 waits.
func TestWaitLimitAdmitsOverlappingBatches(t *testing.T) {
	testtier.RequireIntegration(t)
	const batchCount, keyCount, walletCount, timeout = 1500, 16, 1000, 200 * time.Millisecond
	runWithDefaults(t, func(f *fixture) {
		var batches errgroup.Group
		for index := range batchCount {
			keys := [][]byte{fmt.Append(nil, "a/payer", index)}
			for _, walletIndex := range rand.Perm(walletCount)[:keyCount] {
				keys = append(keys, fmt.Append(nil, "a/wallet", walletIndex))
			}
			batches.Go(func() error {
				if err := f.incrementByBatch(timeout, keys); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrOverloaded) {
					return err
				}
				return nil
			})
		}
		f.requireSuccess(batches.Wait())
	})
}
