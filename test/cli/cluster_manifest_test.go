package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestKilledFirstStartKeepsItsSettings(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	t.Cleanup(func() { _, _ = localcluster.Stop(directory) })
	// The open of a FIFO blocks, so the start stops between its manifest and its first process.
	logPath := filepath.Join(directory, "meta-1.log")
	requireSuccess(t, syscall.Mkfifo(logPath, 0o600))
	first := s.startCommand("cluster", "start", "--directory", directory, "--meta-count", "1", "--store-count", "1",
		"--no-gateway", "--range-size", "7MiB", "--memory-limit", "256MiB", "--base-port", strconv.Itoa(reservePorts(t, 4)))
	waitUntil(t, "cluster.json exists", func() bool {
		_, err := localcluster.Load(directory)
		return err == nil
	})
	requireSuccess(t, first.Process.Kill())
	s.waitForExit(first, -1)
	requireSuccess(t, os.Remove(logPath))

	s.runCommand("cluster", "start", "--directory", directory, "--no-gateway")
	s.setVariable("PERKV_ENDPOINTS", loadCluster(t, directory).Endpoints[0])
	if settings := s.getStatus().Settings; settings.ReplicaCount != 1 || settings.RangeSizeBytes != 7<<20 {
		t.Errorf("settings=%+v: expected those of the first start", settings)
	}
}

func TestRemovedNodeStartsAgainOnAnEmptiedDirectory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "2", "--replica-count", "1", "--no-gateway")
	removed := cluster.Nodes[2]
	restartCluster := func() *localcluster.Node {
		s.runCommand("cluster", "start", "--directory", cluster.Directory, "--no-gateway")
		return loadCluster(t, cluster.Directory).Nodes[2]
	}
	s.runCommand("node", "remove", removed.Address, "--wait")
	s.runCommand("cluster", "stop", "--directory", cluster.Directory)
	for range 2 {
		if node := restartCluster(); !node.IsRemoved {
			t.Fatalf("node=%+v: expected is_removed", node)
		}
	}
	requireSuccess(t, os.RemoveAll(removed.DataDirectory))
	if node := restartCluster(); node.IsRemoved || node.NodeID <= removed.NodeID {
		t.Errorf("node=%+v: expected a new node_id", node)
	}
}

func TestRemovedNodeThatWasAddedWithItsCommandStartsAgain(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "2", "--replica-count", "1", "--no-gateway")
	removed := cluster.Nodes[2]
	restartCluster := func() *localcluster.Node {
		s.runCommand("cluster", "stop", "--directory", cluster.Directory)
		s.runCommand("cluster", "start", "--directory", cluster.Directory, "--no-gateway")
		return loadCluster(t, cluster.Directory).Nodes[2]
	}
	s.runCommand("node", "remove", removed.Address, "--wait")
	if node := restartCluster(); !node.IsRemoved {
		t.Fatalf("node=%+v: expected is_removed", node)
	}
	requireSuccess(t, os.RemoveAll(removed.DataDirectory))
	s.startCommand(removed.Command[1:]...)
	waitUntil(t, "the store has joined", func() bool { return strings.Contains(s.runCommand("status"), removed.Address) })
	if node := restartCluster(); node.IsRemoved || node.PID == 0 {
		t.Errorf("node=%+v: expected a running process", node)
	}
}

func TestCertificatesAndManifestAreDurable(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, tracePath := newShell(t), filepath.Join(t.TempDir(), "trace")
	tracerPath, err := exec.LookPath("strace")
	if err != nil || exec.Command(tracerPath, "-o", tracePath, s.binaryPath, "version").Run() != nil {
		t.Skip("strace is absent or not permitted")
	}
	directory, err := filepath.EvalSymlinks(t.TempDir())
	requireSuccess(t, err)
	tracer := *s
	tracer.binaryPath = tracerPath
	requireSyncs := func(exitCode int, name string, arguments ...string) {
		traceArguments := append(strings.Fields("-f -qq -y -s 4096 -e signal=none -e trace=fsync,/^rename -o"),
			tracePath, s.binaryPath)
		tracer.waitForExit(tracer.startCommand(append(traceArguments, arguments...)...), exitCode)
		trace, err := os.ReadFile(tracePath)
		requireSuccess(t, err)
		pattern := `(?s)fsync\(\d+<` + regexp.QuoteMeta(filepath.Join(directory, name)) + `\.tmp>.*rename.*fsync\(\d+<` +
			regexp.QuoteMeta(directory) + ">"
		if !regexp.MustCompile(pattern).Match(trace) {
			t.Errorf("trace=%s: expected a sync of %s, its rename and a sync of the directory", trace, name)
		}
	}
	requireSyncs(0, "node.crt", "certs", "create", "--certs-directory", directory)
	// A directory in place of the log fails the start after its manifest, before any process.
	requireSuccess(t, os.Mkdir(filepath.Join(directory, "meta-1.log"), 0o700))
	requireSyncs(2, "cluster.json", "cluster", "start", "--directory", directory, "--meta-count", "1", "--store-count", "1",
		"--no-gateway", "--base-port", strconv.Itoa(reservePorts(t, 4)))
}
