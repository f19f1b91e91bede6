package backup_test

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// A commit between the checks and the fence would otherwise leave no writable cluster.
func TestIdleSourceIsNotFencedWithoutAWorkingBackupAndApplier(t *testing.T) {
	for _, stopsBackup := range []bool{true, false} {
		runFixture(t, testcluster.Config{}, func(f *fixture) {
			uploading := f.startFencedBackup()
			standby, applying := f.startStandby(testcluster.Config{})
			if stopsBackup {
				uploading.killProcess()
			} else {
				_ = applying.stopProcess()
			}
			_, err := f.promoteWithFence(standby, true)
			f.requireNoPromotion(standby)
			requireErrorText(f.t, err, "has only reached")
		})
	}
}

func TestClusterOfAnEarlierDrillDoesNotFenceASourceWithLaterCommits(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startFencedBackup()
		drill, _ := f.startStandby(testcluster.Config{})
		standby, _ := f.startStandby(testcluster.Config{})
		drill.promoteStandby()
		f.commitRows("alice=70")
		_, err := f.promoteWithFence(drill, true)
		f.requireNoPromotion(standby)
		requireErrorText(f.t, err, "--no-wait")
		if promotion, err := f.promoteWithFence(standby, true); err != nil || !promotion.HasEveryCommit {
			f.t.Fatalf("promotion=%+v error=%v: expected every commit", promotion, err)
		}
	})
}
