package cli_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	gatewaypb "github.com/perkv/perkv/proto/gateway"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// concatenateFiles writes the contents of sourcePaths to path.
func concatenateFiles(t *testing.T, path string, sourcePaths ...string) {
	t.Helper()
	var content []byte
	for _, sourcePath := range sourcePaths {
		part, err := os.ReadFile(sourcePath)
		requireSuccess(t, err)
		content = append(content, part...)
	}
	requireSuccess(t, os.WriteFile(path, content, 0o600))
}

// issueCredentials returns a directory with only the certificate and key of role from issuerDirectory, which trusts
// the authority in trustedDirectory, and its TLS configuration.
func issueCredentials(
	t *testing.T,
	role security.Role,
	issuerDirectory, trustedDirectory string,
) (string, *tls.Config) {
	t.Helper()
	directory := t.TempDir()
	concatenateFiles(t, filepath.Join(directory, "ca.crt"), filepath.Join(trustedDirectory, "ca.crt"))
	for _, name := range []string{role.String() + ".crt", role.String() + ".key"} {
		concatenateFiles(t, filepath.Join(directory, name), filepath.Join(issuerDirectory, name))
	}
	config, err := security.LoadClientConfig(directory, role)
	requireSuccess(t, err)
	return directory, config
}

// convertToGatewayTLS returns a copy of nodeTLS with the documented verification of a server, which accepts gateway.crt. It keeps nil.
func convertToGatewayTLS(t *testing.T, cluster *localcluster.Cluster, nodeTLS *tls.Config) *tls.Config {
	if nodeTLS == nil {
		return nil
	}
	config, err := loadTLSConfig(cluster.CertsDirectory)
	requireSuccess(t, err)
	config.GetClientCertificate = nodeTLS.GetClientCertificate
	return config
}

// newGatewayClient uses gRPC over TLS, or JSON over plaintext HTTP/1.1 if tlsConfig is nil.
func newGatewayClient(t *testing.T, cluster *localcluster.Cluster, tlsConfig *tls.Config) gatewaypb.GatewayClient {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: convertToGatewayTLS(t, cluster, tlsConfig), ForceAttemptHTTP2: true}}
	t.Cleanup(httpClient.CloseIdleConnections)
	if tlsConfig == nil {
		return gatewaypb.NewGatewayClient(httpClient, "http://"+cluster.GatewayAddress, connect.WithProtoJSON())
	}
	return gatewaypb.NewGatewayClient(httpClient, "https://"+cluster.GatewayAddress, connect.WithGRPC())
}

func writeThroughGateway(ctx context.Context, gateway gatewaypb.GatewayClient, key, value string) error {
	_, err := gateway.ExecuteBatch(ctx, &gatewaypb.ExecuteBatchRequest{Operations: []*gatewaypb.Operation{
		{Key: []byte(key), Action: &gatewaypb.Operation_SetValue{SetValue: []byte(value)}},
	}})
	return err
}

// probePorts makes one read-only call on each port of cluster, and returns the errors by address.
func probePorts(t *testing.T, cluster *localcluster.Cluster, tlsConfig *tls.Config) map[string]error {
	errs := map[string]error{}
	pool := transport.NewPool(transport.PoolConfig{Network: transport.TCPNetwork{}, TLS: tlsConfig})
	defer pool.Close()
	for _, node := range cluster.Nodes {
		peer := pool.GetPeer(node.Address, transport.LaneRequest)
		err := peer.Call(t.Context(), transport.MethodGetCluster, &pb.Empty{}, &pb.GetClusterResponse{}, testTimeout)
		if node.Role == localcluster.RoleStore && !kv.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) &&
			!kv.HasCode(err, pb.Code_CODE_NOT_SENT) && !kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			err = nil // The store accepted the connection, and answered that it lacks the method.
		}
		errs[node.Address] = err
		scheme := "https://"
		if tlsConfig == nil {
			scheme = "http://"
		}
		statusCode, body, err := fetchURL(tlsConfig.Clone(), scheme+node.HTTPAddress+"/metrics")
		if errs[node.HTTPAddress] = err; err == nil && statusCode != http.StatusOK {
			errs[node.HTTPAddress] = errors.New(body)
		}
	}
	_, errs[cluster.GatewayAddress] = newGatewayClient(
		t,
		cluster,
		tlsConfig,
	).GetValues(t.Context(), &gatewaypb.GetValuesRequest{})
	return errs
}

// requireMethodsDenied sends each of methods to every node.
func requireMethodsDenied(
	t *testing.T,
	cluster *localcluster.Cluster,
	tlsConfig *tls.Config,
	methods []transport.Method,
) {
	t.Helper()
	opened, err := connection.Open(t.Context(), nil, tlsConfig, cluster.Endpoints)
	requireSuccess(t, err)
	defer opened.Close()
	for _, node := range cluster.Nodes {
		for _, method := range methods {
			err := opened.Pool.GetPeer(node.Address, transport.LaneRequest).Call(t.Context(), method, nil, nil, testTimeout)
			if !kv.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) {
				t.Errorf("%s answered method %d with %v: expected CODE_PERMISSION_DENIED", node.Name, method, err)
			}
		}
	}
}

func TestEveryPortEnforcesCertificatesAndRoles(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, certsDirectory, foreignDirectory := newShell(t), t.TempDir(), t.TempDir()
	s.runCommand("certs", "create", "--directory", certsDirectory)
	s.runCommand("certs", "create", "--directory", foreignDirectory)
	cluster := s.startCluster("--certs-directory", certsDirectory)
	readOnlyDirectory, readOnlyTLS := issueCredentials(t, security.RoleReadOnly, certsDirectory, certsDirectory)
	clientDirectory, clientTLS := issueCredentials(t, security.RoleClient, certsDirectory, certsDirectory)
	adminDirectory, adminTLS := issueCredentials(t, security.RoleAdmin, certsDirectory, certsDirectory)
	// Both trust the cluster, so only the server can refuse them.
	_, foreignTLS := issueCredentials(t, security.RoleAdmin, foreignDirectory, certsDirectory)
	anonymousTLS := clientTLS.Clone()
	anonymousTLS.GetClientCertificate = nil

	requireAccess := func(caller string, tlsConfig *tls.Config, expectedAccess bool) {
		t.Helper()
		for address, err := range probePorts(t, cluster, tlsConfig) {
			if (err == nil) != expectedAccess {
				t.Errorf("%s caller at %s: error is %v: expected access=%t", caller, address, err, expectedAccess)
			}
		}
	}
	requireAccess("read-only", readOnlyTLS, true)
	requireAccess("plaintext", nil, false)
	requireAccess("anonymous", anonymousTLS, false)
	requireAccess("foreign", foreignTLS, false)

	nodeMethods := []transport.Method{
		transport.MethodRegisterStore,
		transport.MethodStoreHeartbeat,
		transport.MethodAllocateRangeIDs,
		transport.MethodGetChecksum,
		transport.FirstMetaPeerMethod,
		transport.FirstRaftMethod,
		transport.FirstRaftMethod + 1,
	}
	adminMethods := []transport.Method{
		transport.MethodInit, transport.MethodAdvanceOracle, transport.MethodRemoveNode, transport.MethodChangeReplicas,
		transport.MethodTransferLeader, transport.MethodCheckRange, transport.MethodRaiseSafePoint,
		transport.MethodSetRestoreState, transport.MethodReportRestore, transport.MethodRecordLineage,
	}
	writeMethods := []transport.Method{
		transport.MethodPrewrite, transport.MethodCommit, transport.MethodRollback, transport.MethodResolveLocks,
		transport.MethodCheckStatus, transport.MethodKeepAlive, transport.MethodExecuteBatch, transport.MethodResolveBatch,
		transport.MethodReserveKeys, transport.MethodSplitRange, transport.MethodScatterRanges, transport.MethodReportBackup,
		transport.MethodLoadRows, transport.MethodCommitOnePhase, transport.MethodPrewriteOperations, transport.MethodCommitOperations,
	}
	requireMethodsDenied(t, cluster, adminTLS, nodeMethods)
	requireMethodsDenied(t, cluster, clientTLS, slices.Concat(nodeMethods, adminMethods))
	requireMethodsDenied(t, cluster, readOnlyTLS, slices.Concat(nodeMethods, adminMethods, writeMethods))

	// The remaining checks run while a store is down.
	s.runCommand("range", "check", "--certs-directory", adminDirectory)
	s.requireFailure("admin role", "range", "check", "--certs-directory", clientDirectory)
	requireSuccess(t, localcluster.KillNodes(cluster.Nodes[len(cluster.Nodes)-1]))
	writer, reader := newGatewayClient(t, cluster, clientTLS), newGatewayClient(t, cluster, readOnlyTLS)
	s.runCommand("put", "k", "first", "--certs-directory", clientDirectory)
	requireSuccess(t, writeThroughGateway(t.Context(), writer, "k", "allowed"))
	begun, err := writer.BeginTransaction(t.Context(), &gatewaypb.BeginTransactionRequest{
		Mutations: []*gatewaypb.Mutation{{Key: []byte("k"), Action: &gatewaypb.Mutation_DeleteKey{}}},
	})
	requireSuccess(t, err)
	id := begun.TransactionId
	getError := func(_ any, err error) error { return err }
	for index, err := range []error{
		writeThroughGateway(t.Context(), reader, "k", "denied"),
		getError(reader.BeginTransaction(t.Context(), &gatewaypb.BeginTransactionRequest{})),
		getError(reader.BufferMutations(t.Context(), &gatewaypb.BufferMutationsRequest{TransactionId: id})),
		getError(reader.CommitTransaction(t.Context(), &gatewaypb.CommitTransactionRequest{TransactionId: id})),
		getError(reader.RollbackTransaction(t.Context(), &gatewaypb.RollbackTransactionRequest{TransactionId: id})),
		getError(reader.ExecuteCalls(t.Context(), &gatewaypb.ExecuteCallsRequest{})),
		getError(reader.ResolveCommit(t.Context(), &gatewaypb.ResolveCommitRequest{CommitToken: begun.CommitToken})),
	} {
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("gateway call %d of a read-only caller: error is %v: expected permission_denied", index, err)
		}
	}
	checkRoleOnOtherGatewayServers(t, cluster, clientTLS, true)
	checkRoleOnOtherGatewayServers(t, cluster, readOnlyTLS, false)
	for _, tlsConfig := range []*tls.Config{nil, anonymousTLS, foreignTLS} {
		if writeThroughGateway(t.Context(), newGatewayClient(t, cluster, tlsConfig), "k", "denied") == nil {
			t.Error("the gateway accepted a write without a valid certificate")
		}
	}
	s.setVariable("PERKV_CERTS_DIRECTORY", readOnlyDirectory)
	s.requireFailure("client role", "put", "k", "denied")
	s.requireFailure("client role", "delete", "k")
	s.requireFailure("readonly role", "snapshot", "hold", "audit")
	s.requireOutput("allowed", "get", "k")

	// A backup needs only the readonly role, and a restore the admin role.
	backupDirectory := t.TempDir()
	s.runCommand("backup", "--output", backupDirectory)
	s.runCommand("delete", "k", "--certs-directory", clientDirectory)
	s.requireFailure("admin role", "settings", "set", "gc-retention", "1h", "--certs-directory", clientDirectory)
	s.requireFailure("admin role", "node", "maintain", "1", "--certs-directory", clientDirectory)
	s.runCommand("settings", "set", "gc-retention", "1h", "--certs-directory", adminDirectory)
	s.requireOutput("1h0m0s", "settings", "get", "gc-retention")
	s.requireFailure("admin role", "restore", "--input", backupDirectory, "--certs-directory", clientDirectory)
	s.requireOutput("", "scan", "", "")
	s.runCommand("restore", "--input", backupDirectory, "--certs-directory", adminDirectory)
	s.requireOutput("allowed", "get", "k")

	// Every port follows a change of ca.crt without a restart.
	s.runCommand("cluster", "start", "--directory", cluster.Directory, "--certs-directory", certsDirectory)
	authorityPath, originalPath := filepath.Join(certsDirectory, "ca.crt"), filepath.Join(adminDirectory, "ca.crt")
	concatenateFiles(t, authorityPath, originalPath, filepath.Join(foreignDirectory, "ca.crt"))
	requireAccess("newly trusted", foreignTLS, true)
	concatenateFiles(t, authorityPath, originalPath)
	requireAccess("no longer trusted", foreignTLS, false)
}
