package transport_test

import (
	"context"
	"crypto/tls"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestHandshakeNamesTheMismatch(t *testing.T) {
	for expected, hello := range map[string]string{
		"peer is not a perkv node": "HTTP/1.1 400 Bad Request\r\n",
		"wire format version 2":    strings.Replace(validHello, "\x03", "\x02", 1),
		"timeout":                  "",
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			listener, err := f.network.GetHost("other").Listen("other:1")
			requireNoError(t, err)
			result := startCall(f.pool.GetPeer("other:1", transport.LaneRequest), methodEcho, nil)
			connection, err := listener.Accept()
			requireNoError(t, err)
			_, err = io.WriteString(connection, hello)
			requireNoError(t, err)
			requireCode(t, <-result, pb.Code_CODE_NOT_SENT, expected)
		})
	}
}

func TestClusterIDIsCheckedOnExistingConnections(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pool.SetClusterID(0)
		f.server.SetClusterID(0)
		requireCode(t, callEcho(t, f.peer, "a", 0), pb.Code_CODE_NOT_INITIALIZED, "cluster id")
		f.server.SetClusterID(clusterID)
		requireCode(t, callEcho(t, f.peer, "a", 0), pb.Code_CODE_WRONG_CLUSTER, "cluster id")
		for _, method := range []transport.Method{
			transport.MethodGetCluster, transport.MethodInit, transport.FirstMetaPeerMethod,
		} {
			transport.Handle(f.server, method, rawHandler{Serve: serveEcho})
			requireNoError(t, callMethod(t.Context(), f.peer, method))
		}
		requireCode(t, callMethod(t.Context(), f.peer, transport.FirstRaftMethod), pb.Code_CODE_WRONG_CLUSTER, "")
		f.pool.SetClusterID(clusterID)
		requireNoError(t, callEcho(t, f.peer, "a", 0))

		f.server.SetClusterID(clusterID + 1)
		for _, lane := range []transport.Lane{transport.LaneRequest, transport.LaneBulk} {
			err := callMethod(t.Context(), f.pool.GetPeer(serverAddress, lane), transport.MethodGetCluster)
			requireCode(t, err, pb.Code_CODE_WRONG_CLUSTER, "0000000000000008")
		}
	})
}

func createCertificates(t *testing.T, host string) (directory string, serverConfig *tls.Config) {
	directory = t.TempDir()
	requireNoError(t, security.CreateCertificates(directory, host))
	serverConfig, err := security.LoadServerConfig(directory)
	requireNoError(t, err)
	return directory, serverConfig
}

func loadClientConfig(t *testing.T, directory string, role security.Role) *tls.Config {
	config, err := security.LoadClientConfig(directory, role)
	requireNoError(t, err)
	return config
}

// connectWithTLS starts a server on the simulated host and returns it with a peer.
func connectWithTLS(
	t *testing.T, host string, serverConfig, clientConfig *tls.Config,
) (*transport.Server, *transport.Peer) {
	network := simnet.New(1)
	server := startServer(t, transport.ServerConfig{Network: network.GetHost(host), Address: ":1", TLS: serverConfig})
	pool := startPool(t, transport.PoolConfig{Network: network.GetHost("client"), TLS: clientConfig})
	return server, pool.GetPeer(server.GetAddress(), transport.LaneRequest)
}

func TestConnectionEndsWhenEitherSideReplacesItsAuthority(t *testing.T) {
	for replacedIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			serverDirectory, serverConfig := createCertificates(t, "server")
			directories := []string{serverDirectory, t.TempDir()}
			requireNoError(t, os.CopyFS(directories[1], os.DirFS(serverDirectory)))
			server, peer := connectWithTLS(t, "server", serverConfig, loadClientConfig(t, directories[1], security.RoleNode))
			transport.HandleFunc(server, transport.MethodGetStatus, func(context.Context, *pb.Empty, *pb.Empty) error { return nil })
			callUntilFailure := func() (err error) {
				for startTime := time.Now(); err == nil && time.Since(startTime) < 2*time.Minute; time.Sleep(time.Second) {
					err = peer.Call(t.Context(), transport.MethodGetStatus, &pb.Empty{}, &pb.Empty{}, 0)
				}
				return err
			}
			requireNoError(t, callUntilFailure())
			requireNoError(t, os.RemoveAll(directories[replacedIndex]))
			requireNoError(t, security.CreateCertificates(directories[replacedIndex], "server"))
			if callUntilFailure() == nil {
				t.Fatalf("the connection outlived the authority in directory %d", replacedIndex)
			}
		})
	}
}

func TestEachRoleMayCallExactlyItsMethods(t *testing.T) {
	readOnly := []int{1, 2, 30, 46, 53, 60, 61, 64, 66, 68, 69, 73, 74, 77, 78, 87, 90}
	client := slices.Concat(readOnly, []int{3, 4, 5, 6, 7, 8, 9, 10, 20, 24, 27, 32, 33, 34, 37, 38, 39, 76, 110})
	admin := slices.Concat(client, []int{11, 12, 13, 15, 65, 67, 75, 85, 86, 92, 93, 98, 104}, []int{21, 22, 23, 57, 95, 96, 99}, []int{58, 109, 111})
	for role, allowed := range map[security.Role][]int{
		security.RoleReadOnly: readOnly, security.RoleClient: client, security.RoleAdmin: admin, security.RoleNode: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			directory, serverConfig := createCertificates(t, "server")
			server, peer := connectWithTLS(t, "server", serverConfig, loadClientConfig(t, directory, role))
			checkHoldCall := func(method transport.Method, hold *pb.Hold, isAllowed bool) {
				err := peer.Call(t.Context(), method, hold, nil, 0)
				if !isAllowed {
					requireCode(t, err, pb.Code_CODE_PERMISSION_DENIED, role.String())
				} else if err != nil {
					t.Errorf("role %s, method %d: %v", role, method, err)
				}
			}
			ownName := transport.GetClientHoldName("secret")
			for method := range 256 {
				transport.Handle(server, transport.Method(method), transport.Handler[pb.Hold, rawMessage]{
					Serve: func(context.Context, *pb.Hold, *rawMessage) error { return nil },
				})
				isAllowed := role == security.RoleNode || slices.Contains(allowed, method)
				checkHoldCall(transport.Method(method), &pb.Hold{Name: ownName, OwnerSecret: "secret", TtlMs: 180_000}, isAllowed)
			}
			for _, hold := range []*pb.Hold{
				{Name: "backup"}, {Name: ownName}, {Name: ownName, OwnerSecret: "other"},
				{Name: ownName, OwnerSecret: "secret", TtlMs: 180_001},
			} {
				checkHoldCall(transport.MethodSetHold, hold, role != security.RoleReadOnly)
				checkHoldCall(transport.MethodDeleteHold, hold, role != security.RoleReadOnly)
			}

			isDelivered := false
			server.HandleMessage(methodEcho, func([]byte) error {
				isDelivered = true
				return nil
			})
			requireNoError(t, peer.Send(methodEcho, nil))
			synctest.Wait()
			if isDelivered != (role == security.RoleNode) {
				t.Errorf("role %s: one-way message delivered=%v", role, isDelivered)
			}
		})
	}
}

func TestTLSMismatchesAreDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, server := createCertificates(t, "server")
		foreignDirectory, foreignServer := createCertificates(t, "server")
		client := loadClientConfig(t, directory, security.RoleAdmin)
		anonymousClient, foreignClient, adminServer := client.Clone(), client.Clone(), server.Clone()
		anonymousClient.GetClientCertificate = nil
		foreignNode := loadClientConfig(t, foreignDirectory, security.RoleNode)
		foreignClient.GetClientCertificate = foreignNode.GetClientCertificate
		adminServer.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return client.GetClientCertificate(nil)
		}
		for _, test := range []struct {
			host           string
			server, client *tls.Config
			expected       string
		}{
			{"server", server, nil, "peer uses TLS but this process uses plaintext"},
			{"server", nil, client, "peer uses plaintext but this process uses TLS"},
			{"server", server, anonymousClient, "certificate required"},
			{"server", server, foreignClient, "bad certificate"},
			{"server", foreignServer, client, "unknown authority"},
			{"server", adminServer, client, "expected the node role: give the server node.crt"},
			{"unlisted", server, client, "not unlisted: add the host"},
			{"192.0.2.1", server, client, "not 192.0.2.1: add the host"},
		} {
			_, peer := connectWithTLS(t, test.host, test.server, test.client)
			requireCode(t, callEcho(t, peer, "a", time.Minute), pb.Code_CODE_PERMISSION_DENIED, test.expected)
		}
	})
}
