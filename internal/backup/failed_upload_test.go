package backup_test

import (
	"sync/atomic"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// Only the writes of log objects fail, so the uploader could still store an end record that passes them.
func TestCursorDoesNotPassAFailedUploadOfALogObject(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		var failureCount atomic.Int64
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if !call.IsLogWrite() {
				return call.Run()
			}
			failureCount.Add(1)
			return faultstore.ErrOutage
		})
		commitTS := f.commitRows("a=1", "b=1")
		waitUntil(f.t, "uploads have failed", func() bool { return failureCount.Load() >= 5 })
		status := f.source.waitForStatus("the backup is listed", func(status *admin.Status) bool { return len(status.Backups) == 1 })
		if reportedTS := status.Backups[0].RestorableTS; reportedTS >= commitTS {
			f.t.Fatalf("restorable_ts=%d without a stored log object: expected less than commit_ts=%d", reportedTS, commitTS)
		}
		running.store.SetInterceptor(nil)
		f.waitForBackup(commitTS)
		requireSuccess(f.t, f.verifyAt(commitTS))
	})
}
