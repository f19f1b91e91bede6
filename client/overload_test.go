package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// overloadedLimit is the limit of a client whose requests are refused and that finishes few calls.
const overloadedLimit = 1

// limitClient reports refusals until the test ends, leaves f.client room for one call, and returns its limiter.
func (f *fixture) limitClient() *admission.Limiter {
	callLimiter := f.client.GetLimiter()
	for range overloadedLimit + 1 {
		callLimiter.StartCall()
	}
	go func() {
		for retry.Sleep(f.ctx, 10*time.Millisecond) == nil {
			callLimiter.RecordRejection(1)
		}
	}()
	time.Sleep(2 * time.Second)
	callLimiter.FinishCall()
	callLimiter.FinishCall()
	return callLimiter
}

func TestOverloadedClientDelaysOnlyNewWork(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "a", "z")
		callLimiter := f.limitClient()
		transaction := f.beginWrites(f.client, "new", "a")
		snapshot, err := f.client.OpenSnapshot(f.ctx)
		f.requireSuccess(err)
		defer snapshot.Close()
		callLimiter.StartCall() // No room remains.

		f.requireReaderValues(snapshot, "old", "a")
		_, _, readError := snapshot.GetValue(f.newDeadline(time.Second), []byte("a"))
		_, openError := f.client.OpenSnapshot(f.newDeadline(time.Second))
		_, beginError := f.client.BeginTransaction(f.newDeadline(time.Second))
		_, batchError := f.client.ExecuteBatch(f.newDeadline(time.Second), client.SetValue([]byte("b"), []byte("batch")))
		for _, err := range []error{readError, openError, beginError, batchError} {
			f.requireError(err, client.ErrOverloaded, context.DeadlineExceeded)
		}
		f.requireValues("", "b")

		f.requireReaderValues(transaction, "old", "z", "z")
		_, err = transaction.Commit(f.ctx)
		f.requireSuccess(err)
		f.requireValues("new", "a")
	})
}

// With room for one call, a call that stayed counted would block the next one.
func TestCallsAreNotCountedWhileTheApplicationRuns(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("1", "a", "i", "z")
		f.limitClient()
		ctx, batchCount := f.newDeadline(10*time.Second), 0
		executeBatch := func() {
			_, err := f.client.ExecuteBatch(ctx, client.AddInt64([]byte("\x00count"), 1))
			f.requireSuccess(err)
			batchCount++
		}
		_, err := f.client.RunTransaction(ctx, func(transaction *client.Transaction) error {
			for _, err := range transaction.ScanRange(ctx, []byte("a"), nil, client.ScanOptions{}) {
				f.requireSuccess(err)
				executeBatch()
			}
			for row, err := range transaction.ScanRange(ctx, []byte("a"), []byte("a"), client.ScanOptions{}) {
				f.Errorf("the empty span yields key=%q err=%v", row.Key, err)
			}
			_, err := transaction.GetValues(ctx, [][]byte{[]byte("a"), []byte("z")})
			f.requireSuccess(err)
			return incrementCounter(ctx, transaction, "a")
		})
		f.requireSuccess(err)
		if executeBatch(); batchCount != 4 {
			f.Errorf("batch_count=%d: expected one for each of 3 rows, and one more", batchCount)
		}
		f.requireValues("2", "a")
	})
}

func TestFullQueueOfOneKeyDelaysNoOtherKey(t *testing.T) {
	testtier.RequireIntegration(t)
	const batchCount = 9000 // The queue of one key holds 8,192.
	config := testcluster.Config{ConfigureNode: func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = 2 << 30 }}
	runWithCluster(t, config, func(f *fixture) {
		f.executeBatch(client.AddInt64([]byte("a"), 1))
		prewrite := coordinator.Prewrite{
			StartTS: uint64(f.commitWrites("value", "z")), PrimaryKey: []byte("a"), LockTTL: time.Minute,
		}
		_, err := f.cluster.Admin.Coordinator.PrewriteKeys(f.ctx, prewrite, []*pb.Mutation{{Key: []byte("a")}})
		f.requireSuccess(err)
		var batches sync.WaitGroup
		defer batches.Wait()
		ctx := f.newDeadline(2500 * time.Millisecond)
		for range batchCount {
			batches.Go(func() { _, _ = f.client.ExecuteBatch(ctx, client.AddInt64([]byte("a"), 1)) })
		}
		for retry.Sleep(ctx, 100*time.Millisecond) == nil {
			_, err = f.client.ExecuteBatch(f.newDeadline(100*time.Millisecond), client.SetValue([]byte("z"), nil))
			f.requireSuccess(err)
		}
	})
}

func TestCallsToAnUnavailableRangeDoNotFillTheLimit(t *testing.T) {
	for name, callRange := range map[string]func(*fixture, context.Context){
		"batch": func(f *fixture, ctx context.Context) {
			_, _ = f.client.ExecuteBatch(ctx, client.SetValue([]byte("a"), nil))
		},
		"read": func(f *fixture, ctx context.Context) {
			if snapshot, err := f.client.OpenSnapshot(ctx); err == nil {
				defer snapshot.Close()
				_, _, _ = snapshot.GetValue(ctx, []byte("a"))
			}
		},
		"bulk read": func(f *fixture, ctx context.Context) {
			var keys [][]byte
			for index := range 300 {
				keys = append(keys, fmt.Append(nil, "a", index))
			}
			if snapshot, err := f.client.OpenSnapshot(ctx); err == nil {
				defer snapshot.Close()
				_, _ = snapshot.GetValues(ctx, keys)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testcluster.Config{StoreCount: 5}, func(f *fixture) { // Two witnesses stay up for the oracle.
				f.limitClient()
				route, err := f.cluster.LocateKey(f.ctx, []byte("a"))
				f.requireSuccess(err)
				for _, replica := range route.Nodes {
					f.cluster.FindNode(replica.Address).Kill()
				}
				var calls sync.WaitGroup
				defer calls.Wait()
				ctx := f.newDeadline(3 * time.Second)
				calls.Go(func() { callRange(f, ctx) })
				time.Sleep(time.Second)
				snapshot, err := f.client.OpenSnapshot(f.newDeadline(time.Second)) // It needs only the oracle.
				f.requireSuccess(err)
				snapshot.Close()
			})
		})
	}
}
