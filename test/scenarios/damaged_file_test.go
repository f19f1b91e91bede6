package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// corruptionReport matches the log lines of a node that has found its data directory damaged.
var corruptionReport = regexp.MustCompile(`is corrupt|but no identity\.json`)

// fileDamage is the removal of a file or directory, or the truncation of a file to keptSize bytes.
type fileDamage struct {
	path      string
	isRemoval bool
	keptSize  int
}

// listDamages returns the removal of each entry below directory, and several truncations of each file.
func listDamages(s *scenario.Scenario, disk *vfs.MemFS, directory string) (damages []fileDamage) {
	names, err := disk.List(directory)
	s.Require(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		entryPath := path.Join(directory, name)
		damages = append(damages, fileDamage{path: entryPath, isRemoval: true})
		info, err := disk.Stat(entryPath)
		s.Require(err)
		if info.IsDir() {
			damages = append(damages, listDamages(s, disk, entryPath)...)
			continue
		}
		content, err := disk.UnsafeGetFileDataBuffer(entryPath)
		s.Require(err)
		if size := len(bytes.TrimRight(content, "\x00")); size > 0 { // Trailing zeros are preallocated space.
			for _, keptSize := range slices.Compact([]int{0, size / 2, size - 1}) {
				damages = append(damages, fileDamage{path: entryPath, keptSize: keptSize})
			}
		}
	}
	return damages
}

// copyWithDamage returns a damaged copy of original.
func copyWithDamage(s *scenario.Scenario, original *vfs.MemFS, damage fileDamage) *vfs.MemFS {
	disk := original.CrashClone(vfs.CrashCloneCfg{})
	s.Require(disk.RemoveAll(damage.path))
	if !damage.isRemoval {
		content, err := original.UnsafeGetFileDataBuffer(damage.path)
		s.Require(err)
		file, err := disk.Create(damage.path, vfs.WriteCategoryUnspecified)
		s.Require(err)
		_, err = file.WriteAt(content[:damage.keptSize], 0)
		s.Require(errors.Join(err, file.Sync(), file.Close()))
	}
	s.Require(fsutil.SyncDirectory(disk, path.Dir(damage.path)))
	return disk
}

// requireKeptData requires that disk has each table, log segment and state file of damagedDisk that is not empty.
func requireKeptData(s *scenario.Scenario, damagedDisk, disk *vfs.MemFS) {
	for _, entry := range listDamages(s, damagedDisk, "/data") {
		if entry.isRemoval { // Each file with content has truncations too.
			continue
		}
		if extension := path.Ext(entry.path); extension == ".sst" || extension == ".wal" || path.Base(entry.path) == "state" {
			_, err := disk.Stat(entry.path)
			s.Require(err)
		}
	}
}

// TestNodeWithAMissingOrTruncatedFileReportsCorruptionOrRecovers uses one store and one meta member, and restarts both.
// No peer can therefore reveal or repair the damage.
func TestNodeWithAMissingOrTruncatedFileReportsCorruptionOrRecovers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1}}
	keys := []string{"first table", "second table", "log"}
	disks, damages := map[testcluster.Role]*vfs.MemFS{}, map[testcluster.Role][]fileDamage{}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		for _, key := range keys {
			s.Require(errors.Join(store.Stop(), store.Start(), s.WaitUntilHealthy(s.Context))) // Stop flushes.
			s.SetValues("value", key)
		}
		time.Sleep(2 * time.Second)
		for _, n := range s.ListNodes() {
			disks[n.Role] = n.CopyDisk()
			damages[n.Role] = listDamages(s, disks[n.Role], "/data")
		}
	})
	for _, pathPart := range []string{".sst", ".wal", "marker.manifest", "MANIFEST", "/state"} {
		if !strings.Contains(fmt.Sprint(damages), pathPart) {
			t.Fatalf("no path contains %q: %v", pathPart, damages)
		}
	}
	for role := range damages {
		for _, damage := range damages[role] {
			t.Run(fmt.Sprintf("%s/%+v", role, damage), func(t *testing.T) {
				t.Parallel()
				scenario.Run(t, config, func(s *scenario.Scenario) { checkDamagedStart(s, disks, role, damage, keys) })
			})
		}
	}
}

// checkDamagedStart runs the nodes of s on disks, of which that of role has damage, and then on their own disks again.
func checkDamagedStart(
	s *scenario.Scenario, disks map[testcluster.Role]*vfs.MemFS, role testcluster.Role, damage fileDamage, keys []string,
) {
	ownDisks, damagedDisks := map[testcluster.Role]*vfs.MemFS{}, map[testcluster.Role]*vfs.MemFS{}
	var damagedNode *testcluster.Node
	for _, n := range s.ListNodes() {
		n.Kill()
		ownDisks[n.Role], damagedDisks[n.Role] = n.CopyDisk(), disks[n.Role]
		if n.Role == role {
			damagedNode, damagedDisks[role] = n, copyWithDamage(s, disks[role], damage)
		}
	}
	startNodes := func(disks map[testcluster.Role]*vfs.MemFS) {
		for _, n := range s.ListNodes() {
			n.RestoreDisk(disks[n.Role])
		}
		for _, n := range s.ListNodes() {
			_ = n.Start() // The log has the error.
		}
	}
	startNodes(damagedDisks)
	time.Sleep(10 * time.Second)
	if corruptionReport.MatchString(s.GetLogs(1 << 20)) {
		requireKeptData(s, damagedDisks[role], damagedNode.CopyDisk())
	} else {
		s.Require(damagedNode.CheckHealth())
		database, err := s.NewClient(s.Context, "reader")
		s.Require(err)
		snapshot, err := database.OpenSnapshot(s.Context)
		s.Require(err)
		defer snapshot.Close()
		values, err := snapshot.GetValues(s.Context, scenario.ConvertKeys(keys))
		if err != nil || len(values) != len(keys) {
			s.T.Fatalf("values=%q err=%v: expected a value for each of %q", values, err, keys)
		}
	}
	startNodes(ownDisks)
}
