package cli_test

import (
	"testing"

	"github.com/perkv/perkv/internal/localcluster"
)

func TestClusterStartRunsGatewayButDoesNotDependOnIt(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "1")
	if len(cluster.Nodes) != 2 {
		t.Fatalf("cluster.json has %d nodes: expected the meta member and the store", len(cluster.Nodes))
	}
	requireSuccess(t, writeThroughGateway(t.Context(), newGatewayClient(t, cluster, nil), "k", "1"))
	s.requireOutput("1", "get", "k")

	requireSuccess(t, localcluster.KillNodes(cluster.Services...))
	waitUntil(t, "the gateway's port is free", func() bool { return !isListening(cluster.GatewayAddress) })
	listener := listenOnAddress(t, cluster.GatewayAddress)
	s.runCommand("cluster", "start", "--directory", cluster.Directory)
	if loadCluster(t, cluster.Directory).FindService(localcluster.RoleGateway).StartError == "" {
		t.Error("start_error is empty: expected the failure of the gateway, whose port is in use")
	}
	listener.Close()
	s.runCommand("cluster", "start", "--directory", cluster.Directory)
	waitUntil(t, "the gateway listens", func() bool { return isListening(cluster.GatewayAddress) })
	requireSuccess(t, writeThroughGateway(t.Context(), newGatewayClient(t, cluster, nil), "k", "2"))

	s.runCommand("cluster", "stop", "--directory", cluster.Directory)
	if isListening(cluster.GatewayAddress) {
		t.Error("the gateway listens after cluster stop")
	}
	s.requireFailure("--insecure", "gateway", "--listen", "0.0.0.0:0")
	s.requireFailure("--idle-timeout", "gateway", "--listen", "127.0.0.1:0", "--idle-timeout", "0s")
}
