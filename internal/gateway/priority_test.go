package gateway_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

func TestPriorityHeaderReachesTheStores(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		var isLowPriority atomic.Bool // Of the last read.
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			var request perkvpb.GetRequest
			if frame.Method == transport.MethodGet && !frame.IsReply() && request.UnmarshalVT(frame.Payload) == nil {
				isLowPriority.Store(request.IsLowPriority)
			}
			return simnet.Action{}
		})
		connection := h.dialGRPCGo()
		defer connection.Close()
		for server, readValue := range map[string]func(priority string) (isSuccess bool){
			"grpc-go": func(priority string) bool {
				ctx := metadata.AppendToOutgoingContext(t.Context(), "perkv-priority", priority)
				request := &pb.GetValuesRequest{Keys: [][]byte{[]byte("a")}}
				return connection.Invoke(ctx, pb.GatewayGetValuesProcedure, request, &pb.GetValuesResponse{}) == nil
			},
			"net/http": func(priority string) bool {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
					"http://"+gatewayAddress+pb.GatewayGetValuesProcedure, strings.NewReader(`{"keys": ["YQ=="]}`))
				requireSuccess(t, err)
				request.Header = http.Header{"Content-Type": {"application/json"}, "Perkv-Priority": {priority}}
				response, err := h.httpClient.Do(request)
				requireSuccess(t, err)
				defer response.Body.Close()
				return response.StatusCode == http.StatusOK
			},
		} {
			for _, priority := range []string{"low", "normal", "LOW"} {
				if !readValue(priority) || isLowPriority.Load() == (priority == "normal") {
					t.Errorf("%s, priority=%q: is_low_priority=%t: expected a success at that priority", server, priority, isLowPriority.Load())
				}
			}
			if readValue("high") {
				t.Errorf(`%s accepted the priority "high"`, server)
			}
		}
	})
}
