package gateway_test

import (
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// runWithTLS runs test for each protocol, with a function that commits a batch over it.
func runWithTLS(t *testing.T, test func(t *testing.T, h *harness, directory string, executeBatch func() error)) {
	for _, protocol := range []string{"HTTP/1.1", "HTTP/2", "grpc-go"} {
		t.Run(protocol, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "certs")
			runWithConfig(t, func() gateway.Config {
				requireSuccess(t, security.CreateCertificates(directory, "gateway"))
				serverTLS, err := security.LoadServerConfig(directory)
				requireSuccess(t, err)
				return gateway.Config{TLS: serverTLS}
			}, func(t *testing.T, h *harness) { test(t, h, directory, h.connectWithTLS(protocol, directory)) })
		})
	}
}

func TestValidTLSConnectionIsNotReplaced(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithTLS(t, func(t *testing.T, h *harness, _ string, executeBatch func() error) {
		for range 5 {
			requireSuccess(t, executeBatch())
			time.Sleep(security.VerificationInterval / 2)
		}
		if dialCount := h.listener.dialCount.Load(); dialCount != 1 {
			t.Fatalf("dialCount=%d: expected 1", dialCount)
		}
	})
}

func TestShutdownLetsASlowCallFinish(t *testing.T) {
	runWithTLS(t, func(t *testing.T, h *harness, _ string, executeBatch func() error) {
		requireSuccess(t, executeBatch())
		stores := h.cluster.ListStores()
		for _, store := range stores {
			store.HangSyncs()
		}
		time.AfterFunc(100*time.Millisecond, h.stopGateway)
		time.AfterFunc(4*time.Second, func() {
			for _, store := range stores {
				store.ResumeSyncs()
			}
		})
		requireSuccess(t, executeBatch())
	})
}

func TestHealthFollowsTheCluster(t *testing.T) {
	for role, listNodes := range map[string]func(*testcluster.Cluster) []*testcluster.Node{
		"meta": (*testcluster.Cluster).ListMetaMembers, "stores": (*testcluster.Cluster).ListStores,
	} {
		t.Run(role, func(t *testing.T) {
			runGateway(t, gateway.Config{RequestTimeout: 5 * time.Second}, func(t *testing.T, h *harness) {
				requireHealthStatus(t, h, http.StatusOK)
				nodes := listNodes(h.cluster)
				nodes[0].Kill()
				requireHealthStatus(t, h, http.StatusOK)
				for _, node := range nodes[1:] {
					node.Kill()
				}
				requireHealthStatus(t, h, http.StatusServiceUnavailable)
			})
		})
	}
}

func requireHealthStatus(t *testing.T, h *harness, expected int) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+gatewayAddress+"/health", nil)
	requireSuccess(t, err)
	response, err := h.httpClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != expected {
		t.Fatalf("status=%d body=%q: expected %d", response.StatusCode, body, expected)
	}
}
