package transport_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	serverAddress = "server:1"
	clusterID     = 7
	methodEcho    = transport.MethodGet
	methodBlock   = transport.MethodPrewrite
	methodMessage = transport.FirstRaftMethod
)

// rawMessage is a transport.Message that is its own encoding.
type rawMessage struct{ data []byte }

func (m *rawMessage) SizeVT() int { return len(m.data) }

func (m *rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m.data), nil
}

func (m *rawMessage) UnmarshalVTUnsafe(data []byte) error {
	m.data = data
	return nil
}

type rawHandler = transport.Handler[rawMessage, rawMessage]

func serveEcho(_ context.Context, request, response *rawMessage) error {
	response.data = request.data
	return nil
}

func serveUntilCanceled(ctx context.Context, _, _ *rawMessage) error {
	<-ctx.Done()
	return ctx.Err()
}

func startServer(t testing.TB, config transport.ServerConfig) *transport.Server {
	t.Helper()
	server, err := transport.NewServer(config)
	requireNoError(t, err)
	t.Cleanup(server.Close)
	server.SetClusterID(clusterID)
	transport.Handle(server, methodEcho, rawHandler{Serve: serveEcho})
	transport.Handle(server, methodBlock, rawHandler{Serve: serveUntilCanceled})
	return server
}

func startPool(t testing.TB, config transport.PoolConfig) *transport.Pool {
	pool := transport.NewPool(config)
	t.Cleanup(pool.Close)
	pool.SetClusterID(clusterID)
	return pool
}

// fixture is a server and a pool on the simulated hosts "server" and "client".
type fixture struct {
	network *simnet.Network
	server  *transport.Server
	pool    *transport.Pool
	peer    *transport.Peer
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{network: simnet.New(1)}
		f.startServer(t)
		f.pool = startPool(t, transport.PoolConfig{Network: f.network.GetHost("client")})
		f.peer = f.pool.GetPeer(serverAddress, transport.LaneRequest)
		test(t, f)
	})
}

func (f *fixture) startServer(t *testing.T) {
	f.server = startServer(t, transport.ServerConfig{Network: f.network.GetHost("server"), Address: serverAddress})
}

// callEcho calls methodEcho, and fails the test if the call succeeds with a reply other than text.
func callEcho(t testing.TB, peer *transport.Peer, text string, timeout time.Duration) error {
	var response rawMessage
	err := peer.Call(t.Context(), methodEcho, &rawMessage{[]byte(text)}, &response, timeout)
	if err == nil && string(response.data) != text {
		t.Errorf("reply is %.40q: expected %.40q", response.data, text)
	}
	return err
}

func callMethod(ctx context.Context, peer *transport.Peer, method transport.Method) error {
	return peer.Call(ctx, method, &rawMessage{}, &rawMessage{}, 0)
}

func startCall(peer *transport.Peer, method transport.Method, payload []byte) <-chan error {
	result := make(chan error, 1)
	peer.StartCall(method, &rawMessage{payload}, &rawMessage{}, 0, func(err error) { result <- err })
	return result
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t testing.TB, err error, code pb.Code, substring string) {
	t.Helper()
	if !kv.HasCode(err, code) || !strings.Contains(err.Error(), substring) {
		t.Fatalf("error is %v: expected %v with %q", err, code, substring)
	}
}

// requireElapsed checks a duration of virtual time.
func requireElapsed(t *testing.T, start time.Time, minimum, maximum time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); elapsed < minimum || elapsed > maximum {
		t.Fatalf("elapsed time is %v: expected %v to %v", elapsed, minimum, maximum)
	}
}
