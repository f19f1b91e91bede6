package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestDisplacedBackupExitsWithACodeThatPreventsItsRestart(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	source, directory := newShell(t), filepath.Join(t.TempDir(), "backup")
	source.startSmallCluster()
	displaced := source.startCommand("backup", "--output", directory, "--follow")
	source.waitForBackup(source.putKey("a", "1"))
	successor := source.startCommand("backup", "--output", directory, "--follow")
	source.waitForExit(displaced, 4, "another process has taken over")
	source.waitForBackup(source.putKey("a", "2"))
	killCommand(t, successor)
	for _, name := range []string{"perkv-backup.service", "perkv-standby.service"} {
		unit, err := os.ReadFile(filepath.Join("../../deploy/systemd", name))
		if requireSuccess(t, err); !strings.Contains(string(unit), "\nRestartPreventExitStatus=4\n") {
			t.Errorf("%s restarts a process with exit code 4", name)
		}
	}
}
