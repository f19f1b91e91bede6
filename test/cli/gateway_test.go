package cli_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

// checkRoleOnOtherGatewayServers calls through HTTP/1.1 and grpc-go, which have other servers than newGatewayClient's.
func checkRoleOnOtherGatewayServers(t *testing.T, cluster *localcluster.Cluster, tlsConfig *tls.Config, canWrite bool) {
	t.Helper()
	tlsConfig = convertToGatewayTLS(t, cluster, tlsConfig)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone(), DisableKeepAlives: true}}
	jsonClient := pb.NewGatewayClient(httpClient, "https://"+cluster.GatewayAddress, connect.WithProtoJSON())
	_, err := jsonClient.GetValues(t.Context(), &pb.GetValuesRequest{})
	requireSuccess(t, err)
	_, err = jsonClient.ExecuteCalls(t.Context(), &pb.ExecuteCallsRequest{})
	if canWrite && err != nil || !canWrite && connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("HTTP/1.1: error is %v: expected can_write=%t", err, canWrite)
	}
	_, err = jsonClient.WatchPage(t.Context(), &pb.WatchRequest{})
	requireSuccess(t, err)
	_, err = jsonClient.WatchPage(t.Context(), &pb.WatchRequest{HoldName: "feed", HoldTtlMs: 1})
	if canWrite && err != nil || !canWrite && connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("WatchPage with a hold: error is %v: expected can_write=%t", err, canWrite)
	}

	connection, err := grpc.NewClient(cluster.GatewayAddress, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	requireSuccess(t, err)
	defer connection.Close()
	requireSuccess(t,
		connection.Invoke(t.Context(), pb.GatewayGetValuesProcedure, &pb.GetValuesRequest{}, &pb.GetValuesResponse{}))
	err = connection.Invoke(
		t.Context(), pb.GatewayExecuteCallsProcedure, &pb.ExecuteCallsRequest{}, &pb.ExecuteCallsResponse{})
	if canWrite && err != nil || !canWrite && status.Code(err) != codes.PermissionDenied {
		t.Errorf("grpc-go: error is %v: expected can_write=%t", err, canWrite)
	}
}

func TestClusterStartRunsGatewayButDoesNotDependOnIt(t *testing.T) {
	testtier.RequireIntegration(t)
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
