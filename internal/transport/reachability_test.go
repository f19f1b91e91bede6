package transport_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// restartServerAfterLateReply returns the Peer of LaneBulk, whose last received bytes are the reply to a canceled call. The server
// has then lost power, a call on LaneRequest has detected its silence, and it has restarted.
func (f *fixture) restartServerAfterLateReply(t *testing.T) *transport.Peer {
	t.Helper()
	const replyDelay = time.Second
	transport.HandleFunc(f.server, transport.MethodSetHold, func(context.Context, *pb.Hold, *pb.Empty) error {
		time.Sleep(replyDelay)
		return nil
	})
	bulkPeer := f.pool.GetPeer(serverAddress, transport.LaneBulk)
	ctx, cancel := context.WithTimeout(t.Context(), replyDelay/10)
	defer cancel()
	if err := bulkPeer.Call(ctx, transport.MethodSetHold, &pb.Hold{}, &pb.Empty{}, 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("error is %v: expected %v", err, context.DeadlineExceeded)
	}
	time.Sleep(2 * replyDelay)
	requireNoError(t, callEcho(t, f.peer, "a", 0))

	f.network.CrashHost("server", simnet.CrashSilently)
	requireCode(t, callEcho(t, f.peer, "b", 0), pb.Code_CODE_OUTCOME_UNKNOWN, "does not answer")
	requireCode(t, bulkPeer.CheckReachable(), pb.Code_CODE_NOT_SENT, "does not answer")
	time.Sleep(10 * time.Second) // Every Peer stops dialing.
	f.startServer(t)
	return bulkPeer
}

// waitForSuccess repeats call until it returns nil, for at most a second of virtual time.
func waitForSuccess(t *testing.T, call func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		err := call()
		if err == nil {
			return
		}
		if elapsed := time.Since(start); elapsed > time.Second {
			t.Fatalf("error is %v after %v: expected nil", err, elapsed)
		}
	}
}

func TestLateReplyDoesNotKeepARestartedServerUnreachable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waitForSuccess(t, f.restartServerAfterLateReply(t).CheckReachable)
	})
}

// A proxy forwards no Raft method, so a snapshot needs the direct connection.
func TestLateReplyDoesNotKeepRaftCallsOnAProxy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const proxyAddress = "proxy:1"
		proxyPool := startPool(t, transport.PoolConfig{Network: f.network.GetHost("proxy")})
		proxyPool.GetPeer(serverAddress, transport.LaneRaft)
		startServer(t, transport.ServerConfig{Network: f.network.GetHost("proxy"), Address: proxyAddress}).EnableForwarding(proxyPool)

		bulkPeer := f.restartServerAfterLateReply(t)
		f.server.EnableForwarding(startPool(t, transport.PoolConfig{Network: f.network.GetHost("server")}))
		transport.HandleFunc(f.server, transport.FirstRaftMethod, func(context.Context, *pb.Empty, *pb.Empty) error { return nil })
		f.pool.OfferProxy(serverAddress, proxyAddress)
		waitForSuccess(t, func() error {
			if !bulkPeer.IsProxied() {
				return errors.New("the Peer of LaneBulk has no proxy")
			}
			return nil
		})
		waitForSuccess(t, func() error {
			return bulkPeer.Call(t.Context(), transport.FirstRaftMethod, &pb.Empty{}, &pb.Empty{}, time.Second)
		})
	})
}
