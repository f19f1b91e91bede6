package cli_test

import (
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestClusterIDSelectsTheClusterOfEveryCommand(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const otherID = "00000000000000ab"
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "1", "--no-gateway")
	s.runCommand("put", "a", "1", "--cluster-id", s.getStatus().ClusterID)
	s.requireFailure("belongs to another cluster", "put", "a", "2", "--cluster-id", otherID)
	s.requireFailure("belongs to another cluster", "tikv", "--listen", findFreeAddress(t), "--cluster-id", otherID)
	s.requireFailure("16 hexadecimal digits", "status", "--cluster-id", cluster.ClusterID[1:])
	s.requireFailure("existing cluster", "init", "--cluster-id", cluster.ClusterID)
	s.requireFailure("the value is empty", "put", "a", "2", "--cluster-id", "")
	s.requireOutput("1", "get", "a")

	gateway := &localcluster.Cluster{GatewayAddress: findFreeAddress(t)}
	s.startCommand("gateway", "--listen", gateway.GatewayAddress, "--cluster-id", otherID)
	waitUntil(t, "the gateway listens", func() bool { return isListening(gateway.GatewayAddress) })
	_, err := newGatewayClient(t, gateway, nil).GetValues(t.Context(), &pb.GetValuesRequest{Keys: [][]byte{[]byte("a")}})
	if err == nil || !strings.Contains(err.Error(), "belongs to another cluster") {
		t.Errorf("a read through the gateway returned %v: expected an error that names the other cluster", err)
	}

	httpAddress := findFreeAddress(t)
	arguments := []string{
		"meta", "--data-directory", t.TempDir(), "--listen", findFreeAddress(t), "--http-listen", httpAddress, "--memory-limit", "256MiB",
		"--join", cluster.Endpoints[0] + "," + findFreeAddress(t) + "," + findFreeAddress(t),
	}
	member := s.startCommand(arguments...)
	waitUntil(t, "the empty member names the remedy", func() bool {
		_, health, _ := fetchURL(nil, "http://"+httpAddress+"/health")
		return strings.Contains(health, "set --cluster-id")
	})
	requireSuccess(t, member.Cancel())
	s.waitForExit(member, 0)

	address := findFreeAddress(t)
	s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", address, "--memory-limit", "256MiB", "--cluster-id", otherID)
	waitUntil(t, "the member with an unknown cluster id listens", func() bool { return isListening(address) })
	s.requireFailure("restart it without --cluster-id", "init", "--endpoints", address)

	s.setVariable("PERKV_CLUSTER_ID", cluster.ClusterID)
	s.startCommand(arguments...)
	waitUntil(t, "the member has joined", func() bool { return len(new(s.getStatus()).ListNodes()) == 3 })
}
