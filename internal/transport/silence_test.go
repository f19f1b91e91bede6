package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// starveServer lets the server run only for a moment after each pauseDuration, until the result is called.
func (f *fixture) starveServer(t *testing.T, pauseDuration time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			f.network.PauseHost("server")
			_ = retry.Sleep(ctx, pauseDuration)
			f.network.ResumeHost("server")
			_ = retry.Sleep(ctx, 100*time.Microsecond)
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func TestStarvedServerKeepsItsConnectionAndCompletesCalls(t *testing.T) {
	for name, test := range map[string]struct {
		isNode        bool
		pauseDuration time.Duration
	}{"node": {true, 1500 * time.Millisecond}, "client": {false, 900 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				dials := &dialCounter{Network: f.network.GetHost("caller")}
				peer := startPool(t, transport.PoolConfig{Network: dials, IsNode: test.isNode}).GetPeer(serverAddress, transport.LaneBulk)
				requireNoError(t, callEcho(t, peer, "a", 0))
				stopStarving := f.starveServer(t, test.pauseDuration)
				defer stopStarving()
				for startTime := time.Now(); time.Since(startTime) < 15*time.Second; time.Sleep(10 * time.Millisecond) {
					_ = callEcho(t, peer, "b", 0) // The first calls fail.
				}
				dialCount := dials.count.Load()
				for range 20 {
					requireNoError(t, callEcho(t, peer, "c", 0))
				}
				dials.requireCount(t, dialCount)

				stopStarving()
				time.Sleep(16 * time.Second)
				requireSilenceLimit(t, f, peer)
			})
		})
	}
}

// requireSilenceLimit checks that a call to a server that has stopped fails after the usual silence.
func requireSilenceLimit(t *testing.T, f *fixture, peer *transport.Peer) {
	t.Helper()
	f.network.PauseHost("server")
	defer f.network.ResumeHost("server")
	startTime := time.Now()
	requireCode(t, callEcho(t, peer, "d", 0), pb.Code_CODE_OUTCOME_UNKNOWN, "does not answer pings")
	requireElapsed(t, startTime, 600*time.Millisecond, 650*time.Millisecond)
}

func TestOnePauseOrSeveralPartitionsDoNotExtendTheSilenceLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		peer := startPool(t, transport.PoolConfig{Network: f.network.GetHost("caller"), IsNode: true}).GetPeer(serverAddress, transport.LaneBulk)
		interruptCall := func(begin, end func(), duration time.Duration) {
			begin()
			requireCode(t, callEcho(t, peer, "a", 0), pb.Code_CODE_OUTCOME_UNKNOWN, "does not answer pings")
			time.Sleep(duration)
			end()
			waitUntilConnected(t, peer, 2*time.Second)
		}
		requireNoError(t, callEcho(t, peer, "a", 0))
		for range 3 {
			interruptCall(func() { f.network.IsolateHost("server") }, f.network.HealPartitions, 1500*time.Millisecond)
		}
		interruptCall(func() { f.network.PauseHost("server") }, func() { f.network.ResumeHost("server") }, 500*time.Millisecond)
		requireSilenceLimit(t, f, peer)
	})
}

func TestOnlyARefusedDialAfterAConnectionShowsAnExit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireExit := func(step string, expected bool) {
			t.Helper()
			for range 10 {
				_ = callEcho(t, f.peer, "a", 0) // It only makes the peer dial.
				time.Sleep(200 * time.Millisecond)
			}
			if hasExited := f.peer.TakeServerExit(); hasExited != expected {
				t.Errorf("has_exited=%t after %s: expected %t", hasExited, step, expected)
			}
		}
		requireExit("the first calls", false)
		f.network.ResetConnections("client", "server")
		requireExit("a reset", false)
		f.network.IsolateHost("server")
		requireExit("a partition", false)
		f.network.HealPartitions()
		f.network.CrashHost("server", simnet.CrashWithResets)
		requireExit("a kill", true)
		requireExit("further refusals", false)
	})
}
