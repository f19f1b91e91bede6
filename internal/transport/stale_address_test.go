package transport_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
)

// nameServer resolves every name to the simulated hosts in target after delay, or fails if that is empty.
type nameServer struct {
	transport.Network
	target      atomic.Value
	delay       time.Duration
	lookupCount atomic.Int64
}

func (n *nameServer) LookupHost(ctx context.Context, name string) ([]string, error) {
	n.lookupCount.Add(1)
	if err := retry.Sleep(ctx, n.delay); err != nil {
		return nil, err
	}
	if target := n.target.Load().(string); target != "" {
		return strings.Fields(target), nil
	}
	return nil, &net.DNSError{Name: name, IsTemporary: true}
}

// runWithNamedPeer calls test with a Peer whose name led to "server" at the dial. getResponder returns the host that serves its calls.
func runWithNamedPeer(t *testing.T, test func(t *testing.T, names *nameServer, getResponder func() string)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		successor := startServer(t, transport.ServerConfig{Network: f.network.GetHost("successor"), Address: "successor:1"})
		for host, server := range map[string]*transport.Server{"server": f.server, "successor": successor} {
			transport.Handle(server, transport.MethodScan, rawHandler{Serve: func(_ context.Context, _, response *rawMessage) error {
				response.data = []byte(host)
				return nil
			}})
		}
		names := &nameServer{Network: f.network.GetHost("caller")}
		names.target.Store("server")
		peer := startPool(t, transport.PoolConfig{Network: names}).GetPeer("node.example:1", transport.LaneRequest)
		requireNoError(t, callEcho(t, peer, "a", 0))
		test(t, names, func() string {
			var response rawMessage
			requireNoError(t, peer.Call(t.Context(), transport.MethodScan, &rawMessage{}, &response, 0))
			return string(response.data)
		})
	})
}

func TestConnectionFollowsAHostNameThatWasStaleAtItsDial(t *testing.T) {
	for _, staleTime := range []time.Duration{time.Second, 5 * time.Second, time.Hour} {
		runWithNamedPeer(t, func(t *testing.T, names *nameServer, getResponder func() string) {
			time.Sleep(staleTime)
			names.target.Store("successor")
			time.Sleep(staleTime/2 + 3*time.Second)
			if responder := getResponder(); responder != "successor" {
				t.Errorf("responder=%q after stale_time=%v: expected the host that the name resolves to", responder, staleTime)
			}
		})
	}
}

func TestConnectionOutlastsAHostNameThatLeadsNowhere(t *testing.T) {
	for _, target := range []string{"server", "", "absent"} {
		runWithNamedPeer(t, func(t *testing.T, names *nameServer, getResponder func() string) {
			names.target.Store(target)
			time.Sleep(24 * time.Hour)
			if responder, count := getResponder(), names.lookupCount.Load(); responder != "server" || count > 30 {
				t.Errorf("responder=%q lookup_count=%d with target=%q: expected the first host, and at most 30 in a day", responder, count, target)
			}
		})
	}
}
