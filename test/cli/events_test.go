package cli_test

import (
	"encoding/json"
	"io"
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

// fetchPage returns the body at url, or "" after a failure.
func fetchPage(url string, request io.Reader) string {
	var response *http.Response
	var err error
	if request == nil {
		response, err = http.Get(url)
	} else {
		response, err = http.Post(url, "application/json", request)
	}
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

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
		body := fetchPage("http://"+cluster.Nodes[0].HTTPAddress+"/api/history/1h", nil)
		return json.Unmarshal([]byte(body), &report) == nil && slices.ContainsFunc(report.History.Events, isPause)
	})
}

func TestGatewayHasMetricsAndReportsItsLoad(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "1")
	s.requireFailure("--http-listen has the address", "gateway", "--listen", findFreeAddress(t), "--http-listen", "7480")
	address, httpAddress := findFreeAddress(t), findFreeAddress(t)
	gateway := s.startCommand("gateway", "--listen", address, "--http-listen", httpAddress)
	defer func() {
		sendSignal(t, gateway.Process.Pid, syscall.SIGTERM)
		s.waitForExit(gateway, 0)
	}()
	for url, series := range map[string]string{
		httpAddress:                  `perkv_gateway_call_duration_seconds_count{code="ok",method="ExecuteBatch"}`,
		cluster.Nodes[0].HTTPAddress: `perkv_client_call_duration_seconds_count{call="batch",client="gateway"}`,
		cluster.Nodes[1].HTTPAddress: `perkv_store_write_stage_seconds_count{stage="replication"}`,
	} {
		waitUntil(t, "the metrics have "+series, func() bool {
			fetchPage("http://"+address+"/perkv.v1.Gateway/ExecuteBatch", strings.NewReader(`{"operations": [{"key": "YQ==", "addInt64": {"delta": 1}}]}`))
			return strings.Contains(fetchPage("http://"+url+"/metrics", nil), series)
		})
	}
}
