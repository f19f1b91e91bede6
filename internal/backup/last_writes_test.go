package backup_test

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// Meta keeps its disk, so it still attests the cursor of the backup.
func TestStoresThatReturnToAnImageCauseAGapAndANewBase(t *testing.T) {
	for _, name := range []string{"running backup", "stopped backup", "outdated end record"} {
		t.Run(name, func(t *testing.T) {
			testtier.RequireIntegration(t)
			runFixture(t, testcluster.Config{}, func(f *fixture) {
				imageTS, running := f.commitRows("alice=100", "bob=100", "carol=100"), f.startBackup()
				// Meta records no log position that would reveal the old disk.
				f.source.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == transport.MethodStoreHeartbeat}
				})
				store := f.source.ListStores()[0]
				image := store.CopyDisk()
				f.waitForBackup(f.fetchTimestamp())
				endRecord, err := f.store.GetObject(f.t.Context(), "end.json", 1<<20, nil)
				requireSuccess(f.t, err)
				lostTS := f.commitRows("alice=70", "bob=130")
				f.waitForBackup(lostTS)
				if name != "running backup" {
					requireSuccess(f.t, running.stopProcess())
				}
				if name == "outdated end record" {
					requireSuccess(f.t, f.store.PutObject(f.t.Context(), "end.json", endRecord))
				}
				store.Kill()
				store.RestoreDisk(image)
				f.source.Network.SetFilter(nil)
				requireSuccess(f.t, store.Start())
				f.versions = append(f.versions, version{f.fetchTimestamp(), f.getRowsAt(imageTS)})
				if name != "running backup" {
					f.startUploader()
				}
				lastTS := f.commitRows("alice=90", "carol=110")
				f.waitForBackup(lastTS)
				f.requireRestore(f.listBackup().Windows[len(f.listBackup().Windows)-1].LastTS)
				f.requireRestore(lostTS)
			})
		})
	}
}

func TestOutdatedEndRecordCausesNoGap(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		f.waitForBackup(f.commitRows("a=1", "b=1"))
		endRecord, err := f.store.GetObject(f.t.Context(), "end.json", 1<<20, nil)
		requireSuccess(f.t, err)
		f.commitRows("a=2", "b=")
		requireSuccess(f.t, running.stopProcess())
		requireSuccess(f.t, f.store.PutObject(f.t.Context(), "end.json", endRecord))
		f.startUploader()
		f.requireOneWindow(f.commitRows("c=1"))
	})
}
