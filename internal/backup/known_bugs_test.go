package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func expectFixtureFailure(t *testing.T, description string, runScenario func(*fixture) (violation error)) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, description, func() (violation error) {
		runFixture(t, testcluster.Config{}, func(f *fixture) { violation = runScenario(f) })
		return violation
	})
}

func TestShortListingOfABackupWithoutAnEndRecordIsRejected(t *testing.T) {
	expectFixtureFailure(t, "a backup of cluster version 2 has no end record", func(f *fixture) error {
		lastTS := f.createStoppedBackup()
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "end.json"))
		store := omittingStore{f.store, func(path string) bool { return strings.HasSuffix(path, ".log") }}
		if summary, err := backup.VerifyBackup(f.t.Context(), backup.RestoreOptions{Options: backup.Options{Store: store}}); err == nil && summary.Timestamp < lastTS {
			return fmt.Errorf("the verification has selected %d: expected at least %d, or a failure", summary.Timestamp, lastTS)
		}
		return nil
	})
}
