package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func (f *fixture) fetchTimestamp() client.Timestamp {
	f.Helper()
	snapshot := f.openSnapshot()
	defer snapshot.Close()
	return snapshot.GetTimestamp()
}

func (f *fixture) deleteKey(key string) client.Timestamp {
	f.Helper()
	commitTS, err := f.observer.RunTransaction(f.ctx, func(t *client.Transaction) error { return t.DeleteKey([]byte(key)) })
	f.requireSuccess(err)
	return commitTS
}

// watcher runs a feed of f.client in the background, and checks the order of its batches.
type watcher struct {
	f      *fixture
	cancel context.CancelFunc
	done   chan struct{}

	mutex      sync.Mutex
	changes    []client.Change
	resolvedTS client.Timestamp
	err        error
}

func (f *fixture) startWatcher(start, end string, options client.WatchOptions) *watcher {
	ctx, cancel := context.WithCancel(f.ctx)
	w := &watcher{f: f, cancel: cancel, done: make(chan struct{}), resolvedTS: options.After}
	go func() {
		defer close(w.done)
		for batch, err := range f.client.WatchChanges(ctx, []byte(start), []byte(end), options) {
			w.addBatch(batch, err)
		}
	}()
	f.Cleanup(w.stopFeed)
	return w
}

func (w *watcher) addBatch(batch client.ChangeBatch, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.err = err
		return
	}
	for index, change := range batch.Changes {
		previous := batch.Changes[max(index-1, 0)]
		isOrdered := index == 0 || previous.CommitTS < change.CommitTS ||
			previous.CommitTS == change.CommitTS && bytes.Compare(previous.Key, change.Key) < 0
		if !isOrdered || change.CommitTS <= w.resolvedTS || change.CommitTS > batch.ResolvedTS {
			w.f.Errorf("key=%q commit_ts=%d is out of order in the batch (%d, %d]", change.Key, change.CommitTS, w.resolvedTS, batch.ResolvedTS)
			break
		}
	}
	if batch.ResolvedTS < w.resolvedTS {
		w.f.Errorf("resolved_ts=%d follows resolved_ts=%d", batch.ResolvedTS, w.resolvedTS)
	}
	w.changes, w.resolvedTS = append(w.changes, batch.Changes...), batch.ResolvedTS
}

func (w *watcher) stopFeed() {
	w.cancel()
	<-w.done
}

func (w *watcher) getProgress() ([]client.Change, client.Timestamp, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.changes, w.resolvedTS, w.err
}

// waitUntilResolved returns the changes so far, once the feed has reached ts.
func (w *watcher) waitUntilResolved(ts client.Timestamp) []client.Change {
	w.f.Helper()
	for {
		changes, resolvedTS, err := w.getProgress()
		if resolvedTS >= ts {
			return changes
		}
		w.f.requireSuccess(err)
		time.Sleep(10 * time.Millisecond)
	}
}

// readChanges returns the changes of a feed that ends now.
func (f *fixture) readChanges(start, end string, options client.WatchOptions) ([]client.Change, error) {
	options.Until = f.fetchTimestamp()
	w := f.startWatcher(start, end, options)
	<-w.done
	changes, resolvedTS, err := w.getProgress()
	if err == nil && resolvedTS != options.Until {
		f.Errorf("the feed ended at resolved_ts=%d: expected until=%d", resolvedTS, options.Until)
	}
	return changes, err
}

// requireChanges compares changes with a list such as "a=1 b=2<1 c-", where "<" precedes a previous value and "-" is a delete.
func (f *fixture) requireChanges(changes []client.Change, expected string) {
	f.Helper()
	var descriptions []string
	for _, change := range changes {
		description := fmt.Sprintf("%s=%s", change.Key, change.Value)
		if change.IsDeleted {
			description = fmt.Sprintf("%s-", change.Key)
		}
		if change.PreviousValue != nil {
			description += fmt.Sprintf("<%s", change.PreviousValue)
		}
		descriptions = append(descriptions, description)
	}
	if actual := strings.Join(descriptions, " "); actual != expected {
		f.Fatalf("the changes are %.300q: expected %.300q", actual, expected)
	}
}

func TestWatchDeliversTheSameChangesLiveAndAfterwards(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		long := strings.Repeat("v", 1000)
		f.commitWrites("old", "b")
		options := client.WatchOptions{After: f.fetchTimestamp(), IncludePreviousValue: true}
		live := f.startWatcher("b", "z", options)
		live.waitUntilResolved(f.fetchTimestamp())

		firstTS := f.commitWrites("1", "y", "a", "b", "j\x00", "z")
		f.commitWrites(long, "y")
		f.commitWrites("", "y")
		f.deleteKey("y")
		f.executeBatch(client.RequireKey([]byte("b")), client.SetValue([]byte("c"), []byte("2")))
		f.beginWrites(f.observer, "never", "b").Rollback()
		const first = "b=1<old j\x00=1 y=1"
		later := "y=" + long + "<1 y=<" + long + " y-< c=2"
		f.requireChanges(live.waitUntilResolved(f.fetchTimestamp()), first+" "+later)
		live.stopFeed()

		time.Sleep(15 * time.Second) // The stores drop their change logs.
		changes, err := f.readChanges("b", "z", options)
		f.requireSuccess(err)
		f.requireChanges(changes, first+" "+later)
		changes, err = f.readChanges("b", "z", client.WatchOptions{After: firstTS})
		f.requireSuccess(err)
		f.requireChanges(changes, "y="+long+" y= y- c=2")
	})
}

func TestWatchDeliversTheLargestValuesWithTheirPredecessors(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		afterTS, first, second := f.fetchTimestamp(), strings.Repeat("1", 4<<20), strings.Repeat("2", 4<<20)
		key := strings.Repeat("k", 4<<10)
		f.commitWrites(first, key)
		f.commitWrites(second, key)
		changes, err := f.readChanges("", "", client.WatchOptions{After: afterTS, IncludePreviousValue: true})
		f.requireSuccess(err)
		f.requireChanges(changes, key+"="+first+" "+key+"="+second+"<"+first)
	})
}

func TestWatchWaitsForAFutureEndAndLagsUnderASecond(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		untilTS, batchCount := client.NewTimestamp(time.Now().Add(2*time.Second)), 0
		var resolvedTS client.Timestamp
		for batch, err := range f.client.WatchChanges(f.ctx, nil, nil, client.WatchOptions{Until: untilTS}) {
			f.requireSuccess(err)
			if lag := time.Since(batch.ResolvedTS.GetTime()); lag > 200*time.Millisecond || batch.ResolvedTS <= resolvedTS {
				f.Fatalf("resolved_ts=%d lags by %v after resolved_ts=%d", batch.ResolvedTS, lag, resolvedTS)
			}
			resolvedTS, batchCount = batch.ResolvedTS, batchCount+1
		}
		if resolvedTS != untilTS || batchCount < 10 {
			f.Fatalf("%d batches ended at resolved_ts=%d: expected at least 10, and until=%d", batchCount, resolvedTS, untilTS)
		}
	})
}

func TestWatchRejectsInvalidOptions(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		currentTS := f.fetchTimestamp()
		for name, test := range map[string]struct {
			start, end string
			options    client.WatchOptions
			expected   error
		}{
			"reversed span":    {"b", "a", client.WatchOptions{}, client.ErrInvalidArgument},
			"long bound":       {strings.Repeat("a", 5000), "", client.WatchOptions{}, client.ErrTooLarge},
			"end before start": {"", "", client.WatchOptions{After: currentTS, Until: currentTS - 1}, client.ErrInvalidArgument},
			"end in the past":  {"", "", client.WatchOptions{Until: currentTS}, client.ErrInvalidArgument},
			"future start":     {"", "", client.WatchOptions{After: client.NewTimestamp(time.Now().Add(time.Hour))}, client.ErrFutureTimestamp},
			"Unix time":        {"", "", client.WatchOptions{After: client.Timestamp(time.Now().UnixMilli())}, client.ErrSnapshotTooOld},
			"hold without TTL": {"", "", client.WatchOptions{HoldName: "fraud"}, client.ErrInvalidArgument},
			"TTL without hold": {"", "", client.WatchOptions{HoldTTL: time.Hour}, client.ErrInvalidArgument},
			"reserved hold":    {"", "", client.WatchOptions{HoldName: "client/a", HoldTTL: time.Hour}, client.ErrInvalidArgument},
		} {
			w := f.startWatcher(test.start, test.end, test.options)
			if <-w.done; !errors.Is(w.err, test.expected) {
				f.Errorf("%s: err=%v: expected %v", name, w.err, test.expected)
			}
		}
	})
}

func TestWatchEndsWithItsContextOrItsClient(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		canceled, closed := f.startWatcher("", "", client.WatchOptions{}), f.startWatcher("", "", client.WatchOptions{})
		closed.waitUntilResolved(f.fetchTimestamp())
		canceled.stopFeed()
		f.requireError(canceled.err, context.Canceled)
		f.requireSuccess(f.client.Close())
		<-closed.done
		f.requireError(closed.err, client.ErrClosed)
	})
}

func TestWatchRequiresAFinalizedUpgrade(t *testing.T) {
	runWithCluster(t, testcluster.Config{IsUnfinalized: true}, func(f *fixture) {
		options := client.WatchOptions{After: f.fetchTimestamp()}
		f.commitWrites("1", "a")
		if _, err := f.readChanges("", "", options); err == nil || !strings.Contains(err.Error(), "perkv upgrade finalize") {
			f.Fatalf("err=%v: expected the remedy", err)
		}
		f.requireSuccess(f.cluster.FinalizeUpgrade(f.ctx))
		time.Sleep(6 * time.Second) // The client refreshes the cluster version.
		changes, err := f.readChanges("", "", options)
		f.requireSuccess(err)
		f.requireChanges(changes, "a=1")
	})
}

func TestWatchShowsTheLastValueOfAGroupOfBatches(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const batchCount = 50
		w := f.startWatcher("", "", client.WatchOptions{After: f.fetchTimestamp()})
		results := make([]client.BatchResult, batchCount)
		var group sync.WaitGroup
		for index := range results {
			group.Go(func() {
				var err error
				results[index], err = f.observer.ExecuteBatch(f.ctx, client.AddInt64([]byte("hot"), 1), client.SetValue(fmt.Appendf(nil, "z%02d", index), nil))
				if err != nil {
					f.Error(err)
				}
			})
		}
		group.Wait()
		// The counter ascends, so its last value in a group is the highest.
		expectedCounters := map[client.Timestamp][]byte{}
		for _, result := range results {
			expectedCounters[result.CommitTS] = slices.MaxFunc([][]byte{expectedCounters[result.CommitTS], result.Values[0]}, bytes.Compare)
		}
		changes := w.waitUntilResolved(f.fetchTimestamp())
		if len(expectedCounters) == batchCount || len(changes) != batchCount+len(expectedCounters) {
			f.Fatalf("%d groups caused %d changes: expected fewer groups than batches, and one change for each of both",
				len(expectedCounters), len(changes))
		}
		for _, change := range changes {
			if string(change.Key) == "hot" && !bytes.Equal(change.Value, expectedCounters[change.CommitTS]) {
				f.Fatalf("the counter is %x at commit_ts=%d: expected %x", change.Value, change.CommitTS, expectedCounters[change.CommitTS])
			}
		}
	})
}

func TestWatchDeliversBulkLoads(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		w := f.startWatcher("", "", client.WatchOptions{After: f.fetchTimestamp()})
		var expected []client.KeyValue
		// The first load goes to the memtable. The others are ingested as tables, of short and of long values.
		for _, load := range []struct{ rowCount, valueSize int }{{10, 8}, {6000, 100}, {100, 5000}} {
			w.waitUntilResolved(f.fetchTimestamp())
			rows := make([]client.KeyValue, load.rowCount)
			for index := range rows {
				rows[index] = client.KeyValue{
					Key: fmt.Appendf(nil, "k%05d", len(expected)+index), Value: bytes.Repeat([]byte{byte(index)}, load.valueSize),
				}
			}
			f.requireSuccess(f.observer.LoadRows(f.ctx, rows, client.LoadOptions{}))
			expected = append(expected, rows...)
		}
		changes := w.waitUntilResolved(f.fetchTimestamp())
		if !slices.EqualFunc(changes, expected, func(change client.Change, row client.KeyValue) bool {
			return bytes.Equal(change.Key, row.Key) && bytes.Equal(change.Value, row.Value)
		}) {
			f.Fatalf("the %d changes differ from the %d loaded rows", len(changes), len(expected))
		}
	})
}
