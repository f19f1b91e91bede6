package cli_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestInitRejectsMembersThatWouldNotFindEachOther(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	addresses := []string{findFreeAddress(t), findFreeAddress(t)}
	for _, address := range addresses {
		s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", address, "--memory-limit", "256MiB")
		waitUntil(t, "the meta member listens", func() bool { return isListening(address) })
	}
	s.requireFailure("has no --join", "init", "--endpoints", strings.Join(addresses, ","), "--timeout", "1m")
	s.runCommand("init", "--endpoints", addresses[0], "--timeout", "1m")
}

// PerkvNodeDown compares that label with the scrape target.
func TestMaintenanceSeriesHasTheHostNameOfHTTPListen(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	metaAddress := s.startCluster("--meta-count", "1", "--no-gateway").Endpoints[0]
	storeAddress := findFreeAddress(t)
	_, port, _ := net.SplitHostPort(findFreeAddress(t))
	s.startCommand("store", "--data-directory", t.TempDir(), "--listen", storeAddress, "--http-listen", "localhost:"+port,
		"--join", metaAddress, "--memory-limit", "256MiB")
	waitUntil(t, "the maintenance begins", func() bool { return s.startCommand("node", "maintain", storeAddress).Wait() == nil })
	waitUntil(t, "meta exports the maintenance", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.getStatus().MetaMembers[0].HTTPAddress+"/metrics", nil)
		requireSuccess(t, err)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		requireSuccess(t, err)
		return strings.Contains(string(metrics), `perkv_meta_maintenance_ttl_seconds{http_address="localhost:`+port+`"`)
	})
}
