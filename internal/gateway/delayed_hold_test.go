package gateway_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

const holdName = "report"

func newHoldRequest(readTS uint64, ttl time.Duration) *pb.CreateHoldRequest {
	request := &pb.CreateHoldRequest{Name: holdName, TtlMs: uint64(ttl.Milliseconds())}
	if readTS != 0 {
		request.Time = &pb.CreateHoldRequest_ReadTs{ReadTs: readTS}
	}
	return request
}

func (h *harness) sendHoldRequest(request *pb.CreateHoldRequest) uint64 {
	h.t.Helper()
	response, err := h.CreateHold(h.t.Context(), request)
	requireSuccess(h.t, err)
	return response.ReadTs
}

func (h *harness) fetchReadTimestamp() uint64 {
	h.t.Helper()
	response, err := h.GetValues(h.t.Context(), &pb.GetValuesRequest{})
	requireSuccess(h.t, err)
	return response.ReadTs
}

// requireHeldTimestamp takes 0 for an absent hold.
func (h *harness) requireHeldTimestamp(expectedTS uint64) {
	h.t.Helper()
	if heldTS := h.listHolds()[holdName]; heldTS != expectedTS {
		h.t.Fatalf("the hold has timestamp=%d: expected %d", heldTS, expectedTS)
	}
}

func TestDelayedDeleteHoldKeepsALaterHoldOfThatName(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, requestTS := range []uint64{0, 1} {
			h.sendHoldRequest(newHoldRequest(0, time.Minute))
			request := &pb.DeleteHoldRequest{Name: holdName, RequestTs: requestTS * h.fetchReadTimestamp()}
			for range 2 {
				_, err := h.DeleteHold(t.Context(), request)
				requireSuccess(t, err)
				h.requireHeldTimestamp(0)
			}
			heldTS := h.sendHoldRequest(newHoldRequest(0, time.Minute))
			_, err := h.DeleteHold(t.Context(), request) // The delayed copy.
			requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
			h.requireHeldTimestamp(heldTS)
		}
		_, err := h.DeleteHold(t.Context(), &pb.DeleteHoldRequest{Name: holdName, RequestTs: 1 << 62})
		requireReason(t, err, pb.Reason_REASON_FUTURE_TIMESTAMP)
	})
}

func TestDelayedCreateHoldNeitherMovesNorShortensALaterHold(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		earlierTS := h.fetchReadTimestamp()
		delayed := newHoldRequest(h.fetchReadTimestamp(), time.Second)
		h.sendHoldRequest(delayed)
		h.sendHoldRequest(newHoldRequest(earlierTS, time.Hour))
		h.sendHoldRequest(delayed)
		time.Sleep(3 * time.Second)
		h.requireHeldTimestamp(earlierTS)

		laterTS := h.sendHoldRequest(newHoldRequest(h.fetchReadTimestamp(), time.Second)) // A new request replaces the hold.
		h.requireHeldTimestamp(laterTS)
		time.Sleep(3 * time.Second)
		h.requireHeldTimestamp(0)
	})
}

func TestDelayedWatchPageShortensNoLaterHold(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		delayed := &pb.WatchRequest{AfterTs: h.fetchReadTimestamp(), HoldName: holdName, HoldTtlMs: 1000}
		page, err := h.WatchPage(t.Context(), delayed)
		requireSuccess(t, err)
		h.sendHoldRequest(newHoldRequest(page.ResolvedTs, time.Hour))
		_, err = h.WatchPage(t.Context(), delayed)
		requireSuccess(t, err)
		h.requireHeldTimestamp(delayed.AfterTs)
		time.Sleep(3 * time.Second)
		h.requireHeldTimestamp(page.ResolvedTs)
	})
}

// Each request may be a copy of the first, or a caller may move its hold to the present once a second.
func TestRepeatedHoldOfThePresentKeepsEachTimeForItsTTLAndAdvances(t *testing.T) {
	const ttlSeconds = 3
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		var readTimestamps []uint64
		for index := range 4 * ttlSeconds {
			readTimestamps = append(readTimestamps, h.sendHoldRequest(newHoldRequest(0, ttlSeconds*time.Second)))
			minTS, maxTS := readTimestamps[max(index-2*ttlSeconds-2, 0)], readTimestamps[max(index-ttlSeconds+1, 0)]
			if heldTS := h.listHolds()[holdName]; heldTS < minTS || heldTS > maxTS {
				t.Fatalf("after call %d, the hold has timestamp=%d: expected %d to %d", index, heldTS, minTS, maxTS)
			}
			time.Sleep(time.Second)
		}
	})
}
