package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

// commitOperations returns the commit timestamp of a batch.
func (h *harness) commitOperations(operations ...*pb.Operation) uint64 {
	h.t.Helper()
	response, err := h.executeOperations(operations...)
	requireSuccess(h.t, err)
	return response.CommitTs
}

// readNextPage calls WatchPage, and moves request past the result.
func (h *harness) readNextPage(request *pb.WatchRequest) *pb.WatchResponse {
	h.t.Helper()
	page, err := h.WatchPage(h.t.Context(), request)
	requireSuccess(h.t, err)
	request.AfterTs, request.SkipCount = page.ResolvedTs, page.PendingCount
	return page
}

func (h *harness) getHeldTimestamp(name string) uint64 {
	status, err := h.cluster.GetStatus(h.t.Context())
	requireSuccess(h.t, err)
	for _, hold := range status.Holds {
		if hold.Name == name {
			return hold.Timestamp
		}
	}
	return 0
}

func TestEveryProtocolWatchesTheSameChanges(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		afterTS := h.commitOperations(newSetOperation("b", ""))
		putTS := h.commitOperations(newSetOperation("c", "2"), newSetOperation("b", "1"), newSetOperation("a", "outside"))
		deleteTS := h.commitOperations(&pb.Operation{Key: []byte("b"), Action: &pb.Operation_DeleteKey{DeleteKey: &pb.Empty{}}})
		request := &pb.WatchRequest{StartKey: []byte("b"), AfterTs: afterTS, UntilTs: deleteTS, IncludePreviousValue: true}
		clusterID := fmt.Sprintf("%016x", h.cluster.Admin.Meta.GetCluster().ClusterId)
		expected := &pb.WatchResponse{ResolvedTs: deleteTS, ClusterId: clusterID, Changes: []*pb.Change{
			{Key: []byte("b"), Value: []byte("1"), PreviousValue: []byte{}, CommitTs: putTS},
			{Key: []byte("c"), Value: []byte("2"), CommitTs: putTS},
			{Key: []byte("b"), PreviousValue: []byte("1"), IsDeleted: true, CommitTs: deleteTS},
		}}
		requirePage := func(name string, page *pb.WatchResponse, err error) {
			if err != nil || !proto.Equal(page, expected) {
				t.Errorf("%s: page=%v err=%v: expected %v", name, page, err, expected)
			}
		}
		for name, caller := range map[string]pb.GatewayClient{"gRPC": h.GatewayClient, "JSON": h.newHTTP1Client()} {
			page, err := caller.WatchPage(t.Context(), request)
			requirePage(name, page, err)
			stream, err := caller.WatchChanges(t.Context(), request)
			requireSuccess(t, err)
			stream.Receive()
			requirePage(name+" stream", stream.Msg(), stream.Err())
			if stream.Receive() || stream.Err() != nil {
				t.Errorf("%s: the stream goes on after until_ts, or has failed with %v", name, stream.Err())
			}
			requireSuccess(t, stream.Close())
		}
		connection, page := h.dialGRPCGo(), &pb.WatchResponse{}
		defer connection.Close()
		for _, procedure := range []string{pb.GatewayWatchPageProcedure, pb.GatewayWatchChangesProcedure} {
			requirePage(procedure, page, connection.Invoke(t.Context(), procedure, request, page))
		}
	})
}

func (h *harness) newHTTP1Client() pb.GatewayClient {
	httpClient := &http.Client{Transport: &http.Transport{DialContext: h.listener.dialPipe, DisableKeepAlives: true}}
	return pb.NewGatewayClient(httpClient, "http://"+gatewayAddress, connect.WithProtoJSON())
}

func TestWatchStreamOutlivesTheTransferTimeouts(t *testing.T) {
	testtier.RequireIntegration(t)
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		var streams []*connect.ServerStreamForClient[pb.WatchResponse]
		for _, caller := range []pb.GatewayClient{h.GatewayClient, h.newHTTP1Client()} {
			stream, err := caller.WatchChanges(t.Context(), &pb.WatchRequest{})
			requireSuccess(t, err)
			defer stream.Close()
			streams = append(streams, stream)
		}
		for startTime := time.Now(); time.Since(startTime) < 140*time.Second; {
			for index, stream := range streams {
				if !stream.Receive() {
					t.Fatalf("stream %d ended after %v: %v", index, time.Since(startTime), stream.Err())
				}
			}
		}
	})
}

func TestWatchPageResumesInsideALargeCommit(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		afterTS, value := h.commitOperations(newSetOperation("start", "")), strings.Repeat("v", 1100<<10)
		h.commitOperations(newSetOperation("first", ""))
		var operations []*pb.Operation
		for index := range 5 {
			operations = append(operations, newSetOperation(fmt.Sprint(index), value))
		}
		largeTS := h.commitOperations(operations...)
		request := &pb.WatchRequest{AfterTs: afterTS, UntilTs: h.commitOperations(newSetOperation("last", ""))}
		var pages []string
		for request.AfterTs < request.UntilTs {
			if request.SkipCount == 2 { // The reply is lost, so the gateway's feed has moved on.
				h.readNextPage(proto.CloneOf(request))
			}
			page, description := h.readNextPage(request), ""
			for _, change := range page.Changes {
				description += string(change.Key) + " "
			}
			pages = append(pages, fmt.Sprintf("%spending=%d is_resolved=%t", description, page.PendingCount, page.ResolvedTs >= largeTS))
		}
		expected := []string{
			"first pending=0 is_resolved=false", "0 1 pending=2 is_resolved=false", "2 3 pending=4 is_resolved=false",
			"4 pending=0 is_resolved=true", "last pending=0 is_resolved=true",
		}
		if !slices.Equal(pages, expected) {
			t.Fatalf("the pages are %q: expected %q", pages, expected)
		}
	})
}

func TestWatchPageHoldsTheCursorOfTheLastRequest(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{AfterTs: h.commitOperations(newSetOperation("a", "0")), HoldName: "fraud", HoldTtlMs: 8000}
		for range 3 {
			processedTS := request.AfterTs
			h.commitOperations(newSetOperation("a", "1"))
			h.readNextPage(request)
			time.Sleep(2 * time.Second)
			if heldTS := h.getHeldTimestamp("fraud"); heldTS != processedTS {
				t.Fatalf("the hold is at %d: expected the last after_ts=%d", heldTS, processedTS)
			}
		}
	})
}

func TestWatchPageWithoutProgressKeepsItsFeed(t *testing.T) {
	runGateway(t, gateway.Config{RequestTimeout: time.Second}, func(t *testing.T, h *harness) {
		afterTS := h.commitOperations(newSetOperation("a", "0"))
		request := &pb.WatchRequest{AfterTs: afterTS, UntilTs: h.commitOperations(newSetOperation("a", "1"))}
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodReadChanges && frame.IsReply() {
				return simnet.Action{Delay: 1500 * time.Millisecond}
			}
			return simnet.Action{}
		})
		if page := h.readNextPage(request); page.ResolvedTs != afterTS || len(page.Changes) > 0 {
			t.Fatalf("the first page is %v: expected none of the delayed changes", page)
		}
		if page := h.readNextPage(request); len(page.Changes) != 1 {
			t.Fatalf("the second page is %v: expected the change that the first call has requested", page)
		}
	})
}

func TestWatchRejectsInvalidRequestsAndTooManyStreams(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		afterTS := h.commitOperations(newSetOperation("a", "0"))
		h.commitOperations(newSetOperation("a", "1"))
		for _, request := range []*pb.WatchRequest{
			{SkipCount: 1}, {AfterTs: afterTS, SkipCount: 1}, {HoldName: "fraud"}, {StartKey: []byte("b"), EndKey: []byte("a")},
		} {
			_, err := h.WatchPage(t.Context(), request)
			requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		openStream := func(request *pb.WatchRequest) error {
			stream, err := h.WatchChanges(ctx, request)
			requireSuccess(t, err)
			t.Cleanup(func() { stream.Close() })
			stream.Receive()
			return stream.Err()
		}
		requireReason(t, openStream(&pb.WatchRequest{HoldName: "fraud", HoldTtlMs: 1000}), pb.Reason_REASON_INVALID_ARGUMENT)
		h.readNextPage(&pb.WatchRequest{}) // A stream displaces the feed that this call leaves.
		for range 64 {
			requireSuccess(t, openStream(&pb.WatchRequest{}))
		}
		requireReason(t, openStream(&pb.WatchRequest{}), pb.Reason_REASON_OVERLOADED)
	})
}
