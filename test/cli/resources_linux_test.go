package cli_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

const (
	openFileLimit       = 256
	idleConnectionCount = 300
)

// server is a foreground process with a limit of openFileLimit descriptors, whose standard error is a pipe.
type server struct {
	*exec.Cmd
	address, httpAddress string
	logReader, logWriter *os.File
	exited               chan struct{}
}

func (s *shell) startServer(role, address string, arguments ...string) *server {
	s.t.Helper()
	p := &server{address: address, exited: make(chan struct{})}
	if role == "meta" || role == "store" {
		p.httpAddress = findFreeAddress(s.t)
		arguments = append(arguments, "--http-listen", p.httpAddress, "--data-directory", s.t.TempDir(), "--memory-limit", "256MiB")
	}
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFileLimit)
	p.Cmd = exec.CommandContext(s.t.Context(), "sh",
		append([]string{"-c", script, "sh", s.binaryPath, role, "--listen", address, "--max-procs", "2"}, arguments...)...)
	var err error
	p.logReader, p.logWriter, err = os.Pipe()
	if err != nil {
		s.t.Fatal(err)
	}
	p.Env, p.Stderr = s.environment, p.logWriter
	if err := p.Start(); err != nil {
		s.t.Fatal(err)
	}
	go func() {
		defer close(p.exited)
		_ = p.Wait() // ProcessState has the result.
	}()
	s.t.Cleanup(func() {
		<-p.exited
		p.logReader.Close()
		p.logWriter.Close()
	})
	waitUntil(s.t, role+" listens", func() bool { return isListening(address) })
	return p
}

// startServers creates a cluster with a replica on each store, and points the shell at it.
func (s *shell) startServers(storeCount int) (meta *server, stores []*server) {
	s.t.Helper()
	meta = s.startServer("meta", findFreeAddress(s.t))
	s.setVariable("PERKV_ENDPOINTS", meta.address)
	for range storeCount {
		stores = append(stores, s.startServer("store", findFreeAddress(s.t), "--join", meta.address))
	}
	s.runCommand("init", "--replica-count", fmt.Sprint(storeCount))
	s.runCommand("put", "key", "old")
	return meta, stores
}

// blockLog returns once a write that exceeds the pipe's capacity has begun, and that write keeps the pipe full.
func (p *server) blockLog() {
	go func() { _, _ = p.logWriter.Write(make([]byte, 8<<20)) }() // It fails when the test closes the reader.
	_, _ = io.CopyN(io.Discard, p.logReader, 2<<20)
}

func (p *server) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// causeWarning sends a node a request in the wrong protocol, which it logs.
func (p *server) causeWarning() { _, _, _ = fetchURL(nil, "http://"+p.address+"/not-the-http-port") }

func TestBlockedLogDelaysNeitherFailoverNorExit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	meta, stores := s.startServers(3)
	var leaderAddress string
	waitUntil(t, "a store reports its leadership", func() bool {
		for _, store := range s.getStatus().Stores {
			if store.LeaderCount > 0 {
				leaderAddress = store.Address
			}
		}
		return leaderAddress != ""
	})
	meta.blockLog()
	var survivor *server
	for _, store := range stores {
		store.blockLog()
	}
	for _, store := range stores {
		if store.address == leaderAddress {
			_ = store.Process.Kill()
			<-store.exited
		} else {
			survivor = store
		}
	}
	s.runCommand("put", "key", "new")
	s.requireOutput("new", "get", "key")

	_ = survivor.Process.Signal(syscall.SIGTERM)
	waitUntil(t, "the store exits", survivor.hasExited)

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	failing := exec.CommandContext(ctx, s.binaryPath, "meta", "--data-directory", t.TempDir(), "--listen", meta.address)
	failing.Stderr = meta.logWriter
	if err := failing.Run(); failing.ProcessState.ExitCode() != 2 {
		t.Errorf("a member whose address is in use ended with %v: expected exit code 2", err)
	}
}

func TestClosedLogIsCountedAndDoesNotStopNodes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	meta, stores := s.startServers(1)
	for _, p := range []*server{meta, stores[0]} {
		p.logReader.Close()
		waitUntil(t, "the node counts a dropped line", func() bool {
			// Repeated, because warnings are rate limited, and a concurrent fork keeps the pipe open until its exec.
			p.causeWarning()
			if p.hasExited() {
				t.Fatalf("the node ended with %s", p.ProcessState)
			}
			_, metrics, _ := fetchURL(nil, "http://"+p.httpAddress+"/metrics")
			return regexp.MustCompile(`\nperkv_log_dropped_lines_total [1-9]`).MatchString(metrics)
		})
	}
	s.runCommand("put", "key", "new")
}

// openIdleConnections sends request on each of idleConnectionCount connections, and keeps them open.
func openIdleConnections(t *testing.T, address, request string) {
	t.Helper()
	for range idleConnectionCount {
		connection, err := net.DialTimeout("tcp", address, testTimeout)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		_, _ = io.WriteString(connection, request) // The server may have refused the connection.
	}
}

// requireSpareDescriptors watches the process for long enough to accept every waiting connection.
func (p *server) requireSpareDescriptors(t *testing.T) {
	t.Helper()
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.Process.Pid))
		if err != nil || len(descriptors) > openFileLimit*7/8 {
			t.Fatalf("%s has %d of %d descriptors open (error=%v): expected an eighth to be free",
				p.Args[5], len(descriptors), openFileLimit, err)
		}
	}
}

func TestIdleConnectionsLeaveDescriptorsForStorageAndPeers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	meta, stores := s.startServers(1)
	for _, p := range []*server{meta, stores[0]} {
		openIdleConnections(t, p.httpAddress, "GET /health HTTP/1.1\r\nHost: node\r\n\r\n")
		openIdleConnections(t, p.address, "")
		p.requireSpareDescriptors(t)
		if _, health, err := fetchURL(nil, "http://"+p.httpAddress+"/health"); !strings.Contains(health, "is_healthy") {
			t.Fatalf("/health answered %q with error=%v", health, err)
		}
		openIdleConnections(t, p.httpAddress, "")
		p.requireSpareDescriptors(t)
	}
	s.runCommand("put", "key", "new")
	for _, role := range []string{"gateway", "tikv"} {
		p := s.startServer(role, findFreeAddress(t))
		openIdleConnections(t, p.address, "")
		p.requireSpareDescriptors(t)
	}
}

func TestStoreConnectsWhileClientsAreRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	meta, _ := s.startServers(1)
	var err error
	for index := 0; index < idleConnectionCount && err == nil; index++ {
		var database *client.Client
		database, err = client.NewClient(t.Context(), client.Config{Endpoints: []string{meta.address}})
		if err == nil {
			defer database.Close()
		}
	}
	if err == nil || !strings.Contains(err.Error(), "too many connections") {
		t.Fatalf("error of the last client is %v: expected a refusal that names its cause", err)
	}
	added := s.startServer("store", findFreeAddress(t), "--join", meta.address)
	waitUntil(t, "the new store is healthy", func() bool {
		_, health, _ := fetchURL(nil, "http://"+added.httpAddress+"/health")
		return strings.Contains(health, `"is_healthy":true`)
	})
}

func TestNodeObeysGOMEMLIMIT(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.setVariable("GOMEMLIMIT", "128MiB")
	meta := s.startServer("meta", findFreeAddress(t))
	_, metrics, err := fetchURL(nil, "http://"+meta.httpAddress+"/metrics")
	var limit float64
	_, value, _ := strings.Cut(metrics, "\ngo_gc_gomemlimit_bytes ")
	if _, scanErr := fmt.Sscan(value, &limit); scanErr != nil || limit > 128<<20 {
		t.Fatalf("the runtime's limit is %.0f bytes (errors %v, %v): expected at most 128 MiB", limit, err, scanErr)
	}
}
