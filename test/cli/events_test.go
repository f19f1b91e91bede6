package cli_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestEventsAndTheDashboardNameAStoppedProcess(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "1")
	s.requireFailure("expected a positive duration", "events", "--since", "0s")
	for _, node := range cluster.Nodes { // The oracle, and then the store.
		sendSignal(t, node.PID, syscall.SIGSTOP)
		time.Sleep(250 * time.Millisecond)
		pauseTime := time.Now()
		time.Sleep(250 * time.Millisecond)
		sendSignal(t, node.PID, syscall.SIGCONT)
		waitForPause(t, s, cluster, node, pauseTime)
	}
	for _, since := range []string{"10m ago", time.Now().Add(-time.Hour).Format(time.RFC3339)} {
		if listing := s.runCommand("events", "--since", since); !strings.Contains(listing, "the process did not run") {
			t.Errorf("--since %q lists %q: expected the pause", since, listing)
		}
	}
	if listing := s.runCommand("events", "--since", "2 days"); !strings.Contains(listing, "the process did not run") {
		t.Errorf("listing=%q: expected the pauses", listing)
	}
}

// waitForPause requires a pause of node that includes pauseTime. A busy machine may lengthen it, or add others.
func waitForPause(t *testing.T, s *shell, cluster *localcluster.Cluster, node *localcluster.Node, pauseTime time.Time) {
	isPause := func(e admin.Event) bool {
		return e.Kind == "pause" && e.Address == node.Address && e.NodeID != 0 && e.Time.Before(pauseTime.Add(200*time.Millisecond)) &&
			e.EndTime.After(pauseTime)
	}
	waitUntil(t, "the command lists the pause of "+node.Address, func() bool {
		return slices.ContainsFunc(decodeJSON[admin.History](t, s.runCommand("events", "--json")).Events, isPause)
	})
	waitUntil(t, "the dashboard lists the pause of "+node.Address, func() bool {
		var report struct{ History admin.History }
		_, body, err := fetchURL(nil, "http://"+cluster.Nodes[0].HTTPAddress+"/api/history/1h")
		return err == nil && json.Unmarshal([]byte(body), &report) == nil && slices.ContainsFunc(report.History.Events, isPause)
	})
}

// fetchGatewayMetrics runs a gateway with --http-listen until the only meta member of cluster has metrics of its batches, and returns
// the gateway's own metrics.
func fetchGatewayMetrics(t *testing.T, s *shell, cluster *localcluster.Cluster) string {
	address, httpAddress := findFreeAddress(t), findFreeAddress(t)
	s.requireFailure("--http-listen has the address", "gateway", "--listen", address, "--http-listen", "7480")
	gateway := s.startCommand("gateway", "--listen", address, "--http-listen", httpAddress)
	defer func() {
		sendSignal(t, gateway.Process.Pid, syscall.SIGTERM)
		s.waitForExit(gateway, 0)
	}()
	var exposition string
	waitUntil(t, "the gateway and meta have counted a batch", func() bool {
		request := strings.NewReader(`{"operations": [{"key": "YQ==", "addInt64": {"delta": 1}}]}`)
		if response, err := http.Post("http://"+address+"/perkv.v1.Gateway/ExecuteBatch", "application/json", request); err == nil {
			_ = response.Body.Close()
		}
		// A failure leaves a body empty.
		_, exposition, _ = fetchURL(nil, "http://"+httpAddress+"/metrics")
		_, metaExposition, _ := fetchURL(nil, "http://"+cluster.Nodes[0].HTTPAddress+"/metrics")
		return strings.Contains(exposition, `perkv_gateway_call_duration_seconds_count{code="ok",method="ExecuteBatch"}`) &&
			strings.Contains(metaExposition, `perkv_client_call_duration_seconds_count{call="batch",client="gateway"}`)
	})
	return exposition
}
