package cli_test

import (
	"testing"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestApplierWithoutTheAdminRoleDoesNotEndTheWorkingOne(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	source, standby, certsDirectory, backupDirectory := newShell(t), newShell(t), t.TempDir(), t.TempDir()
	standby.runCommand("certs", "create", "--directory", certsDirectory)
	source.startCluster("--meta-count", "1", "--store-count", "1")
	standby.startCluster("--meta-count", "1", "--store-count", "1", "--certs-directory", certsDirectory)
	standby.setVariable("PERKV_CERTS_DIRECTORY", certsDirectory)
	source.startCommand("backup", "--output", backupDirectory, "--follow")
	standby.startCommand("restore", "--input", backupDirectory, "--follow")
	standby.waitForStandby(source.putKey("step", "first"))

	clientDirectory, _ := issueCredentials(t, security.RoleClient, certsDirectory, certsDirectory)
	standby.requireFailure("admin role", "restore", "--input", backupDirectory, "--follow", "--certs-directory", clientDirectory)
	standby.waitForStandby(source.putKey("step", "second"))
}
