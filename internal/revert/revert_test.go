package revert_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/revert"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	session *admin.Session
}

func runFixture(t *testing.T, settings *pb.ClusterSettings, test func(*fixture)) {
	t.Parallel()
	testcluster.RunSimulated(t, testcluster.Config{Settings: settings}, func(t *testing.T, cluster *testcluster.Cluster) {
		test(&fixture{t, cluster, &admin.Session{Connection: cluster.Admin, Client: cluster.MustNewClient(t)}})
	})
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) executeBatch(operations ...client.Operation) client.Timestamp {
	f.Helper()
	result, err := f.session.Client.ExecuteBatch(f.Context(), operations...)
	f.requireSuccess(err)
	return result.CommitTS
}

func (f *fixture) readRows() map[string]string {
	f.Helper()
	snapshot, err := f.session.Client.OpenSnapshot(f.Context())
	f.requireSuccess(err)
	defer snapshot.Close()
	rows := map[string]string{}
	for row, err := range snapshot.ScanRange(f.Context(), nil, nil, client.ScanOptions{}) {
		f.requireSuccess(err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

// revertWindow returns a line for each outcome.
func (f *fixture) revertWindow(options revert.Options) (lines []string, err error) {
	options.RetryTimeout = time.Minute
	onOutcomes := options.ReportOutcomes
	options.ReportOutcomes = func(outcomes []revert.Outcome) error {
		for _, outcome := range outcomes {
			lines = append(lines, fmt.Sprintf("%s %s", outcome.Key, outcome.Action))
		}
		if onOutcomes != nil {
			return onOutcomes(outcomes)
		}
		return nil
	}
	err = revert.RevertWindow(f.Context(), f.session, options)
	return lines, err
}

func setValue(key, value string) client.Operation { return client.SetValue([]byte(key), []byte(value)) }

func deleteKey(key string) client.Operation { return client.DeleteKey([]byte(key)) }

func TestRevertUndoesOnlyTheWindowInTheSpan(t *testing.T) {
	for _, memoryLimit := range []int{0, 1} {
		t.Run(fmt.Sprint(memoryLimit), func(t *testing.T) {
			runFixture(t, nil, func(f *fixture) {
				f.requireSuccess(f.cluster.SplitRange(f.Context(), []byte("e")))
				afterTS := f.executeBatch(setValue("a", "0"), setValue("deleted", "0"), setValue("empty", ""), setValue("later", "0"),
					setValue("returned", "0"), setValue("rewritten", "0"), setValue("twice", "0"), setValue("untouched", "0"))
				f.executeBatch(setValue("a", "1"), setValue("created", ""), deleteKey("deleted"), deleteKey("empty"), setValue("later", "1"),
					setValue("returned", "1"), setValue("rewritten", "1"), setValue("transient", "1"), setValue("twice", "1"), setValue("z", "1"))
				untilTS := f.executeBatch(setValue("twice", "2"), deleteKey("transient"))
				f.executeBatch(setValue("later", "3"), setValue("returned", "0"), setValue("rewritten", "1"), setValue("untouched", "3"))

				options := revert.Options{
					StartKey: []byte("created"), EndKey: []byte("z"), AfterTS: afterTS, UntilTS: untilTS, MemoryLimit: memoryLimit,
					AllowsPartialTransactions: true,
				}
				firstLines := []string{"created deleted", "deleted restored", "empty restored", "later written-since",
					"returned already-restored", "rewritten written-since", "twice restored"}
				repeatedLines := []string{"created already-restored", "deleted already-restored", "empty already-restored", "later written-since",
					"returned already-restored", "rewritten written-since", "twice already-restored"}
				revertedRows := map[string]string{
					"a": "1", "deleted": "0", "empty": "", "later": "3", "returned": "0", "rewritten": "1", "twice": "0", "untouched": "3", "z": "1",
				}
				for index, step := range []struct {
					isDryRun      bool
					expectedLines []string
					expectedRows  map[string]string
				}{{true, firstLines, f.readRows()}, {false, firstLines, revertedRows}, {false, repeatedLines, revertedRows}} {
					options.IsDryRun = step.isDryRun
					lines, err := f.revertWindow(options)
					f.requireSuccess(err)
					if rows := f.readRows(); !slices.Equal(lines, step.expectedLines) || !maps.Equal(rows, step.expectedRows) {
						f.Fatalf("run %d: outcomes=%q rows=%q: expected %q and %q", index, lines, rows, step.expectedLines, step.expectedRows)
					}
				}
			})
		})
	}
}

// Each key is incremented once beside the revert. Whichever comes first, that increment must survive.
func TestRevertOverwritesNoConcurrentWriteDuringAFailover(t *testing.T) {
	const keyCount, badValue = 200, 1000
	runFixture(t, nil, func(f *fixture) {
		formatKey := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
		f.requireSuccess(f.cluster.SplitRange(f.Context(), formatKey(keyCount/2)))
		var initialWrites, badWrites []client.Operation
		for index := range keyCount {
			initialWrites = append(initialWrites, client.AddInt64(formatKey(index), 0))
			badWrites = append(badWrites, client.AddInt64(formatKey(index), badValue))
		}
		options := revert.Options{AfterTS: f.executeBatch(initialWrites...), UntilTS: f.executeBatch(badWrites...), MemoryLimit: 4 << 10}
		options.AllowsPartialTransactions = true
		leader, err := f.cluster.FindRangeLeader(f.Context(), formatKey(keyCount-1))
		f.requireSuccess(err)

		var writers sync.WaitGroup
		actions := map[string]revert.Action{}
		startWrites := func(firstIndex, count int) {
			for index := firstIndex; index < min(firstIndex+count, keyCount); index++ {
				writers.Go(func() {
					time.Sleep(rand.N(30 * time.Millisecond))
					if _, err := f.session.Client.ExecuteBatch(f.Context(), client.AddInt64(formatKey(index), 1)); err != nil {
						f.Error(err)
					}
				})
			}
		}
		const leadCount = 10 // The writers stay this many keys ahead of the revert.
		startWrites(0, leadCount)
		options.ReportOutcomes = func(outcomes []revert.Outcome) error {
			startWrites(len(actions)+leadCount, len(outcomes))
			for _, outcome := range outcomes {
				actions[string(outcome.Key)] = outcome.Action
			}
			if len(actions) > keyCount*3/4 && leader.IsRunning() {
				leader.Kill()
			}
			return nil
		}
		lines, err := f.revertWindow(options)
		writers.Wait()
		f.requireSuccess(err)
		if len(lines) != keyCount || !slices.IsSorted(lines) {
			f.Fatalf("outcomes=%q: expected each of %d keys once, in order", lines, keyCount)
		}
		counts := map[revert.Action]int{}
		for key, value := range f.readRows() {
			counts[actions[key]]++
			expected := map[revert.Action]int64{revert.ActionRestored: 1, revert.ActionWrittenSince: badValue + 1}[actions[key]]
			if value != string(client.EncodeInt64(expected)) {
				f.Errorf("key=%s action=%s value=%x: expected %d", key, actions[key], value, expected)
			}
		}
		if counts[revert.ActionRestored] == 0 || counts[revert.ActionWrittenSince] == 0 {
			f.Fatalf("counts=%v: expected writes both before and after the revert", counts)
		}
	})
}

func TestRevertHoldsItsWindowAndRejectsAnExpiredOne(t *testing.T) {
	const retention = 2 * time.Second
	runFixture(t, &pb.ClusterSettings{GcRetentionMs: uint64(retention.Milliseconds())}, func(f *fixture) {
		options := revert.Options{
			AfterTS: f.executeBatch(setValue("a", "0"), setValue("b", "0")), UntilTS: f.executeBatch(setValue("a", "1"), setValue("b", "1")),
			MemoryLimit: 1, AllowsPartialTransactions: true,
			ReportOutcomes: func([]revert.Outcome) error {
				time.Sleep(5 * retention)
				return nil
			},
		}
		_, err := f.revertWindow(options)
		f.requireSuccess(err)
		if rows := f.readRows(); rows["a"] != "0" || rows["b"] != "0" {
			f.Fatalf("rows=%q: expected both values to be 0", rows)
		}
		time.Sleep(10 * retention)
		if _, err := f.revertWindow(options); !errors.Is(err, client.ErrSnapshotTooOld) || !strings.Contains(err.Error(), "oldest readable") {
			f.Fatalf("error=%v: expected ErrSnapshotTooOld with the oldest readable timestamp", err)
		}
	})
}

func TestRevertEndsWithoutProgress(t *testing.T) {
	runFixture(t, nil, func(f *fixture) {
		options := revert.Options{AfterTS: f.executeBatch(setValue("a", "0")), UntilTS: f.executeBatch(setValue("a", "1")), RetryTimeout: 3 * time.Second}
		for _, store := range f.cluster.ListStores()[:2] {
			store.Kill()
		}
		if err := revert.RevertWindow(f.Context(), f.session, options); !errors.Is(err, revert.ErrNoProgress) {
			f.Fatalf("error=%v: expected ErrNoProgress", err)
		}
	})
}

// A restore deletes its marker after it has raised the safe point, so a window can contain that deletion.
func TestRevertDoesNotRecreateTheRestoreMarker(t *testing.T) {
	runFixture(t, nil, func(f *fixture) {
		afterTS := f.executeBatch(setValue(kv.RestoreMarkerKey, "finishing"), setValue("a", "0"))
		untilTS := f.executeBatch(deleteKey(kv.RestoreMarkerKey), setValue("a", "1"))
		lines, err := f.revertWindow(revert.Options{AfterTS: afterTS, UntilTS: untilTS})
		f.requireSuccess(err)
		if rows := f.readRows(); !slices.Equal(lines, []string{"a restored"}) || !maps.Equal(rows, map[string]string{"a": "0"}) {
			f.Errorf("lines=%q rows=%q: expected only the key a, with the value 0", lines, rows)
		}
	})
}
