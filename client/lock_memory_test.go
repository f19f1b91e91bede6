package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func runWithMemoryLimit(t *testing.T, memoryLimit int64, test func(*fixture)) {
	setMemoryLimit := func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = memoryLimit }
	runWithCluster(t, testcluster.Config{ConfigureNode: setMemoryLimit}, test)
}

// runBesideSmallWrites calls work on goroutineCount goroutines, while f.observer commits a transaction and a batch on
// key again and again. Each of those must take less than a second of virtual time.
func (f *fixture) runBesideSmallWrites(key string, goroutineCount int, work func(index int) error) {
	workCtx, finishWork := context.WithCancel(f.ctx)
	var workers, writer sync.WaitGroup
	var firstFailure sync.Once
	for index := range goroutineCount {
		workers.Go(func() {
			if err := work(index); err != nil {
				firstFailure.Do(func() { f.Errorf("goroutine %d: %v", index, err) })
			}
		})
	}
	writer.Go(func() {
		for retry.Sleep(workCtx, 5*time.Millisecond) == nil {
			_, transactionError := f.observer.RunTransaction(f.newDeadline(time.Second),
				func(transaction *client.Transaction) error { return transaction.SetValue([]byte(key), nil) })
			_, batchError := f.observer.ExecuteBatch(f.newDeadline(time.Second), client.SetValue([]byte(key), nil))
			if transactionError != nil || batchError != nil {
				f.Errorf("small writes failed: transaction_error=%v batch_error=%v", transactionError, batchError)
				return
			}
		}
	})
	workers.Wait()
	finishWork()
	writer.Wait()
}

// commitLargeTransaction needs about 60% of the lock memory of a store with 128 MiB, and three rounds of prewrites.
func (f *fixture) commitLargeTransaction(index int) error {
	const keyCount = 4500
	transaction, err := f.client.BeginTransaction(f.ctx)
	for keyIndex := 0; keyIndex < keyCount && err == nil; keyIndex++ {
		err = transaction.SetValue(fmt.Appendf(nil, "%c%02d%03997d", "aiz"[(index+keyIndex)%3], index, keyIndex), nil)
	}
	if err == nil {
		_, err = transaction.Commit(f.ctx)
	}
	return err
}

func TestConcurrentLargeTransactionsAllCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithMemoryLimit(t, 128<<20, func(f *fixture) { f.runBesideSmallWrites("small", 4, f.commitLargeTransaction) })
}

func TestLargeTransactionsCommitWithoutOneStore(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithMemoryLimit(t, 128<<20, func(f *fixture) {
		f.cluster.ListStores()[0].Kill()
		f.commitWrites("after the failover", "a", "i", "z")
		f.runBesideSmallWrites("small", 3, f.commitLargeTransaction)
	})
}

func TestLargeTransactionCommitsBesideTheStaleLocksOfAFollower(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithMemoryLimit(t, 128<<20, func(f *fixture) {
		transaction := &coordinator.Transaction{StartTS: uint64(f.commitWrites("value", "a"))}
		for index := range 4500 {
			transaction.Mutations = append(transaction.Mutations, &pb.Mutation{Key: fmt.Appendf(nil, "b%03999d", index)})
		}
		prewrite := coordinator.Prewrite{StartTS: transaction.StartTS, PrimaryKey: transaction.Mutations[0].Key, LockTTL: time.Minute}
		_, err := f.cluster.Admin.Coordinator.PrewriteKeys(f.ctx, prewrite, transaction.Mutations)
		f.requireSuccess(err)
		f.requireSuccess(f.cluster.CheckAllRanges(f.ctx)) // Every replica has applied the locks.
		stores := f.cluster.ListStores()
		f.cluster.Network.PartitionHosts([]string{stores[0].Name}, []string{stores[1].Name, stores[2].Name})
		var keys [][]byte
		for _, mutation := range transaction.Mutations {
			keys = append(keys, mutation.Key)
		}
		f.requireSuccess(f.cluster.Admin.Coordinator.RollbackKeys(f.ctx, transaction.StartTS, keys))
		f.requireSuccess(f.commitLargeTransaction(0))
		f.cluster.Network.HealPartitions()
	})
}
