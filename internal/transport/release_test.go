package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type dialCounter struct {
	transport.Network
	count atomic.Int64
}

func (d *dialCounter) Dial(ctx context.Context, address string) (net.Conn, error) {
	d.count.Add(1)
	return d.Network.Dial(ctx, address)
}

func (d *dialCounter) requireCount(t *testing.T, expected int64) {
	t.Helper()
	if count := d.count.Load(); count != expected {
		t.Fatalf("dial_count=%d: expected %d", count, expected)
	}
}

func TestReleasedPeerDialsOnlyForItsNextCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		dials := &dialCounter{Network: f.network.GetHost("caller")}
		peer := startPool(t, transport.PoolConfig{Network: dials}).GetPeer(serverAddress, transport.LaneRaft)
		transport.HandleFunc(f.server, transport.MethodSetHold, func(context.Context, *pb.Hold, *pb.Empty) error {
			peer.ReleaseConnection() // The pending call keeps the connection.
			return nil
		})
		requireNoError(t, peer.Call(t.Context(), transport.MethodSetHold, &pb.Hold{}, &pb.Empty{}, 0))
		time.Sleep(time.Second)
		peer.ReleaseConnection()
		time.Sleep(time.Second)
		dials.requireCount(t, 1)
		requireNoError(t, callEcho(t, peer, "a", 0))
		dials.requireCount(t, 2)

		f.network.CrashHost("server", simnet.CrashWithResets)
		time.Sleep(time.Second)
		requireCode(t, callEcho(t, peer, "b", 0), pb.Code_CODE_NOT_SENT, "not connected")
		peer.ReleaseConnection()
		time.Sleep(time.Second)
		dials.requireCount(t, 3)
		f.startServer(t)
		requireNoError(t, callEcho(t, peer, "c", 0))
	})
}
