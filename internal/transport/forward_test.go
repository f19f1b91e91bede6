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
		pool := startPool(t, transport.PoolConfig{Network: network.GetHost("proxy")})
		pool.GetPeer(serverAddress, transport.LaneRaft)
		proxy.EnableForwarding(pool)
		for _, server := range []*transport.Server{proxy, target} {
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
			encodeForwardRequest("other:1", methodEcho, 0, nil):                                       pb.Code_CODE_NOT_SENT,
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
