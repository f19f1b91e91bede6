package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

func runWithOneStore(t *testing.T, config gateway.Config, retention time.Duration, test func(*testing.T, *harness)) {
	testtier.RequireIntegration(t)
	settings := &perkvpb.ClusterSettings{ReplicaCount: 1, GcRetentionMs: uint64(retention.Milliseconds())}
	runWithCluster(t, testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: settings}, func() gateway.Config { return config }, test)
}

// commitBacklog commits values of valueSize bytes in transactions of those sizes. It returns the keys, and the position before each.
func (h *harness) commitBacklog(valueSize int, keyCounts ...int) (keys []string, positions []*pb.WatchRequest) {
	untilTS := h.fetchReadTimestamp()
	for _, keyCount := range keyCounts {
		var operations []*pb.Operation
		for range keyCount {
			keys = append(keys, fmt.Sprintf("%03d", len(keys)))
			operations = append(operations, newSetOperation(keys[len(keys)-1], strings.Repeat("v", valueSize)))
		}
		positions = append(positions, &pb.WatchRequest{AfterTs: untilTS})
		untilTS = h.commitOperations(operations...)
		for index := 1; index < keyCount; index++ {
			positions = append(positions, &pb.WatchRequest{AfterTs: untilTS - 1, SkipCount: uint32(index)})
		}
	}
	return keys, positions
}

func (h *harness) countChangeRequests() *atomic.Int64 {
	var requestCount atomic.Int64
	h.cluster.Network.SetFilter(func(source, _ string, frame simnet.FrameInfo) simnet.Action {
		if source == "gateway" && frame.Method == transport.MethodReadChanges {
			requestCount.Add(1)
		}
		return simnet.Action{}
	})
	return &requestCount
}

// After each page, other gateways serve at least the rest of its last commit, and maybe a part of a later one.
func TestBalancedConsumerReceivesItsBacklogFromOneRead(t *testing.T) {
	runWithOneStore(t, gateway.Config{}, time.Hour, func(t *testing.T, h *harness) {
		keys, positions := h.commitBacklog(400<<10, 1, 1, 1, 2, 1, 9, 1, 1, 3, 1, 1, 1, 2, 1, 1, 10, 1, 1)
		for seed := range uint64(4) {
			random := rand.New(rand.NewPCG(seed, 0))
			var requestCount *atomic.Int64
			pageCount := int64(0)
			for index := 0; index < len(keys); pageCount++ {
				request := proto.CloneOf(positions[index])
				request.EndKey = fmt.Append(nil, "z", seed) // Each seed has its own consumer.
				var received []string
				for _, change := range h.readNextPage(request).Changes {
					received = append(received, string(change.Key))
				}
				if len(received) == 0 || !slices.Equal(received, keys[index:index+len(received)]) {
					t.Fatalf("seed=%d: the page has keys=%q: expected those from %q", seed, received, keys[index])
				}
				if index += len(received) + 1 + random.IntN(6); pageCount == 0 {
					requestCount = h.countChangeRequests()
				}
			}
			if requestCount.Load() > pageCount {
				t.Fatalf("seed=%d request_count=%d page_count=%d: expected at most one check of each cursor", seed, requestCount.Load(), pageCount)
			}
		}
	})
}

func TestFeedMovesToNoCursorThatGCHasPassed(t *testing.T) {
	runWithOneStore(t, gateway.Config{}, time.Second, func(t *testing.T, h *harness) {
		_, positions := h.commitBacklog(600<<10, 1, 1, 1, 1, 1, 1)
		h.readNextPage(positions[0])
		time.Sleep(5 * time.Second)
		_, err := h.WatchPage(t.Context(), positions[4])
		requireReason(t, err, pb.Reason_REASON_SNAPSHOT_TOO_OLD)
	})
}

func TestIdleConsumersDisplaceNoFeedThatIsStillReading(t *testing.T) {
	runWithOneStore(t, gateway.Config{RequestTimeout: time.Second}, time.Hour, func(t *testing.T, h *harness) {
		_, positions := h.commitBacklog(1, 1)
		store := h.cluster.ListStores()[0]
		h.cluster.Network.SetLink("gateway", store.Name, simnet.Link{Latency: 2 * time.Second})
		if page := h.readNextPage(positions[0]); len(page.Changes) > 0 {
			t.Fatalf("the page is %v: expected the call to end during the read", page)
		}
		h.cluster.Network.SetLink("gateway", store.Name, simnet.Link{})
		time.Sleep(5 * time.Second)
		for range 70 { // Each request of a balanced consumer opens a feed.
			h.readNextPage(&pb.WatchRequest{AfterTs: h.fetchReadTimestamp()})
		}
		requestCount := h.countChangeRequests()
		if page := h.readNextPage(positions[0]); len(page.Changes) != 1 || requestCount.Load() > 0 {
			t.Fatalf("the page is %v after request_count=%d: expected the change from the first read", page, requestCount.Load())
		}
	})
}

// Another gateway has served the first page, and moved the hold.
func TestFeedWhoseFirstCursorHasExpiredFailsNoLaterCursor(t *testing.T) {
	runWithOneStore(t, gateway.Config{RequestTimeout: time.Second}, time.Second, func(t *testing.T, h *harness) {
		keys, positions := h.commitBacklog(1, 1, 1)
		h.sendHoldRequest(newHoldRequest(positions[1].AfterTs, time.Hour))
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodReadChanges}
		})
		h.readNextPage(positions[0])
		time.Sleep(10 * time.Second)
		h.cluster.Network.SetFilter(nil)
		time.Sleep(20 * time.Second)
		if page := h.readNextPage(positions[1]); len(page.Changes) != 1 || string(page.Changes[0].Key) != keys[1] {
			t.Fatalf("the page is %v: expected key=%q", page, keys[1])
		}
	})
}

func TestCallerWithARecentCursorTakesNoBacklogOfAnother(t *testing.T) {
	runWithOneStore(t, gateway.Config{}, time.Hour, func(t *testing.T, h *harness) {
		keys, positions := h.commitBacklog(600<<10, 1, 1, 1, 1, 1, 1)
		time.Sleep(10 * time.Second)
		_, recentPositions := h.commitBacklog(1, 1)
		index := len(h.readNextPage(positions[0]).Changes)
		h.readNextPage(recentPositions[0])
		requestCount := h.countChangeRequests()
		if page := h.readNextPage(positions[index]); string(page.Changes[0].Key) != keys[index] || requestCount.Load() > 0 {
			t.Fatalf("first_key=%q request_count=%d: expected key=%q from the first read", page.Changes[0].Key, requestCount.Load(), keys[index])
		}
	})
}
