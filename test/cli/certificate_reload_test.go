package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestStatusListsNodesThatRejectTheirCertificateFiles(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	s.setVariable("PERKV_CERTS_DIRECTORY", directory)
	s.runCommand("certs", "create")
	s.startCluster("--meta-count", "1", "--store-count", "1", "--no-gateway")
	countProblems := func() int {
		return len(slices.DeleteFunc(s.getStatus().Problems, func(problem string) bool { return !strings.Contains(problem, "rejected its certificate files") }))
	}
	path := filepath.Join(directory, "node.crt")
	requireSuccess(t, os.Rename(path, path+".saved"))
	waitUntil(t, "the status lists both nodes", func() bool { return countProblems() == 2 })
	s.runCommand("put", "a", "1")
	requireSuccess(t, os.Rename(path+".saved", path))
	waitUntil(t, "the status lists no node", func() bool { return countProblems() == 0 })
}

func TestIdleGatewayLogsThatItRejectsItsCertificateFiles(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	s.setVariable("PERKV_CERTS_DIRECTORY", directory)
	s.runCommand("certs", "create")
	cluster := s.startCluster("--meta-count", "1", "--store-count", "1")
	requireSuccess(t, os.Remove(filepath.Join(directory, "ca.crt")))
	waitUntil(t, "the gateway logs the failure", func() bool {
		log, err := os.ReadFile(cluster.Services[0].LogFile)
		return err == nil && strings.Contains(string(log), "certificate reload failed")
	})
}
