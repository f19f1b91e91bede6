package backup_test

import (
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The writes are those of a restore by cluster version 2, which protects no range.
func TestStandbyServesNoUnfinishedRestoreOfItsSource(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		earlierTS := f.commitRows("earlier=1")
		f.commitRows(backup.MarkerKey + "=unfinished")
		f.waitForBackup(f.commitRows("a=1"))
		standby.waitForStatus("the standby names the restore", func(status *admin.Status) bool {
			return strings.Contains(status.Restore.Failure, "the source began a restore")
		})
		f.requireSourceRows(standby, earlierTS)

		f.waitForBackup(f.commitRows("b=1", backup.MarkerKey))
		replacement, _ := f.startStandby(testcluster.Config{})
		f.requireSourceRows(replacement, f.fetchTimestamp())
		f.requireSourceRows(standby, earlierTS)
	})
}
