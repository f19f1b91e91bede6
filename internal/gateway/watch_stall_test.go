package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

func TestFeedThatCannotDeliverFailsWithItsCause(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct {
		injectFault  func(*harness)
		expectedText string
		isPermanent  bool
	}{
		"isolated gateway": {func(h *harness) { h.cluster.Network.IsolateHost("gateway") }, "the change feed has waited", false},
		"unreachable stores": {func(h *harness) {
			h.cluster.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: from == "gateway" && strings.HasPrefix(to, "store")}
			})
		}, "for a range", false},
		"unfinished restore": {func(h *harness) {
			request := &perkvpb.SetRestoreStateRequest{
				Key: []byte("a"), State: &perkvpb.RestoreState{RestoreTs: 1, Phase: perkvpb.RestorePhase_RESTORE_PHASE_LOADING},
			}
			requireSuccess(h.t, h.cluster.Admin.Router.CallKey(h.t.Context(), request.Key, transport.MethodSetRestoreState, request,
				&perkvpb.SetRestoreStateResponse{}))
		}, "until `perkv restore` has loaded", true},
		"promotion": {func(h *harness) {
			requireSuccess(h.t, h.cluster.Admin.Meta.Call(h.t.Context(), transport.MethodRecordLineage, &perkvpb.Lineage{SuccessorClusterId: 1},
				&perkvpb.Empty{}))
		}, "`perkv promote` has replaced", true},
	} {
		t.Run(name, func(t *testing.T) {
			runGateway(t, gateway.Config{RequestTimeout: 2 * time.Second}, func(t *testing.T, h *harness) {
				request := &pb.WatchRequest{}
				h.readNextPage(request)
				stream, err := h.WatchChanges(t.Context(), &pb.WatchRequest{})
				requireSuccess(t, err)
				defer stream.Close()
				stream.Receive()
				test.injectFault(h)
				deadline := time.Now().Add(30 * time.Second)
				for err == nil && time.Now().Before(deadline) {
					var page *pb.WatchResponse
					if page, err = h.WatchPage(t.Context(), request); err == nil {
						request.AfterTs = page.ResolvedTs
					}
				}
				for stream.Receive() && time.Now().Before(deadline) {
					continue
				}
				_, nextErr := h.WatchPage(t.Context(), request)
				for _, err := range []error{err, stream.Err(), nextErr} {
					if requireReason(t, err, pb.Reason_REASON_UNAVAILABLE); !strings.Contains(err.Error(), test.expectedText) {
						t.Errorf("the error is %v: expected one with %q", err, test.expectedText)
					}
				}
				if test.isPermanent {
					return
				}
				h.cluster.Network.SetFilter(nil)
				h.cluster.Network.HealPartitions()
				time.Sleep(time.Minute)
				commitTS := h.commitOperations(newSetOperation("a", "1"))
				for changeCount := 0; changeCount == 0; changeCount = len(h.readNextPage(request).Changes) {
					if request.AfterTs >= commitTS {
						t.Fatalf("the feed has passed commit_ts=%d without its change", commitTS)
					}
				}
			})
		})
	}
}

func TestCallThatCannotRenewItsHoldFails(t *testing.T) {
	runGateway(t, gateway.Config{RequestTimeout: 2 * time.Second}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{HoldName: "fraud", HoldTtlMs: 8000}
		h.readNextPage(request)
		h.cluster.Network.IsolateHost("gateway")
		_, err := h.WatchPage(t.Context(), request)
		requireReason(t, err, pb.Reason_REASON_UNAVAILABLE)
	})
}

func TestFailoverIsNoErrorOfAFeed(t *testing.T) {
	runGateway(t, gateway.Config{RequestTimeout: 200 * time.Millisecond}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{AfterTs: h.commitOperations(newSetOperation("a", "0"))}
		h.readNextPage(request)
		rangeLeader, err := h.cluster.FindRangeLeader(t.Context(), []byte("a"))
		requireSuccess(t, err)
		metaLeader, err := h.cluster.FindMetaLeader(t.Context())
		requireSuccess(t, err)
		rangeLeader.CutPower(0)
		metaLeader.CutPower(0)
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
			h.readNextPage(request)
		}
	})
}
