package backup_test

import (
	"context"
	"regexp"
	"testing"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// interruptRestoreInStage cancels a restore of f.store once the stage of its marker matches stagePattern.
func (f *fixture) interruptRestoreInStage(target *site, stagePattern string) {
	f.t.Helper()
	running := startProcess(f.t, func(ctx context.Context) error {
		_, err := f.restoreInto(ctx, target, 0, backup.Options{})
		return err
	})
	expression := regexp.MustCompile("stage=(" + stagePattern + ")")
	for marker := []byte(nil); !expression.Match(marker); {
		snapshot := openSnapshot(f.t, target.session.Client)
		var err error
		marker, _, err = snapshot.GetValue(f.t.Context(), []byte(backup.MarkerKey))
		snapshot.Close()
		requireSuccess(f.t, err)
	}
	requireErrorIs(f.t, running.stopProcess(), context.Canceled)
}

func TestRepeatedRestoreOfASingleBackupRejectsAnother(t *testing.T) {
	for _, stagePattern := range []string{"finishing", "log|finishing", "base"} {
		runFixture(t, testcluster.Config{}, func(f *fixture) {
			firstTS, target := f.commitRows("day=monday"), startSite(f.t, testcluster.Config{})
			_, err := f.createSingleBackup(f.store)
			requireSuccess(f.t, err)
			f.interruptRestoreInStage(target, stagePattern)

			firstStore, otherStore := f.store, faultstore.NewStore()
			f.commitRows("day=tuesday")
			_, err = f.createSingleBackup(otherStore)
			requireSuccess(f.t, err)
			f.store = faultstore.NewStore()
			f.createStoppedBackup()
			for _, options := range []backup.Options{{Store: otherStore}, {Store: f.store}} {
				_, err = f.restoreInto(f.t.Context(), target, 0, options)
				requireError(f.t, err, "unfinished restore of another backup")
			}
			_, err = f.restoreInto(f.t.Context(), target, 0, backup.Options{Store: firstStore})
			requireSuccess(f.t, err)
			f.requireSourceRows(target, firstTS)
		})
	}
}
