package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// tableRowCount rows of newRows are enough for the stores to ingest them as files.
const tableRowCount = 1500

// newRows returns rows with empty, short and long values, and a zero byte in each key.
func newRows(prefix string, rowCount int) []client.KeyValue {
	rows := make([]client.KeyValue, rowCount)
	for index := range rows {
		rows[index].Key = fmt.Appendf(nil, "%s\x00%06d", prefix, index)
		rows[index].Value = bytes.Repeat([]byte{byte(index)}, index%3*index%1000)
	}
	return rows
}

func isSameRow(a, b client.KeyValue) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}

func scanRows(ctx context.Context, reader client.Reader) (rows []client.KeyValue, err error) {
	for row, err := range reader.ScanRange(ctx, nil, nil, client.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func (f *fixture) openSnapshot() *client.Snapshot {
	f.Helper()
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	f.Cleanup(snapshot.Close)
	return snapshot
}

// requireRows checks all rows of reader.
func (f *fixture) requireRows(reader client.Reader, expected []client.KeyValue) {
	f.Helper()
	actual, err := scanRows(f.ctx, reader)
	if f.requireSuccess(err); !slices.EqualFunc(actual, expected, isSameRow) {
		f.Fatalf("read_ts=%d has %d rows that differ from the %d expected ones",
			reader.GetTimestamp(), len(actual), len(expected))
	}
}

func TestLoadRowsInvalidatesProofsOfAbsence(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var expected []client.KeyValue
		for index, prefix := range []string{"a", "i", "j", "q"} {
			rows := newRows(prefix, []int{3, tableRowCount}[index%2])
			key, value := string(rows[1].Key), string(rows[1].Value)
			f.requireValues("", key) // The version cache now holds the absence.
			earlierSnapshot, earlierWriter := f.openSnapshot(), f.beginWrites(f.observer, "late", key)
			f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{FillCache: index >= 2}))
			f.requireValues(value, key)
			f.requireReaderValues(earlierSnapshot, "", key)
			f.requireRows(earlierSnapshot, expected)
			_, err := earlierWriter.Commit(f.ctx)
			f.requireError(err, client.ErrConflict)
			_, err = f.observer.ExecuteBatch(f.ctx, client.InsertValue(rows[2].Key, nil))
			f.requireError(err, client.ErrKeyExists)
			expected = append(expected, rows...)
		}
		f.requireRows(f.openSnapshot(), expected)
		f.requireSuccess(f.cluster.CheckAllRanges(f.ctx))
	})
}

func TestLoadRowsSkipsPresentAndLaterWrittenKeys(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		rows := slices.Concat(newRows("a", tableRowCount), newRows("q", 10))
		present, deletedEarlier, writtenLater, deletedLater := rows[5].Key, rows[7].Key, rows[800].Key, rows[900].Key
		f.commitWrites("old", string(present), string(deletedEarlier))
		_, err := f.observer.ExecuteBatch(f.ctx, client.DeleteKey(deletedEarlier))
		f.requireSuccess(err)
		snapshot := f.openSnapshot()
		_, err = f.observer.ExecuteBatch(f.ctx, client.SetValue(writtenLater, []byte("new")), client.DeleteKey(deletedLater))
		f.requireSuccess(err)
		f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{Snapshot: snapshot}))
		rows[5].Value, rows[800].Value = []byte("old"), []byte("new")
		f.requireRows(f.openSnapshot(), slices.Delete(rows, 900, 901))
		f.requireSuccess(f.cluster.CheckAllRanges(f.ctx))
	})
}

func TestLoadRowsSettlesLocksOfCommittedAndAbandonedTransactions(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		rows := newRows("q", 10)
		prewriteKey := func(key, primaryKey []byte, startTS client.Timestamp) {
			f.requireSuccess(f.cluster.Admin.Router.CallKey(f.ctx, key, transport.MethodPrewrite, &pb.PrewriteRequest{
				StartTs: uint64(startTS), PrimaryKey: primaryKey, LockTtlMs: 2000,
				Mutations: []*pb.Mutation{{Key: key, Value: []byte("locked")}},
			}, &pb.PrewriteResponse{}))
		}
		primaryKey, committedTS := []byte("a"), f.openSnapshot().GetTimestamp()
		prewriteKey(primaryKey, primaryKey, committedTS)
		prewriteKey(rows[2].Key, primaryKey, committedTS)
		f.requireSuccess(f.cluster.Admin.Router.CallKey(f.ctx, primaryKey, transport.MethodCommit,
			&pb.CommitRequest{StartTs: uint64(committedTS), Keys: [][]byte{primaryKey}}, &pb.CommitResponse{}))
		prewriteKey(rows[4].Key, rows[4].Key, f.openSnapshot().GetTimestamp())
		f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{}))
		rows[2].Value = []byte("locked")
		f.requireRows(f.openSnapshot(), append([]client.KeyValue{{Key: primaryKey, Value: []byte("locked")}}, rows...))
	})
}

func TestDelayedLoadRequestDoesNotReviveDeletedRows(t *testing.T) {
	runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 1000}}, func(f *fixture) {
		rows := newRows("a", 3)
		f.filterFrames(transport.MethodLoadRows, func(frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Duplicate: !frame.IsReply(), Hold: !frame.IsReply()}
		})
		f.requireSuccess(f.client.LoadRows(f.ctx, rows[:2], client.LoadOptions{}))
		_, err := f.observer.ExecuteBatch(f.ctx, client.DeleteKey(rows[0].Key))
		f.requireSuccess(err)
		releaseRequest := func() {
			if f.cluster.Network.ReleaseHeldFrames() == 0 {
				f.Fatal("no request was held")
			}
			time.Sleep(time.Second)
			f.requireValues("", string(rows[0].Key), string(rows[2].Key))
		}
		releaseRequest()

		f.requireSuccess(f.client.LoadRows(f.ctx, rows[2:], client.LoadOptions{}))
		_, err = f.observer.ExecuteBatch(f.ctx, client.DeleteKey(rows[2].Key))
		f.requireSuccess(err)
		time.Sleep(30 * time.Second) // Garbage collection removes the row and its delete.
		releaseRequest()
		f.requireRows(f.openSnapshot(), rows[1:2])
	})
}

func TestLoadRowsAcceptsTheLargestRowsAndRefusesInvalidOnes(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		load := func(rows ...client.KeyValue) error { return f.client.LoadRows(f.ctx, rows, client.LoadOptions{}) }
		first, second := client.KeyValue{Key: []byte("a")}, client.KeyValue{Key: []byte("b")}
		f.requireError(load(second, first), client.ErrInvalidArgument)
		f.requireError(load(first, first), client.ErrInvalidArgument)
		f.requireError(load(client.KeyValue{}), client.ErrInvalidArgument)
		f.requireError(load(first, client.KeyValue{Key: second.Key, Value: make([]byte, kv.MaxValueSize+1)}),
			client.ErrTooLarge)
		for _, block := range [][]byte{nil, {1, 'a', 2, 'v'}, {1, 'b', 0, 1, 'a', 0}} {
			request := &pb.LoadRowsRequest{ReadTs: uint64(f.openSnapshot().GetTimestamp()), Rows: block}
			err := f.cluster.Admin.Router.CallKey(f.ctx, first.Key, transport.MethodLoadRows, request, &pb.Empty{})
			if !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
				f.Fatalf("rows=%q: err=%v: expected CODE_INVALID_ARGUMENT", block, err)
			}
		}
		f.requireRows(f.openSnapshot(), nil)

		// A long key is stored in two columns and in their indexes, so one request needs several commands.
		random, rows := rand.NewChaCha8([32]byte{}), make([]client.KeyValue, 1000)
		for index := range rows {
			rows[index] = client.KeyValue{Key: make([]byte, kv.MaxKeySize), Value: make([]byte, 256)}
			if index >= len(rows)-2 {
				rows[index].Value = make([]byte, kv.MaxValueSize)
			}
			_, _ = random.Read(rows[index].Key)
			_, _ = random.Read(rows[index].Value)
			copy(rows[index].Key, fmt.Sprintf("a%04d", index))
		}
		f.requireSuccess(load(rows...))
		f.requireRows(f.openSnapshot(), rows)
	})
}

func TestLoadRowsSurvivesFullDisks(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		rows := newRows("a", tableRowCount)
		stores := f.cluster.ListStores()
		setDisksFull := func(isFull bool) {
			for _, store := range stores {
				store.SetDiskFull(isFull)
			}
			time.Sleep(2 * time.Second)
		}
		setDisksFull(true)
		f.requireError(f.client.LoadRows(f.ctx, rows, client.LoadOptions{}), client.ErrDiskFull)
		setDisksFull(false)

		leader, err := f.cluster.FindRangeLeader(f.ctx, rows[0].Key)
		f.requireSuccess(err)
		follower := stores[(slices.Index(stores, leader)+1)%len(stores)]
		follower.SetDiskExhausted(true)
		f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{}))
		time.Sleep(time.Second)
		follower.SetDiskExhausted(false)
		f.requireSuccess(follower.GetExitError())
		f.requireSuccess(f.cluster.CheckAllRanges(f.ctx))
		f.requireRows(f.openSnapshot(), rows)
	})
}

// injectLoadFault injects one fault around key, and reverts it.
func (f *fixture) injectLoadFault(random *rand.Rand, key []byte) {
	ctx := f.newDeadline(5 * time.Second)
	stores := f.cluster.ListStores()
	store := stores[random.IntN(len(stores))]
	if leader, err := f.cluster.FindRangeLeader(ctx, key); err == nil && random.IntN(2) == 0 {
		store = leader
	}
	// Administration may fail because of the previous fault.
	switch random.IntN(7) {
	case 0:
		_ = f.cluster.SplitRange(ctx, key)
	case 1:
		if nodeID, err := f.cluster.GetNodeID(ctx, store); err == nil {
			_ = f.cluster.TransferLeader(ctx, key, nodeID)
		}
	case 2:
		route, err := f.cluster.LocateKey(ctx, key)
		if nodeID, idErr := f.cluster.GetNodeID(ctx, store); err == nil && idErr == nil {
			_ = f.cluster.MoveReplica(ctx, key, kv.GetNodeID(route.Range.Membership.Voters[0]), nodeID)
		}
	case 3:
		f.cluster.Network.IsolateHost(store.Name)
		time.Sleep(2 * time.Second)
		f.cluster.Network.HealPartitions()
	case 4:
		store.CutPower(random.IntN(2) * 50)
	case 5:
		store.CutPowerAtWrite(1+random.IntN(12), "engine", random.IntN(2)*50)
		time.Sleep(200 * time.Millisecond)
		store.CancelScheduledFaults()
	case 6:
		for _, store := range stores {
			store.CutPower(0)
		}
	}
	for _, store := range stores {
		f.requireSuccess(errors.Join(store.GetExitError(), store.Start()))
	}
}

// TestSnapshotsAndInsertsStayCorrectDuringLoadsAndFaults races each load with readers and with inserts of its keys.
func TestSnapshotsAndInsertsStayCorrectDuringLoadsAndFaults(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			config := testcluster.Config{StoreCount: 4, Seed: seed, SyncDelay: 2 * time.Millisecond}
			runWithCluster(t, config, func(f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				f.filterFrames(transport.MethodLoadRows, func(simnet.FrameInfo) simnet.Action {
					return simnet.Action{Duplicate: rand.IntN(4) == 0, Drop: rand.IntN(10) == 0}
				})
				var expected []client.KeyValue
				for round := range 8 {
					expected = append(expected, f.raceWithLoad(random, newRows(string(rune('a'+3*round)), tableRowCount))...)
				}
				f.requireSuccess(f.cluster.WaitUntilHealthy(f.ctx))
				f.requireRows(f.openSnapshot(), expected)
				f.requireSuccess(f.cluster.CheckAllRanges(f.ctx))
			})
		})
	}
}

// raceWithLoad loads rows under a fault, and returns them with the values of the inserts that came first.
func (f *fixture) raceWithLoad(random *rand.Rand, rows []client.KeyValue) []client.KeyValue {
	type observation struct {
		snapshot *client.Snapshot
		key      []byte
		value    []byte
	}
	var mutex sync.Mutex
	var observations []observation
	expected := slices.Clone(rows)
	loading, finishLoading := context.WithCancel(f.ctx)
	var workers sync.WaitGroup
	workers.Go(func() {
		defer finishLoading()
		time.Sleep(20 * time.Millisecond)
		if err := f.client.LoadRows(f.ctx, rows, client.LoadOptions{FillCache: rand.IntN(2) == 0}); err != nil {
			f.Errorf("load: %v", err)
		}
	})
	for workerIndex := range 4 {
		workers.Go(func() {
			for index := workerIndex; loading.Err() == nil && index < len(rows); index += 4 {
				time.Sleep(time.Duration(rand.IntN(1000+20*index)) * time.Microsecond)
				key := rows[index].Key
				if workerIndex%2 == 0 {
					snapshot, err := f.observer.OpenSnapshot(f.ctx)
					var value []byte
					if err == nil {
						value, _, err = snapshot.GetValue(f.ctx, key)
					}
					if err != nil {
						f.Errorf("read of key %q: %v", key, err)
						return
					}
					mutex.Lock()
					observations = append(observations, observation{snapshot, key, value})
					mutex.Unlock()
					continue
				}
				_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
					return transaction.InsertValue(key, []byte("inserted"))
				})
				if err == nil {
					expected[index].Value = []byte("inserted")
				} else if !errors.Is(err, client.ErrKeyExists) {
					f.Errorf("insert of key %q: %v", key, err)
				}
			}
		})
	}
	time.Sleep(time.Duration(10+random.IntN(35)) * time.Millisecond)
	f.injectLoadFault(random, rows[random.IntN(len(rows))].Key)
	workers.Wait()
	for _, observed := range observations {
		value, found, err := observed.snapshot.GetValue(f.ctx, observed.key)
		if err != nil || found != (observed.value != nil) || !bytes.Equal(value, observed.value) {
			f.Fatalf("key %q at read_ts=%d: found=%t err=%v: expected the first read's found=%t",
				observed.key, observed.snapshot.GetTimestamp(), found, err, observed.value != nil)
		}
		observed.snapshot.Close()
	}
	return expected
}

// Pebble makes an ingested file durable at once, while the deletes that follow it are only in the log.
func TestReplayedLoadDoesNotReviveDeletedRows(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Second} { // The second lets garbage collection remove the rows.
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 1000}}, func(f *fixture) {
				rows := newRows("a", tableRowCount)
				f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{}))
				var deletes []client.Operation
				for _, row := range rows[:1000] {
					deletes = append(deletes, client.DeleteKey(row.Key))
				}
				_, err := f.client.ExecuteBatch(f.ctx, deletes...)
				f.requireSuccess(err)
				for range 2 {
					time.Sleep(delay)
					for _, store := range f.cluster.ListStores() {
						store.CutPower(0)
					}
					for _, store := range f.cluster.ListStores() {
						f.requireSuccess(store.Start())
					}
					snapshot := f.openSnapshot()
					f.requireRows(snapshot, rows[1000:])
					snapshot.Close()
					f.requireSuccess(f.cluster.WaitUntilHealthy(f.ctx))
					f.requireSuccess(f.cluster.CheckAllRanges(f.ctx))
				}
			})
		})
	}
}

// TestLoadRowsResolvesLocksBeforeItSkipsOrWritesAKey loads one key for each combination of its newest version, the
// mutation of its unresolved lock, and the outcome of that lock's transaction.
func TestLoadRowsResolvesLocksBeforeItSkipsOrWritesAKey(t *testing.T) {
	const (
		putKind    = pb.MutationKind_MUTATION_KIND_PUT
		deleteKind = pb.MutationKind_MUTATION_KIND_DELETE
		lockKind   = pb.MutationKind_MUTATION_KIND_LOCK
		// The time of the commit, relative to the snapshot of the load.
		before, after, never = "before", "after", "never"
	)
	testCases := []struct {
		kind                              pb.MutationKind
		commitTime                        string
		expectedIfAbsent, expectedIfValue string // "" is no value.
	}{
		{putKind, before, "locked", "locked"}, {putKind, after, "locked", "locked"}, {putKind, never, "loaded", "old"},
		{deleteKind, before, "loaded", "loaded"}, {deleteKind, after, "", ""}, {deleteKind, never, "loaded", "old"},
		{lockKind, before, "loaded", "old"}, {lockKind, after, "loaded", "old"}, {lockKind, never, "loaded", "old"},
	}
	runWithDefaults(t, func(f *fixture) {
		router := f.cluster.Admin.Router
		for _, testCase := range testCases {
			for hasValue, expected := range map[bool]string{false: testCase.expectedIfAbsent, true: testCase.expectedIfValue} {
				key := fmt.Appendf(nil, "q/kind=%v/commit_time=%s/has_value=%t", testCase.kind, testCase.commitTime, hasValue)
				if hasValue {
					f.commitWrites("old", string(key))
				}
				primaryKey, startTS := append([]byte("a/"), key...), uint64(f.openSnapshot().GetTimestamp())
				secondary := &pb.Mutation{Key: key, Kind: testCase.kind}
				if testCase.kind == putKind {
					secondary.Value = []byte("locked")
				}
				for _, mutation := range []*pb.Mutation{{Key: primaryKey}, secondary} {
					f.requireSuccess(router.CallKey(f.ctx, mutation.Key, transport.MethodPrewrite, &pb.PrewriteRequest{
						StartTs: startTS, PrimaryKey: primaryKey, LockTtlMs: 1000, Mutations: []*pb.Mutation{mutation},
					}, &pb.PrewriteResponse{}))
				}
				snapshot := f.openSnapshot()
				if testCase.commitTime != never {
					f.requireSuccess(router.CallKey(f.ctx, primaryKey, transport.MethodCommit,
						&pb.CommitRequest{StartTs: startTS, Keys: [][]byte{primaryKey}}, &pb.CommitResponse{}))
				}
				if testCase.commitTime == before {
					snapshot = f.openSnapshot()
				}
				rows := []client.KeyValue{{Key: key, Value: []byte("loaded")}}
				f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{Snapshot: snapshot}))
				f.requireValues(expected, string(key))
			}
		}
	})
}

// The commit of the delete returns while its secondary keys are still locked.
func TestLoadRowsReloadsRowsRightAfterTheirDeletion(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		rows := slices.Concat(newRows("a", 10), newRows("q", tableRowCount))
		f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{}))
		f.filterFrames(transport.MethodResolveLocks, func(simnet.FrameInfo) simnet.Action { return simnet.Action{Hold: true} })
		_, err := f.client.RunTransaction(f.ctx, func(transaction *client.Transaction) (err error) {
			for _, row := range rows {
				err = errors.Join(err, transaction.DeleteKey(row.Key))
			}
			return err
		})
		f.requireSuccess(err)
		f.requireSuccess(f.client.LoadRows(f.ctx, rows, client.LoadOptions{}))
		f.requireRows(f.openSnapshot(), rows)
	})
}
