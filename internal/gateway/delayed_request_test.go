package gateway_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestDelayedRequestsOfADeletionKeepLaterRows(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		_, err := h.executeOperations(newSetOperation("a", "old"), newSetOperation("b", "old"))
		requireSuccess(t, err)
		var requests []*pb.DeleteRangeRequest
		for startKey := []byte("a"); len(startKey) > 0; {
			requests = append(requests, &pb.DeleteRangeRequest{StartKey: startKey, EndKey: []byte("z")})
			response, err := h.DeleteRange(t.Context(), requests[len(requests)-1])
			requireSuccess(t, err)
			startKey = response.ResumeKey
		}
		_, err = h.executeOperations(newSetOperation("a", "new"))
		requireSuccess(t, err)
		time.Sleep(time.Second)
		for _, delayed := range requests { // The caller has given these attempts up, and ignores their responses.
			_, err := h.DeleteRange(t.Context(), delayed)
			requireSuccess(t, err)
		}
		page, err := h.ScanPage(t.Context(), &pb.ScanRequest{})
		requireSuccess(t, err)
		if len(page.Rows) != 1 || string(page.Rows[0].Value) != "new" {
			t.Errorf("rows=%v: expected only the row that was written after the deletion", page.Rows)
		}
	})
}

func TestResumeKeyOfADeletionIsNoKeyAndNamesItsCluster(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		database := h.cluster.MustNewClient(t)
		for _, endKey := range [][]byte{[]byte("z"), nil} {
			request := &pb.DeleteRangeRequest{StartKey: []byte("a"), EndKey: endKey, IsUnbounded: endKey == nil}
			begun, err := h.DeleteRange(t.Context(), request)
			requireSuccess(t, err)
			if database.DeleteRange(t.Context(), begun.ResumeKey, endKey) == nil { // The previous release passes it on like this.
				t.Errorf("end_key=%q: the resume key is a valid start key: expected an error", endKey)
			}
			request.StartKey = bytes.Replace(begun.ResumeKey, []byte(database.GetClusterID()), []byte("00000000000000ab"), 1)
			_, err = h.DeleteRange(t.Context(), request)
			requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
			request.StartKey = begun.ResumeKey
			_, err = h.DeleteRange(t.Context(), request)
			requireSuccess(t, err)
		}
	})
}
