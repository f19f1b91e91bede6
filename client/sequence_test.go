package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

func getRowKey(wallet string, number int64) []byte {
	return append([]byte(wallet+"/row/"), encodeInt64(number)...)
}

func insertRow(wallet, value string) client.Operation {
	return client.InsertSequencedValue([]byte(wallet+"/count"), []byte(wallet+"/row/"), []byte(value))
}

// newPosting adds amount to the balance of wallet, and inserts a row with value and the new balance. The operations start at firstIndex.
func newPosting(wallet string, amount int64, value string, firstIndex int) []client.Operation {
	return []client.Operation{client.AddInt64([]byte(wallet+"/balance"), amount), insertRow(wallet, value).AppendResult(firstIndex)}
}

// readSequence requires that the rows of wallet are numbered from 1 to its counter, and returns their values.
func (f *fixture) readSequence(wallet string) (values []string) {
	f.Helper()
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	for row, err := range snapshot.ScanRange(f.ctx, []byte(wallet+"/row/"), []byte(wallet+"/row0"), client.ScanOptions{}) {
		f.requireSuccess(err)
		values = append(values, string(row.Value))
		if expected := getRowKey(wallet, int64(len(values))); !bytes.Equal(row.Key, expected) {
			f.Fatalf("key=%q: expected %q", row.Key, expected)
		}
	}
	f.requireInt64(wallet+"/count", int64(len(values)))
	return values
}

func (f *fixture) requireSequence(wallet string, expected ...string) {
	f.Helper()
	if values := f.readSequence(wallet); !slices.Equal(values, expected) {
		f.Fatalf("wallet %q has rows %q: expected %q", wallet, values, expected)
	}
}

func (f *fixture) requireOperationError(err, class error, index int, key []byte, value string) {
	f.Helper()
	failed, isFailed := errors.AsType[*client.OperationError](err)
	if !isFailed || !errors.Is(err, class) || failed.Index != index || !bytes.Equal(failed.Key, key) || string(failed.Value) != value {
		f.Errorf("err=%v: expected %v at index=%d key=%q value=%q", err, class, index, key, value)
	}
}

// runWithEachSequenceEvaluator passes test a function that executes a batch on the fast path, at its home or in the client.
func runWithEachSequenceEvaluator(t *testing.T, test func(f *fixture, execute func(...client.Operation) (client.BatchResult, error))) {
	for name, paddingCount := range map[string]int{"fast path": 0, "home": 0, "client": 1024} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				if name == "home" {
					f.disableFastPath()
				}
				f.prepareCounters()
				padding := slices.Repeat([]client.Operation{client.DeleteKey([]byte("padding"))}, paddingCount)
				test(f, func(operations ...client.Operation) (client.BatchResult, error) {
					time.Sleep(200 * time.Millisecond) // As in warmUp.
					return f.client.ExecuteBatch(f.ctx, slices.Concat(operations, padding)...)
				})
			})
		})
	}
}

func TestSequencedInsertsNumberRowsAndAppendResults(t *testing.T) {
	runWithEachSequenceEvaluator(t, func(f *fixture, execute func(...client.Operation) (client.BatchResult, error)) {
		_, err := execute(newPosting("a", 100, "deposit", 0)...)
		f.requireSuccess(err)
		result, err := execute(slices.Concat(newPosting("q", 30, "credit", 0), newPosting("a", -30, "debit", 2), []client.Operation{
			client.DeleteKey([]byte("a/absent")),
			insertRow("a", "fee").AppendResult(4).AppendResult(3),
			client.InsertValue([]byte("a/receipt"), []byte("row=")).AppendResult(5).AppendResult(2),
		})...)
		f.requireSuccess(err)
		receipt := slices.Concat([]byte("row="), encodeInt64(3), encodeInt64(70))
		expected := [][]byte{encodeInt64(30), encodeInt64(1), encodeInt64(70), encodeInt64(2), nil, encodeInt64(3), receipt}
		if values := result.Values[:len(expected)]; !reflect.DeepEqual(values, expected) {
			f.Errorf("values=%q: expected %q", values, expected)
		}
		f.requireSequence("a", "deposit"+string(encodeInt64(100)), "debit"+string(encodeInt64(70)), "fee"+string(encodeInt64(2)))
		f.requireSequence("q", "credit"+string(encodeInt64(30)))
		f.requireValues(string(receipt), "a/receipt")
	})
}

func TestFailedBatchConsumesNoSequenceNumber(t *testing.T) {
	runWithEachSequenceEvaluator(t, func(f *fixture, execute func(...client.Operation) (client.BatchResult, error)) {
		_, err := execute(insertRow("a", "declined"), insertRow("q", "declined"), client.AddInt64WithMinimum([]byte("q"), -11, 0))
		f.requireOperationError(err, client.ErrConditionFailed, 2, []byte("q"), string(encodeInt64(10)))
		_, err = execute(insertRow("a", "first"), insertRow("q", "first"))
		f.requireSuccess(err)
		f.requireSequence("a", "first")
		f.requireSequence("q", "first")
	})
}

func TestSequencedInsertRejectsAnInvalidCounter(t *testing.T) {
	runWithEachSequenceEvaluator(t, func(f *fixture, execute func(...client.Operation) (client.BatchResult, error)) {
		for _, value := range []string{"text", string(encodeInt64(math.MaxInt64))} {
			f.commitWrites(value, "a/count")
			_, err := execute(insertRow("a", ""))
			f.requireOperationError(err, client.ErrConditionFailed, 0, []byte("a/count"), value)
		}
	})
}

func TestSequencedInsertNeverOverwritesARow(t *testing.T) {
	runWithEachSequenceEvaluator(t, func(f *fixture, execute func(...client.Operation) (client.BatchResult, error)) {
		for _, wallet := range []string{"a", "q"} {
			f.commitWrites("old", string(getRowKey(wallet, 1)))
		}
		_, err := execute(client.AddInt64([]byte("j"), 1), insertRow("a", "new"))
		f.requireOperationError(err, client.ErrKeyExists, 1, getRowKey("a", 1), "old")
		// The existing row is the first failure, although the home meets the later one first.
		_, err = execute(insertRow("q", "new"), client.AddInt64WithMinimum([]byte("q"), -11, 0))
		f.requireOperationError(err, client.ErrKeyExists, 0, getRowKey("q", 1), "old")
		f.requireInt64("j", 10)

		_, err = execute(client.AddInt64([]byte("a/count"), 1), insertRow("a", "new"))
		f.requireSuccess(err)
		f.requireSequence("a", "old", "new")
		_, err = execute(client.DeleteKey(getRowKey("q", 1)))
		f.requireSuccess(err)
		_, err = execute(insertRow("q", "new"))
		f.requireSuccess(err)
		f.requireSequence("q", "new")
	})
}

func TestSequencedRowIsVisibleToItsBatch(t *testing.T) {
	runWithEachSequenceEvaluator(t, func(f *fixture, execute func(...client.Operation) (client.BatchResult, error)) {
		_, err := execute(client.CompareValue(getRowKey("a", 1), nil), insertRow("a", "1"), client.CompareValue(getRowKey("a", 1), []byte("1")),
			insertRow("a", "replaced"), client.SetValue(getRowKey("a", 2), []byte("2")), client.CompareValue(getRowKey("a", 3), nil))
		f.requireSuccess(err)
		f.requireSequence("a", "1", "2")

		_, err = execute(client.SetValue(getRowKey("a", 3), []byte("set")), insertRow("a", "3"))
		f.requireOperationError(err, client.ErrKeyExists, 1, getRowKey("a", 3), "set")
		secondCounter := client.InsertSequencedValue([]byte("a/other"), []byte("a/row/"), nil)
		_, err = execute(insertRow("a", "3"), client.AddInt64([]byte("a/other"), 2), secondCounter)
		f.requireOperationError(err, client.ErrKeyExists, 2, getRowKey("a", 3), "3")
		// A later blind write does not hide the stored row from the insert.
		_, err = execute(secondCounter, client.DeleteKey(getRowKey("a", 1)))
		f.requireOperationError(err, client.ErrKeyExists, 0, getRowKey("a", 1), "1")
		_, err = execute(client.DeleteKey(getRowKey("a", 1)), secondCounter)
		f.requireSuccess(err)
		f.requireSequence("a", "", "2")
	})
}

func TestSequencedInsertTakesTheFastPathOnlyWithinOneRange(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		counts := f.countPaths(nil)
		f.warmUp(slices.Concat(newPosting("a", -1, "", 0), newPosting("q", 1, "", 2))...)
		f.requirePaths(counts, 1, 1, 0)
		f.warmUp(client.InsertSequencedValue([]byte("j/count"), []byte("b/row/"), nil))
		f.requirePaths(counts, 1, 1, 1)
		f.warmUp(client.AddInt64([]byte("q"), 1), insertRow("a", "").AppendResult(0))
		f.requirePaths(counts, 1, 1, 2)

		// f.client learns of the split from the rejection of the first row behind it.
		f.requireSuccess(f.cluster.SplitRange(f.ctx, getRowKey("a", 3)))
		f.warmUp(insertRow("a", "3"))
		f.warmUp(insertRow("a", "4"))
		if count := counts.commits.Load(); count != 2 {
			f.Errorf("commit_count=%d on the fast path: expected one attempt after the split", count)
		}
		f.requireSequence("a", string(encodeInt64(-1)), string(encodeInt64(11)), "3", "4")
	})
}

// The oracle's response is delayed, so the reader arrives between the evaluation and the commit.
func TestSequencedRowIsLockedBeforeItsCommitTimestampExists(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.prepareCounters()
		f.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodGetTimestamps && frame.IsReply() && strings.HasPrefix(to, "store") {
				return simnet.Action{Delay: 10 * time.Millisecond}
			}
			return simnet.Action{}
		})
		var writer sync.WaitGroup
		var commitTS client.Timestamp
		writer.Go(func() {
			result, err := f.client.ExecuteBatch(f.ctx, insertRow("a", "1"))
			if commitTS = result.CommitTS; err != nil {
				f.Error(err)
			}
		})
		isFoundAt := map[client.Timestamp]bool{}
		for range 40 {
			snapshot, err := f.observer.OpenSnapshot(f.ctx)
			f.requireSuccess(err)
			_, isFound, err := snapshot.GetValue(f.ctx, getRowKey("a", 1))
			f.requireSuccess(err)
			isFoundAt[snapshot.GetTimestamp()] = isFound
			snapshot.Close()
		}
		writer.Wait()
		for readTS, isFound := range isFoundAt {
			if isFound != (readTS >= commitTS) {
				f.Errorf("read_ts=%d is_found=%t with commit_ts=%d", readTS, isFound, commitTS)
			}
		}
	})
}

func TestGroupsOnAHotCounterLeaveNoGapAcrossSplits(t *testing.T) {
	const callerCount, batchCount = 24, 6
	runWithDefaults(t, func(f *fixture) {
		f.requireSuccess(f.cluster.SplitRange(f.ctx, getRowKey("j", 20)))
		var callers sync.WaitGroup
		results := make([]client.BatchResult, callerCount*batchCount)
		for caller := range callerCount {
			callers.Go(func() {
				for index := caller * batchCount; index < (caller+1)*batchCount; index++ {
					operations := newPosting("j", 1, fmt.Sprint(index), 0)
					if index%3 == 0 {
						operations = append(operations, client.RequireKey([]byte("absent")))
					}
					var err error
					if results[index], err = f.client.ExecuteBatch(f.ctx, operations...); (err != nil) != (index%3 == 0) {
						f.Errorf("batch %d: err=%v", index, err)
					}
				}
			})
		}
		f.requireSuccess(f.cluster.SplitRange(f.ctx, getRowKey("j", 60)))
		callers.Wait()
		expected, maxSequence := make([]string, len(results)*2/3), 0
		for index, result := range results {
			if result.Values != nil {
				expected[decodeInt64(result.Values[1])-1] = fmt.Sprint(index) + string(result.Values[1])
				maxSequence = max(maxSequence, result.Sequence)
			}
		}
		f.requireSequence("j", expected...)
		if maxSequence == 0 {
			f.Error("max_sequence=0: expected groups of several batches")
		}
	})
}

func TestSequencedInsertAppliesOnceAfterALostResponse(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.prepareCounters()
		f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
			isCommit := frame.Method == transport.MethodCommitOperations || frame.Method == transport.MethodExecuteBatch
			return simnet.Action{Drop: isCommit && frame.Kind == transport.FrameReply, Duplicate: isCommit && !frame.IsReply()}
		})
		if result := f.executeBatch(insertRow("a", "1"), insertRow("q", "1")); result.Values != nil {
			f.Errorf("values=%q: expected a resolved outcome", result.Values)
		}
		f.requireSequence("a", "1")
		f.requireSequence("q", "1")
	})
}

func TestExistingRowDoesNotStopTheOtherBatchesOfItsHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", string(getRowKey("q", 1)))
		commitCount := f.requireHotKeyLatency(50*time.Millisecond, time.Second)
		defer f.startBatchStream(10*time.Millisecond, func(int) []client.Operation {
			return []client.Operation{client.AddInt64([]byte("hot"), 1), insertRow("q", "new")}
		}, func(err error) { f.requireOperationError(err, client.ErrKeyExists, 1, getRowKey("q", 1), "old") })()
		commitCount += f.requireHotKeyLatency(200*time.Millisecond, time.Second)
		prewriteCount := f.countPrewrites([]byte("q/row/"))
		commitCount += f.requireHotKeyLatency(300*time.Millisecond, time.Second)
		f.requireInt64("hot", commitCount)
		if count := prewriteCount.Load(); count > 0 {
			f.Errorf("prewrite_count=%d for the existing row: expected that it aborts no further group", count)
		}
	})
}

func TestSequencedOperationsRejectInvalidArguments(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		key := []byte("a")
		set, manyResults := client.SetValue(key, []byte("v")), client.SetValue(key, nil)
		for range 17 {
			manyResults = manyResults.AppendResult(0)
		}
		doubling := []client.Operation{set}
		for index := range 40 {
			doubling = append(doubling, set.AppendResult(index).AppendResult(index))
		}
		for _, test := range []struct {
			operations []client.Operation
			class      error
			message    string
		}{
			{[]client.Operation{set.AppendResult(0)}, client.ErrInvalidArgument, "index=0: expected the index of an earlier operation"},
			{[]client.Operation{set, set.AppendResult(-1)}, client.ErrInvalidArgument, "operation 1: it appends the result at index=-1"},
			{[]client.Operation{set, client.AddInt64(key, 1).AppendResult(0)}, client.ErrInvalidArgument, "has no value to write"},
			{[]client.Operation{set, manyResults}, client.ErrTooLarge, "the limit is 16"},
			{[]client.Operation{client.InsertSequencedValue(nil, key, nil)}, client.ErrInvalidArgument, "key is empty"},
			{[]client.Operation{client.InsertSequencedValue(key, make([]byte, 4089), nil)}, client.ErrTooLarge, "the limit is 4088 bytes"},
			{doubling, client.ErrTooLarge, "operation 22: value has 8388607 bytes with its appended results"},
		} {
			_, err := f.client.ExecuteBatch(f.ctx, test.operations...)
			if !errors.Is(err, test.class) || !strings.Contains(err.Error(), test.message) {
				f.Errorf("err=%v: expected %v with %q", err, test.class, test.message)
			}
		}
		f.requireValues("", "a")

		prefix, value := bytes.Repeat([]byte("b"), 4088), strings.Repeat("v", 2<<20)
		f.commitWrites(value, "j")
		f.executeBatch(client.RequireKey([]byte("j")), client.InsertSequencedValue(key, prefix, nil).AppendResult(0).AppendResult(0))
		f.requireValues(value+value, string(prefix)+string(encodeInt64(1)))
	})
}

func TestSequencedOperationsWaitForTheFinalization(t *testing.T) {
	runWithCluster(t, testcluster.Config{IsUnfinalized: true}, func(f *fixture) {
		appended := []client.Operation{client.AddInt64([]byte("a"), 1), client.SetValue([]byte("b"), nil).AppendResult(0)}
		for _, operations := range [][]client.Operation{{insertRow("a", "early")}, appended} {
			if _, err := f.client.ExecuteBatch(f.ctx, operations...); err == nil || !strings.Contains(err.Error(), "perkv upgrade finalize") {
				f.Errorf("err=%v: expected the command that enables the operations", err)
			}
		}
		f.requireSuccess(f.cluster.FinalizeUpgrade(f.ctx))
		time.Sleep(6 * time.Second) // The client refreshes the cluster version.
		f.executeBatch(insertRow("a", "1"))
		f.requireSequence("a", "1")
	})
}

// queueBehindGroup runs batches, in their order, as one group of the home "hot".
func (f *fixture) queueBehindGroup(batches ...[]client.Operation) []error {
	f.disableFastPath()
	f.warmUp(client.AddInt64([]byte("hot"), 1))
	slowKey := f.findForeignKey("hot", "slow")
	f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		if frame.Method == transport.MethodPrewrite && containsText(frame.Payload, string(slowKey)) {
			return simnet.Action{Delay: 50 * time.Millisecond}
		}
		return simnet.Action{}
	})
	var callers sync.WaitGroup
	errs := make([]error, len(batches)+1)
	for index, operations := range slices.Insert(batches, 0, []client.Operation{client.SetValue(slowKey, nil)}) {
		callers.Go(func() {
			_, errs[index] = f.client.ExecuteBatch(f.ctx, slices.Insert(operations, 0, client.AddInt64([]byte("hot"), 1))...)
		})
		time.Sleep(5 * time.Millisecond)
	}
	callers.Wait()
	f.requireSuccess(errs[0])
	return errs[1:]
}

func TestSequencedRowIsVisibleToTheOtherBatchesOfItsGroup(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		errs := f.queueBehindGroup(
			[]client.Operation{insertRow("j", "1")},
			[]client.Operation{client.CompareValue(getRowKey("j", 1), []byte("1")), insertRow("j", "replaced")},
			[]client.Operation{client.SetValue(getRowKey("j", 2), []byte("2")), client.SetValue(getRowKey("j", 3), []byte("3"))},
			[]client.Operation{insertRow("j", "declined")},
			[]client.Operation{client.AddInt64([]byte("j/count"), 1), insertRow("j", "4")})
		f.requireOperationError(errs[3], client.ErrKeyExists, 1, getRowKey("j", 3), "3")
		f.requireSuccess(errors.Join(slices.Delete(errs, 3, 4)...))
		f.requireSequence("j", "1", "2", "3", "4")
	})
}

func TestAppendedResultsLimitTheSizeOfAGroup(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		value := strings.Repeat("v", 600<<10)
		f.commitWrites(value, "j")
		var batches [][]client.Operation
		for range 4 {
			batches = append(batches, []client.Operation{client.RequireKey([]byte("j")), insertRow("j", "").AppendResult(1)})
		}
		f.requireSuccess(errors.Join(f.queueBehindGroup(batches...)...))
		f.requireSequence("j", value, value, value, value)
		commitTimestamps := map[client.Timestamp]bool{}
		start, end := client.GetPrefixRange([]byte("j/row/"))
		snapshot, err := f.observer.OpenSnapshot(f.ctx)
		f.requireSuccess(err)
		defer snapshot.Close()
		options := client.WatchOptions{After: client.NewTimestamp(time.Now().Add(-time.Second)), Until: snapshot.GetTimestamp()}
		for changes, err := range f.observer.WatchChanges(f.ctx, start, end, options) {
			f.requireSuccess(err)
			for _, change := range changes.Changes {
				commitTimestamps[change.CommitTS] = true
			}
		}
		if len(commitTimestamps) < 2 {
			f.Errorf("the rows have %d commit timestamps: expected that a group ends above 1 MiB", len(commitTimestamps))
		}
	})
}

func TestLargeBatchInsertsThousandsOfSequencedRows(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		operations, expected := make([]client.Operation, 2000), make([]string, 2000)
		for index := range operations {
			expected[index] = fmt.Sprint(index)
			operations[index] = insertRow("j", expected[index])
		}
		f.commitWrites("old", string(getRowKey("j", 1500)))
		_, err := f.client.ExecuteBatch(f.ctx, operations...)
		f.requireOperationError(err, client.ErrKeyExists, 1499, getRowKey("j", 1500), "old")
		f.executeBatch(slices.Insert(operations, 0, client.DeleteKey(getRowKey("j", 1500)))...)
		f.requireSequence("j", expected...)
	})
}

// The counter is in a healthy range, so only the rows reveal that the batch cannot commit.
func TestBlockedRowsDoNotStopAHotKey(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, blockRows := range map[string]func(f *fixture, firstRowKey []byte){
		"range without a leader": rangeFaults["kill"],
		"overloaded range":       rangeFaults["overload"],
		"lock that cannot be resolved": func(f *fixture, firstRowKey []byte) {
			primaryKey := f.findForeignKey("hot", "primary")
			f.requireSuccess(f.lockKey(firstRowKey, primaryKey))
			rangeFaults["kill"](f, primaryKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newUnreplicatedConfig(16<<20), func(f *fixture) {
				keyPrefix := f.findForeignKey("hot", "row/")
				if strings.HasPrefix(name, "lock") {
					keyPrefix = []byte("hot/row/")
				}
				commitCount := f.requireHotKeyLatency(50*time.Millisecond, time.Second)
				blockRows(f, slices.Concat(keyPrefix, encodeInt64(1)))
				defer f.startBatchStream(100*time.Millisecond, func(int) []client.Operation {
					return []client.Operation{client.AddInt64([]byte("hot"), 1), client.InsertSequencedValue([]byte("hot/count"), keyPrefix, nil)}
				}, f.requireBlockedBatch)()
				commitCount += f.requireHotKeyLatency(3*time.Second, 3*time.Second)
				// An aborted group takes at least 200 ms. A blocked batch whose home is the counter holds "hot" only for a reservation's TTL.
				commitCount += f.requireHotKeyLatency(2*time.Second, 150*time.Millisecond)
				f.requireInt64("hot", commitCount)
			})
		})
	}
}
