package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
)

// secondServerDelay is the time after which the system's resolver tries its second name server.
const secondServerDelay = 5 * time.Second

func startNamedPeer(t *testing.T, f *fixture, target string, delay time.Duration, isNode bool) (*nameServer, *transport.Peer) {
	names := &nameServer{Network: f.network.GetHost("caller"), delay: delay}
	names.target.Store(target)
	return names, startPool(t, transport.PoolConfig{Network: names, IsNode: isNode}).GetPeer("node.example:1", transport.LaneRequest)
}

func TestFirstCallOfAClientWaitsForASlowNameServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, peer := startNamedPeer(t, f, "server", secondServerDelay, false)
		requireNoError(t, callEcho(t, peer, "a", time.Second))
	})
}

func TestNodeConnectsDespiteASlowNameServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, peer := startNamedPeer(t, f, "server", secondServerDelay, true)
		if callEcho(t, peer, "a", 0) == nil {
			t.Fatal("the first call has waited for the look-up: expected it to fail after the timeout of a dial")
		}
		for deadline := time.Now().Add(2 * secondServerDelay); callEcho(t, peer, "a", 0) != nil; {
			requireNoError(t, retry.Sleep(t.Context(), 100*time.Millisecond))
			if time.Now().After(deadline) {
				t.Fatal("every call has failed: expected one to use the result of an earlier dial's look-up")
			}
		}
	})
}

func TestKnownHostIsDialedWhileNoNameServerResponds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		names, peer := startNamedPeer(t, f, "server", secondServerDelay, false)
		requireNoError(t, callEcho(t, peer, "a", 0))
		names.target.Store("")
		peer.ReleaseConnection()
		time.Sleep(time.Minute)
		startTime := time.Now()
		requireNoError(t, callEcho(t, peer, "b", 0))
		if duration := time.Since(startTime); duration > time.Second {
			t.Errorf("duration=%v: expected a dial that does not wait for the look-up", duration)
		}
	})
}

func TestDialReachesTheLastAddressOfANameWithinASecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.BlockDials("caller", "blocked")
		_, peer := startNamedPeer(t, f, "blocked blocked refusing blocked server", 0, false)
		requireNoError(t, callEcho(t, peer, "a", time.Second))
	})
}

// uncancellableNameServer ignores the context, as the system's resolver does while it waits for a response.
type uncancellableNameServer struct{ transport.Network }

func (uncancellableNameServer) LookupHost(context.Context, string) ([]string, error) {
	time.Sleep(secondServerDelay)
	return []string{"server"}, nil
}

func TestCloseDoesNotWaitForALookup(t *testing.T) {
	for _, age := range []time.Duration{time.Second, secondServerDelay + 3*time.Second} { // That of the dial, and that of the connection.
		runWithFixture(t, func(t *testing.T, f *fixture) {
			defer time.Sleep(secondServerDelay)
			pool := startPool(t, transport.PoolConfig{Network: uncancellableNameServer{f.network.GetHost("caller")}})
			startCall(pool.GetPeer("node.example:1", transport.LaneRequest), methodEcho, nil)
			time.Sleep(age)
			startTime := time.Now()
			if pool.Close(); time.Since(startTime) > 0 {
				t.Errorf("Close took %v at age=%v: expected no wait", time.Since(startTime), age)
			}
		})
	}
}
