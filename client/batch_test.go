package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func encodeInt64(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }

// decodeInt64 returns 0 for an absent value.
func decodeInt64(value []byte) int64 {
	if value == nil {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

func (f *fixture) executeBatch(operations ...client.Operation) client.BatchResult {
	f.Helper()
	result, err := f.client.ExecuteBatch(f.ctx, operations...)
	f.requireSuccess(err)
	return result
}

func (f *fixture) readInt64(key string) int64 {
	f.Helper()
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	value, _, err := snapshot.GetValue(f.ctx, []byte(key))
	f.requireSuccess(err)
	return decodeInt64(value)
}

func (f *fixture) requireInt64(key string, expected int64) {
	f.Helper()
	if value := f.readInt64(key); value != expected {
		f.Fatalf("key %q has value=%d: expected %d", key, value, expected)
	}
}

// runWithEachEvaluator runs test for a batch that may take the fast path, for one that its home evaluates, and for one that padding
// makes so long that the client does. The caller appends padding to its operations.
func runWithEachEvaluator(t *testing.T, test func(f *fixture, padding []client.Operation)) {
	for name, paddingCount := range map[string]int{"fast path": 0, "home": 0, "client": 1024} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				if name == "home" {
					f.disableFastPath()
				}
				padding := make([]client.Operation, paddingCount)
				for i := range padding {
					padding[i] = client.DeleteKey([]byte("padding"))
				}
				requestCount := f.filterFrames(transport.MethodExecuteBatch, nil)
				test(f, padding)
				if isSent := requestCount.Load() > 0; isSent != (paddingCount == 0) {
					f.Fatalf("the client sent %d batches with %d padding operations", requestCount.Load(), paddingCount)
				}
			})
		})
	}
}

func TestBatchAppliesOperationsInOrder(t *testing.T) {
	runWithEachEvaluator(t, func(f *fixture, padding []client.Operation) {
		f.commitWrites("old", "a", "i", "j")
		a, i, j, q, r := []byte("a"), []byte("i"), []byte("j"), []byte("q"), []byte("r")
		steps := []struct {
			operation client.Operation
			expected  []byte
		}{
			{client.CompareValue(a, []byte("old")), []byte("old")},
			{client.DeleteKey(a), nil},
			{client.CompareValue(a, nil), nil},
			{client.InsertValue(a, []byte("new")), []byte("new")},
			{client.RequireKey(a), []byte("new")},
			{client.RequireKey(i), []byte("old")},
			{client.DeleteKey(j), nil},
			{client.AddInt64(q, -5), encodeInt64(-5)},
			{client.AddInt64WithMinimum(q, 12, 7), encodeInt64(7)},
			{client.SetValue(r, nil), []byte{}},
			{client.CompareValue(r, []byte{}), []byte{}},
		}
		var operations []client.Operation
		var expected [][]byte
		for _, step := range steps {
			operations, expected = append(operations, step.operation), append(expected, step.expected)
		}
		result := f.executeBatch(append(operations, padding...)...)
		if values := result.Values[:len(steps)]; !reflect.DeepEqual(values, expected) || result.Sequence != 0 {
			f.Fatalf("values=%q sequence=%d: expected %q and 0", values, result.Sequence, expected)
		}
		f.requireValues("new", "a")
		f.requireValues("old", "i")
		f.requireValues("", "j")
		f.requireInt64("q", 7)
		for ts, expected := range map[client.Timestamp]string{result.CommitTS - 1: "old", result.CommitTS: "new"} {
			snapshot, err := f.observer.OpenSnapshotAt(f.ctx, ts)
			f.requireSuccess(err)
			f.requireReaderValues(snapshot, expected, "a")
			snapshot.Close()
		}
	})
}

func TestFailedOperationLeavesNoEffect(t *testing.T) {
	runWithEachEvaluator(t, func(f *fixture, padding []client.Operation) {
		text, empty, absent, number := []byte("i/text"), []byte("i/empty"), []byte("q/absent"), []byte("q/number")
		f.commitWrites("text", string(text))
		f.commitWrites("", string(empty))
		f.commitWrites(string(encodeInt64(-2)), string(number))
		for _, test := range []struct {
			operation  client.Operation
			key, value []byte
			expected   error
		}{
			{client.InsertValue(text, nil), text, []byte("text"), client.ErrKeyExists},
			{client.InsertValue(empty, nil), empty, []byte{}, client.ErrKeyExists},
			{client.InsertValue([]byte("a"), nil), []byte("a"), []byte("first"), client.ErrKeyExists},
			{client.CompareValue(text, []byte("other")), text, []byte("text"), client.ErrConditionFailed},
			{client.CompareValue(empty, nil), empty, []byte{}, client.ErrConditionFailed},
			{client.CompareValue(absent, []byte{}), absent, nil, client.ErrConditionFailed},
			{client.RequireKey(absent), absent, nil, client.ErrConditionFailed},
			{client.AddInt64(text, 1), text, []byte("text"), client.ErrConditionFailed},
			{client.AddInt64(empty, 1), empty, []byte{}, client.ErrConditionFailed},
			{client.AddInt64(number, math.MinInt64), number, encodeInt64(-2), client.ErrConditionFailed},
			{client.AddInt64([]byte("b"), 1), []byte("b"), encodeInt64(math.MaxInt64), client.ErrConditionFailed},
			{client.AddInt64WithMinimum(number, 1, 0), number, encodeInt64(-2), client.ErrConditionFailed},
			{client.AddInt64WithMinimum(absent, -1, 0), absent, nil, client.ErrConditionFailed},
		} {
			_, err := f.client.ExecuteBatch(f.ctx, append([]client.Operation{
				client.SetValue([]byte("a"), []byte("first")), client.AddInt64([]byte("b"), math.MaxInt64),
				test.operation, client.RequireKey([]byte("z")),
			}, padding...)...)
			f.requireError(err, test.expected)
			failed, _ := errors.AsType[*client.OperationError](err)
			if failed == nil || failed.Index != 2 || !bytes.Equal(failed.Key, test.key) ||
				!reflect.DeepEqual(failed.Value, test.value) {
				f.Fatalf("err=%#v: expected index 2, key=%q and value=%q", failed, test.key, test.value)
			}
			f.requireValues("", "a", "b")
		}
		// The failed batches have released their keys.
		_, err := f.beginWrites(f.observer, "free", "a", "b", string(absent), string(number), "z").Commit(f.ctx)
		f.requireSuccess(err)
	})
}

func TestBatchConditionConflictsWithAConcurrentWrite(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.commitWrites("open", "q")
		transaction := f.beginWrites(f.observer, "closed", "q")
		f.executeBatch(client.CompareValue([]byte("q"), []byte("open")), client.AddInt64([]byte("a"), 1))
		_, err := transaction.Commit(f.ctx)
		f.requireError(err, client.ErrConflict)
	})
}

func TestEmptyBatchReturnsACurrentTimestamp(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		commitTS := f.commitWrites("value", "a")
		if result := f.executeBatch(); result.CommitTS <= commitTS || len(result.Values) != 0 {
			f.Fatalf("result=%+v: expected no values and a timestamp above %d", result, commitTS)
		}
	})
}

func TestBatchHandlesLargeValues(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		large, medium := bytes.Repeat([]byte("v"), 4<<20), bytes.Repeat([]byte("m"), 600<<10)
		f.executeBatch(client.SetValue([]byte("a"), large), client.SetValue([]byte("q"), large),
			client.SetValue([]byte("i"), medium))
		for _, test := range []struct {
			keys     string
			expected []byte
		}{{"ba", large}, {"bq", large}, {"a", large}, {"biii", medium}} {
			var operations []client.Operation
			for key := range strings.SplitSeq(test.keys, "") {
				if key == "b" {
					operations = append(operations, client.AddInt64([]byte(key), 1))
				} else {
					operations = append(operations, client.RequireKey([]byte(key)))
				}
			}
			if value := f.executeBatch(operations...).Values[len(operations)-1]; !bytes.Equal(value, test.expected) {
				f.Fatalf("keys=%q: the last value has %d bytes: expected %d", test.keys, len(value), len(test.expected))
			}
		}
		f.requireInt64("b", 3)
	})
}

func TestLargeBatchThatConflictsUntilItsDeadlineIsUnavailable(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		key := []byte("a")
		startTS, err := f.cluster.Admin.Meta.GetTimestamp(f.ctx)
		f.requireSuccess(err)
		_, err = f.cluster.Admin.Coordinator.PrewriteKeys(f.ctx,
			coordinator.Prewrite{StartTS: startTS, PrimaryKey: key, LockTTL: time.Minute}, []*pb.Mutation{{Key: key}})
		f.requireSuccess(err)
		_, err = f.client.ExecuteBatch(f.newDeadline(3*time.Second), client.SetValue(key, make([]byte, 2<<20)))
		if f.requireError(err, client.ErrUnavailable, context.DeadlineExceeded); errors.Is(err, client.ErrConflict) {
			f.Fatalf("err=%v: expected no ErrConflict", err)
		}
	})
}

func TestBatchBeyondALimitFailsAtOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		value := make([]byte, 4<<20+1)
		newOperations := func(count int, value []byte) (operations []client.Operation) {
			for i := range count {
				operations = append(operations, client.SetValue(fmt.Append(nil, i), value))
			}
			return operations
		}
		for limit, operations := range map[string][]client.Operation{
			"4 KiB":       {client.RequireKey(value[:4<<10+1])},
			"4 MiB":       newOperations(1, value),
			"100 MiB":     newOperations(26, value[1:]),
			"500000 keys": newOperations(500_001, nil),
		} {
			_, err := f.client.ExecuteBatch(f.newDeadline(0), operations...)
			if !errors.Is(err, client.ErrTooLarge) || !strings.Contains(err.Error(), limit) {
				f.Fatalf("err=%v: expected ErrTooLarge with the limit %q", err, limit)
			}
		}
		_, err := f.client.ExecuteBatch(f.ctx, client.Operation{})
		f.requireError(err, client.ErrInvalidArgument)
		f.requireSuccess(f.client.Close())
		_, err = f.client.ExecuteBatch(f.ctx, client.DeleteKey([]byte("a")))
		f.requireError(err, client.ErrClosed)
	})
}
