package gateway_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestCorrectedFutureHoldProtectsEachTimeOnlyForItsTTL(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		request := newHoldRequest(0, 2*time.Second)
		request.Time = &pb.CreateHoldRequest_UnixTimeMs{UnixTimeMs: time.Now().Add(300 * 24 * time.Hour).UnixMilli()}
		futureTS := h.sendHoldRequest(request)
		h.requireHeldTimestamp(h.sendHoldRequest(newHoldRequest(h.fetchReadTimestamp(), 2*time.Second)))
		time.Sleep(3 * time.Second)
		h.requireHeldTimestamp(futureTS) // The correction may have been a delayed copy of an earlier request.
	})
}
