package backup_test

import (
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestForeignWriteDuringARestoreIsReported(t *testing.T) {
	options, _ := createBackup(t, loadFewRows)
	for name, write := range map[string]client.Operation{
		"row that is not loaded yet": client.SetValue(formatKey(rangeCount-1, 3), []byte("foreign")),
		"loaded row":                 client.SetValue([]byte{0}, []byte("foreign")),
		"deleted last row of a file": client.DeleteKey([]byte{0}),
		"key between two files":      client.SetValue([]byte{1}, nil),
		"key within a file":          client.SetValue([]byte{0xff}, nil),
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, nil, func(t *testing.T, _ *testcluster.Cluster, session *admin.Session) {
				writingOptions := onFirstProgress(options, backup.PhaseRestore, func() {
					if _, err := session.Client.ExecuteBatch(t.Context(), write); err != nil {
						t.Error(err)
					}
				})
				writingOptions.Concurrency = 1
				_, err := restoreBackup(t.Context(), session, writingOptions)
				requireError(t, err, "differs from the backup")
				if _, hasMarker := readAllRows(t, openSnapshot(t, session.Client))[backup.MarkerKey]; !hasMarker {
					t.Fatal("the marker is absent: expected the restore to stay unfinished")
				}
			})
		})
	}
}
