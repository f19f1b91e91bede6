package backup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v: expected %q", err, expected)
	}
}

func newShortRetentionConfig() testcluster.Config {
	return testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 1000}}
}

func TestContinuousBackupRestoresEachCoveredTimeAndNoOther(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		earlyTS := f.commitRows("a=1", "b=1", "empty=")
		running := f.startBackup()
		firstTS, secondTS := f.commitRows("a=2", "b", "c="), f.commitRows("a", "b=3")
		requireSuccess(f.t, running.stopProcess()) // It stores the last commits first.
		for _, ts := range []kv.Timestamp{firstTS - 1, firstTS, secondTS} {
			f.requireRestore(ts)
		}
		windows := f.listBackup().Windows
		if len(windows) != 1 || windows[0].FirstTS <= earlyTS || windows[0].LastTS < secondTS {
			f.t.Fatalf("windows=%v: expected one from after %d to at least %d", windows, earlyTS, secondTS)
		}
		for _, ts := range []kv.Timestamp{windows[0].FirstTS - 1, windows[0].LastTS + 1} {
			requireErrorIs(f.t, f.verifyAt(ts), backup.ErrNotCovered)
		}
	})
}

func TestCheckpointCoversOnlyStoredObjectsAfterAFailedUpload(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		running.store.StartOutage()
		firstTS := f.commitRows("a=1", "b=1")
		f.source.waitForStatus("the upload has failed", func(status *admin.Status) bool { return status.Backups[0].Failure != "" })
		secondTS := f.commitRows("a=2", "b")
		status := f.source.waitForStatus("the lag has grown", func(status *admin.Status) bool { return status.Backups[0].LagSeconds > 4 })
		if reportedTS := status.Backups[0].RestorableTS; reportedTS >= firstTS {
			f.t.Fatalf("restorable_ts=%d during the outage: expected less than %d", reportedTS, firstTS)
		}
		requireSuccess(f.t, f.verifyAt(status.Backups[0].RestorableTS))
		requireErrorIs(f.t, f.verifyAt(firstTS), backup.ErrNotCovered)
		running.store.SetInterceptor(nil)
		f.waitForBackup(secondTS)
		f.requireRestore(firstTS)
		f.requireRestore(secondTS)
	})
}

func TestUploadWithALostReplyAppliesOnce(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running, writer := f.startBackup(), f.startWriter()
		var writeCount atomic.Int64
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if err := call.Run(); err != nil || !call.IsLogWrite() || writeCount.Add(1)%2 == 0 {
				return err
			}
			return faultstore.ErrOutage
		})
		waitUntil(f.t, "replies were lost", func() bool { return writeCount.Load() >= 4 })
		requireSuccess(f.t, writer.stopProcess())
		lastTS := f.commitRows("a")
		f.waitForBackup(lastTS)
		f.requireRestore(lastTS)
	})
}

// The first uploader's object lands after its successor has stored that interval and later ones.
func TestUploaderThatIsReplacedInMidUploadStopsAndCausesNoGap(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		first, writer := f.startBackup(), f.startWriter()
		delayedCalls := make(chan faultstore.Call, 1)
		first.store.SetInterceptor(func(call faultstore.Call) error {
			if !call.IsLogWrite() {
				return call.Run()
			}
			select {
			case delayedCalls <- call:
			default:
			}
			return faultstore.ErrOutage
		})
		delayed := <-delayedCalls
		f.startBackup()
		requireError(f.t, first.waitForExit(), "another process has taken over")
		requireSuccess(f.t, writer.stopProcess())
		lastTS := f.commitRows("a")
		f.waitForBackup(lastTS)
		requireSuccess(f.t, delayed.Run())
		if listing := f.listBackup(); len(listing.Windows) != 1 || len(listing.Bases) != 1 {
			f.t.Fatalf("listing=%+v: expected one window and one base", listing)
		}
		f.requireRestore(lastTS)
	})
}

func TestLaterObjectThatLandsFirstIsNotRestorable(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		firstTS := f.commitRows("a=1")
		f.waitForBackup(firstTS)
		secondTS := f.commitRows("b=2")
		requireSuccess(f.t, running.stopProcess())
		name := f.findLogObject(firstTS)
		content := readObject(f.t, f.store, name)
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), name))
		requireErrorIs(f.t, f.verifyAt(secondTS), backup.ErrNotCovered)
		requireError(f.t, f.verifyAt(0), "has a gap after")
		writeObject(f.t, f.store, name, content)
		f.requireRestore(secondTS)
	})
}

func TestKilledBackupResumesAfterTheGCRetention(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, newShortRetentionConfig(), func(f *fixture) {
		f.startBackup().killProcess()
		firstTS := f.commitRows("a=1", "b=1")
		f.commitRows("a=2", "b")
		time.Sleep(10 * time.Second) // Only the backup's hold keeps the first commit.
		f.startBackup()
		if listing := f.listBackup(); len(listing.Windows) != 1 || len(listing.Bases) != 1 {
			f.t.Fatalf("listing=%+v: expected one window and one base", listing)
		}
		f.requireRestore(firstTS)
	})
}

// The log is behind the start of a base when the uploader is killed, and the base is unfinished.
func TestBackupThatIsKilledDuringABaseResumesWithoutAGap(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.FullInterval = 2 * time.Second
		f.commitRows("a=0")
		running := f.startBackup()
		var hasBegunBase atomic.Bool
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if call.IsWrite && (hasBegunBase.Load() || strings.HasSuffix(call.Name, "manifest.json")) {
				hasBegunBase.Store(true)
				return faultstore.ErrOutage
			}
			return call.Run()
		})
		waitUntil(f.t, "the second base has begun", hasBegunBase.Load)
		running.killProcess()
		lastTS := f.commitRows("a=1")
		running = f.startBackup()
		waitUntil(f.t, "a second base is finished", func() bool { return len(f.listBackup().Bases) > 1 })
		requireSuccess(f.t, running.stopProcess())
		listing, fileCount := f.listBackup(), len(listObjects(f.t, f.store, "base/", ".data"))
		if len(listing.Windows) != 1 || fileCount != len(listing.Bases) {
			f.t.Fatalf("listing=%+v file_count=%d: expected one window, and no file of the unfinished base", listing, fileCount)
		}
		f.requireRestore(lastTS)
	})
}

func TestOutageBeyondTheHoldLetsGCAdvanceAndEndsWithANewBase(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, newShortRetentionConfig(), func(f *fixture) {
		f.options.HoldTTL = 10 * time.Second
		running := f.startBackup()
		earlyTS := f.commitRows("a=1")
		f.waitForBackup(earlyTS)
		running.store.StartOutage()
		time.Sleep(5 * time.Second) // The uploader has buffered what it can.
		lostTS := f.commitRows("a=2")
		f.source.waitForStatus("the status names the outage, and GC has passed the backup", func(status *admin.Status) bool {
			return hasProblem(status, "injected outage") && status.GCSafePoint > lostTS
		})
		f.commitRows("a=3")
		running.store.SetInterceptor(nil)
		f.waitForBackup(f.fetchTimestamp())
		lastTS := f.commitRows("b=4")
		f.waitForBackup(lastTS)
		if status, windows := f.source.getStatus(), f.listBackup().Windows; len(status.Problems) > 0 || len(windows) != 2 {
			f.t.Fatalf("problems=%q windows=%v: expected no problem and two windows", status.Problems, windows)
		}
		requireErrorIs(f.t, f.verifyAt(lostTS), backup.ErrNotCovered)
		f.requireRestore(earlyTS)
		f.requireRestore(lastTS)
	})
}

func TestDeletedLogObjectShrinksTheWindowAndCausesANewBase(t *testing.T) {
	runFixture(t, newShortRetentionConfig(), func(f *fixture) {
		f.options.Retention = 40 * time.Second // For an audit every 5 s.
		f.startBackup()
		var commits []kv.Timestamp
		for index := range 3 {
			commits = append(commits, f.commitRows(fmt.Sprint("a=", index)))
			f.waitForBackup(commits[index])
		}
		f.source.waitForStatus("GC has passed the commits", func(status *admin.Status) bool { return status.GCSafePoint > commits[2] })
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), f.findLogObject(commits[1])))
		if window := f.listBackup().Windows[0]; window.LastTS < commits[0] || window.LastTS >= commits[1] {
			f.t.Fatalf("window=%v: expected it to end between the commits %v", window, commits[:2])
		}
		requireErrorIs(f.t, f.verifyAt(commits[2]), backup.ErrNotCovered)
		waitUntil(f.t, "a new base follows the gap", func() bool { return len(f.listBackup().Windows) == 2 })
		requireSuccess(f.t, f.verifyAt(commits[0]))
		f.requireRestore(f.listBackup().Windows[1].LastTS)
	})
}

func TestExpiryKeepsTheRetentionAndTheLastUsableChain(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.FullInterval, f.options.Retention = 2*time.Second, 4*time.Second
		f.commitRows("a=1")
		running := f.startBackup()
		firstWindow, firstLog := f.listBackup().Windows[0], listObjects(f.t, f.store, "log/", ".log")[0]
		waitUntil(f.t, "the first objects have expired", func() bool {
			return f.listBackup().Windows[0].FirstTS > firstWindow.FirstTS && listObjects(f.t, f.store, "log/", ".log")[0] != firstLog
		})
		window := f.listBackup().Windows[0]
		if length := kv.GetTime(window.LastTS).Sub(kv.GetTime(window.FirstTS)); length < f.options.Retention {
			f.t.Fatalf("the window has %s: expected at least the retention of %s", length, f.options.Retention)
		}

		// From now on, the store loses the data file of each new base.
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if call.IsWrite && strings.HasSuffix(call.Name, ".data") {
				return nil
			}
			return call.Run()
		})
		time.Sleep(4 * f.options.Retention)
		lastTS := f.commitRows("b=2")
		f.waitForBackup(lastTS)
		if bases := f.listBackup().Bases; len(bases) != 1 {
			f.t.Fatalf("bases=%+v: expected the last usable one", bases)
		}
		f.requireRestore(lastTS)
	})
}

func TestLocationOfAnotherBackupIsRefused(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.Retention = 8 * time.Second
		running, other := f.startBackup(), &fixture{t: f.t, source: startSite(f.t, testcluster.Config{}), store: f.store, options: f.options}
		requireError(f.t, other.startUploader().waitForExit(), "holds a backup of cluster")
		_, err := backup.CreateBackup(f.t.Context(), f.source.session, openSnapshot(f.t, f.source.session.Client), backup.Options{Store: f.store})
		requireError(f.t, err, "--follow to resume it")

		// An operator empties the location for the other cluster, while the first uploader is cut off.
		running.store.StartOutage()
		f.commitRows("foreign=1")
		for _, name := range slices.Concat(listObjects(f.t, f.store, "", ""), []string{"log/2000-01-01T00/", "log/"}) {
			requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), name))
			if directory, isBase := strings.CutSuffix(name, "manifest.json"); isBase {
				requireSuccess(f.t, errors.Join(f.store.DeleteObject(f.t.Context(), directory), f.store.DeleteObject(f.t.Context(), "base/")))
			}
		}
		other.versions = []version{{rows: map[string]string{}}}
		other.startBackup()
		running.store.SetInterceptor(nil)
		requireError(f.t, running.waitForExit(), "another backup has replaced this one")
		lastTS := other.commitRows("own=1")
		other.waitForBackup(lastTS)
		other.requireRestore(lastTS)
	})
}

func TestSingleBackupBecomesTheFirstBase(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.FullInterval, f.options.Retention = 3*time.Second, 3*time.Second
		f.commitRows("a=1")
		summary, err := backup.CreateBackup(f.t.Context(), f.source.session, openSnapshot(f.t, f.source.session.Client), backup.Options{Store: f.store})
		requireSuccess(f.t, err)
		requireSuccess(f.t, f.verifyAt(summary.Timestamp))
		requireErrorIs(f.t, f.verifyAt(summary.Timestamp+1), backup.ErrNotCovered)
		middleTS := f.commitRows("b=2")
		f.startBackup()
		f.requireRestore(middleTS)
		waitUntil(f.t, "the single backup has expired", func() bool {
			names, err := f.store.ListDirectory(f.t.Context(), "", "")
			return err == nil && slices.Equal(names, []string{"backup.json", "base/", "end.json", "log/"})
		})
	})
}

// Each run is interrupted after one more read of the store or one more step, until one finishes.
func TestRowThatTheLogDeletesStaysDeletedInARepeatedRestore(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1", "deleted=1", "z=1")
		running := f.startBackup()
		for _, assignment := range []string{"a=2", "deleted", "z=2", "a", "z=3"} {
			f.waitForBackup(f.commitRows(assignment))
		}
		requireSuccess(f.t, running.stopProcess())
		target, runCount := startSite(f.t, testcluster.Config{}), 0
		for err := context.Canceled; err != nil; runCount++ {
			requireErrorIs(f.t, err, context.Canceled)
			ctx, cancel := context.WithCancel(f.t.Context())
			timer := time.AfterFunc(time.Duration(runCount)*time.Millisecond, cancel)
			_, err = f.restoreInto(ctx, target, 0, backup.Options{})
			if timer.Stop(); errors.Is(err, backup.ErrNotEmpty) { // The previous run has missed only its last reply.
				err = nil
			}
			cancel()
		}
		if runCount < 10 {
			f.t.Fatalf("run_count=%d: expected many interruptions", runCount)
		}
		f.requireSourceRows(target, f.fetchTimestamp())
		_, err := target.session.Client.ExecuteBatch(f.t.Context(), client.SetValue([]byte("a"), nil))
		requireSuccess(f.t, err)
	})
}

func TestInterruptedRestoreRefusesRequestsAndAnEarlierTime(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		running := f.startBackup()
		firstTS, secondTS := f.commitRows("a=2"), f.commitRows("a=3")
		requireSuccess(f.t, running.stopProcess())
		target := startSite(f.t, testcluster.Config{})
		ctx, cancel := context.WithCancel(f.t.Context())
		defer cancel()
		_, err := f.restoreInto(ctx, target, secondTS, onFirstProgress(backup.Options{}, backup.PhaseReplay, cancel))
		requireErrorIs(f.t, err, context.Canceled)

		readContext, cancelRead := context.WithTimeout(f.t.Context(), time.Second)
		defer cancelRead()
		_, _, err = openSnapshot(f.t, target.session.Client).GetValue(readContext, []byte("a"))
		requireError(f.t, err, "serves no reads until `perkv restore`")
		_, err = target.session.Client.ExecuteBatch(f.t.Context(), client.SetValue([]byte("b"), nil))
		requireErrorIs(f.t, err, client.ErrPermissionDenied)
		_, err = backup.PromoteStandby(f.t.Context(), target.session, backup.PromotionOptions{WaitsForApplier: true})
		requireError(f.t, err, "not a standby yet")
		_, err = f.restoreInto(f.t.Context(), target, firstTS, backup.Options{})
		requireError(f.t, err, "its unfinished restore has reached")
		_, err = f.restoreInto(f.t.Context(), target, secondTS, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, secondTS)
	})
}

// The uploader is down while a restart of the store moves commits into tables, the last of which holds only deletes.
func TestCatchUpFromTablesWithOnlyDeletesEqualsTheSource(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		restartStore := func() {
			store := f.source.ListStores()[0]
			requireSuccess(f.t, errors.Join(store.Stop(), store.Start()))
		}
		f.commitRows("a=1", "b=1", "c=1")
		restartStore()
		f.startBackup().killProcess()
		restartStore()
		lastTS := f.commitRows("a", "c")
		restartStore()
		f.startBackup()
		f.requireRestore(lastTS)
	})
}

// A secondary's commit is still a lock when the base or the log reads its range.
func TestCommitWhoseSecondaryArrivesLateIsRestored(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		requireSuccess(f.t, f.source.SplitRange(f.t.Context(), []byte("m")))
		commitPrimaryOnly := func(value string) {
			transaction, err := f.source.session.Client.BeginTransaction(f.t.Context())
			requireSuccess(f.t, errors.Join(err, transaction.SetValue([]byte("a"), []byte(value)), transaction.SetValue([]byte("z"), []byte(value))))
			_, err = transaction.Commit(coordinator.WithCrashPoint(f.t.Context(), coordinator.CrashAfterPrimaryCommit))
			requireErrorIs(f.t, err, client.ErrCommitUnknown)
			f.recordCommit(f.fetchTimestamp(), "a="+value, "z="+value)
		}
		commitPrimaryOnly("1")
		f.startBackup()
		baseTS := f.listBackup().Windows[0].FirstTS
		commitPrimaryOnly("2")
		lastTS := f.fetchTimestamp()
		f.waitForBackup(lastTS)
		f.requireRestore(baseTS)
		f.requireRestore(lastTS)
	})
}

func TestDamagedLogObjectIsRefusedBeforeAnyWrite(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		running := f.startBackup()
		lastTS := f.commitRows("a=2")
		requireSuccess(f.t, running.stopProcess())
		name, target := f.findLogObject(lastTS), startSite(f.t, testcluster.Config{})
		content, otherContent := readObject(f.t, f.store, name), readObject(f.t, f.store, listObjects(f.t, f.store, "log/", ".log")[0])
		altered := slices.Clone(content)
		altered[len(altered)-40] ^= 1
		for _, damaged := range [][]byte{nil, content[:len(content)-1], append(slices.Clone(content), 0), altered, otherContent} {
			writeObject(f.t, f.store, name, damaged)
			_, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{})
			requireErrorIs(f.t, err, backup.ErrDamaged)
			requireError(f.t, err, name)
		}
		requireRows(f.t, target.session.Client, nil)
	})
}

func TestUnregisteredBackupLeavesTheStatusAndReleasesItsHold(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		requireSuccess(f.t, f.startBackup().stopProcess())
		if holds := f.source.getStatus().Holds; !slices.ContainsFunc(holds, func(hold admin.Hold) bool { return strings.HasPrefix(hold.Name, "backup/") }) {
			f.t.Fatalf("holds=%v: expected that of the stopped backup", holds)
		}
		requireError(f.t, backup.UnregisterBackup(f.t.Context(), f.source.session, "/other"), "no continuous backup to /other")
		requireSuccess(f.t, backup.UnregisterBackup(f.t.Context(), f.source.session, f.store.GetLocation()))
		if status := f.source.getStatus(); len(status.Backups) > 0 || len(status.Holds) > 0 {
			f.t.Fatalf("backups=%v holds=%v: expected none", status.Backups, status.Holds)
		}
	})
}

func TestContinuousBackupAndItsRestoreNeedAFinalizedUpgrade(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		requireSuccess(f.t, f.startBackup().stopProcess())
		old := &fixture{t: f.t, source: startSite(f.t, testcluster.Config{IsUnfinalized: true}), store: faultstore.NewStore(), options: f.options}
		requireError(f.t, old.startUploader().waitForExit(), "perkv upgrade finalize")
		_, err := f.restoreInto(f.t.Context(), old.source, 0, backup.Options{})
		requireError(f.t, err, "perkv upgrade finalize")
	})
}

// A coordinator probes a range that has failed with a read, which a range refuses to others during the restore.
func TestReplayOutlastsTheFailureOfAStore(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1", "z=1")
		running := f.startBackup()
		lastTS := f.commitRows("a=2", "z")
		requireSuccess(f.t, running.stopProcess())
		target := startSite(f.t, testcluster.Config{})
		requireSuccess(f.t, target.SplitRange(f.t.Context(), []byte("m")))
		var hasFailed atomic.Bool
		failStore := func() {
			store := target.ListStores()[0]
			store.Kill()
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			defer cancel()
			_, _, _ = target.Admin.Coordinator.GetValue(ctx, lastTS, []byte("z")) // The restore shares these routes.
			if err := store.Start(); err != nil {
				f.t.Error(err)
			}
		}
		_, err := f.restoreInto(f.t.Context(), target, lastTS, onFirstProgress(backup.Options{}, backup.PhaseCompare, func() {
			f.store.SetInterceptor(func(call faultstore.Call) error {
				if strings.HasSuffix(call.Name, ".log") && !hasFailed.Swap(true) {
					failStore()
				}
				return call.Run()
			})
		}))
		requireSuccess(f.t, err)
		f.requireSourceRows(target, lastTS)
	})
}

func TestRestoreWithLittleMemoryShrinksItsSteps(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		commitKeys := func(prefix string, keyCount int, more ...string) kv.Timestamp {
			for index := range keyCount {
				more = append(more, fmt.Sprintf("%s/%05d=%0200d", prefix, index, index))
			}
			return f.commitRows(more...)
		}
		f.commitRows("deleted=1")
		running := f.startBackup()
		for index := range 6 {
			commitKeys(fmt.Sprint(index), 3000, "deleted")
		}
		largeTS := commitKeys("large", 15000)
		requireSuccess(f.t, running.stopProcess())
		target := startSite(f.t, testcluster.Config{StoreCount: 3, ConfigureNode: func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = 16 << 20 }})
		_, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, largeTS)
	})
}
