package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	rangeCount    = 6
	directoryName = "/backup"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, fragment string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), fragment) {
		t.Fatalf("error is %v: expected one with %q", err, fragment)
	}
}

// runSession calls test with a session on a new simulated cluster.
func runSession(
	t *testing.T,
	settings *pb.ClusterSettings,
	test func(*testing.T, *testcluster.Cluster, *admin.Session),
) {
	testcluster.RunSimulated(t, testcluster.Config{Settings: settings}, func(t *testing.T, cluster *testcluster.Cluster) {
		test(t, cluster, &admin.Session{Connection: cluster.Admin, Client: cluster.MustNewClient(t)})
	})
}

func formatKey(rangeIndex, rowIndex int) []byte {
	return fmt.Appendf(nil, "%d/\xff\\%05d", rangeIndex, rowIndex)
}

// loadRows writes rowCount rows of 8 zero bytes to each range, and rows with the extreme keys and an empty value.
func loadRows(t *testing.T, database *client.Client, rowCount int) {
	t.Helper()
	operations := []client.Operation{
		client.SetValue([]byte{0}, nil), client.SetValue([]byte(strings.Repeat("\xff", 4096)), []byte("last")),
	}
	var splitKeys [][]byte
	for rangeIndex := range rangeCount {
		splitKeys = append(splitKeys, formatKey(rangeIndex, 0))
		for rowIndex := range rowCount {
			operations = append(operations, client.SetValue(formatKey(rangeIndex, rowIndex), make([]byte, 8)))
		}
	}
	requireSuccess(t, database.SplitRanges(t.Context(), splitKeys))
	_, err := database.ExecuteBatch(t.Context(), operations...)
	requireSuccess(t, err)
}

func openSnapshot(t *testing.T, database *client.Client) *client.Snapshot {
	t.Helper()
	snapshot, err := database.OpenSnapshot(t.Context())
	requireSuccess(t, err)
	t.Cleanup(snapshot.Close)
	return snapshot
}

func readAllRows(t *testing.T, snapshot *client.Snapshot) map[string]string {
	t.Helper()
	rows := map[string]string{}
	for row, err := range snapshot.ScanRange(t.Context(), nil, nil, client.ScanOptions{}) {
		requireSuccess(t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

func requireRows(t *testing.T, database *client.Client, expected map[string]string) {
	t.Helper()
	if actual := readAllRows(t, openSnapshot(t, database)); !maps.Equal(actual, expected) {
		t.Fatalf("the cluster has %d rows that differ from the %d expected ones", len(actual), len(expected))
	}
}

// createBackup returns the options and rows of the backup of a new cluster that load has filled.
func createBackup(
	t *testing.T,
	load func(*testing.T, *admin.Session),
) (options backup.Options, rows map[string]string) {
	options = backup.Options{Store: objectstore.NewDirectory(vfs.NewMem(), directoryName)}
	runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
		load(t, session)
		snapshot := openSnapshot(t, session.Client)
		_, err := backup.CreateBackup(t.Context(), session, snapshot, options)
		requireSuccess(t, err)
		rows = readAllRows(t, snapshot)
	})
	return options, rows
}

func restoreBackup(ctx context.Context, session *admin.Session, options backup.Options) (backup.Summary, error) {
	return backup.RestoreBackup(ctx, session, backup.RestoreOptions{Options: options})
}

func loadFewRows(t *testing.T, session *admin.Session) { loadRows(t, session.Client, 20) }

// onFirstProgress returns options that run two ranges at a time, and call action after the first step of phase.
func onFirstProgress(options backup.Options, phase string, action func()) backup.Options {
	var hasRun atomic.Bool
	options.ReportProgress = func(progress backup.Progress) {
		if progress.Phase == phase && !hasRun.Swap(true) {
			action()
		}
	}
	options.Concurrency = 2
	return options
}

func TestBackupUnderLoadSurvivesStoreKillsAndGarbageCollection(t *testing.T) {
	testtier.RequireIntegration(t)
	const rowCount = 600
	fs := vfs.NewCrashableMem()
	options := backup.Options{Store: objectstore.NewDirectory(fs, directoryName)}
	var expected map[string]string
	var summary backup.Summary
	settings := &pb.ClusterSettings{GcRetentionMs: 1000}
	runSession(t, settings, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		loadRows(t, session.Client, rowCount)
		loadContext, stopLoad := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stopLoad()
		writer.Go(func() {
			for ; loadContext.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = session.Client.ExecuteBatch(loadContext,
					client.AddInt64(formatKey(rand.IntN(rangeCount), rand.IntN(rowCount)), 1),
					client.AddInt64(formatKey(rangeCount-1, 0), -1))
			}
		})
		time.Sleep(time.Second)
		snapshot := openSnapshot(t, session.Client)
		expected = readAllRows(t, snapshot)
		slowOptions := onFirstProgress(options, backup.PhaseBackup, func() {
			time.Sleep(15 * time.Second)
			cluster.ListStores()[0].Kill()
		})
		slowOptions.Concurrency = 1
		var err error
		summary, err = backup.CreateBackup(t.Context(), session, snapshot, slowOptions)
		requireSuccess(t, err)
		if maps.Equal(expected, readAllRows(t, openSnapshot(t, session.Client))) {
			t.Fatal("no row changed during the backup")
		}
	})
	if summary.RowCount != int64(len(expected)) {
		t.Fatalf("row_count=%d: expected %d", summary.RowCount, len(expected))
	}
	options.Store = objectstore.NewDirectory(fs.CrashClone(vfs.CrashCloneCfg{}), directoryName) // Only synced data remains.
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		restored, err := restoreBackup(t.Context(), session,
			onFirstProgress(options, backup.PhaseRestore, cluster.ListStores()[1].Kill))
		if requireSuccess(t, err); restored != summary {
			t.Fatalf("restored %+v: expected %+v", restored, summary)
		}
		requireRows(t, session.Client, expected)
		if routes, err := cluster.ListRanges(t.Context()); err != nil || len(routes) < 2 {
			t.Fatalf("the restore left %d ranges, error %v: expected a split", len(routes), err)
		}
	})
}

func TestRestoreWithStoreDownAdvancesTimestamps(t *testing.T) {
	futureTS := client.NewTimestamp(time.Date(2010, 1, 1, 0, 0, 0, 0, time.UTC)) // A bubble starts in 2000.
	options, expected := createBackup(t, func(t *testing.T, session *admin.Session) {
		request := &pb.AdvanceOracleRequest{MinimumTs: uint64(futureTS)}
		requireSuccess(t, session.Meta.Call(t.Context(), transport.MethodAdvanceOracle, request, &pb.Empty{}))
		loadFewRows(t, session)
	})
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		cluster.ListStores()[0].Kill()
		summary, err := restoreBackup(t.Context(), session, options)
		requireSuccess(t, err)
		leader, err := cluster.FindMetaLeader(t.Context())
		requireSuccess(t, err)
		leader.CutPower(0)
		if ts := openSnapshot(t, session.Client).GetTimestamp(); ts <= futureTS || uint64(ts) <= summary.Timestamp {
			t.Fatalf("a new timestamp is %d: expected more than the backup's %d", ts, summary.Timestamp)
		}
		requireRows(t, session.Client, expected)
	})
}

func TestEmptyClusterAndLargestValuesAreRestored(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, valueCount := range []int{0, 5} {
		options, expected := createBackup(t, func(t *testing.T, session *admin.Session) {
			for index := range valueCount {
				value := strings.Repeat(fmt.Sprint(index), 4<<20)
				_, err := session.Client.ExecuteBatch(t.Context(), client.SetValue(formatKey(0, index), []byte(value)))
				requireSuccess(t, err)
			}
		})
		runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
			summary, err := restoreBackup(t.Context(), session, options)
			if requireSuccess(t, err); summary.FileCount != (valueCount+3)/4 || len(expected) != valueCount {
				t.Fatalf("%d values are in %d files: expected %d, 4 to a file", len(expected), summary.FileCount, valueCount)
			}
			requireRows(t, session.Client, expected)
		})
	}
}

func writeObject(t *testing.T, store objectstore.Store, name string, content []byte) {
	t.Helper()
	requireSuccess(t, store.PutObject(t.Context(), name, bytes.Clone(content)))
}

func readObject(t *testing.T, store objectstore.Store, name string) []byte {
	t.Helper()
	content, err := store.GetObject(t.Context(), name, 1<<30, nil)
	requireSuccess(t, err)
	return content
}

func TestDamagedBackupIsRefusedBeforeAnyWrite(t *testing.T) {
	options, expected := createBackup(t, loadFewRows)
	names, err := options.Store.ListDirectory(t.Context(), "", "")
	if requireSuccess(t, err); len(names) <= rangeCount {
		t.Fatalf("the backup has the files %q: expected a manifest and one for each range", names)
	}
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		requireRefusal := func(name, damage string) {
			_, err := restoreBackup(t.Context(), session, options)
			if !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), name) {
				t.Fatalf("%s with %s: error is %v: expected ErrDamaged with the file name", name, damage, err)
			}
		}
		for _, name := range names {
			content := readObject(t, options.Store, name)
			requireSuccess(t, options.Store.DeleteObject(t.Context(), name))
			requireRefusal(name, "no file")
			writeObject(t, options.Store, name, content[:len(content)-2])
			requireRefusal(name, "truncation")
			writeObject(t, options.Store, name, []byte(string(content)+"x"))
			requireRefusal(name, "an extra byte")
			altered := []byte(string(content))
			altered[len(altered)/2] ^= 1
			writeObject(t, options.Store, name, altered)
			requireRefusal(name, "a flipped bit")
			writeObject(t, options.Store, name, content)
		}
		requireRows(t, session.Client, nil)
		if routes, err := cluster.ListRanges(t.Context()); err != nil || len(routes) != 1 {
			t.Fatalf("the cluster has %d ranges, error %v: expected 1", len(routes), err)
		}
		_, err := restoreBackup(t.Context(), session, options)
		requireSuccess(t, err)
		_, err = restoreBackup(t.Context(), session, options)
		requireError(t, err, "cluster is not empty")
		_, err = backup.CreateBackup(t.Context(), session, openSnapshot(t, session.Client), options)
		requireError(t, err, "expected an empty or absent directory")
		requireRows(t, session.Client, expected)
	})
}

func interruptRestore(t *testing.T, session *admin.Session, options backup.Options) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := restoreBackup(ctx, session, onFirstProgress(options, backup.PhaseRestore, cancel))
	requireError(t, err, "the restore is unfinished")
}

func TestInterruptedRestoreIsRecognizedAndResumed(t *testing.T) {
	testtier.RequireIntegration(t)
	options, expected := createBackup(t, func(t *testing.T, session *admin.Session) { loadRows(t, session.Client, 4200) })
	otherOptions, _ := createBackup(t, loadFewRows)
	runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
		interruptRestore(t, session, options)
		_, err := restoreBackup(t.Context(), session, otherOptions)
		requireError(t, err, "unfinished restore of another backup")
		refusedOptions := backup.Options{Store: objectstore.NewDirectory(vfs.NewMem(), directoryName)}
		_, err = backup.CreateBackup(t.Context(), session, openSnapshot(t, session.Client), refusedOptions)
		requireError(t, err, "holds an unfinished restore")
		if names, err := refusedOptions.Store.ListDirectory(t.Context(), "", ""); err != nil || len(names) > 0 {
			t.Fatalf("the failed backup left %q, error %v: expected no file", names, err)
		}

		// An interruption can also leave the first rows of a file.
		restoreContext := coordinator.WithRestoreAccess(t.Context())
		firstRows := []client.KeyValue{{Key: formatKey(4, 0), Value: make([]byte, 8)}}
		requireSuccess(t, session.Client.LoadRows(restoreContext, firstRows, client.LoadOptions{}))

		foreignKey := []byte("3/foreign")
		_, err = session.Client.ExecuteBatch(t.Context(), client.SetValue(foreignKey, nil))
		requireErrorIs(t, err, client.ErrPermissionDenied)
		// Another program can still write between the creation of the marker and the protection of the ranges.
		requireSuccess(t, session.Client.LoadRows(restoreContext, []client.KeyValue{{Key: foreignKey}}, client.LoadOptions{}))
		_, err = restoreBackup(t.Context(), session, options)
		requireError(t, err, "differs from the backup")
		_, err = session.Client.RunTransaction(restoreContext, func(transaction *client.Transaction) error {
			return transaction.DeleteKey(foreignKey)
		})
		requireSuccess(t, err)

		summary, err := restoreBackup(t.Context(), session, options)
		if requireSuccess(t, err); !summary.IsResumed {
			t.Fatal("is_resumed=false: expected true")
		}
		requireRows(t, session.Client, expected)
	})
}

func TestPausedRestoreCannotOverwriteLaterWrites(t *testing.T) {
	options, expected := createBackup(t, loadFewRows)
	runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
		key := formatKey(rangeCount-1, 0)
		pausedOptions := onFirstProgress(options, backup.PhaseRestore, func() {
			_, restoreErr := restoreBackup(t.Context(), session, options)
			_, writeErr := session.Client.ExecuteBatch(t.Context(), client.SetValue(key, []byte("new")))
			if err := errors.Join(restoreErr, writeErr); err != nil {
				t.Error(err)
			}
		})
		pausedOptions.Concurrency = 1
		_, err := restoreBackup(t.Context(), session, pausedOptions)
		requireError(t, err, "another process has taken over")
		expected[string(key)] = "new"
		requireRows(t, session.Client, expected)
	})
}

// A report at a time before the restore must not see an empty or partly loaded cluster.
func TestRestoredClusterRefusesOlderTimestamps(t *testing.T) {
	options, rows := createBackup(t, loadFewRows)
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		database := session.Client
		var partialTS client.Timestamp
		summary, err := restoreBackup(t.Context(), session, onFirstProgress(options, backup.PhaseRestore, func() {
			partialTS = openSnapshot(t, database).GetTimestamp()
			requireSuccess(t, database.CreateHold(t.Context(), "report", partialTS, time.Hour))
		}))
		requireSuccess(t, err)
		for _, ts := range []client.Timestamp{client.Timestamp(summary.Timestamp), partialTS} {
			snapshot, err := database.OpenSnapshotAt(t.Context(), ts)
			if err == nil {
				t.Errorf("the snapshot at %d has %d of %d rows: expected ErrSnapshotTooOld",
					ts, len(readAllRows(t, snapshot)), len(rows))
				snapshot.Close()
			} else if !errors.Is(err, client.ErrSnapshotTooOld) {
				t.Fatal(err)
			}
		}
		requireStoresRefuse(t, cluster, summary.Timestamp, formatKey(0, 0))
		requireRows(t, database, rows)
	})
}

// requireStoresRefuse asks the stores directly, as the TiKV front end does, also about a transaction of the former cluster.
func requireStoresRefuse(t *testing.T, cluster *testcluster.Cluster, backupTS kv.Timestamp, key []byte) {
	t.Helper()
	_, _, readErr := cluster.Admin.Coordinator.GetValue(t.Context(), backupTS, key)
	_, resolveErr := cluster.Admin.Coordinator.ResolveCommit(t.Context(), key, backupTS-1)
	for _, err := range []error{readErr, resolveErr} {
		if !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
			t.Errorf("key=%q has the error %v: expected CODE_SNAPSHOT_TOO_OLD", key, err)
		}
	}
}

func TestRestoreRaisesTheSafePointOfStoresThatGetNoHeartbeatReply(t *testing.T) {
	options, _ := createBackup(t, loadFewRows)
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		lastKey := []byte("\xff\xff")
		requireSuccess(t, cluster.SplitRange(t.Context(), lastKey))
		summary, err := restoreBackup(t.Context(), session, onFirstProgress(options, backup.PhaseRestore, func() {
			cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: frame.Method == transport.MethodStoreHeartbeat}
			})
		}))
		requireSuccess(t, err)
		for _, key := range [][]byte{formatKey(0, 0), lastKey} {
			requireStoresRefuse(t, cluster, summary.Timestamp, key)
		}
		leader, err := cluster.FindRangeLeader(t.Context(), lastKey)
		requireSuccess(t, err)
		leader.Kill()
		requireStoresRefuse(t, cluster, summary.Timestamp, lastKey)
	})
}

func TestReplacedRestoreKeepsTheLaterHistory(t *testing.T) {
	options, _ := createBackup(t, func(t *testing.T, session *admin.Session) {
		_, err := session.Client.ExecuteBatch(t.Context(), client.SetValue(formatKey(0, 0), nil))
		requireSuccess(t, err)
	})
	runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
		var laterTS client.Timestamp
		// The first run pauses after its only file, so it has nothing left to load.
		_, err := restoreBackup(t.Context(), session, onFirstProgress(options, backup.PhaseRestore, func() {
			_, restoreErr := restoreBackup(t.Context(), session, options)
			result, writeErr := session.Client.ExecuteBatch(t.Context(), client.SetValue(formatKey(0, 1), nil))
			if laterTS = result.CommitTS; restoreErr != nil || writeErr != nil {
				t.Error(errors.Join(restoreErr, writeErr))
			}
		}))
		requireError(t, err, "another process has taken over")
		requireSuccess(t, session.Client.CreateHold(t.Context(), "report", laterTS, time.Hour))
	})
}

func TestRestoreThatStartsDuringTheComparisonOfAnotherFinishes(t *testing.T) {
	options, _ := createBackup(t, loadFewRows)
	runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
		claimed, firstEnded, secondErrs := make(chan struct{}), make(chan struct{}), make(chan error)
		_, err := restoreBackup(t.Context(), session, onFirstProgress(options, backup.PhaseCompare, func() {
			go func() {
				_, err := restoreBackup(t.Context(), session, onFirstProgress(options, backup.PhaseRestore, func() {
					close(claimed)
					<-firstEnded
				}))
				secondErrs <- err
			}()
			<-claimed
		}))
		close(firstEnded)
		requireSuccess(t, <-secondErrs)
		requireError(t, err, "another process has taken over")
	})
}

// listHookFS calls afterList once, after a directory was listed.
type listHookFS struct {
	vfs.FS
	afterList func()
}

func (fs *listHookFS) List(path string) ([]string, error) {
	names, err := fs.FS.List(path)
	if hook := fs.afterList; hook != nil {
		fs.afterList = nil
		hook()
	}
	return names, err
}

// TestConcurrentBackupsToOneDirectoryLeaveTheAcknowledgedOne starts a second backup when the first has found the
// directory empty.
func TestConcurrentBackupsToOneDirectoryLeaveTheAcknowledgedOne(t *testing.T) {
	runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
		loadFewRows(t, session)
		fs := &listHookFS{FS: vfs.NewMem()}
		options := backup.Options{Store: objectstore.NewDirectory(fs, directoryName)}
		var acknowledged []backup.Summary
		runBackup := func() {
			if summary, err := backup.CreateBackup(t.Context(), session, openSnapshot(t, session.Client), options); err == nil {
				acknowledged = append(acknowledged, summary)
			}
		}
		fs.afterList = runBackup
		runBackup()
		stored, err := backup.VerifyBackup(t.Context(), backup.RestoreOptions{Options: options})
		if err != nil || len(acknowledged) != 1 || acknowledged[0] != stored {
			t.Fatalf("acknowledged=%+v stored=%+v error=%v: expected one acknowledged backup, which is the stored one",
				acknowledged, stored, err)
		}
	})
}
