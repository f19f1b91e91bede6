package transport_test

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func encodeForwardRequest(address string, method transport.Method, lane transport.Lane, hold *pb.Hold) *rawMessage {
	data := binary.LittleEndian.AppendUint16([]byte{byte(method), byte(lane), 0, 0, 0, 0}, uint16(len(address)))
	payload, _ := hold.MarshalVT()
	return &rawMessage{append(append(data, address...), payload...)}
}

func TestProxyForwardsOnlyWhatTheCallerMayRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, serverConfig := createCertificates(t, "proxy")
		proxy, peer := connectWithTLS(t, "proxy", serverConfig, loadClientConfig(t, directory, security.RoleReadOnly))
		network := simnet.New(1)
		target := startServer(t, transport.ServerConfig{Network: network.GetHost("server"), Address: serverAddress})
		nonPeer := startServer(t, transport.ServerConfig{Network: network.GetHost("other"), Address: "other:1"})
		pool := startPool(t, transport.PoolConfig{Network: network.GetHost("proxy")})
		pool.GetPeer(serverAddress, transport.LaneRaft)
		proxy.EnableForwarding(pool)
		for _, server := range []*transport.Server{proxy, target, nonPeer} {
			transport.HandleFunc(server, transport.MethodSetHold, func(context.Context, *pb.Hold, *pb.Empty) error { return nil })
		}
		forwardCall := func(request *rawMessage) error {
			return peer.Call(t.Context(), transport.MethodForward, request, nil, time.Second)
		}
		ownHold := &pb.Hold{Name: transport.GetClientHoldName("secret"), OwnerSecret: "secret"}
		requireNoError(t, forwardCall(encodeForwardRequest(serverAddress, transport.MethodSetHold, transport.LaneBulk, ownHold)))
		for request, expected := range map[*rawMessage]pb.Code{
			encodeForwardRequest(serverAddress, transport.MethodSetHold, 0, &pb.Hold{Name: "backup"}): pb.Code_CODE_PERMISSION_DENIED,
			encodeForwardRequest(serverAddress, transport.MethodPrewrite, 0, nil):                     pb.Code_CODE_PERMISSION_DENIED,
			encodeForwardRequest("other:1", transport.MethodSetHold, 0, ownHold):                      pb.Code_CODE_OUTCOME_UNKNOWN,
			encodeForwardRequest(serverAddress, methodEcho, transport.LaneRaft, nil):                  pb.Code_CODE_INVALID_ARGUMENT,
			encodeForwardRequest(serverAddress, transport.MethodForward, 0, nil):                      pb.Code_CODE_INVALID_ARGUMENT,
			encodeForwardRequest(serverAddress, transport.FirstRaftMethod, 0, nil):                    pb.Code_CODE_INVALID_ARGUMENT,
			{[]byte{1}}:                      pb.Code_CODE_INVALID_ARGUMENT,
			{[]byte{1, 0, 0, 0, 0, 0, 9, 9}}: pb.Code_CODE_INVALID_ARGUMENT,
		} {
			requireCode(t, forwardCall(request), expected, "")
		}
	})
}

// A definite rejection would let the caller roll back the secondaries of a commit that the duplicate then executes.
func TestStartingProxyReportsAnUnknownOutcome(t *testing.T) {
	for name, isEnabled := range map[string]bool{"without forwarding": false, "without the peer": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := simnet.New(1)
				target := startServer(t, transport.ServerConfig{Network: network.GetHost("server"), Address: serverAddress})
				proxy := startServer(t, transport.ServerConfig{Network: network.GetHost("proxy"), Address: "proxy:1"})
				proxyPool := startPool(t, transport.PoolConfig{Network: network.GetHost("proxy")})
				executed := make(chan struct{})
				for _, server := range []*transport.Server{proxy, target} {
					transport.HandleFunc(server, transport.MethodSetHold, func(context.Context, *pb.Hold, *pb.Empty) error {
						close(executed)
						return nil
					})
				}
				if isEnabled {
					proxy.EnableForwarding(proxyPool)
				}
				network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					isDuplicated := frame.Method == transport.MethodForward && !frame.IsReply()
					return simnet.Action{Duplicate: isDuplicated, Hold: isDuplicated}
				})
				peer := startPool(t, transport.PoolConfig{Network: network.GetHost("client")}).GetPeer("proxy:1", transport.LaneRequest)
				request := encodeForwardRequest(serverAddress, transport.MethodSetHold, transport.LaneRequest, &pb.Hold{})
				err := peer.Call(t.Context(), transport.MethodForward, request, nil, time.Second)

				proxy.EnableForwarding(proxyPool)
				proxyPool.GetPeer(serverAddress, transport.LaneRaft)
				network.ReleaseHeldFrames()
				<-executed
				requireCode(t, err, pb.Code_CODE_OUTCOME_UNKNOWN, "")
			})
		})
	}
}
