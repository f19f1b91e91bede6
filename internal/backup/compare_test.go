package backup_test

import (
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The writes have the access of a restore, and so stand for those that precede the protection of the ranges.
func TestForeignWriteDuringARestoreIsReported(t *testing.T) {
	options, _ := createBackup(t, loadFewRows)
	for name, write := range map[string]client.KeyValue{
		"row that is not loaded yet": {Key: formatKey(rangeCount-1, 3), Value: []byte("foreign")},
		"loaded row":                 {Key: []byte{0}, Value: []byte("foreign")},
		"deleted last row of a file": {Key: []byte{0}},
		"key between two files":      {Key: []byte{1}, Value: []byte{}},
		"key within a file":          {Key: []byte{0xff}, Value: []byte{}},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
				writingOptions := onFirstProgress(options, backup.PhaseRestore, func() {
					if _, err := session.Client.RunTransaction(coordinator.WithRestoreAccess(t.Context()), func(transaction *client.Transaction) error {
						if write.Value == nil {
							return transaction.DeleteKey(write.Key)
						}
						return transaction.SetValue(write.Key, write.Value)
					}); err != nil {
						t.Error(err)
					}
				})
				writingOptions.Concurrency = 1
				_, err := restoreBackup(t.Context(), session, writingOptions)
				requireError(t, err, "differs from the backup")
				_, hasMarker, err := openSnapshot(t, session.Client).GetValue(t.Context(), []byte(backup.MarkerKey))
				if requireSuccess(t, err); !hasMarker {
					t.Fatal("the marker is absent: expected the restore to stay unfinished")
				}
			})
		})
	}
}
