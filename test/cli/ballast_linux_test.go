package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Tests in one process inject their own file system, so only the binary shows that its wrappers keep the ballast.
func TestEveryNodeProcessAllocatesItsBallast(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	requireSuccess(t, err)
	defer probe.Close()
	if errors.Is(syscall.Fallocate(int(probe.Fd()), 0, 0, 4096), errors.ErrUnsupported) {
		t.Skip("the file system of the temporary directory does not support fallocate")
	}
	for _, node := range newShell(t).startCluster("--meta-count", "1", "--store-count", "1", "--no-gateway").Nodes {
		var status syscall.Stat_t
		requireSuccess(t, syscall.Stat(filepath.Join(node.DataDirectory, "ballast"), &status))
		if status.Blocks == 0 {
			t.Errorf("the ballast of %s has no allocated blocks", node.Name)
		}
	}
}
