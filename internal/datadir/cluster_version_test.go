package datadir

import (
	"encoding/binary"
	"encoding/json"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/version"
)

// readFormatVersions returns the format of the identity file, and that of a newly written file.
func readFormatVersions(t *testing.T, d *Directory) [2]int {
	requireNoError(t, d.WriteFile("state", nil))
	data, err := d.readWholeFile(d.GetNodePath("state"))
	requireNoError(t, err)
	content, err := d.readWholeFile(d.getPath(identityName))
	requireNoError(t, err)
	var file identityFile
	requireNoError(t, json.Unmarshal(content, &file))
	return [2]int{file.FormatVersion, int(binary.LittleEndian.Uint32(data[4:]))}
}

func TestFormatFollowsTheRequiredClusterVersion(t *testing.T) {
	disk := vfs.NewCrashableMem()
	d := openStore(t, disk, testPath)
	requireNoError(t, d.SetNodeID(9, 4))
	finalized := version.NewPair(version.Version2)
	for _, step := range []struct {
		known, expected version.Pair
		expectedFormat  int
	}{
		{version.NewPair(version.Version1), version.NewPair(version.Version1), 2},
		{version.Pair{Active: 1, Required: 2}, version.Pair{Active: 1, Required: 2}, 3},
		{finalized, finalized, 3},
		{version.NewPair(version.Version1), finalized, 3},
	} {
		requireNoError(t, d.RaiseClusterVersion(step.known))
		requireNoError(t, d.RetireNodeID())
		requireNoError(t, d.SetNodeID(9, 5+uint32(len(d.GetIdentity().FormerNodeIDs))))
		reopened := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), testPath)
		formats, recorded := readFormatVersions(t, reopened), reopened.GetClusterVersion()
		if formats != [2]int{step.expectedFormat, step.expectedFormat} || recorded != step.expected {
			t.Fatalf("step=%+v has formats=%v recorded=%+v", step, formats, recorded)
		}
		if isActive := reopened.GetFeatures().IsActive(version.LiveAdministration); isActive != (step.expected == finalized) {
			t.Fatalf("step=%+v has is_active=%t", step, isActive)
		}
	}
}

func TestNewerClusterVersionIsRejectedWithoutAChange(t *testing.T) {
	d := openStore(t, vfs.NewMem(), testPath)
	requireNoError(t, d.SetNodeID(9, 4))
	err := d.RaiseClusterVersion(version.Pair{Active: version.Latest, Required: version.Latest + 1})
	if err == nil || !strings.Contains(err.Error(), "start the newer binary") || readFormatVersions(t, d) != [2]int{2, 2} {
		t.Fatalf("error=%v formats=%v: expected a rejection and format 2", err, readFormatVersions(t, d))
	}
}
