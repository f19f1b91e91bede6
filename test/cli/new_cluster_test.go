package cli_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestBackupBeforeTheClusterCreationIsRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, earlierTime := newShell(t), time.Now().Add(-time.Minute)
	s.startCluster("--meta-count", "1", "--no-gateway")
	timestamp := s.runCommand("snapshot", "hold", "first")
	s.requireFailure("after the cluster's creation", "backup", "--output", t.TempDir(), "--at", earlierTime.Format(time.RFC3339))
	s.runCommand("backup", "--output", t.TempDir(), "--at", timestamp)
}

func TestSafePointGaugeOfANewClusterIsNotZero(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	url := "http://" + newShell(t).startCluster("--meta-count", "1", "--no-gateway").Nodes[0].HTTPAddress + "/metrics"
	_, metrics, err := fetchURL(nil, url)
	if err != nil || strings.Contains(metrics, "\nperkv_meta_gc_safe_point_seconds 0\n") {
		t.Errorf("error=%v: expected perkv_meta_gc_safe_point_seconds above 0", err)
	}
	requireHTTP(t, nil, url, http.StatusOK, "\nperkv_meta_gc_retention_seconds ")
}
