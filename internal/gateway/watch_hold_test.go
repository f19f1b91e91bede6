package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

// getHoldTTL returns the remaining time of the hold name, or 0.
func (h *harness) getHoldTTL(name string) time.Duration {
	status, err := h.cluster.GetStatus(h.t.Context())
	requireSuccess(h.t, err)
	for _, hold := range status.Holds {
		if hold.Name == name {
			return time.Duration(hold.TtlMs) * time.Millisecond
		}
	}
	return 0
}

// commitLargeValues commits valueCount values, of which two fill a message, and returns the timestamp before them.
func (h *harness) commitLargeValues(valueCount int) (afterTS uint64) {
	afterTS = h.commitOperations(newSetOperation("start", ""))
	var operations []*pb.Operation
	for index := range valueCount {
		operations = append(operations, newSetOperation(fmt.Sprint(index), strings.Repeat("v", 1100<<10)))
	}
	h.commitOperations(operations...)
	return afterTS
}

func TestHoldOfAFeedLastsAsItsLastCallerAsked(t *testing.T) {
	runGateway(t, gateway.Config{IdleTimeout: 15 * time.Second}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{HoldName: "fraud", HoldTtlMs: uint64(time.Hour.Milliseconds())}
		requireTTL := func(lastCall string, expected time.Duration) {
			t.Helper()
			time.Sleep(6 * time.Second)
			if ttl := h.getHoldTTL("fraud"); ttl.Round(time.Hour) != expected {
				t.Errorf("after %s, the hold has ttl=%s: expected %s", lastCall, ttl, expected)
			}
		}
		h.readNextPage(request)
		h.readNextPage(request)
		_, err := h.DeleteHold(t.Context(), &pb.DeleteHoldRequest{Name: "fraud"})
		requireSuccess(t, err)
		requireTTL("DeleteHold", 0)

		h.readNextPage(request)
		requireTTL("WatchPage", time.Hour)

		h.readNextPage(request)
		_, err = h.CreateHold(t.Context(), &pb.CreateHoldRequest{Name: "fraud", TtlMs: uint64(24 * time.Hour.Milliseconds())})
		requireSuccess(t, err)
		requireTTL("CreateHold", 24*time.Hour)

		for _, invalid := range []*pb.WatchRequest{{AfterTs: request.AfterTs + 1<<40}, {ClusterId: "1234567812345678"}, {UntilTs: 1}} {
			invalid.HoldName, invalid.HoldTtlMs = request.HoldName, request.HoldTtlMs
			if _, err := h.WatchPage(t.Context(), invalid); err == nil {
				t.Errorf("the request {%v} has succeeded: expected an error", invalid)
			}
		}
		requireTTL("invalid requests", 24*time.Hour)
		requireTTL("the end of the parked feed", 24*time.Hour)
	})
}

func TestEachPageOfALargeCommitRenewsTheHold(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{AfterTs: h.commitLargeValues(7), HoldName: "fraud", HoldTtlMs: 5000}
		for pageIndex := range 4 {
			h.readNextPage(request)
			if time.Sleep(4 * time.Second); h.getHoldTTL("fraud") == 0 {
				t.Fatalf("the hold has expired 4s after page %d: expected hold_ttl_ms=5000", pageIndex)
			}
		}
	})
}

func TestWaitingCallRenewsItsHold(t *testing.T) {
	runGateway(t, gateway.Config{RequestTimeout: 2 * time.Second}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{AfterTs: h.commitOperations(newSetOperation("a", "0")), HoldName: "fraud", HoldTtlMs: 800}
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodReadChanges}
		})
		if page := h.readNextPage(proto.CloneOf(request)); page.ResolvedTs != request.AfterTs {
			t.Fatalf("the page is %v: expected the cursor of the request", page)
		}
		if ttl := h.getHoldTTL("fraud"); ttl < 750*time.Millisecond {
			t.Fatalf("the hold has ttl=%s after the call: expected hold_ttl_ms=800", ttl)
		}
	})
}
