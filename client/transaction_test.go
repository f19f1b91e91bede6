package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
)

// collectRows returns each row as "key=value". It then overwrites the row, whose bytes the caller owns.
func (f *fixture) collectRows(reader client.Reader, start, end string, options client.ScanOptions) (rows []string) {
	f.Helper()
	for row, err := range reader.ScanRange(f.ctx, []byte(start), []byte(end), options) {
		f.requireSuccess(err)
		rows = append(rows, string(row.Key)+"="+string(row.Value))
		clear(append(row.Key, "appended"...))
		clear(append(row.Value, "appended"...))
		clear(row.Key)
		clear(row.Value)
	}
	return rows
}

func scanModel(model map[string]string, start, end string, options client.ScanOptions) (rows []string) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= start && (end == "" || key < end) {
			rows = append(rows, key+"="+model[key])
		}
	}
	if options.Reverse {
		slices.Reverse(rows)
	}
	if options.Limit > 0 {
		rows = rows[:min(len(rows), options.Limit)]
	}
	return rows
}

func TestTransactionReadsMatchAModel(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		random, model := rand.New(rand.NewPCG(1, 2)), map[string]string{}
		drawKey := func() string { return string(rune('a'+random.IntN(26))) + strings.Repeat("\x00", random.IntN(2)) }
		drawBound := func() string { return []string{"", drawKey(), drawKey()}[random.IntN(3)] }
		for round := range 20 {
			transaction := f.beginWrites(f.client, "")
			for step := range 5 + 5*round { // Later rounds exceed the size of an unindexed buffer.
				key, value := drawKey(), fmt.Sprint(round, "/", step)[:random.IntN(4)]
				_, exists := model[key]
				switch choice := random.IntN(4); {
				case choice == 0:
					f.requireSuccess(transaction.DeleteKey([]byte(key)))
					delete(model, key)
				case choice == 1:
					f.requireSuccess(transaction.LockKey([]byte(key)))
				case choice == 2 && !exists:
					f.requireSuccess(transaction.InsertValue([]byte(key), []byte(value)))
					model[key] = value
				default:
					f.requireSuccess(transaction.SetValue([]byte(key), []byte(value)))
					model[key] = value
				}

				start, end := drawBound(), drawBound()
				options := client.ScanOptions{Limit: random.IntN(3) * random.IntN(6), Reverse: random.IntN(2) == 0}
				rows, expected := f.collectRows(transaction, start, end, options), scanModel(model, start, end, options)
				if !slices.Equal(rows, expected) {
					f.Fatalf("scan [%q, %q) %+v: rows=%q: expected %q", start, end, options, rows, expected)
				}
				keys := [][]byte{[]byte(key), []byte(drawKey()), []byte(drawKey()), []byte(key)}
				values, err := transaction.GetValues(f.ctx, keys)
				f.requireSuccess(err)
				for _, key := range keys[:3] {
					expected, exists := model[string(key)]
					many, isListed := values[string(key)]
					single, found, err := transaction.GetValue(f.ctx, key)
					if err != nil || found != exists || isListed != exists || string(single) != expected || string(many) != expected {
						f.Fatalf("key %q: %q found=%t, %q listed=%t, err=%v: expected %q", key, single, found, many,
							isListed, err, expected)
					}
				}
			}
			_, err := transaction.Commit(f.ctx)
			f.requireSuccess(err)
		}
	})
}

func TestInsertOfAnExistingKeyFailsTheCommit(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "j")
		for _, operations := range []string{"insert", "lock insert", "insert set", "insert delete", "delete insert insert"} {
			transaction, key := f.beginWrites(f.client, "new", "a"), []byte("j")
			for operation := range strings.FieldsSeq(operations) {
				_ = map[string]func() error{ // A caller that ignores errors must still not commit.
					"insert": func() error { return transaction.InsertValue(key, key) },
					"set":    func() error { return transaction.SetValue(key, key) },
					"delete": func() error { return transaction.DeleteKey(key) },
					"lock":   func() error { return transaction.LockKey(key) },
				}[operation]()
			}
			if _, err := transaction.Commit(f.ctx); !errors.Is(err, client.ErrKeyExists) {
				f.Fatalf("%s: err=%v: expected ErrKeyExists", operations, err)
			}
		}
		f.requireValues("", "a")
		f.requireValues("old", "j")
	})
}

func TestLockKeyPreventsWriteSkew(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "a", "z")
		first, second := f.beginWrites(f.client, "new", "a"), f.beginWrites(f.client, "new", "z")
		f.requireSuccess(errors.Join(first.LockKey([]byte("z")), second.LockKey([]byte("a"))))
		_, err := first.Commit(f.ctx)
		f.requireSuccess(err)
		_, err = second.Commit(f.ctx)
		f.requireError(err, client.ErrConflict)
		f.requireValues("old", "z")
	})
}

func TestWritesCopyTheirArguments(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction, key, value := f.beginWrites(f.client, ""), []byte("a"), []byte("new")
		f.requireSuccess(transaction.SetValue(key, value))
		clear(key)
		clear(value)
		_, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		f.requireValues("new", "a")
	})
}

func TestLimitsAreRefusedAtOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction, value := f.beginWrites(f.client, ""), make([]byte, kv.MaxValueSize)
		requireLimit := func(err error, limit string) {
			f.Helper()
			if !errors.Is(err, client.ErrTooLarge) || !strings.Contains(err.Error(), limit) {
				f.Fatalf("err=%v: expected ErrTooLarge with %q", err, limit)
			}
		}
		f.requireError(transaction.SetValue(nil, nil), client.ErrInvalidArgument)
		requireLimit(transaction.DeleteKey(make([]byte, kv.MaxKeySize+1)), "4 KiB")
		requireLimit(transaction.SetValue([]byte("a"), append(value, 0)), "4 MiB")
		for i := range 24 {
			f.requireSuccess(transaction.SetValue(fmt.Append(nil, "large", i), value))
		}
		f.requireSuccess(transaction.SetValue([]byte("large0"), value)) // A replacement does not count twice.
		requireLimit(transaction.SetValue([]byte("a"), value), "100 MiB")
		for i := range kv.MaxTransactionKeyCount - 24 {
			if err := transaction.LockKey(fmt.Append(nil, i)); err != nil {
				f.Fatal(err)
			}
		}
		requireLimit(transaction.LockKey([]byte("a")), "500000 keys")
	})
}

func TestValuesBeyondOnePageAreRead(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		value := strings.Repeat("v", 700<<10)
		f.commitWrites(value, "a", "b", "c", "d")
		values, err := f.beginWrites(f.client, "").GetValues(f.ctx, [][]byte{{'d'}, {'c'}, {'b'}, {'a'}})
		if err != nil || len(values) != 4 || string(values["d"]) != value {
			f.Fatalf("value_count=%d err=%v", len(values), err)
		}
	})
}

func TestRunTransactionWritesNothingAfterAnErrorOrPanic(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var leaked *client.Transaction
		runWithResult := func(getResult func() error) (err error) {
			defer func() {
				if recovered := recover(); recovered != nil {
					err = recovered.(error)
				}
			}()
			_, err = f.client.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
				leaked = transaction
				f.requireSuccess(transaction.SetValue([]byte("a"), []byte("new")))
				return getResult()
			})
			return err
		}
		// An ErrConflict from fn is not an abort of this transaction, so it is not retried.
		for _, getResult := range []func() error{func() error { return client.ErrConflict },
			func() error { panic(client.ErrConflict) }} {
			f.requireError(runWithResult(getResult), client.ErrConflict)
			_, err := leaked.Commit(f.ctx)
			f.requireError(err, client.ErrClosed)
		}
		f.requireValues("", "a")
	})
}

func TestFinishedObjectsRefuseUse(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "new", "a")
		commitTS, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		transaction.Rollback()
		if repeatedTS, err := transaction.Commit(f.ctx); repeatedTS != commitTS || err != nil {
			f.Fatalf("second Commit: ts=%d err=%v: expected %d", repeatedTS, err, commitTS)
		}
		f.requireError(transaction.SetValue([]byte("a"), nil), client.ErrClosed)
		_, _, err = transaction.GetValue(f.ctx, []byte("a"))
		f.requireError(err, client.ErrClosed)

		pending := f.beginWrites(f.client, "late", "a")
		f.requireSuccess(errors.Join(f.client.Close(), f.client.Close()))
		_, err = pending.Commit(f.ctx)
		f.requireError(err, client.ErrClosed)
		_, err = f.client.OpenSnapshot(f.ctx)
		f.requireError(err, client.ErrClosed)
		f.requireValues("new", "a")
	})
}

func TestReadOnlyCommitSendsNothing(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "")
		f.cluster.Network.IsolateHost("client")
		if ts, err := transaction.Commit(f.newDeadline(time.Second)); err != nil || ts != transaction.GetTimestamp() {
			f.Fatalf("ts=%d err=%v: expected the start timestamp", ts, err)
		}
		_, err := f.client.OpenSnapshot(f.newDeadline(time.Second))
		f.requireError(err, client.ErrUnavailable, context.DeadlineExceeded)
	})
}

func TestLongScanStopsWithItsConsumer(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		keys := make([]string, 3000)
		for i := range keys {
			keys[i] = fmt.Sprintf("%c%04d", 'a'+i%26, i)
		}
		f.commitWrites(strings.Repeat("v", 2000), keys...)
		slices.Sort(keys)
		reader := f.beginWrites(f.client, "")
		rows := f.collectRows(reader, "", "", client.ScanOptions{Limit: 2500, Reverse: true})
		if len(rows) != 2500 || !strings.HasPrefix(rows[2499], keys[500]) {
			f.Fatalf("row_count=%d: expected 2500 rows down to %s", len(rows), keys[500])
		}
		requestCount, rowCount := f.filterFrames(transport.MethodScan, nil), 0
		for _, err := range reader.ScanRange(f.ctx, nil, nil, client.ScanOptions{}) {
			f.requireSuccess(err)
			if rowCount++; rowCount == 300 {
				time.Sleep(time.Second)
				break
			}
		}
		time.Sleep(time.Second)
		if count := requestCount.Load(); count != 3 {
			f.Fatalf("request_count=%d: expected two consumed pages and one prefetched page", count)
		}
	})
}
