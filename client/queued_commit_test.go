package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// newQueuedTransfer returns a batch whose queued key is "q". It has a row in the range of "a", and one beside "q".
func newQueuedTransfer(name string) []client.Operation {
	return []client.Operation{
		client.InsertValue([]byte("a/"+name), []byte(name)), client.AddInt64([]byte("q"), 1), client.SetValue([]byte("q/"+name), []byte(name)),
	}
}

type batchOutcome struct {
	client.BatchResult
	err error
}

// startRound makes batches, in order, the second round of "q". The oracle's replies to the stores take 30 ms, so the first round, of
// newQueuedTransfer("first"), ends 30 ms after its start. startRound returns while the second waits for its commit timestamps.
func (f *fixture) startRound(batches ...[]client.Operation) (counts *pathCounts, waitForOutcomes func() []batchOutcome) {
	f.prepareCounters()
	counts = new(pathCounts)
	f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		if frame.Method == transport.MethodExecuteBatch && from == "client" {
			counts.fallbacks.Add(1)
		}
		if frame.Method == transport.MethodGetTimestamps && frame.IsReply() && strings.HasPrefix(to, "store") {
			return simnet.Action{Delay: 30 * time.Millisecond}
		}
		return simnet.Action{}
	})
	outcomes := make([]batchOutcome, 1+len(batches))
	var calls sync.WaitGroup
	startTime := time.Now()
	for index, operations := range slices.Concat([][]client.Operation{newQueuedTransfer("first")}, batches) {
		calls.Go(func() { outcomes[index].BatchResult, outcomes[index].err = f.client.ExecuteBatch(f.ctx, operations...) })
		time.Sleep(6 * time.Millisecond)
	}
	time.Sleep(48*time.Millisecond - time.Since(startTime))
	return counts, func() []batchOutcome {
		calls.Wait()
		f.requireSuccess(outcomes[0].err)
		return outcomes[1:]
	}
}

func TestBatchesOnOneKeyCommitInOrderWithoutItsHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		counts := f.countPaths(nil)
		results := make([]client.BatchResult, 12)
		var calls sync.WaitGroup
		for index := range results {
			calls.Go(func() { results[index] = f.executeBatch(newQueuedTransfer(fmt.Sprint(index))...) })
		}
		calls.Wait()
		f.requirePaths(counts, 12, 12, 0)
		slices.SortFunc(results, func(a, b client.BatchResult) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
		for index, result := range results {
			snapshot, err := f.observer.OpenSnapshotAt(f.ctx, result.CommitTS)
			f.requireSuccess(err)
			stored, _, err := snapshot.GetValue(f.ctx, []byte("q"))
			f.requireSuccess(err)
			rowCount := len(f.collectRows(snapshot, "a/", "a0", client.ScanOptions{})) + len(f.collectRows(snapshot, "q/", "q0", client.ScanOptions{}))
			snapshot.Close()
			if expected := int64(11 + index); decodeInt64(result.Values[1]) != expected || decodeInt64(stored) != expected || rowCount != 2*(1+index) {
				f.Errorf("commit %d returned %d, and its snapshot has value=%d and row_count=%d: expected %d and %d",
					index, decodeInt64(result.Values[1]), decodeInt64(stored), rowCount, expected, 2*(1+index))
			}
		}
	})
}

// The round's first batch only compares "q". Its second has no lock of its own on "q", and is not the one whose timestamp is fetched.
func TestReadsWaitForEveryCommitOfARoundBelowTheirSnapshot(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		compareKey := []client.Operation{client.SetValue([]byte("a/compared"), nil), client.SetValue([]byte("q/compared"), nil), client.RequireKey([]byte("q"))}
		counts, waitForOutcomes := f.startRound(compareKey, newQueuedTransfer("last"))
		snapshot := f.openSnapshot()
		var readers sync.WaitGroup
		for key, expected := range map[string]string{"q": string(encodeInt64(12)), "q/last": "last", "a/last": "last"} {
			readers.Go(func() {
				if rows := f.readRow(snapshot, key); rows[0] != key+"="+expected {
					f.Errorf("read returned %q: expected %q", rows, expected)
				}
			})
		}
		readers.Wait()
		outcomes := waitForOutcomes()
		if first, last := outcomes[0], outcomes[1]; last.CommitTS != first.CommitTS+1 || last.CommitTS > snapshot.GetTimestamp() {
			f.Fatalf("outcomes=%v fallback_count=%d: expected one round below read_ts=%d", outcomes, counts.fallbacks.Load(), snapshot.GetTimestamp())
		}
	})
}

func TestRoundInsertsAKeyOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		insertRow := []client.Operation{client.InsertValue([]byte("q/id"), nil), client.AddInt64([]byte("q"), 1)}
		_, waitForOutcomes := f.startRound(insertRow, insertRow)
		outcomes := waitForOutcomes()
		f.requireSuccess(outcomes[0].err)
		f.requireError(outcomes[1].err, client.ErrKeyExists)
		f.requireInt64("q", 12)
	})
}

// Only the home can show that the earlier operations succeed at the time at which the queued key has the value of the failure.
func TestFailureOnANewerValueOfTheQueuedKeyIsLeftToItsHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		withdraw := func(name string) []client.Operation {
			return []client.Operation{client.SetValue([]byte("q/"+name), nil), client.AddInt64WithMinimum([]byte("q"), -7, 0)}
		}
		counts, waitForOutcomes := f.startRound(withdraw("paid"), withdraw("declined"))
		outcomes := waitForOutcomes()
		f.requireSuccess(outcomes[0].err)
		if failed, isFailed := errors.AsType[*client.OperationError](outcomes[1].err); !isFailed || decodeInt64(failed.Value) != 4 ||
			counts.fallbacks.Load() != 1 {
			f.Fatalf("err=%v fallback_count=%d: expected a failure at value=4 from one fallback", outcomes[1].err, counts.fallbacks.Load())
		}
		f.requireInt64("q", 4)
	})
}

func TestSlowSecondaryDelaysNoOtherBatchOnItsQueuedKey(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			isPrewrite := frame.Method == transport.MethodPrewrite || frame.Method == transport.MethodPrewriteOperations
			if isPrewrite && !frame.IsReply() && containsText(frame.Payload, "/slow") {
				return simnet.Action{Delay: 150 * time.Millisecond}
			}
			return simnet.Action{}
		})
		slowKey, batchCounts := string(f.findForeignKey("q", "slow")), make([]int, 5)
		f.runLoad(len(batchCounts), time.Second, func(workerIndex int) error {
			batchCounts[workerIndex]++
			name, startTime := fmt.Sprint(workerIndex, "/", batchCounts[workerIndex]), time.Now()
			operations := newQueuedTransfer(name)
			if workerIndex == 0 {
				operations[0] = client.InsertValue([]byte(slowKey+name), nil)
			}
			_, err := f.client.ExecuteBatch(f.ctx, operations...)
			if latency := time.Since(startTime); workerIndex > 0 && latency > 50*time.Millisecond {
				return fmt.Errorf("a batch on healthy ranges took %v: expected at most 50ms", latency)
			}
			return err
		})
	})
}

func TestRoundsAndTransactionsTakeTurnsOnAHotKey(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		counts, callCounts := f.countPaths(nil), make([]int64, 6)
		result := f.runLoad(len(callCounts), time.Second, func(workerIndex int) (err error) {
			if callCounts[workerIndex]++; workerIndex == 0 {
				_, err = f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
					value, _, err := transaction.GetValue(f.ctx, []byte("q"))
					return errors.Join(err, transaction.SetValue([]byte("q"), encodeInt64(decodeInt64(value)+1)))
				})
			} else {
				_, err = f.client.ExecuteBatch(f.ctx, newQueuedTransfer(fmt.Sprint(workerIndex, "/", callCounts[workerIndex]))...)
			}
			return err
		})
		total := int64(0)
		for _, count := range callCounts {
			total += count
		}
		if fallbackCount := counts.fallbacks.Load(); result.maxLatency > 200*time.Millisecond || fallbackCount > total/4 {
			f.Errorf("max_latency=%v fallback_count=%d of %d: expected at most 200ms and a quarter", result.maxLatency, fallbackCount, total)
		}
		f.requireInt64("q", 10+total)
	})
}

func TestBatchesOfAHotKeyStayOnTheFastPathDuringAStall(t *testing.T) {
	for _, stallDuration := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		t.Run(stallDuration.String(), func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareCounters()
				var calls sync.WaitGroup
				callCount := 0
				sendTransfers := func(count int, interval time.Duration) {
					for range count {
						operations := newQueuedTransfer(fmt.Sprint(callCount))
						callCount++
						calls.Go(func() { f.executeBatch(operations...) })
						time.Sleep(interval)
					}
					calls.Wait()
				}
				sendTransfers(12, 0)
				counts := f.countPairs(nil)
				f.cluster.Network.StallHost(f.findLeader("q").Name, stallDuration)
				sendTransfers(12, 15*time.Millisecond)
				if homeCount := counts.homes.Load(); homeCount > 6 { // A retry may meet its own locks, or a leader without ranks.
					f.Errorf("home_count=%d of 12: expected at most half of the batches at a home", homeCount)
				}
				f.requireInt64("q", int64(10+callCount))
			})
		})
	}
}
