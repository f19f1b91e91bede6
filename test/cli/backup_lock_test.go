package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// On a file system without locks, or with locks that are local to each host, only the lock file shows a running backup.
func TestBackupExcludesAnotherWithoutFileLocks(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	s.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	lockPath := filepath.Join(directory, "perkv-backup.lock")
	if err := os.WriteFile(lockPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s.requireFailure("in use by another backup", "backup", "--output", directory)
	if err := os.Remove(lockPath); err != nil {
		t.Fatalf("%v: expected the refused backup to keep the lock file", err)
	}
	s.runCommand("backup", "--output", directory)
	s.requireFailure("expected an empty or absent directory", "backup", "--output", directory)
	s.runCommand("restore", "--verify-only", "--input", directory)
}
