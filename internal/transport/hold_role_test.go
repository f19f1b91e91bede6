package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestHoldOfAReadOnlyCallerIsMarkedAlsoThroughAProxy(t *testing.T) {
	for _, role := range []security.Role{security.RoleReadOnly, security.RoleClient} {
		synctest.Test(t, func(t *testing.T) {
			directory, serverConfig := createCertificates(t, "proxy")
			proxy, peer := connectWithTLS(t, "proxy", serverConfig, loadClientConfig(t, directory, role))
			network := simnet.New(1)
			target := startServer(t, transport.ServerConfig{Network: network.GetHost("server"), Address: serverAddress})
			pool := startPool(t, transport.PoolConfig{Network: network.GetHost("proxy")})
			pool.GetPeer(serverAddress, transport.LaneRaft)
			proxy.EnableForwarding(pool)
			marks := make(chan bool, 2)
			for _, server := range []*transport.Server{proxy, target} {
				transport.HandleFunc(server, transport.MethodSetHold, func(_ context.Context, hold *pb.Hold, _ *pb.Empty) error {
					marks <- hold.IsCallerReadOnly
					return nil
				})
			}
			hold := &pb.Hold{Name: transport.GetClientHoldName("secret"), OwnerSecret: "secret"}
			requireNoError(t, peer.Call(t.Context(), transport.MethodSetHold, hold, &pb.Empty{}, time.Second))
			forwarded := encodeForwardRequest(serverAddress, transport.MethodSetHold, transport.LaneBulk, hold)
			requireNoError(t, peer.Call(t.Context(), transport.MethodForward, forwarded, nil, time.Second))
			if direct, proxied, expected := <-marks, <-marks, role == security.RoleReadOnly; direct != expected || proxied != expected {
				t.Errorf("role=%s: is_caller_read_only is %t, and %t through the proxy: expected %t", role, direct, proxied, expected)
			}
		})
	}
}
