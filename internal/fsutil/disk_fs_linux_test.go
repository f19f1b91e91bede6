package fsutil_test

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

func TestDiskFileReturnsTheResultOfItsSync(t *testing.T) {
	directory := t.TempDir()
	pipePath := filepath.Join(directory, "pipe")
	if err := syscall.Mkfifo(pipePath, 0o600); err != nil {
		t.Fatal(err)
	}
	for path, expectedError := range map[string]error{filepath.Join(directory, "file"): nil, pipePath: syscall.EINVAL} {
		file, err := fsutil.NewDiskFS().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if _, isTruncatable := file.(fsutil.TruncatableFile); !isTruncatable {
			t.Errorf("the file at path=%s is no TruncatableFile", path)
		}
		if err := file.SyncData(); !errors.Is(err, expectedError) {
			t.Errorf("SyncData at path=%s returned %v: expected %v", path, err, expectedError)
		}
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
