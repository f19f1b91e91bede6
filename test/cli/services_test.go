package cli_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestGatewayWritesAlthoughItsDirectoryHasReadOnlyKey(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, certsDirectory := newShell(t), t.TempDir()
	s.runCommand("certs", "create", "--directory", certsDirectory)
	cluster := s.startCluster("--meta-count", "1", "--no-gateway", "--certs-directory", certsDirectory)
	_, clientTLS := issueCredentials(t, security.RoleClient, certsDirectory, certsDirectory)
	for _, name := range []string{"admin.key", "client.key"} {
		requireSuccess(t, os.Remove(filepath.Join(certsDirectory, name)))
	}
	cluster.GatewayAddress = findFreeAddress(t)
	s.startCommand("gateway", "--listen", cluster.GatewayAddress, "--certs-directory", certsDirectory)
	waitUntil(t, "the gateway listens", func() bool { return isListening(cluster.GatewayAddress) })
	requireSuccess(t, writeThroughGateway(t.Context(), newGatewayClient(t, cluster, clientTLS), "k", "1"))
}

// The front end is a separate process here, because client-go registers gzip for its whole process.
func TestTiKVFrontEndAcceptsGzipRequests(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	address := newShell(t).startCluster("--meta-count", "1", "--no-gateway", "--tikv").TiKVEndpoints[0]
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireSuccess(t, err)
	defer connection.Close()
	_, err = pdpb.NewPDClient(connection).GetMembers(t.Context(), &pdpb.GetMembersRequest{Header: &pdpb.RequestHeader{}},
		grpc.UseCompressor(gzip.Name), grpc.WaitForReady(true))
	requireSuccess(t, err)
}

func TestGatewayServesWithoutTheKeyOfANode(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, certsDirectory, gatewayDirectory := newShell(t), t.TempDir(), t.TempDir()
	s.runCommand("certs", "create", "--directory", certsDirectory)
	cluster := s.startCluster("--meta-count", "1", "--no-gateway", "--certs-directory", certsDirectory)
	for _, name := range []string{"ca.crt", "gateway.crt", "gateway.key"} {
		concatenateFiles(t, filepath.Join(gatewayDirectory, name), filepath.Join(certsDirectory, name))
	}
	cluster.GatewayAddress = findFreeAddress(t)
	s.startCommand("gateway", "--listen", cluster.GatewayAddress, "--certs-directory", gatewayDirectory)
	waitUntil(t, "the gateway listens", func() bool { return isListening(cluster.GatewayAddress) })
	callerTLS, err := loadTLSConfig(certsDirectory)
	requireSuccess(t, err)
	requireSuccess(t, writeThroughGateway(t.Context(), newGatewayClient(t, cluster, callerTLS), "k", "1"))
	pair, err := tls.LoadX509KeyPair(filepath.Join(gatewayDirectory, "gateway.crt"), filepath.Join(gatewayDirectory, "gateway.key"))
	requireSuccess(t, err)
	if role := security.GetRole(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}); role != security.RoleClient {
		t.Fatalf("gateway.crt has the %s role: expected the client role", role)
	}
}
