package compatibility

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testbinary"
	"github.com/perkv/perkv/internal/version"
)

const (
	maxNodeCount  = 16
	stepTimeout   = 2 * time.Minute
	quotedLogSize = 3 << 10
)

// release is a commit that this build must run beside.
type release struct {
	commit            string
	maxClusterVersion version.Version
}

var (
	firstUpgradableRelease = release{"a125263f7b42e760dc6589919c270e391424f27a", version.Version1}
	previousRelease        = release{"469ac2b428ed69bbb70c7fd8cfab4880e9018aeb", version.Version2}
)

// buildRelease returns the path of the binary of built. It skips the test outside a clone with that commit.
func buildRelease(t *testing.T, built release) string {
	if output, err := exec.Command("git", "cat-file", "-e", built.commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("the test builds commit %s, so it needs git and a full clone (`git fetch --unshallow`): %v: %s", built.commit, err, output)
	}
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", filepath.Join(directory, "source.tar"), built.commit},
		{"tar", "-C", directory, "-xf", filepath.Join(directory, "source.tar")},
		{"go", "build", "-C", directory, "-buildvcs=false", "-o", "perkv", "./cmd/perkv"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	return filepath.Join(directory, "perkv")
}

// processCluster runs each node as a process of the old or the new binary.
type processCluster struct {
	t                    *testing.T
	oldBinary, newBinary string
	oldRelease           release
	initialVersion       version.Version
	directory            string
	basePort             int
	endpoints            string
	nodes                []*processNode
	session              *admin.Session
}

type processNode struct {
	role, address, httpAddress, dataDirectory string

	binary  string // Of the last process.
	command *exec.Cmd
	exited  chan struct{} // Nil while no process should run.
}

// startOldCluster starts and initializes three meta members and storeCount stores of founder, and upgrades them to old
// without a finalization.
func startOldCluster(t *testing.T, founder, old release, storeCount int) *processCluster {
	c := &processCluster{t: t, oldBinary: buildRelease(t, founder), oldRelease: old, initialVersion: founder.maxClusterVersion, directory: t.TempDir()}
	c.newBinary = filepath.Join(c.directory, "perkv")
	requireSuccess(t, testbinary.Build(c.newBinary))
	ports, err := localcluster.ReservePorts(2 * maxNodeCount)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	t.Cleanup(c.killAllNodes)
	c.basePort = ports.BasePort
	endpoints := []string{c.createNode("meta").address, c.createNode("meta").address, c.createNode("meta").address}
	c.endpoints = strings.Join(endpoints, ",")
	for range storeCount {
		c.createNode("store")
	}
	for _, n := range c.nodes {
		c.startProcess(n, c.oldBinary)
	}
	c.waitUntil("initialize the cluster", func(ctx context.Context) error {
		_, err := c.runCommand(ctx, c.oldBinary, "init", "--range-size", "1MiB")
		if err != nil && strings.Contains(err.Error(), "already initialized") {
			return nil
		}
		return err
	})
	c.waitUntil("connect", func(ctx context.Context) (err error) {
		c.session, err = admin.OpenSession(ctx, endpoints, nil)
		return err
	})
	t.Cleanup(c.session.Close)
	c.waitUntilHealthy()
	if old != founder {
		c.oldBinary = buildRelease(t, old)
		for _, n := range c.nodes {
			c.restartNode(n, syscall.SIGTERM, c.oldBinary)
		}
	}
	return c
}

func (c *processCluster) createNode(role string) *processNode {
	port := c.basePort + 2*len(c.nodes)
	n := &processNode{
		role: role, address: localcluster.FormatAddress(port), httpAddress: localcluster.FormatAddress(port + 1),
		dataDirectory: filepath.Join(c.directory, fmt.Sprint(role, "-", port)),
	}
	c.nodes = append(c.nodes, n)
	return n
}

func (c *processCluster) listRunningNodes() []*processNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *processNode) bool { return n.exited == nil })
}

func (c *processCluster) startProcess(n *processNode, binary string) {
	logFile, err := os.OpenFile(n.dataDirectory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	requireSuccess(c.t, err)
	defer logFile.Close()
	command := exec.Command(binary, n.role, "--data-directory", n.dataDirectory, "--listen", n.address, "--http-listen", n.httpAddress,
		"--join", c.endpoints, "--memory-limit", "128MiB", "--max-procs", "2")
	command.Stdout, command.Stderr = logFile, logFile
	requireSuccess(c.t, command.Start())
	exited := make(chan struct{})
	n.binary, n.command, n.exited = binary, command, exited
	go func() {
		_ = command.Wait() // ProcessState holds the outcome.
		close(exited)
	}()
}

// waitForExit returns the exit code of the process of n, and the last line of its log.
func (c *processCluster) waitForExit(n *processNode) (exitCode int, lastLine string) {
	c.t.Helper()
	select {
	case <-n.exited:
	case <-time.After(stepTimeout):
		c.t.Fatalf("%s %s has not exited after %s", n.role, n.address, stepTimeout)
	}
	n.exited = nil
	log := bytes.TrimSpace(n.readLogTail())
	return n.command.ProcessState.ExitCode(), string(log[bytes.LastIndexByte(log, '\n')+1:])
}

func (c *processCluster) stopProcess(n *processNode, signal syscall.Signal) {
	c.t.Helper()
	c.requireRunningNodes()
	requireSuccess(c.t, n.command.Process.Signal(signal))
	if exitCode, lastLine := c.waitForExit(n); signal == syscall.SIGTERM && exitCode != 0 {
		c.t.Fatalf("%s %s has exit_code=%d after SIGTERM: %s", n.role, n.address, exitCode, lastLine)
	}
}

// restartNode ends the process of n with signal, starts binary, and waits as docs/operations.md describes.
func (c *processCluster) restartNode(n *processNode, signal syscall.Signal, binary string) {
	c.t.Helper()
	c.stopProcess(n, signal)
	c.startProcess(n, binary)
	c.waitUntilHealthy()
}

func (n *processNode) readLogTail() []byte {
	log, _ := os.ReadFile(n.dataDirectory + ".log") // A node that has never started has no log.
	return log[max(len(log)-quotedLogSize, 0):]
}

func (c *processCluster) killAllNodes() {
	for _, n := range c.listRunningNodes() {
		_ = n.command.Process.Kill() // It fails only if the process has exited.
		<-n.exited
	}
	for _, n := range c.nodes {
		if c.t.Failed() {
			c.t.Logf("end of the log of %s %s (is_old=%t):\n%s", n.role, n.address, n.binary == c.oldBinary, n.readLogTail())
		}
	}
}

// requireRunningNodes ends the test if a process has exited by itself.
func (c *processCluster) requireRunningNodes() {
	c.t.Helper()
	for _, n := range c.listRunningNodes() {
		select {
		case <-n.exited:
			c.t.Fatalf("%s %s has exited by itself: %v", n.role, n.address, n.command.ProcessState)
		default:
		}
	}
}

// waitUntil repeats attempt until it succeeds.
func (c *processCluster) waitUntil(step string, attempt func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
	defer cancel()
	err := retry.WaitUntil(ctx, func() error {
		c.requireRunningNodes()
		return attempt(ctx)
	})
	if err != nil {
		c.t.Fatalf("%s: %v", step, err)
	}
}

// waitUntilHealthy waits until /health of every running node answers 200, and the status lists those nodes and no problem.
func (c *processCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("wait for a healthy cluster", func(ctx context.Context) error {
		for _, n := range c.listRunningNodes() {
			if err := n.checkHealth(ctx); err != nil {
				return err
			}
		}
		status, err := c.session.GetStatus(ctx)
		if err == nil && (len(status.Problems) > 0 || len(status.ListNodes()) != len(c.listRunningNodes())) {
			return fmt.Errorf("node_count=%d problems=%q", len(status.ListNodes()), status.Problems)
		}
		return err
	})
}

func (n *processNode) checkHealth(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.httpAddress+"/health", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/health of %s %s has the status %s", n.role, n.address, response.Status)
	}
	return nil
}

// runCommand returns the standard output of a command on the cluster. Its error includes the standard error.
func (c *processCluster) runCommand(ctx context.Context, binary string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, binary, append(arguments, "--endpoints", c.endpoints, "--timeout", stepTimeout.String())...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("perkv %v: %w: %s", arguments, err, &errorOutput)
	}
	return output, err
}

// readFormatVersion returns the format of the data directory of n.
func (c *processCluster) readFormatVersion(n *processNode) int {
	content, err := os.ReadFile(filepath.Join(n.dataDirectory, "identity.json"))
	requireSuccess(c.t, err)
	var identity struct {
		FormatVersion int `json:"format_version"`
	}
	requireSuccess(c.t, json.Unmarshal(content, &identity))
	return identity.FormatVersion
}
