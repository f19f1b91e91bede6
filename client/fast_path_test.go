package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// pathCounts counts the requests of f.client: those of the fast path, and the batches that it sends to their homes.
type pathCounts struct{ prewrites, commits, fallbacks atomic.Int64 }

// countPaths starts to count, and applies filter, if not nil, to the frames between f.client and the cluster.
func (f *fixture) countPaths(filter func(simnet.FrameInfo) simnet.Action) *pathCounts {
	counts := new(pathCounts)
	f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		if counter := map[transport.Method]*atomic.Int64{
			transport.MethodPrewriteOperations: &counts.prewrites, transport.MethodCommitOperations: &counts.commits,
			transport.MethodExecuteBatch: &counts.fallbacks,
		}[frame.Method]; counter != nil && from == "client" {
			counter.Add(1)
		}
		if filter == nil || from != "client" && to != "client" {
			return simnet.Action{}
		}
		return filter(frame)
	})
	return counts
}

func (f *fixture) requirePaths(counts *pathCounts, prewriteCount, commitCount, fallbackCount int64) {
	f.Helper()
	actual := [...]int64{counts.prewrites.Load(), counts.commits.Load(), counts.fallbacks.Load()}
	if expected := [...]int64{prewriteCount, commitCount, fallbackCount}; actual != expected {
		f.Fatalf("the client sent %v prewrites, commits and fallbacks: expected %v", actual, expected)
	}
}

// prepareCounters sets "a", "j" and "q", which lie in three ranges, to 10, and gives f.client their leaders.
func (f *fixture) prepareCounters() {
	for _, key := range []string{"a", "j", "q"} {
		f.warmUp(client.AddInt64([]byte(key), 10))
	}
}

func TestFastPathReturnsTheValueAfterEachOperation(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		counts := f.countPaths(nil)
		a, j, q := []byte("a"), []byte("j"), []byte("q")
		result := f.executeBatch(client.AddInt64(a, 1), client.AddInt64(q, 2), client.RequireKey(j), client.AddInt64(a, 3),
			client.DeleteKey(j), client.AddInt64(q, 4), client.AddInt64(j, 5), client.AddInt64(q, 6))
		var values []int64
		for _, value := range result.Values {
			values = append(values, decodeInt64(value))
		}
		if actual, expected := fmt.Sprint(values), "[11 12 10 14 0 16 5 22]"; actual != expected || result.Values[4] != nil {
			f.Errorf("values=%s: expected %s, with nil after the deletion", actual, expected)
		}
		f.requirePaths(counts, 2, 1, 0)
		f.requireInt64("a", 14)
		f.requireInt64("j", 5)
		f.requireInt64("q", 22)
	})
}

func TestFastPathReportsTheFirstFailedOperation(t *testing.T) {
	succeed := func(key string) client.Operation { return client.AddInt64([]byte(key), 1) }
	fail := func(key string) client.Operation { return client.AddInt64WithMinimum([]byte(key), -11, 0) }
	for name, test := range map[string]struct {
		operations                                []client.Operation // The last is the primary.
		index                                     int
		prewriteCount, commitCount, fallbackCount int64
	}{
		"first range":              {[]client.Operation{succeed("a"), client.InsertValue([]byte("a"), nil), fail("q")}, 1, 1, 0, 0},
		"primary's range":          {[]client.Operation{succeed("a"), fail("q")}, 1, 1, 1, 0},
		"two secondaries":          {[]client.Operation{succeed("a"), fail("j"), client.InsertValue([]byte("a"), nil), succeed("q")}, 1, 2, 0, 0},
		"earlier in the primary's": {[]client.Operation{fail("q"), fail("a"), succeed("q")}, 0, 1, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareCounters()
				counts := f.countPaths(nil)
				_, err := f.client.ExecuteBatch(f.ctx, test.operations...)
				if failed, isFailed := errors.AsType[*client.OperationError](err); !isFailed || failed.Index != test.index {
					f.Fatalf("err=%v: expected a failure of operation %d", err, test.index)
				}
				f.requirePaths(counts, test.prewriteCount, test.commitCount, test.fallbackCount)
				for _, key := range []string{"a", "j", "q"} {
					f.requireInt64(key, 10)
				}
			})
		})
	}
}

// "j" has 10 only while "a" has 0, so operation 2 cannot be the first failure with that value.
func TestFastPathReportsNoFailureFromValuesOfDifferentTimes(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		f.warmUp(client.AddInt64([]byte("a"), -10))
		f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodPrewriteOperations && !frame.IsReply() && containsText(frame.Payload, "delayed") {
				return simnet.Action{Delay: 30 * time.Millisecond}
			}
			return simnet.Action{}
		})
		var writer sync.WaitGroup
		writer.Go(func() {
			time.Sleep(10 * time.Millisecond)
			if _, err := f.observer.ExecuteBatch(f.ctx, client.AddInt64([]byte("a"), 10), client.AddInt64([]byte("j"), -10)); err != nil {
				f.Error(err)
			}
		})
		_, err := f.client.ExecuteBatch(f.ctx, client.AddInt64WithMinimum([]byte("a"), -5, 0), client.SetValue([]byte("a/delayed"), nil),
			client.AddInt64WithMinimum([]byte("j"), 0, 11), client.AddInt64([]byte("q"), 1))
		writer.Wait()
		failed, isFailed := errors.AsType[*client.OperationError](err)
		if !isFailed || failed.Index == 2 && decodeInt64(failed.Value) == 10 {
			f.Fatalf(`err=%v: expected a failure of operation 0, or of operation 2 after the transfer`, err)
		}
	})
}

// The response to the first copy is lost, so the client receives that to the second.
func TestDuplicatedPrewriteAddsOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		for index, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 100 * time.Millisecond} {
			duplicateRequest := affectFirstFrame(transport.FrameRequest, simnet.Action{Duplicate: true, Delay: delay})
			dropResponse := affectFirstFrame(transport.FrameReply, simnet.Action{Drop: true})
			f.filterFrames(transport.MethodPrewriteOperations, func(frame simnet.FrameInfo) simnet.Action {
				if frame.IsReply() {
					return dropResponse(frame)
				}
				return duplicateRequest(frame)
			})
			if value := decodeInt64(f.executeBatch(addToBothRanges...).Values[0]); value != int64(11+index) {
				f.Fatalf("value=%d: expected %d", value, 11+index)
			}
			time.Sleep(3 * time.Second) // The rejected duplicate has counted toward the rank.
			f.requireInt64("a", int64(11+index))
		}
	})
}

// The commit intervals of a key must not overlap, or the status of the overtaken transaction could not be found.
func TestFastPathRejectsACommitAboveItsStartTimestamp(t *testing.T) {
	for name, operation := range map[string]client.Operation{
		"addition": client.AddInt64([]byte("q"), 1), "blind write": client.SetValue([]byte("q"), nil),
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareCounters()
				counts := f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Hold: frame.Method == transport.MethodCommitOperations && !frame.IsReply()}
				})
				result := make(chan error, 1)
				go func() { result <- getError(f.client.ExecuteBatch(f.ctx, operation)) }()
				time.Sleep(20 * time.Millisecond)
				f.requireSuccess(getError(f.observer.ExecuteBatch(f.ctx, client.RequireKey([]byte("q")))))
				f.releaseHeldRequest()
				f.requireSuccess(<-result)
				f.requirePaths(counts, 0, 1, 1)
			})
		})
	}
}

// The first batch requires "a" to stay 10 until it commits.
func TestFastPathLocksComparedKeys(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodCommitOperations && !frame.IsReply() {
				return simnet.Action{Delay: 25 * time.Millisecond}
			}
			return simnet.Action{}
		})
		var deleter sync.WaitGroup
		var deletion client.BatchResult
		var deletionError error
		deleter.Go(func() {
			time.Sleep(12 * time.Millisecond)
			deletion, deletionError = f.observer.ExecuteBatch(f.ctx, client.DeleteKey([]byte("a")))
		})
		result := f.executeBatch(client.RequireKey([]byte("a")), client.AddInt64([]byte("q"), 1))
		if deleter.Wait(); deletionError != nil || deletion.CommitTS < result.CommitTS {
			f.Fatalf("the deletion has commit_ts=%d and err=%v: expected it to follow commit_ts=%d",
				deletion.CommitTS, deletionError, result.CommitTS)
		}
	})
}

// The other writer always commits above the client's prefetched start timestamp, and no batch ever waits in a queue.
func TestRejectionsMoveAKeyToItsHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		const batchCount = 8
		var attemptCount int64
		for range batchCount {
			time.Sleep(60 * time.Millisecond)
			f.executeBatch(client.DeleteKey([]byte("j"))) // Prefetches timestamps.
			_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error { return transaction.LockKey([]byte("a")) })
			f.requireSuccess(err)
			counts := f.countPaths(nil)
			f.executeBatch(client.AddInt64([]byte("a"), 1))
			attemptCount += counts.commits.Load()
		}
		if attemptCount == 0 || attemptCount > batchCount/2 {
			f.Errorf("%d of %d batches tried the fast path: expected 1 to %d", attemptCount, batchCount, batchCount/2)
		}
		f.requireInt64("a", 10+batchCount)
	})
}

func TestBatchOnAKeyThatItsClientHasJustWrittenGoesToItsHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		f.executeBatch(addToBothRanges...)
		counts := f.countPaths(nil)
		f.executeBatch(addToBothRanges...)
		f.requirePaths(counts, 0, 0, 1)
	})
}

func TestBatchesThatLockKeysAndThenFailLeaveTheFastPath(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		counts := f.countPaths(nil)
		const batchCount = 64
		for index := range batchCount {
			_, err := f.client.ExecuteBatch(f.ctx,
				client.InsertValue(fmt.Append(nil, "a", index), nil), client.AddInt64WithMinimum(fmt.Append(nil, "q", index), -1, 0))
			f.requireError(err, client.ErrConditionFailed)
		}
		if prewriteCount := counts.prewrites.Load(); prewriteCount > batchCount/4 {
			f.Errorf("%d of %d batches locked a key: expected at most a quarter", prewriteCount, batchCount)
		}
	})
}

// The home key "a" is healthy, so its store would accept the batch and wait for the other range.
func TestBatchToARangeWithoutAMajorityIsUnavailable(t *testing.T) {
	for faultName, stopStore := range map[string]func(f *fixture){
		"killed":   func(f *fixture) { f.findLeader("q").Kill() },
		"isolated": func(f *fixture) { f.cluster.Network.IsolateHost(f.findLeader("q").Name) },
	} {
		for _, usesFastPath := range []bool{true, false} {
			t.Run(fmt.Sprint(faultName, ",uses_fast_path=", usesFastPath), func(t *testing.T) {
				runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
					if !usesFastPath {
						f.disableFastPath()
					}
					f.prepareCounters()
					stopStore(f)
					time.Sleep(7 * time.Second)
					for _, timeout := range []time.Duration{5 * time.Second, 300 * time.Millisecond} {
						_, err := f.client.ExecuteBatch(f.newDeadline(timeout), addToBothRanges...)
						if f.requireError(err, client.ErrUnavailable); errors.Is(err, client.ErrCommitUnknown) {
							f.Fatalf("err=%v: expected a definite failure", err)
						}
					}
					f.requireInt64("a", 10)
				})
			})
		}
	}
}

// The TTL is 40 ms, so a read that waited for it would exceed the limit.
func TestReadsPassTheOrphanedLocksOfTheFastPath(t *testing.T) {
	for point, expected := range map[coordinator.CrashPoint]int64{
		coordinator.CrashAfterSecondaryPrewrite: 10, coordinator.CrashAfterPrimaryCommit: 11,
	} {
		t.Run(fmt.Sprint("crash point ", point), func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareCounters()
				f.requireInt64("a", 10) // The observer learns the route.
				counts := f.countPaths(nil)
				f.requireUnknown(getError(f.client.ExecuteBatch(coordinator.WithCrashPoint(f.ctx, point), addToBothRanges...)))
				f.requirePaths(counts, 1, expected-10, 0)
				for range 10 { // Before and after the TTL.
					startTime := time.Now()
					if f.requireInt64("a", expected); time.Since(startTime) > 20*time.Millisecond {
						f.Fatalf("the read took %s: expected at most 20ms", time.Since(startTime))
					}
					time.Sleep(10 * time.Millisecond)
				}
				f.requireInt64("q", expected)
				f.requireSuccess(getError(f.observer.ExecuteBatch(f.newDeadline(100*time.Millisecond), addToBothRanges...)))
			})
		})
	}
}
