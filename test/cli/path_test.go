package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestPathFlagsRefuseNonLocalPaths(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	s.workingDirectory = t.TempDir()
	for _, path := range []string{
		"gs://bucket/x", "https://host.invalid/x", "file:///x", "s3:/bucket", "s3:bucket",
		"user@host.invalid:/x", "host.invalid:9000/x", `\\host.invalid\x`, "./s3://bucket", "-", "~", "",
	} {
		s.requireFailure("expected a path", "backup", "--output", path)
		s.requireFailure("expected a path", "restore", "--input", path)
	}
	address := findFreeAddress(t)
	for _, command := range []string{
		"certs create --directory", "cluster start --base-port 0 --directory", "cluster stop --directory",
		"status --certs-directory", "bench wallet --result-file", "gateway --listen " + address + " --pid-file",
		"store --listen " + address + " --join " + address + " --data-directory",
		"meta --listen " + address + " --join " + address + " --data-directory",
	} {
		s.requireFailure("expected a path", append(strings.Fields(command), "s3://bucket/x")...)
	}
	s.setVariable("PERKV_OUTPUT", "gs://bucket/x")
	s.requireFailure("expected a path", "backup")
	entries, err := os.ReadDir(s.workingDirectory)
	if err != nil || len(entries) > 0 {
		t.Fatalf("the working directory holds %v, error %v: expected no entry", entries, err)
	}

	for _, path := range []string{"relative/x", "backup-2030-01-31T12:00:00+01:00", "./s3:bucket", "daily/a:b"} {
		s.setVariable("PERKV_OUTPUT", path)
		s.runCommand("backup")
		s.runCommand("restore", "--verify-only", "--input", filepath.Join(s.workingDirectory, path))
	}
}
