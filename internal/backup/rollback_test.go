package backup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// copyDisks restarts every node, and returns the function that restarts them on their present disks.
func (s *site) copyDisks() (rollBack func()) {
	images := map[*testcluster.Node]*vfs.MemFS{}
	restartNodes := func(changeDisk func(*testcluster.Node)) {
		for _, n := range s.ListNodes() {
			n.Kill()
		}
		for _, n := range s.ListNodes() {
			changeDisk(n)
		}
		for _, n := range s.ListNodes() {
			requireSuccess(s.t, n.Start())
		}
		requireSuccess(s.t, s.WaitUntilHealthy(s.t.Context()))
	}
	restartNodes(func(n *testcluster.Node) { images[n] = n.CopyDisk() })
	return func() { restartNodes(func(n *testcluster.Node) { n.RestoreDisk(images[n]) }) }
}

func TestClusterThatReturnsToAnImageCausesAGapAndANewBase(t *testing.T) {
	for _, name := range []string{"running backup", "stopped backup", "image before the backup"} {
		t.Run(name, func(t *testing.T) {
			testtier.RequireIntegration(t)
			runFixture(t, testcluster.Config{}, func(f *fixture) {
				f.options.Retention = 40 * time.Second // For an audit every 5 s, which must not fill the gap.
				imageTS := f.commitRows("alice=100", "bob=100", "carol=100")
				var running uploader
				if name != "image before the backup" {
					running = f.startBackup()
				}
				rollBack := f.source.copyDisks()
				if name == "image before the backup" {
					running = f.startBackup()
				}
				standby, _ := f.startStandby(testcluster.Config{})
				lostTS := f.commitRows("alice=70", "bob=130")
				f.waitForBackup(lostTS)
				standby.waitForStandby(lostTS)
				if name != "running backup" {
					requireSuccess(f.t, running.stopProcess())
				}
				rollBack()
				f.versions = append(f.versions, version{f.fetchTimestamp(), f.getRowsAt(imageTS)})
				if name != "running backup" {
					running = f.startUploader()
				}
				f.waitForBackup(f.commitRows("alice=90", "carol=110"))
				running.killProcess()
				f.startBackup()
				lastTS := f.commitRows("dave=0")
				f.waitForBackup(lastTS)
				f.requireRestore(lastTS)
				f.requireRestore(lostTS)
				standby.waitForStatus("the standby has met the gap", func(status *admin.Status) bool { return status.Restore.Failure != "" })
				f.requireSourceRows(standby, lostTS)
			})
		})
	}
}

func TestIncidentThatLosesWritesCausesOneGap(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		f.source.reportLostWrites()
		waitUntil(f.t, "a base follows the gap", func() bool { return len(f.listBackup().Windows) == 2 })
		requireSuccess(f.t, running.stopProcess())
		f.startBackup()
		if windows := f.listBackup().Windows; len(windows) != 2 {
			f.t.Fatalf("windows=%v: expected two", windows)
		}
	})
}

func TestRestartOfEveryNodeCausesNoGap(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		for _, n := range f.source.ListNodes() {
			n.CutPower(0)
		}
		var err error
		for _, n := range f.source.ListNodes() {
			err = errors.Join(err, n.Start())
		}
		requireSuccess(f.t, err)
		f.requireOneWindow(f.commitRows("a=1"))
	})
}

func TestCommitThatTheBackupHasReadIsStoredAfterTheLossOfTheCluster(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		objectCount := len(listObjects(f.t, f.store, "log/", ".log"))
		waitUntil(f.t, "the next object is stored", func() bool { return len(listObjects(f.t, f.store, "log/", ".log")) > objectCount })
		lastTS := f.commitRows("a=1")
		time.Sleep(300 * time.Millisecond) // The feed reads it, and the next object is not due yet.
		requireErrorIs(f.t, f.verifyAt(lastTS), backup.ErrNotCovered)
		for _, n := range f.source.ListNodes() {
			n.Kill()
		}
		waitUntil(f.t, "the commit is restorable", func() bool { return f.verifyAt(lastTS) == nil })
	})
}
