// Package cli_test runs the perkv binary as a user would: as processes, with real sockets and disks.
package cli_test

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testbinary"
)

const (
	testTimeout      = 2 * time.Minute
	clusterPortCount = 20 // Enough for 9 nodes and 2 services.
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "perkv-cli-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "perkv")
	m.Run()
}

var buildBinary = sync.OnceValue(func() error { return testbinary.Build(binaryPath) })

// shell runs commands with a fixed set of PERKV_ variables.
type shell struct {
	t                *testing.T
	environment      []string
	binaryPath       string
	workingDirectory string
}

// newShell returns a shell whose endpoints are a port without a listener.
func newShell(t *testing.T) *shell {
	t.Helper()
	if err := buildBinary(); err != nil {
		t.Fatal(err)
	}
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "PERKV_") || strings.HasPrefix(entry, "AWS_")
	})
	environment = append(environment, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull, "AWS_CONFIG_FILE="+os.DevNull)
	environment = append(environment, "PERKV_ENDPOINTS="+findFreeAddress(t), "PERKV_TIMEOUT=1m")
	return &shell{t: t, environment: environment, binaryPath: binaryPath}
}

func (s *shell) setVariable(name, value string) {
	s.environment = append(s.environment, name+"="+value)
}

func listenOnAddress(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// reservePorts returns the first of count ports that no other test takes, even while nothing listens on them.
func reservePorts(t *testing.T, count int) int {
	t.Helper()
	ports, err := localcluster.ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports.BasePort
}

func findFreeAddress(t *testing.T) string {
	t.Helper()
	return localcluster.FormatAddress(reservePorts(t, 1))
}

// invocation is a running command. Its output may be read after waitForExit.
type invocation struct {
	*exec.Cmd
	stdout, stderr strings.Builder
}

// startCommand starts a command, which is stopped when the test ends.
func (s *shell) startCommand(arguments ...string) *invocation {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	started := &invocation{Cmd: exec.CommandContext(ctx, s.binaryPath, arguments...)}
	started.Dir = s.workingDirectory
	started.Env, started.Stdout, started.Stderr = s.environment, &started.stdout, &started.stderr
	started.Cancel = func() error { return started.Process.Signal(syscall.SIGTERM) }
	started.WaitDelay = 20 * time.Second
	if err := started.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() {
		cancel()
		_ = started.Wait()
	})
	return started
}

// waitForExit requires exitCode, and an error message with each of fragments. It returns the standard output.
func (s *shell) waitForExit(started *invocation, exitCode int, fragments ...string) string {
	s.t.Helper()
	_ = started.Wait()
	stderr := started.stderr.String()
	isAbsent := func(fragment string) bool { return !strings.Contains(stderr, fragment) }
	if started.ProcessState.ExitCode() != exitCode || slices.ContainsFunc(fragments, isAbsent) ||
		strings.Contains(stderr, "panic: ") {
		s.t.Fatalf("perkv %.200q: %s: expected exit code %d and %q\nstdout: %.2000s\nstderr: %s",
			started.Args[1:], started.ProcessState, exitCode, fragments, started.stdout.String(), stderr)
	}
	return started.stdout.String()
}

// runCommand requires success, and returns the standard output without its final newline.
func (s *shell) runCommand(arguments ...string) string {
	s.t.Helper()
	return strings.TrimSuffix(s.waitForExit(s.startCommand(arguments...), 0), "\n")
}

func (s *shell) requireOutput(expected string, arguments ...string) {
	s.t.Helper()
	if actual := s.runCommand(arguments...); actual != expected {
		s.t.Fatalf("perkv %q printed %q: expected %q", arguments, actual, expected)
	}
}

func (s *shell) requireFailure(fragment string, arguments ...string) {
	s.t.Helper()
	s.waitForExit(s.startCommand(arguments...), 2, fragment)
}

func decodeJSON[T any](t *testing.T, line string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(line), &value); err != nil || strings.Contains(strings.TrimSpace(line), "\n") {
		t.Fatalf("output is %q: expected one line of JSON: %v", line, err)
	}
	return value
}

func requireFields(t *testing.T, object any, names ...string) {
	t.Helper()
	for _, name := range names {
		if fields, _ := object.(map[string]any); fields[name] == nil {
			t.Errorf("field %q is absent from %v", name, object)
		}
	}
}

func (s *shell) getStatus() admin.Status {
	s.t.Helper()
	return decodeJSON[admin.Status](s.t, s.runCommand("status", "--json"))
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// startCluster creates a cluster on free ports and points the shell at it.
func (s *shell) startCluster(arguments ...string) *localcluster.Cluster {
	s.t.Helper()
	directory, basePort := s.t.TempDir(), reservePorts(s.t, clusterPortCount)
	s.t.Cleanup(func() {
		if _, err := localcluster.Stop(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.t.Error(err)
		}
		logPaths, _ := filepath.Glob(filepath.Join(directory, "*.log"))
		for _, path := range logPaths {
			if content, _ := os.ReadFile(path); s.t.Failed() {
				s.t.Logf("%s ends with:\n%s", filepath.Base(path), content[max(len(content)-3000, 0):])
			}
		}
	})
	s.runCommand(append([]string{
		"cluster", "start", "--directory", directory, "--base-port", strconv.Itoa(basePort), "--memory-limit", "256MiB",
	}, arguments...)...)
	cluster := loadCluster(s.t, directory)
	s.setVariable("PERKV_ENDPOINTS", strings.Join(cluster.Endpoints, ","))
	return cluster
}

func loadCluster(t *testing.T, directory string) *localcluster.Cluster {
	t.Helper()
	cluster, err := localcluster.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func isListening(address string) bool {
	connection, err := net.DialTimeout("tcp", address, testTimeout)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func requireStopped(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if isListening(node.Address) {
			t.Errorf("%s still listens on %s", node.Name, node.Address)
		}
	}
}
