package backup_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// omittingStore omits from each listing the paths that isOmitted accepts.
type omittingStore struct {
	objectstore.Store
	isOmitted func(path string) bool
}

func (s omittingStore) ListDirectory(ctx context.Context, directory, startAfter string) ([]string, error) {
	names, err := s.Store.ListDirectory(ctx, directory, startAfter)
	return slices.DeleteFunc(names, func(name string) bool { return s.isOmitted(directory + name) }), err
}

// startUploaderOn runs a continuous backup to store.
func (f *fixture) startUploaderOn(store objectstore.Store) *process {
	options := f.options
	options.Store = store
	return startProcess(f.t, func(ctx context.Context) error {
		_, err := backup.RunContinuousBackup(ctx, f.source.session, options)
		return err
	})
}

func (f *fixture) createSingleBackup(store objectstore.Store) (backup.Summary, error) {
	snapshot := openSnapshot(f.t, f.source.session.Client)
	defer snapshot.Close()
	return backup.CreateBackup(f.t.Context(), f.source.session, snapshot, backup.Options{Store: store})
}

// createStoppedBackup returns the timestamp of a commit that only the log has.
func (f *fixture) createStoppedBackup() kv.Timestamp {
	running := f.startBackup()
	lastTS := f.commitRows("a=last")
	requireSuccess(f.t, running.stopProcess())
	return lastTS
}

func TestListingThatOmitsObjectsNeverShortensARestore(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		_, err := f.createSingleBackup(f.store)
		requireSuccess(f.t, err)
		lastTS := f.createStoppedBackup()
		for _, fragment := range []string{"", "log/", ".log", f.findLogObject(lastTS), ".json", ".data"} {
			store := omittingStore{f.store, func(path string) bool { return strings.Contains(path, fragment) }}
			summary, err := backup.VerifyBackup(f.t.Context(), backup.RestoreOptions{Options: backup.Options{Store: store}})
			if fragment != ".json" && fragment != ".data" {
				requireError(f.t, err, "has a gap after")
			} else if err != nil || summary.Timestamp < lastTS {
				f.t.Fatalf("without %q in the listings, timestamp=%d error=%v: expected at least %d", fragment, summary.Timestamp, err, lastTS)
			}
		}
	})
}

func TestAbsentDescriptorNeverMakesAContinuousBackupASingleOne(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		_, err := f.createSingleBackup(f.store)
		requireSuccess(f.t, err)
		lastTS := f.createStoppedBackup()
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "backup.json"))
		target := startSite(f.t, testcluster.Config{})
		_, err = f.restoreInto(f.t.Context(), target, 0, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, lastTS)

		f.createStoppedBackup() // It writes the descriptor again.
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "end.json"))
		requireSuccess(f.t, f.verifyAt(0))
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "backup.json"))
		requireError(f.t, f.verifyAt(0), "backup.json is not found")
	})
}

func TestListingThatOmitsAManifestDeletesNoBase(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		firstTS := f.createStoppedBackup()
		f.options.FullInterval = time.Second
		running := f.startUploaderOn(omittingStore{f.store, func(path string) bool { return strings.HasSuffix(path, "manifest.json") }})
		f.waitForLaterBase()
		requireSuccess(f.t, running.stopProcess())
		f.requireRestore(firstTS)
	})
}

func TestEmptyListingLetsNoBackupOverwriteAnother(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		summary, err := f.createSingleBackup(f.store)
		requireSuccess(f.t, err)
		_, err = f.createSingleBackup(omittingStore{f.store, func(string) bool { return true }})
		requireError(f.t, err, "expected an empty or absent directory")
		requireSuccess(f.t, f.verifyAt(summary.Timestamp))
	})
}

func TestBackupResumesAtItsRecordedEndDespiteAShortListing(t *testing.T) {
	runFixture(t, newShortRetentionConfig(), func(f *fixture) {
		running := f.startBackup()
		time.Sleep(10 * time.Second) // GC passes the base.
		requireSuccess(f.t, running.stopProcess())
		lastTS := f.commitRows("a=1")
		var isListingShort atomic.Bool
		isListingShort.Store(true)
		f.options.ReportEvent = func(line string) { isListingShort.Store(isListingShort.Load() && !strings.HasPrefix(line, "resuming")) }
		f.startUploaderOn(omittingStore{f.store, func(path string) bool { return isListingShort.Load() && strings.HasPrefix(path, "log/") }})
		f.waitForBackup(f.fetchTimestamp())
		f.requireRestore(lastTS)
	})
}

func TestBackupOfClusterVersion2IsContinuedWithoutAGap(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.createStoppedBackup()
		for _, name := range append(listObjects(f.t, f.store, "base/", "created.json"), "end.json") {
			requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), name))
		}
		lastTS := f.commitRows("b=1")
		f.startUploader()
		f.requireOneWindow(lastTS)
	})
}
