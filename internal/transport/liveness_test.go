package transport_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func waitUntilConnected(t *testing.T, peer *transport.Peer, timeout time.Duration) {
	t.Helper()
	for start := time.Now(); callEcho(t, peer, "a", 0) != nil; time.Sleep(10 * time.Millisecond) {
		requireElapsed(t, start, 0, timeout)
	}
}

func TestSilentServerFailsCallsAndRecovers(t *testing.T) {
	for _, link := range [][2]string{{"client", "server"}, {"server", "client"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, callEcho(t, f.peer, "a", 0))
			time.Sleep(time.Minute)
			f.network.BlockLink(link[0], link[1])
			start := time.Now()
			requireCode(t, callEcho(t, f.peer, "b", 0), pb.Code_CODE_OUTCOME_UNKNOWN, "does not answer")
			requireElapsed(t, start, 500*time.Millisecond, 700*time.Millisecond)
			for range 100 {
				start = time.Now()
				requireCode(t, callEcho(t, f.peer, "c", 0), pb.Code_CODE_NOT_SENT, serverAddress)
				requireElapsed(t, start, 0, 0)
				time.Sleep(100 * time.Millisecond)
			}
			f.network.HealPartitions()
			waitUntilConnected(t, f.peer, time.Second)
		})
	}
}

func TestSilenceTimeoutGrowsWithTheRoundTrip(t *testing.T) {
	const tolerance = 100 * time.Millisecond
	for roundTrip, expectedTimeout := range map[time.Duration]time.Duration{
		10 * time.Millisecond: 600 * time.Millisecond, 100 * time.Millisecond: 1200 * time.Millisecond,
		time.Second: 2400 * time.Millisecond,
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, callEcho(t, f.peer, "a", 0))
			f.peer.SetRoundTrip(roundTrip)
			f.network.BlockLink("client", "server")
			start := time.Now()
			requireCode(t, callEcho(t, f.peer, "b", 0), pb.Code_CODE_OUTCOME_UNKNOWN, "does not answer")
			requireElapsed(t, start, expectedTimeout-tolerance, expectedTimeout+tolerance)
		})
	}
}

func TestFirstDialFailsQueuedCallsAsNotSent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.IsolateHost("server")
		start := time.Now()
		result := startCall(f.peer, methodEcho, nil)
		requireCode(t, callEcho(t, f.peer, "a", 0), pb.Code_CODE_NOT_SENT, "deadline")
		requireCode(t, <-result, pb.Code_CODE_NOT_SENT, "deadline")
		requireElapsed(t, start, time.Second, time.Second)

		time.Sleep(time.Minute) // The peer stops dialing, so it must not answer with the stale error.
		f.network.HealPartitions()
		requireNoError(t, callEcho(t, f.peer, "b", 0))
	})
}

func TestRestartedServerIsReachedWithinBackoff(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		result := startCall(f.peer, methodBlock, nil)
		synctest.Wait()
		f.network.CrashHost("server", simnet.CrashWithResets)
		requireCode(t, <-result, pb.Code_CODE_OUTCOME_UNKNOWN, "reset")
		for range 100 {
			requireCode(t, callEcho(t, f.peer, "a", 0), pb.Code_CODE_NOT_SENT, "refused")
			time.Sleep(100 * time.Millisecond)
		}
		f.startServer(t)
		waitUntilConnected(t, f.peer, 250*time.Millisecond)
	})
}

func TestSlowLinkIsNotMistakenForSilence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.SetDefaultLink(simnet.Link{Latency: 150 * time.Millisecond, BytesPerSecond: 128 << 10})
		start := time.Now()
		requireNoError(t, callEcho(t, f.peer, strings.Repeat("a", 8<<20), 0))
		requireElapsed(t, start, 128*time.Second, 130*time.Second)
	})
}

func TestFrameThatArrivesInBurstsIsNotMistakenForSilence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, callEcho(t, f.peer, "a", 0))
		f.network.SetLink("client", "server", simnet.Link{BytesPerSecond: 15 << 10}) // One segment every 267 ms.
		requireNoError(t, callEcho(t, f.peer, strings.Repeat("a", 64<<10), 0))
	})
}

func TestOneWayConnectionDetectsPartitionAndRecovers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var lastPayload string
		f.server.HandleMessage(methodMessage, func(payload []byte) error {
			if len(payload) > 0 {
				lastPayload = string(payload)
			}
			return nil
		})
		sendForOneSecond := func() (err error) {
			for range 10 {
				err = f.peer.Send(methodMessage, &rawMessage{})
				time.Sleep(100 * time.Millisecond)
			}
			return err
		}
		requireNoError(t, sendForOneSecond())
		f.network.IsolateHost("server")
		requireCode(t, sendForOneSecond(), pb.Code_CODE_NOT_SENT, "does not answer")
		f.network.HealPartitions()
		requireNoError(t, sendForOneSecond())
		requireNoError(t, f.peer.Send(methodMessage, &rawMessage{[]byte("healed")}))
		synctest.Wait()
		if lastPayload != "healed" {
			t.Fatalf("last payload is %q: expected \"healed\"", lastPayload)
		}
	})
}

func TestIdleConnectionIsNotProbed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, callEcho(t, f.peer, "a", 0))
		time.Sleep(time.Minute)
		if f.peer.IsSweeping() || f.server.GetIdleWorkerCount() != 0 {
			t.Fatalf("sweeping=%v with %d workers: expected neither",
				f.peer.IsSweeping(), f.server.GetIdleWorkerCount())
		}
		requireNoError(t, callEcho(t, f.peer, "b", 0))
	})
}

func TestTimeoutExcludesTheQueuesOfASlowLink(t *testing.T) {
	const timeout = 2 * time.Second
	for _, direction := range [][2]string{{"client", "server"}, {"server", "client"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.network.SetLink(direction[0], direction[1], simnet.Link{Latency: time.Millisecond, BytesPerSecond: 256 << 10})
			start := time.Now()
			var calls errgroup.Group
			for range 4 {
				calls.Go(func() error { return callEcho(t, f.peer, strings.Repeat("a", 1<<20), timeout) })
			}
			synctest.Wait()
			transport.Handle(f.server, transport.MethodRollback, rawHandler{Serve: serveUntilCanceled}) // It has no deadline.
			if err := f.peer.Call(t.Context(), transport.MethodRollback, &rawMessage{}, nil, timeout); !errors.Is(err, transport.ErrTimeout) {
				t.Errorf("err=%v: expected ErrTimeout for the call without a reply", err)
			}
			requireElapsed(t, start, 16*time.Second, 16*time.Second+timeout)
			requireNoError(t, calls.Wait())
		})
	}
}

// readCountingNetwork counts what the connections that it dials receive.
type readCountingNetwork struct {
	transport.Network
	readCount, byteCount atomic.Int64
}

type readCountingConnection struct {
	net.Conn
	network *readCountingNetwork
}

func (n *readCountingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	return readCountingConnection{connection, n}, err
}

func (c readCountingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.network.readCount.Add(1)
	c.network.byteCount.Add(int64(count))
	return count, err
}

func TestPeriodicPongSharesTheWriteOfAReply(t *testing.T) {
	const callCount, pongCount = 105, 10
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transport.Handle(f.server, methodEcho, rawHandler{Serve: func(context.Context, *rawMessage, *rawMessage) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}})
		// Without latency, a reader on another thread can receive the first frame of a write before the second.
		f.network.SetDefaultLink(simnet.Link{Latency: time.Nanosecond})
		network := &readCountingNetwork{Network: f.network.GetHost("client")}
		peer := startPool(t, transport.PoolConfig{Network: network}).GetPeer(serverAddress, transport.LaneRequest)
		for range callCount {
			requireNoError(t, callEcho(t, peer, "", 0))
		}
		frameCount := (network.byteCount.Load() - transport.HelloSize) / transport.FrameHeaderSize
		if frameCount != callCount+pongCount {
			t.Errorf("frame_count=%d: expected %d replies and %d pongs", frameCount, callCount, pongCount)
		}
		if readCount := network.readCount.Load(); readCount > 1+callCount {
			t.Errorf("read_count=%d: expected at most the hello and %d replies", readCount, callCount)
		}
	})
}
