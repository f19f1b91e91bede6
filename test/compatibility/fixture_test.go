package compatibility

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
)

// fixture is an archive with a directory for each node, the directory "backup", and manifest.json. The generator derives
// the manifest from its requests and their replies, not from reads.
type fixture struct {
	archive fs.FS

	NodeIDs        map[string]kv.NodeID
	RemovedNodeIDs []kv.NodeID
	ClusterVersion version.Version
	BackupTS       client.Timestamp
	HoldTS         client.Timestamp // Of the hold called "audit".
	Commits        []commit
	Outcomes       []outcome
	LockedKeys     [][]byte
}

type commit struct {
	CommitTS client.Timestamp  // For a bulk load, a timestamp between its commit and the next one.
	Writes   []client.KeyValue // In order. A nil value deletes its key.
}

type outcome struct {
	Name     string
	Token    client.CommitToken
	CommitTS client.Timestamp // 0 unless the primary has committed.
}

// runFixtures calls test for each archive.
func runFixtures(t *testing.T, test func(*testing.T, *fixture)) {
	paths, err := filepath.Glob("testdata/*.zip")
	if len(paths) == 0 {
		t.Fatalf("testdata has no archive: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader(path)
			requireSuccess(t, err)
			defer archive.Close()
			manifest, err := fs.ReadFile(archive, "manifest.json")
			requireSuccess(t, err)
			f := &fixture{archive: archive, ClusterVersion: version.Version1}
			requireSuccess(t, json.Unmarshal(manifest, f))
			slices.SortFunc(f.Commits, func(a, b commit) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
			test(t, f)
		})
	}
}

// computeRows returns the expected snapshot at readTS.
func (f *fixture) computeRows(readTS client.Timestamp) map[string]string {
	rows := map[string]string{}
	for _, c := range f.Commits {
		if c.CommitTS > readTS {
			break
		}
		for _, write := range c.Writes {
			rows[string(write.Key)] = string(write.Value)
			if write.Value == nil {
				delete(rows, string(write.Key))
			}
		}
	}
	return rows
}

// extractDirectory durably copies the archive's directory called name to outputDirectory.
func (f *fixture) extractDirectory(name string, disk vfs.FS, outputDirectory string) error {
	source, err := fs.Sub(f.archive, name)
	if err != nil {
		return err
	}
	return fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		outputPath := disk.PathJoin(outputDirectory, path)
		if entry.IsDir() {
			return fsutil.CreateDirectory(disk, outputPath)
		}
		content, err := fs.ReadFile(source, path)
		if err != nil {
			return err
		}
		file, err := disk.Create(outputPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(content)
		return errors.Join(err, file.Sync(), file.Close(), fsutil.SyncDirectory(disk, disk.PathDir(outputPath)))
	})
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
