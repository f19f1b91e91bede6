package compatibility

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// testdata/backups/generate.sh wrote the archive with the binary of the commit in its name.
func TestReleasedContinuousBackupRestoresEachTime(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	archive, err := zip.OpenReader("testdata/backups/469ac2b4.zip")
	requireSuccess(t, err)
	defer archive.Close()
	manifest, err := fs.ReadFile(archive, "manifest.json")
	requireSuccess(t, err)
	secret, err := fs.ReadFile(archive, "key")
	requireSuccess(t, err)
	f := &fixture{archive: archive}
	requireSuccess(t, json.Unmarshal(manifest, f))
	for _, name := range []string{"plain", "encrypted"} {
		disk := vfs.NewMem()
		requireSuccess(t, f.extractDirectory(name, disk, "/backup"))
		store := objectstore.NewDirectory(disk, "/backup")
		if name == "encrypted" {
			store, err = objectstore.WithEncryption(store, secret)
			requireSuccess(t, err)
		}
		// These times use the adopted single backup and each later base. 0 selects the newest.
		for _, targetTS := range []client.Timestamp{f.Commits[2].CommitTS, f.Commits[len(f.Commits)/2].CommitTS, 0} {
			expectedTS := targetTS
			if targetTS == 0 {
				expectedTS = f.Commits[len(f.Commits)-1].CommitTS
			}
			testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
				session := &admin.Session{Connection: cluster.Admin, Client: cluster.MustNewClient(t)}
				_, err := backup.RestoreBackup(t.Context(), session, backup.RestoreOptions{Options: backup.Options{Store: store}, TargetTS: kv.Timestamp(targetTS)})
				requireSuccess(t, err)
				snapshot, err := session.Client.OpenSnapshot(t.Context())
				requireSuccess(t, err)
				checkRows(t, snapshot, f.computeRows(expectedTS))
			})
		}
	}
}
