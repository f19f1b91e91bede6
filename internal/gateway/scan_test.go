package gateway_test

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestDocumentedScanPageContinuationReadsOwnWrites(t *testing.T) {
	documentation, err := os.ReadFile("../../docs/gateway.md")
	requireSuccess(t, err)
	repeatsTransactionID := regexp.MustCompile("(?m)^. `ScanPage` .*`transaction_id`").Match(documentation)
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		_, err := h.executeOperations(newSetOperation("a", "100"), newSetOperation("b", "100"))
		requireSuccess(t, err)
		begun := h.beginWithMutations(newSetMutation("a", "70"), newSetMutation("b", "130"))
		request := &pb.ScanRequest{Limit: 1, Source: &pb.ScanRequest_TransactionId{TransactionId: begun.TransactionId}}
		var values []string
		for hasMore := true; hasMore; hasMore = len(request.StartKey) > 0 {
			page, err := h.ScanPage(t.Context(), request)
			requireSuccess(t, err)
			values, request.StartKey = append(values, string(page.Rows[0].Value)), page.ResumeKey
			if !repeatsTransactionID {
				request.Source = &pb.ScanRequest_ReadTs{ReadTs: page.ReadTs}
			}
		}
		if expected := []string{"70", "130"}; !slices.Equal(values, expected) {
			t.Fatalf("the pages have the values %v: expected %v", values, expected)
		}
	})
}
