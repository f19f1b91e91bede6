package cli_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func sendSignal(t *testing.T, pid int, signal syscall.Signal) {
	t.Helper()
	if pid <= 0 {
		t.Fatalf("pid is %d: expected a process", pid)
	}
	if err := syscall.Kill(pid, signal); err != nil {
		t.Fatal(err)
	}
}

func TestClusterStartAndStopFollowTheProcesses(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster()
	manifestPath := filepath.Join(cluster.Directory, "cluster.json")
	content, _ := os.ReadFile(manifestPath)
	manifest := decodeJSON[map[string]any](t, strings.ReplaceAll(string(content), "\n", ""))
	requireFields(t, manifest, "endpoints", "nodes")
	requireFields(t, manifest["nodes"].([]any)[0], "role", "address", "http_address", "pid", "data_directory", "command")
	status := decodeJSON[map[string]any](t, s.runCommand("status", "--json"))
	requireFields(t, status, "oracle_leader_address", "range_count", "under_replicated_range_count", "lock_count")
	requireFields(t, status["stores"].([]any)[2], "address", "state", "leader_count", "replica_count")
	s.runCommand("put", "k", "v")
	s.requireFailure("already", "init")

	killed, rerun, paused := cluster.Nodes[0], cluster.Nodes[3], cluster.Nodes[4]
	s.requireFailure("has a running node", rerun.Command[1:]...)
	s.requireFailure("in use", "store", "--data-directory", rerun.DataDirectory, "--listen", findFreeAddress(t),
		"--join", cluster.Endpoints[0])
	sendSignal(t, rerun.PID, syscall.SIGKILL)
	rerunProcess := s.startCommand(rerun.Command[1:]...)
	waitUntil(t, "the rerun store has its pid file", func() bool {
		pid, _ := os.ReadFile(rerun.PIDFile)
		return string(pid) == fmt.Sprintln(rerunProcess.Process.Pid)
	})
	sendSignal(t, killed.PID, syscall.SIGKILL)
	s.runCommand("cluster", "start", "--directory", cluster.Directory)
	for index, node := range loadCluster(t, cluster.Directory).Nodes {
		before := cluster.Nodes[index]
		if (node.PID != before.PID) != (before == killed || before == rerun) ||
			(before == rerun && node.PID != rerunProcess.Process.Pid) {
			t.Errorf("%s had pid %d and has pid %d", node.Name, before.PID, node.PID)
		}
	}
	s.requireOutput("v", "get", "k")

	// Every recorded pid now belongs to an unrelated process, as if it had been reused.
	unrelated := exec.CommandContext(t.Context(), "sleep", "600")
	if err := unrelated.Start(); err != nil {
		t.Fatal(err)
	}
	sendSignal(t, paused.PID, syscall.SIGSTOP)
	for _, node := range cluster.Nodes {
		node.PID = unrelated.Process.Pid
	}
	content, _ = json.Marshal(cluster)
	writeFile(t, manifestPath, content)
	s.requireOutput("Stopped 6 nodes.", "cluster", "stop", "--directory", cluster.Directory)
	s.requireOutput("Stopped 0 nodes.", "cluster", "stop", "--directory", cluster.Directory)
	requireStopped(t, cluster)
	// `cluster stop` would have sent SIGTERM or SIGKILL. SIGINT is ignored in a background job of a script.
	sendSignal(t, unrelated.Process.Pid, syscall.SIGUSR1)
	if err := unrelated.Wait(); err == nil || err.Error() != "signal: user defined signal 1" {
		t.Errorf("the unrelated process ended with %v: expected the test's own signal", err)
	}

	copyDirectory := t.TempDir()
	writeFile(t, filepath.Join(copyDirectory, "cluster.json"), content)
	s.requireFailure("describes the cluster in", "cluster", "start", "--directory", copyDirectory)
	s.runCommand("cluster", "start", "--directory", cluster.Directory)
	s.requireOutput("v", "get", "k")
}

func TestFailedRestartQuotesTheNodeAndKeepsTheData(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--store-count", "1", "--meta-count", "1")
	s.runCommand("put", "k", "v")
	s.runCommand("cluster", "stop", "--directory", cluster.Directory)
	listener := listenOnAddress(t, cluster.Nodes[1].Address)
	s.waitForExit(s.startCommand("cluster", "start", "--directory", cluster.Directory), 2,
		"store-1 stopped", "address already in use")
	listener.Close()
	// A child that a parallel test has forked keeps the socket open until its exec.
	waitUntil(t, "the test's own listener is closed", func() bool { return !isListening(cluster.Nodes[1].Address) })
	requireStopped(t, cluster)
	s.runCommand("cluster", "start", "--directory", cluster.Directory)
	s.requireOutput("v", "get", "k")
}

func TestForegroundNodesFormAClusterOnlyAfterInit(t *testing.T) {
	testtier.RequireIntegration(t)
	s := newShell(t)
	metaAddress, storeAddress := findFreeAddress(t), findFreeAddress(t)
	s.setVariable("PERKV_ENDPOINTS", metaAddress)
	s.setVariable("PERKV_MEMORY_LIMIT", "256MiB")
	meta := s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", metaAddress)
	store := s.startCommand("store", "--data-directory", t.TempDir(), "--listen", storeAddress, "--join", metaAddress,
		"--zone", "east")
	waitUntil(t, "the meta member listens", func() bool { return isListening(metaAddress) })
	s.requireFailure("perkv init", "put", "k", "v")
	s.runCommand("init", "--replica-count", "1", "--range-size", "8MiB", "--gc-retention", "1h")
	s.runCommand("put", "k", "v")
	status := s.getStatus()
	if status.Stores[0].Zone != "east" || status.Settings.RangeSizeBytes != 8<<20 ||
		status.Settings.GCRetentionMS != 3_600_000 {
		t.Errorf("status is %+v: expected the flags' values", status)
	}
	url := "http://" + status.Stores[0].HTTPAddress
	requireHTTP(t, nil, url+"/metrics", http.StatusOK, "process_cpu_seconds_total")
	requireHTTP(t, nil, url+"/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine")
	for _, node := range []*invocation{store, meta} {
		sendSignal(t, node.Process.Pid, syscall.SIGTERM)
		s.waitForExit(node, 0)
	}
}

func fetchURL(tlsConfig *tls.Config, url string) (statusCode int, body string, err error) {
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: testTimeout}).Get(url)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func requireHTTP(t *testing.T, tlsConfig *tls.Config, url string, expectedCode int, fragment string) {
	t.Helper()
	if code, body, err := fetchURL(tlsConfig, url); code != expectedCode || !strings.Contains(body, fragment) {
		t.Errorf("GET %s: status=%d body=%.200q err=%v: expected %d and %q", url, code, body, err, expectedCode, fragment)
	}
}

func TestTLSGuardsBothPortsOfANode(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, certsDirectory := newShell(t), t.TempDir()
	s.runCommand("certs", "create", "--certs-directory", certsDirectory)
	cluster := s.startCluster("--store-count", "1", "--meta-count", "1", "--certs-directory", certsDirectory)
	s.requireFailure("TLS", "put", "k", "v")
	s.setVariable("PERKV_CERTS_DIRECTORY", certsDirectory)
	s.runCommand("put", "k", "v")
	s.requireOutput("v", "get", "k")

	loadRole := func(role security.Role) *tls.Config {
		config, err := security.LoadClientConfig(certsDirectory, role)
		if err != nil {
			t.Fatal(err)
		}
		return config
	}
	for _, node := range cluster.Nodes {
		url := "https://" + node.HTTPAddress
		requireHTTP(t, loadRole(security.RoleReadOnly), url+"/health", http.StatusOK, `"is_healthy":true`)
		requireHTTP(t, loadRole(security.RoleClient), url+"/debug/pprof/heap", http.StatusForbidden, "admin")
		requireHTTP(t, loadRole(security.RoleAdmin), url+"/debug/pprof/", http.StatusOK, "heap")
		anonymous := loadRole(security.RoleClient)
		anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
		if code, _, err := fetchURL(anonymous, url+"/metrics"); err == nil {
			t.Errorf("%s answered %d to a caller without a certificate", node.Name, code)
		}
	}
	requireHTTP(t, loadRole(security.RoleReadOnly), cluster.GetDashboardURL()+"api/status", http.StatusOK, `"stores"`)
}

func TestClusterStartPrintsTheIDsOfTheStatus(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	output := strings.Join(strings.Fields(s.runCommand("cluster", "start", "--directory", cluster.Directory)), " ")
	store := s.getStatus().Stores[0]
	if expected := fmt.Sprintf("store-1 %d %s", store.NodeID, store.Address); !strings.Contains(output, expected) {
		t.Errorf("output is %q: expected %q", output, expected)
	}
}

func TestRestartThatTimesOutLeavesTheNodesForTheRepair(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	s.runCommand("cluster", "stop", "--directory", cluster.Directory)
	requireSuccess(t, os.RemoveAll(cluster.Nodes[1].DataDirectory))
	s.waitForExit(s.startCommand("cluster", "start", "--directory", cluster.Directory, "--no-gateway", "--timeout", "2s"), 2,
		"keep running", "perkv status --endpoints "+cluster.Endpoints[0])
	waitUntil(t, "the meta member listens", func() bool { return isListening(cluster.Nodes[0].Address) })
}
