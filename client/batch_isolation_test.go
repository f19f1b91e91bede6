package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// newUnreplicatedConfig returns a cluster in which the fault of a store affects only the range that it leads.
func newUnreplicatedConfig(memoryLimit int64) testcluster.Config {
	return testcluster.Config{
		Settings:      &pb.ClusterSettings{ReplicaCount: 1},
		ConfigureNode: func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = memoryLimit },
	}
}

// startBatchStream executes a new batch through f.observer after each interval, and passes its error to checkError.
func (f *fixture) startBatchStream(
	interval time.Duration, newBatch func(index int) []client.Operation, checkError func(error),
) (stopStream func()) {
	var batches sync.WaitGroup
	ctx, cancel := context.WithCancel(f.ctx)
	batches.Go(func() {
		for index := 0; retry.Sleep(ctx, interval) == nil; index++ {
			batches.Go(func() {
				if _, err := f.observer.ExecuteBatch(ctx, newBatch(index)...); ctx.Err() == nil {
					checkError(err)
				}
			})
		}
	})
	return func() {
		cancel()
		batches.Wait()
	}
}

// requireHotKeyLatency increments "hot" for duration, and returns the number of commits.
func (f *fixture) requireHotKeyLatency(duration, latencyLimit time.Duration) int64 {
	f.Helper()
	load := f.runLoad(4, duration, func(int) error {
		defer time.Sleep(5 * time.Millisecond)
		_, err := f.client.ExecuteBatch(f.newDeadline(5*time.Second), client.AddInt64([]byte("hot"), 1))
		return err
	})
	if load.maxLatency > latencyLimit {
		f.Errorf("max_latency=%v: expected at most %v", load.maxLatency, latencyLimit)
	}
	return load.getTotal()
}

func (f *fixture) fillDisk(key []byte) {
	f.Helper()
	f.findLeader(string(key)).SetDiskFull(true)
	time.Sleep(time.Second) // The store checks its disk every 100 ms.
}

// lockKey prewrites key for a transaction that never ends.
func (f *fixture) lockKey(key, primaryKey []byte) error {
	route, err := f.cluster.Admin.Router.LocateKey(f.ctx, key)
	f.requireSuccess(err)
	startTS, err := f.cluster.Admin.Meta.GetTimestamp(f.ctx)
	f.requireSuccess(err)
	return f.cluster.Admin.Router.CallRoute(f.ctx, route, transport.MethodPrewrite, &pb.PrewriteRequest{
		StartTs: startTS, PrimaryKey: primaryKey, LockTtlMs: 60_000,
		Mutations: []*pb.Mutation{{Key: key, Kind: pb.MutationKind_MUTATION_KIND_LOCK}},
	}, &pb.PrewriteResponse{})
}

// countPrewrites counts the remote prewrites of the keys with prefix from now on.
func (f *fixture) countPrewrites(prefix []byte) *atomic.Int64 {
	var requestCount atomic.Int64
	f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		if frame.Method == transport.MethodPrewrite && !frame.IsReply() && containsText(frame.Payload, string(prefix)) {
			requestCount.Add(1)
		}
		return simnet.Action{}
	})
	return &requestCount
}

func TestFullRangeFailsOnlyTheBatchesThatGrowIt(t *testing.T) {
	runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
		increment, fullKey := client.AddInt64([]byte("hot"), 1), f.findForeignKey("hot", "full")
		f.executeBatch(client.SetValue(fullKey, nil))
		f.fillDisk(fullKey)
		getKey := func(index int) []byte { return fmt.Append(nil, string(fullKey), index) }
		for _, test := range []struct {
			newOperation func(index int) client.Operation
			expected     error
		}{
			{func(index int) client.Operation { return client.SetValue(getKey(index), nil) }, client.ErrDiskFull},
			{func(index int) client.Operation { return client.AddInt64(getKey(index), 1) }, client.ErrDiskFull},
			{func(int) client.Operation { return client.InsertValue(fullKey, nil) }, client.ErrKeyExists},
			{func(index int) client.Operation { return client.DeleteKey(getKey(-1 - index)) }, nil},
		} {
			defer f.startBatchStream(5*time.Millisecond, func(index int) []client.Operation {
				return []client.Operation{client.AddInt64([]byte("hot"), 0), test.newOperation(index)}
			}, func(err error) {
				if !errors.Is(err, test.expected) {
					f.Errorf("err=%v: expected %v", err, test.expected)
				}
			})()
		}
		defer f.startBatchStream(5*time.Millisecond, func(int) []client.Operation {
			return []client.Operation{increment, client.SetValue(fullKey, nil)}
		}, func(error) {})()
		f.requireInt64("hot", f.requireHotKeyLatency(500*time.Millisecond, 100*time.Millisecond))
	})
}

func TestBatchesResumeWhenAFullRangeHasSpace(t *testing.T) {
	runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
		f.disableFastPath()
		fullKey := f.findForeignKey("hot", "full")
		operations := []client.Operation{client.AddInt64([]byte("hot"), 1), client.AddInt64(fullKey, 1)}
		f.fillDisk(fullKey)
		for range 2 {
			_, err := f.client.ExecuteBatch(f.ctx, operations...)
			f.requireError(err, client.ErrDiskFull)
		}
		f.findLeader(string(fullKey)).SetDiskFull(false)
		time.Sleep(time.Second)
		f.executeBatch(operations...)
		requestCount := f.countPrewrites(fullKey)
		f.executeBatch(operations...)
		if requestCount.Load() != 1 {
			f.Errorf("request_count=%d for remote prewrites: expected 1, without a dry run", requestCount.Load())
		}
		f.requireInt64(string(fullKey), 2)
	})
}

// rangeFaults make the range of key unable to take writes.
var rangeFaults = map[string]func(f *fixture, key []byte){
	"kill":       func(f *fixture, key []byte) { f.findLeader(string(key)).Kill() },
	"power loss": func(f *fixture, key []byte) { f.findLeader(string(key)).CutPower(0) },
	"overload": func(f *fixture, key []byte) { // The locks use up the store's lock memory.
		for index := 0; ; index++ {
			lockedKey := fmt.Appendf(nil, "%s/%04000d", key, index)
			if err := f.lockKey(lockedKey, lockedKey); kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
				return
			} else if index == 10_000 {
				f.Fatalf("err=%v after %d locks: expected CODE_OVERLOADED", err, index)
			}
		}
	},
}

func (f *fixture) requireBlockedBatch(err error) {
	if !errors.Is(err, client.ErrOverloaded) {
		f.Errorf("err=%v: expected no result or ErrOverloaded", err)
	}
}

func TestBatchesOnAnOverloadedRangeDoNotStopAHotKey(t *testing.T) {
	runWithCluster(t, newUnreplicatedConfig(16<<20), func(f *fixture) {
		blockedKey := f.findForeignKey("hot", "blocked")
		commitCount := f.requireHotKeyLatency(50*time.Millisecond, time.Second)
		rangeFaults["overload"](f, blockedKey)
		defer f.startBatchStream(20*time.Millisecond, func(index int) []client.Operation {
			return []client.Operation{
				client.AddInt64([]byte("hot"), 1), client.AddInt64(fmt.Append(nil, string(blockedKey), index), 1),
			}
		}, f.requireBlockedBatch)()
		commitCount += f.requireHotKeyLatency(time.Second, 900*time.Millisecond) // One group aborts.
		commitCount += f.requireHotKeyLatency(2*time.Second, 50*time.Millisecond)
		f.requireInt64("hot", commitCount)
	})
}

func TestWaitingBatchesSendFewDryRuns(t *testing.T) {
	const batchCount = 2000
	runWithCluster(t, newUnreplicatedConfig(16<<20), func(f *fixture) {
		blockedKey := f.findForeignKey("hot", "blocked")
		rangeFaults["overload"](f, blockedKey)
		var batches sync.WaitGroup
		defer batches.Wait()
		ctx := f.newDeadline(1500 * time.Millisecond)
		for index := range 1 + batchCount {
			batches.Go(func() {
				_, _ = f.client.ExecuteBatch(ctx,
					client.AddInt64(fmt.Append(nil, "hot/", index), 1), client.DeleteKey(fmt.Append(nil, string(blockedKey), index)))
			})
			if index == 0 {
				time.Sleep(100 * time.Millisecond) // The store meets the refusal.
			}
		}
		requestCount := f.countPrewrites(blockedKey)
		<-ctx.Done()
		if count := requestCount.Load(); count > 4*batchCount {
			f.Errorf("request_count=%d for prewrites: expected at most %d", count, 4*batchCount)
		}
	})
}

// The batches have many homes, so a blocked one takes the reservations of wallets that others need.
func TestBlockedBatchesDoNotDelayOverlappingBatches(t *testing.T) {
	testtier.RequireIntegration(t)
	const walletCount = 20
	selectOperations := func() (operations []client.Operation) {
		for _, index := range rand.Perm(walletCount)[:3] {
			operations = append(operations, client.AddInt64(fmt.Append(nil, "hot/", index), 1))
		}
		return operations
	}
	for faultName, injectFault := range rangeFaults {
		t.Run(faultName, func(t *testing.T) {
			runWithCluster(t, newUnreplicatedConfig(16<<20), func(f *fixture) {
				runHealthyLoad := func(duration time.Duration) *loadResult {
					return f.runLoad(4, duration, func(int) error {
						defer time.Sleep(10 * time.Millisecond)
						_, err := f.client.ExecuteBatch(f.newDeadline(10*time.Second), selectOperations()...)
						return err
					})
				}
				blockedKey := f.findForeignKey("hot", "blocked")
				baselineRate := runHealthyLoad(500 * time.Millisecond).getRate()
				injectFault(f, blockedKey)
				defer f.startBatchStream(20*time.Millisecond, func(index int) []client.Operation {
					return append(selectOperations(), client.AddInt64(fmt.Append(nil, string(blockedKey), index), 1))
				}, f.requireBlockedBatch)()
				runHealthyLoad(2 * time.Second) // The store detects the fault.
				if rate := runHealthyLoad(2 * time.Second).getRate(); rate < 0.8*baselineRate {
					f.Errorf("rate=%.0f/s: expected at least 80%% of baseline_rate=%.0f/s", rate, baselineRate)
				}
			})
		})
	}
}

// The lock stays, because its primary is in a range without a leader.
func TestBlindWritesToALockedKeyDoNotStopAHotKey(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
		lockedKey, primaryKey := []byte("hot/locked"), f.findForeignKey("hot", "primary")
		commitCount := f.requireHotKeyLatency(50*time.Millisecond, time.Second)
		f.requireSuccess(f.lockKey(lockedKey, primaryKey))
		rangeFaults["kill"](f, primaryKey)
		defer f.startBatchStream(100*time.Millisecond, func(int) []client.Operation {
			return []client.Operation{client.AddInt64([]byte("hot"), 1), client.SetValue(lockedKey, nil)}
		}, f.requireBlockedBatch)()
		commitCount += f.requireHotKeyLatency(2*time.Second, 3*time.Second)
		commitCount += f.requireHotKeyLatency(2*time.Second, 50*time.Millisecond)
		f.requireInt64("hot", commitCount)
	})
}

// The first attempt conflicts, so the second holds the reservations of the whole write set when it reads.
func TestOutageReleasesAReservedWriteSet(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
		remoteKey := f.findForeignKey("hot", "remote")
		store, keys := f.findLeader(string(remoteKey)), [][]byte{[]byte("hot"), remoteKey}
		for index := range batch.MaxOperationCount {
			keys = append(keys, fmt.Append(nil, "hot/payee/", index))
		}
		var writes errgroup.Group
		outageStarted, attemptCount := make(chan struct{}), 0
		writes.Go(func() error {
			_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
				switch attemptCount++; attemptCount {
				case 1:
					f.executeBatch(client.AddInt64([]byte("hot"), 1))
				case 2:
					store.Kill()
					close(outageStarted)
				}
				values, err := transaction.GetValues(f.ctx, keys)
				for _, key := range keys {
					err = errors.Join(err, transaction.SetValue(key, encodeInt64(decodeInt64(values[string(key)])+1)))
				}
				return err
			})
			return err
		})
		<-outageStarted
		commitCount := f.requireHotKeyLatency(2*time.Second, 1200*time.Millisecond)
		f.requireSuccess(store.Start())
		f.requireSuccess(writes.Wait())
		f.requireInt64("hot", commitCount+2)
	})
}

// The batches wait for locks, and exceed the 8,192 handlers that a memory limit of 512 MiB gives.
func TestWaitingBatchesLeaveHandlersForTransactions(t *testing.T) {
	const batchCount, homeCount = 9000, 4
	runWithCluster(t, newUnreplicatedConfig(512<<20), func(f *fixture) {
		transaction := f.beginWrites(f.client, "value", "hot/other")
		f.requireReaderValues(transaction, "", "hot/absent")
		for index := range homeCount {
			key := fmt.Append(nil, "hot/", index)
			f.requireSuccess(f.lockKey(key, key))
		}
		var batches sync.WaitGroup
		defer batches.Wait()
		ctx := f.newDeadline(400 * time.Millisecond)
		for index := range batchCount {
			increment := client.AddInt64(fmt.Append(nil, "hot/", index%homeCount), 1)
			batches.Go(func() { _, _ = f.observer.ExecuteBatch(ctx, increment) })
			if index%100 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		time.Sleep(100 * time.Millisecond)
		_, err := transaction.Commit(f.newDeadline(100 * time.Millisecond))
		f.requireSuccess(err)
	})
}

// checkLatencyBesideBlockedBatches returns an error if a stream of batches, which have a value of valueSize and wait for a
// range with faultName, delays their client's transactions on a healthy range.
func checkLatencyBesideBlockedBatches(t *testing.T, faultName string, valueSize int) (violation error) {
	value := make([]byte, valueSize)
	runWithCluster(t, newUnreplicatedConfig(16<<20), func(f *fixture) {
		blockedKey := f.findForeignKey("hot", "blocked")
		rangeFaults[faultName](f, blockedKey)
		stopStream := f.startBatchStream(2*time.Millisecond, func(index int) []client.Operation {
			operations := []client.Operation{
				client.AddInt64(fmt.Append(nil, "hot/", index), 1), client.SetValue(fmt.Append(nil, string(blockedKey), index), nil),
			}
			if valueSize > 0 {
				operations = append(operations, client.SetValue(fmt.Append(nil, "hot/value", index), value))
			}
			return operations
		}, f.requireBlockedBatch)
		defer stopStream()
		load := f.runLoad(1, 2500*time.Millisecond, func(int) error {
			defer time.Sleep(10 * time.Millisecond)
			_, err := f.observer.RunTransaction(f.newDeadline(time.Second), func(transaction *client.Transaction) error {
				return transaction.SetValue([]byte("hot"), nil)
			})
			violation = cmp.Or(violation, err)
			return nil
		})
		if load.maxLatency > 50*time.Millisecond {
			violation = cmp.Or(violation, fmt.Errorf("max_latency=%v: expected at most 50ms", load.maxLatency))
		}
	})
	return violation
}

func TestBatchesThatAnOverloadedRangeRefusesDoNotThrottleTheirClient(t *testing.T) {
	if err := checkLatencyBesideBlockedBatches(t, "overload", 0); err != nil {
		t.Error(err)
	}
}

// The blocked batches exceed the 32 MiB of requests that their store keeps for batches.
func TestBlockedBatchesDoNotThrottleTheirClient(t *testing.T) {
	testtier.RequireIntegration(t)
	if err := checkLatencyBesideBlockedBatches(t, "kill", 48<<10); err != nil {
		t.Error(err)
	}
}

// The blocked batches exceed the 8,192 that a store admits at a memory limit of 512 MiB.
func TestBlockedBatchesLeaveRoomForHealthyBatches(t *testing.T) {
	testtier.RequireIntegration(t)
	const batchCount = 9000
	runWithCluster(t, newUnreplicatedConfig(512<<20), func(f *fixture) {
		blockedKey := f.findForeignKey("hot", "blocked")
		rangeFaults["kill"](f, blockedKey)
		var batches sync.WaitGroup
		defer batches.Wait()
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		for index := range batchCount {
			operations := []client.Operation{client.AddInt64(fmt.Append(nil, "hot/", index), 1), client.AddInt64(blockedKey, 1)}
			batches.Go(func() { _, _ = f.observer.ExecuteBatch(ctx, operations...) })
			if index%100 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		for endTime := time.Now().Add(2 * time.Second); time.Now().Before(endTime); {
			_, err := f.client.ExecuteBatch(f.newDeadline(100*time.Millisecond), client.AddInt64([]byte("hot"), 1))
			f.requireSuccess(err)
		}
	})
}
