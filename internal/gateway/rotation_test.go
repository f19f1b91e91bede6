package gateway_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestRotationOfTheAuthorityFailsNoCall(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithTLS(t, func(t *testing.T, h *harness, directory string, executeBatch func() error) {
		requireSuccess(t, executeBatch())
		requireSuccess(t, os.RemoveAll(directory))
		requireSuccess(t, security.CreateCertificates(directory, "gateway"))
		for _, store := range h.cluster.ListStores() { // A call is then running at any time.
			h.cluster.Network.SetLink("gateway", store.Name, simnet.Link{Latency: 300 * time.Millisecond})
		}
		for endTime := time.Now().Add(2*security.VerificationInterval + security.DrainTime); time.Now().Before(endTime); {
			requireSuccess(t, executeBatch())
		}
		if dialCount := h.listener.dialCount.Load(); dialCount < 2 {
			t.Fatalf("dialCount=%d: expected the connection of the old authority to be replaced", dialCount)
		}
	})
}

// connectWithTLS returns a function that commits a batch over protocol, with the current certificates of directory.
func (h *harness) connectWithTLS(protocol, directory string) func() error {
	callerTLS, err := security.LoadClientConfig(directory, security.RoleClient)
	requireSuccess(h.t, err)
	request := &pb.ExecuteBatchRequest{Operations: []*pb.Operation{newSetOperation("a", "1")}}
	if protocol == "grpc-go" {
		connection, err := grpc.NewClient("passthrough:///gateway:1", grpc.WithTransportCredentials(credentials.NewTLS(callerTLS)),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				return h.listener.dialPipe(ctx, "", address)
			}))
		requireSuccess(h.t, err)
		h.t.Cleanup(func() { connection.Close() })
		return func() error {
			return connection.Invoke(h.t.Context(), pb.GatewayExecuteBatchProcedure, request, &pb.Empty{})
		}
	}
	transport := &http.Transport{DialContext: h.listener.dialPipe, TLSClientConfig: callerTLS, ForceAttemptHTTP2: protocol == "HTTP/2"}
	h.t.Cleanup(transport.CloseIdleConnections)
	caller := pb.NewGatewayClient(&http.Client{Transport: transport}, "https://gateway:1")
	return func() error {
		_, err := caller.ExecuteBatch(h.t.Context(), request)
		return err
	}
}
