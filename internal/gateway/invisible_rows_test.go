package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

// A store ends a page at the end of a range as it does after 16,384 invisible keys, so each range stands for that many keys. All
// slowPageCount pages take longer than slowScanTimeout.
const (
	slowPageCount   = 20
	slowPageDelay   = 60 * time.Millisecond
	slowScanTimeout = time.Second
)

func getBoundaryKey(index int) string { return fmt.Sprintf("k%02d", index) }

// runWithSlowPages calls test with slowPageCount ranges, in which storedKeys have the value "old".
func runWithSlowPages(t *testing.T, storedKeys []string, test func(*testing.T, *harness)) {
	runGateway(t, gateway.Config{RequestTimeout: slowScanTimeout}, func(t *testing.T, h *harness) {
		for index := 1; index < slowPageCount; index++ {
			requireSuccess(t, h.cluster.SplitRange(t.Context(), []byte(getBoundaryKey(index))))
		}
		requireSuccess(t, h.cluster.WaitUntilHealthy(t.Context()))
		for _, key := range storedKeys {
			_, err := h.executeOperations(newSetOperation(key, "old"))
			requireSuccess(t, err)
		}
		h.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodScan && frame.Kind == transport.FrameReply {
				return simnet.Action{Delay: slowPageDelay}
			}
			return simnet.Action{}
		})
		test(t, h)
	})
}

func appendRowKeys(keys []string, page *pb.ScanResponse) []string {
	for _, row := range page.Rows {
		keys = append(keys, string(row.Key))
	}
	return keys
}

// requireScannedKeys checks both scans in both directions. It follows resume_key as docs/gateway.md describes.
func (h *harness) requireScannedKeys(newRequest func() *pb.ScanRequest, ascendingKeys []string) {
	h.t.Helper()
	for _, isReverse := range []bool{false, true} {
		expected := slices.Clone(ascendingKeys)
		if isReverse {
			slices.Reverse(expected)
		}
		var pagedKeys, streamedKeys []string
		request := newRequest()
		request.Reverse = isReverse
		stream, err := h.ScanRange(h.t.Context(), request)
		requireSuccess(h.t, err)
		for stream.Receive() {
			streamedKeys = appendRowKeys(streamedKeys, stream.Msg())
		}
		requireSuccess(h.t, stream.Err())
		requireSuccess(h.t, stream.Close())
		for hasMore := true; hasMore; {
			page, err := h.ScanPage(h.t.Context(), request)
			requireSuccess(h.t, err)
			if pagedKeys, hasMore = appendRowKeys(pagedKeys, page), len(page.ResumeKey) > 0; isReverse {
				request.EndKey = page.ResumeKey
			} else {
				request.StartKey = page.ResumeKey
			}
		}
		if !slices.Equal(pagedKeys, expected) || !slices.Equal(streamedKeys, expected) {
			h.t.Fatalf("reverse=%t: ScanPage returned %v and ScanRange %v: expected %v", isReverse, pagedKeys, streamedKeys, expected)
		}
	}
}

func TestScansPassInvisibleRowsThatOutlastTheTimeout(t *testing.T) {
	storedKeys := []string{"a", "z"}
	runWithSlowPages(t, storedKeys, func(t *testing.T, h *harness) {
		snapshot, err := h.GetValues(t.Context(), &pb.GetValuesRequest{})
		requireSuccess(t, err)
		for index := range slowPageCount {
			_, err := h.executeOperations(newSetOperation(getBoundaryKey(index), "new"))
			requireSuccess(t, err)
		}
		h.requireScannedKeys(func() *pb.ScanRequest {
			return &pb.ScanRequest{Source: &pb.ScanRequest_ReadTs{ReadTs: snapshot.ReadTs}}
		}, storedKeys)
	})
}

func TestScansThatOutlastTheTimeoutShowEachBufferedWriteOnce(t *testing.T) {
	runWithSlowPages(t, []string{"a", "z"}, func(_ *testing.T, h *harness) {
		expected := []string{"a"}
		var mutations []*pb.Mutation
		for index := range slowPageCount { // Every resume key is a written key, and has one on each side.
			for _, key := range []string{getBoundaryKey(index), getBoundaryKey(index) + "/inner"} {
				expected, mutations = append(expected, key), append(mutations, newSetMutation(key, "buffered"))
			}
		}
		id := h.beginWithMutations(mutations...).TransactionId
		h.requireScannedKeys(func() *pb.ScanRequest {
			return &pb.ScanRequest{Source: &pb.ScanRequest_TransactionId{TransactionId: id}}
		}, append(expected, "z"))
	})
}

func TestDeletionPassesInvisibleRowsThatOutlastTheTimeout(t *testing.T) {
	// The steps end before "k08" and "k16". In the first case, the second step finds no key.
	for _, storedKeys := range [][]string{{"a", "z"}, {"a", "k08", "k16", "z"}} {
		runWithSlowPages(t, storedKeys, func(t *testing.T, h *harness) {
			request := &pb.DeleteRangeRequest{StartKey: []byte("a"), IsUnbounded: true}
			deletedCount := 0
			for len(request.StartKey) > 0 {
				response, err := h.DeleteRange(t.Context(), request)
				requireSuccess(t, err)
				request.StartKey, deletedCount = response.ResumeKey, deletedCount+int(response.DeletedCount)
				_, err = h.executeOperations(newSetOperation("k12", "new"))
				requireSuccess(t, err)
			}
			if deletedCount != len(storedKeys) {
				t.Errorf("deleted_count=%d: expected %d", deletedCount, len(storedKeys))
			}
			h.requireScannedKeys(func() *pb.ScanRequest { return &pb.ScanRequest{} }, []string{"k12"})
		})
	}
}
