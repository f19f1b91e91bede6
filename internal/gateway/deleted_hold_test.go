package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestDelayedCreateHoldLeavesADeletedHoldAbsent(t *testing.T) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, "a delayed CreateHold brings a deleted hold back", func() (violation error) {
		runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
			delayed := newHoldRequest(h.fetchReadTimestamp(), time.Minute)
			h.sendHoldRequest(delayed)
			_, err := h.DeleteHold(t.Context(), &pb.DeleteHoldRequest{Name: holdName})
			requireSuccess(t, err)
			_, _ = h.CreateHold(t.Context(), delayed) // Nobody receives the response to a delayed copy.
			if heldTS, isHeld := h.listHolds()[holdName]; isHeld {
				violation = fmt.Errorf("the hold has timestamp=%d: expected none", heldTS)
			}
		})
		return violation
	})
}

// Its last request equals the delayed copy of the test above, and must protect its timestamp.
func TestRepeatedJobHoldsItsTimestampAgainAfterADeletion(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		request := newHoldRequest(h.fetchReadTimestamp(), time.Minute)
		h.sendHoldRequest(request)
		_, err := h.DeleteHold(t.Context(), &pb.DeleteHoldRequest{Name: holdName})
		requireSuccess(t, err)
		h.requireHeldTimestamp(h.sendHoldRequest(request))
	})
}
