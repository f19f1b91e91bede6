package fsutil_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

func TestWritesAndSyncsAreCountedByFile(t *testing.T) {
	counts := map[string]*fsutil.WriteCounts{"created": {}, "opened": {}, "/": {}}
	fs := fsutil.NewCountingFS(vfs.NewMem(), func(name string) *fsutil.WriteCounts { return counts[name] })
	created, createErr := fs.Create("created", vfs.WriteCategoryUnspecified)
	opened, openErr := fs.OpenReadWrite("opened", vfs.WriteCategoryUnspecified)
	if err := errors.Join(createErr, openErr); err != nil {
		t.Fatal(err)
	}
	_, writeErr := created.Write(make([]byte, 10))
	_, writeAtErr := opened.WriteAt(make([]byte, 7), 100)
	err := errors.Join(writeErr, writeAtErr, created.Sync(), created.SyncData(), fsutil.SyncDirectory(fs, "/"),
		created.Close(), opened.Close())
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string][2]uint64{"created": {10, 2}, "opened": {7, 0}, "/": {0, 1}} {
		if actual := [2]uint64{counts[name].ByteCount.Load(), counts[name].SyncCount.Load()}; actual != expected {
			t.Errorf("file %q has the byte and sync counts %v: expected %v", name, actual, expected)
		}
	}
}
