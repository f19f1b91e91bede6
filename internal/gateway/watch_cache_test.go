package gateway_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

// Another gateway serves the second page.
func TestWatchPageReadsALargeCommitOnceBehindALoadBalancer(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		request := &pb.WatchRequest{AfterTs: h.commitLargeValues(7)}
		h.readNextPage(request)
		var readCount atomic.Int64
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodReadChanges {
				readCount.Add(1)
			}
			return simnet.Action{}
		})
		var keys []string
		request.SkipCount += 2
		for request.SkipCount > 0 {
			for _, change := range h.readNextPage(request).Changes {
				keys = append(keys, string(change.Key))
			}
		}
		if expected := []string{"4", "5", "6"}; !slices.Equal(keys, expected) || readCount.Load() > 0 {
			t.Fatalf("keys=%q read_count=%d: expected %q without another read", keys, readCount.Load(), expected)
		}
	})
}
