package backup_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// mountPoint is one path that leads to different stores.
type mountPoint struct {
	objectstore.Store // It serves the calls that only the start of a backup makes.
	mounted           atomic.Pointer[faultstore.Store]
}

func newMountPoint(volume *faultstore.Store) *mountPoint {
	mount := &mountPoint{Store: volume}
	mount.mounted.Store(volume)
	return mount
}

func (m *mountPoint) PutObject(ctx context.Context, name string, content []byte) error {
	return m.mounted.Load().PutObject(ctx, name, content)
}

func (m *mountPoint) GetObject(ctx context.Context, name string, maxSize int64, buffer []byte) ([]byte, error) {
	return m.mounted.Load().GetObject(ctx, name, maxSize, buffer)
}

func (m *mountPoint) HasObject(ctx context.Context, name string) (bool, error) {
	return m.mounted.Load().HasObject(ctx, name)
}

func (m *mountPoint) ListDirectory(ctx context.Context, directory, startAfter string) ([]string, error) {
	return m.mounted.Load().ListDirectory(ctx, directory, startAfter)
}

func (m *mountPoint) DeleteObject(ctx context.Context, name string) error {
	return m.mounted.Load().DeleteObject(ctx, name)
}

func (f *fixture) copyStore() *faultstore.Store {
	copied := faultstore.NewStore()
	for _, name := range listObjects(f.t, f.store, "", "") {
		writeObject(f.t, copied, name, readObject(f.t, f.store, name))
	}
	return copied
}

// requireOneWindow waits until the backup covers ts, and restores it.
func (f *fixture) requireOneWindow(ts kv.Timestamp) {
	f.t.Helper()
	waitUntil(f.t, "the backup covers the present", func() bool {
		windows := f.listBackup().Windows
		return len(windows) > 0 && windows[len(windows)-1].LastTS >= ts
	})
	if listing := f.listBackup(); len(listing.Windows) != 1 || len(listing.Bases) != 1 {
		f.t.Fatalf("listing=%+v: expected one window and one base", listing)
	}
	f.requireRestore(ts)
}

func TestUnmountedLocationReceivesNothingAndLeavesNoGap(t *testing.T) {
	runFixture(t, newShortRetentionConfig(), func(f *fixture) {
		mount, emptyDirectory := newMountPoint(f.store), faultstore.NewStore()
		f.startUploaderOn(mount)
		f.waitForBackup(f.fetchTimestamp())
		mount.mounted.Store(emptyDirectory)
		outageTS := f.commitRows("a=1")
		time.Sleep(10 * time.Second)
		if record := f.source.getStatus().Backups[0]; record.RestorableTS >= outageTS || !strings.Contains(record.Failure, "is mounted") {
			f.t.Fatalf("record=%+v: expected a failure that names the mount, and less than %d", record, outageTS)
		}
		if names := listObjects(f.t, emptyDirectory, "", ""); len(names) > 0 {
			f.t.Fatalf("the mount point has %q: expected nothing", names)
		}
		mount.mounted.Store(f.store)
		f.requireOneWindow(outageTS)
	})
}

func TestObjectThatIsWrittenDuringAShortUnmountIsWrittenAgain(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		var hasLostWrite atomic.Bool
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if call.IsLogWrite() && !hasLostWrite.Swap(true) {
				return nil
			}
			return call.Run()
		})
		f.commitRows("a=1")
		waitUntil(f.t, "a write is lost", hasLostWrite.Load)
		lastTS := f.commitRows("b=1")
		f.waitForBackup(lastTS)
		f.requireRestore(lastTS)
	})
}

// The same holds for one URL on two servers.
func TestEmptyLocationOfARegisteredBackupIsRejected(t *testing.T) {
	runFixture(t, newShortRetentionConfig(), func(f *fixture) {
		f.startBackup().killProcess()
		outageTS := f.commitRows("a=1")
		emptyDirectory := faultstore.NewStore()
		requireError(f.t, f.startUploaderOn(emptyDirectory).waitForExit(), "which is not there")
		if names := listObjects(f.t, emptyDirectory, "", ""); len(names) > 0 {
			f.t.Fatalf("the mount point has %q: expected nothing", names)
		}
		// This is the report of a process that has passed the check at its start.
		record := &pb.BackupRecord{BackupId: "other", Location: f.store.GetLocation(), RunTs: f.fetchTimestamp()}
		err := f.source.session.Meta.Call(f.t.Context(), transport.MethodReportBackup, &pb.ReportBackupRequest{Record: record}, &pb.Empty{})
		requireError(f.t, err, "has another continuous backup")
		time.Sleep(10 * time.Second) // Only the hold keeps the commit.
		running := f.startUploader()
		f.requireOneWindow(outageTS)

		requireSuccess(f.t, running.stopProcess())
		requireSuccess(f.t, backup.UnregisterBackup(f.t.Context(), f.source.session, f.store.GetLocation()))
		f.store = emptyDirectory
		f.startBackup()
	})
}

func TestVolumeThatReturnsToAnOlderStateIsFilledFromTheFeed(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		mount := newMountPoint(f.store)
		f.startUploaderOn(mount)
		f.waitForBackup(f.fetchTimestamp())
		f.store = f.copyStore()
		f.waitForBackup(f.commitRows("a=1"))
		mount.mounted.Store(f.store)
		f.requireOneWindow(f.commitRows("b=1"))
	})
}

func TestDeletedLogObjectsAreFilledWhileTheClusterHasTheirChanges(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		var commits []kv.Timestamp
		for _, assignment := range []string{"a=1", "b=1", "c=1", "d=1"} {
			commits = append(commits, f.commitRows(assignment))
			f.waitForBackup(commits[len(commits)-1])
		}
		running.killProcess()
		for _, name := range []string{f.findLogObject(commits[0]), f.findLogObject(commits[3])} {
			requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), name))
		}
		f.startUploader()
		f.requireOneWindow(f.commitRows("e=1"))
	})
}

func TestStopFailsIfTheLocationIsUnmountedAfterTheLastUpload(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if strings.HasSuffix(call.Name, "/") { // Only the audit lists.
				return faultstore.ErrOutage
			}
			return call.Run()
		})
		requireError(f.t, running.stopProcess(), "without proof")
	})
}

func TestSingleBackupChangesNothingInAVolumeThatIsMountedOverIt(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1", "z=1")
		requireSuccess(f.t, f.source.SplitRange(f.t.Context(), []byte("m")))
		summary, err := f.createSingleBackup(f.store)
		requireSuccess(f.t, err)
		emptyDirectory := faultstore.NewStore()
		mount := newMountPoint(emptyDirectory)
		emptyDirectory.SetInterceptor(func(call faultstore.Call) error {
			if call.IsWrite {
				mount.mounted.Store(f.store)
			}
			return call.Run()
		})
		snapshot := openSnapshot(f.t, f.source.session.Client)
		_, err = backup.CreateBackup(f.t.Context(), f.source.session, snapshot, backup.Options{Store: mount, Concurrency: 1})
		requireError(f.t, err, "is mounted")
		f.requireRestore(summary.Timestamp)
	})
}

func TestStandbyTakesNoUnmountedLocationForTheEndOfTheLog(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		mount, standby := newMountPoint(f.store), startSite(f.t, testcluster.Config{})
		startProcess(f.t, func(ctx context.Context) error {
			_, err := backup.FollowBackup(ctx, standby.session, backup.Options{Store: mount})
			return err
		})
		standby.waitForStatus("it is a standby", func(status *admin.Status) bool {
			return status.Restore != nil && status.Restore.State == admin.RestoreStandby
		})
		mount.mounted.Store(faultstore.NewStore())
		standby.waitForStatus("it reports the absent descriptor", func(status *admin.Status) bool {
			return strings.Contains(status.Restore.Failure, "backup.json is absent")
		})
	})
}

func TestOutdatedCopyBelowTheMountPointCausesNoGap(t *testing.T) {
	for _, restartsUploader := range []bool{false, true} {
		runFixture(t, newShortRetentionConfig(), func(f *fixture) {
			mount := newMountPoint(f.store)
			running := f.startUploaderOn(mount)
			f.waitForBackup(f.fetchTimestamp())
			outdated, copyTS := f.copyStore(), f.fetchTimestamp()
			f.source.waitForStatus("GC has passed the copy", func(status *admin.Status) bool { return status.GCSafePoint > copyTS })
			if restartsUploader {
				requireSuccess(f.t, running.stopProcess())
				requireError(f.t, f.startUploaderOn(outdated).waitForExit(), "mount the newer copy")
			}
			mount.mounted.Store(outdated)
			outageTS := f.commitRows("a=1")
			time.Sleep(10 * time.Second)
			if mount.mounted.Store(f.store); restartsUploader {
				f.startUploaderOn(mount)
			}
			f.requireOneWindow(outageTS)
		})
	}
}
