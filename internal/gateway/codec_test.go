package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestJSONRefusesBase64WithTrailingBits(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		const batch, read = pb.GatewayExecuteBatchProcedure, pb.GatewayGetValuesProcedure
		for _, test := range []struct {
			procedure, body string
			expectedStatus  int
		}{
			{batch, `{"operations": [{"key" : "user01", "addInt64": {"delta": 1}}]}`, http.StatusBadRequest},
			{batch, `{"operations": [{"key": "YQ==", "setValue": "103"}]}`, http.StatusBadRequest},
			{batch, `{"operations": [{"key": "YQ==", "set_value": "103="}]}`, http.StatusBadRequest},
			{read, `{"k\u0065ys": ["YQ==", "Y\u0052"]}`, http.StatusBadRequest},
			{pb.GatewayExecuteCallsProcedure, `{"calls": [{"scanPage": {"endKey": "user01"}}]}`, http.StatusBadRequest},
			{batch, `{"operations": [{"key": "YQ", "addInt64": {"delta": "103"}}, {"key": "YWI", "setValue": ""}]}`, http.StatusOK},
			{read, `{"keys": ["\/w\u003d\u003d", "_-8", "user", "YWJj\r\nYWJj\r\nYQ=="]}`, http.StatusOK},
			{read, `{"transactionId": "\"keys\": \"103\\", "keys": ["YQ"]}`, http.StatusNotFound},
		} {
			response, err := h.httpClient.Post("http://"+gatewayAddress+test.procedure, "application/json", strings.NewReader(test.body))
			requireSuccess(t, err)
			if response.Body.Close(); response.StatusCode != test.expectedStatus {
				t.Errorf("%s got the status %d: expected %d", test.body, response.StatusCode, test.expectedStatus)
			}
		}
	})
}

func TestJSONRefusesANullMinimum(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, fields := range []string{
			`"addInt64": {"delta": -500, "minimum" : null}`, `"addInt64": {"delta": null}`,
		} {
			response, err := h.httpClient.Post("http://"+gatewayAddress+pb.GatewayExecuteBatchProcedure, "application/json",
				strings.NewReader(`{"operations": [{"key": "YQ==", `+fields+`}]}`))
			requireSuccess(t, err)
			response.Body.Close()
			h.requireValue(&pb.GetValuesRequest{}, "a", "absent")
		}
	})
}
