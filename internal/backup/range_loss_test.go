package backup_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// formatAssignments returns format with each of 12 indexes, which exceeds the number of writes that the uploader keeps for one range.
func formatAssignments(format string) (assignments []string) {
	for index := range 12 {
		assignments = append(assignments, fmt.Sprintf(format, index))
	}
	return assignments
}

// loseCommits backs up lostCommits, and returns the only store to an image without them, of which meta has no evidence. The keys from
// "m" on have their own range. It returns an error unless a restore then equals the cluster.
func (f *fixture) loseCommits(stopsBackup bool, lostCommits ...[]string) error {
	requireSuccess(f.t, f.source.SplitRange(f.t.Context(), []byte("m")))
	f.commitRows(append(formatAssignments("flag%d=on"), formatAssignments("state%d=on")...)...)
	imageTS, running := f.commitRows("alice=100", "bob=100", "carol=100", "outbox=pending"), f.startBackup()
	f.source.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.MethodStoreHeartbeat}
	})
	store := f.source.ListStores()[0]
	image := store.CopyDisk()
	for _, assignments := range lostCommits {
		f.commitRows(assignments...)
	}
	f.waitForBackup(f.fetchTimestamp())
	if stopsBackup {
		requireSuccess(f.t, running.stopProcess())
	}
	store.Kill()
	store.RestoreDisk(image)
	f.source.Network.SetFilter(nil)
	requireSuccess(f.t, store.Start())
	f.versions = append(f.versions, version{f.fetchTimestamp(), f.getRowsAt(imageTS)})
	if stopsBackup {
		f.startUploader()
	}
	lastTS := f.commitRows("alice=90", "carol=110")
	f.waitForBackup(lastTS)
	target := startSite(f.t, testcluster.Config{})
	_, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{})
	requireSuccess(f.t, err)
	if restored, expected := target.readRows(), f.getRowsAt(lastTS); !maps.Equal(restored, expected) {
		return fmt.Errorf("the restore has bob=%q outbox=%q: expected %q and %q", restored["bob"], restored["outbox"], expected["bob"], expected["outbox"])
	}
	return nil
}

func TestLossThatLeavesTheNewestKeysUnchangedCausesAGap(t *testing.T) {
	transfer := []string{"alice=70", "bob=130"}
	for name, lostCommits := range map[string][][]string{
		"later writes in another range": {transfer, formatAssignments("state%d=on")},
		"deleted outbox rows":           {{"outbox"}, formatAssignments("outbox%d=pending"), formatAssignments("outbox%d")},
	} {
		for _, stopsBackup := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s stopsBackup=%t", name, stopsBackup), func(t *testing.T) {
				testtier.RequireIntegration(t)
				runFixture(t, testcluster.Config{}, func(f *fixture) { requireSuccess(f.t, f.loseCommits(stopsBackup, lostCommits...)) })
			})
		}
	}
}

func TestLossBeforeRewritesOfEqualValuesCausesAGap(t *testing.T) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, "a backup misses a loss that leaves the newest keys of its range unchanged", func() (violation error) {
		runFixture(t, testcluster.Config{}, func(f *fixture) {
			violation = f.loseCommits(false, []string{"alice=70", "bob=130"}, formatAssignments("flag%d=on"))
		})
		return violation
	})
}

func TestNewLeaderAfterGCHasPassedADeletedRowCausesNoGap(t *testing.T) {
	const retention = 2 * time.Second
	runFixture(t, testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: uint64(retention.Milliseconds())}}, func(f *fixture) {
		f.startBackup()
		f.commitRows("outbox=pending")
		deletionTS := f.commitRows("outbox")
		waitUntil(f.t, "the store rejects a read of the deleted row", func() bool {
			_, _, err := f.source.session.Coordinator.GetValue(f.t.Context(), deletionTS, []byte("outbox"))
			return err != nil
		})
		store := f.source.ListStores()[0]
		store.Kill()
		requireSuccess(f.t, store.Start())
		f.requireOneWindow(f.commitRows("a=1"))
	})
}
