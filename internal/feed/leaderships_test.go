package feed

import (
	"fmt"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestTrackerReportsOnlyTheSpansWithAnotherLeadership(t *testing.T) {
	var tracker leadershipTracker
	recordSpan := func(startKey, endKey string, leadershipID uint64) {
		tracker.recordPage([]routedSpan{{span: &pb.ChangeSpan{StartKey: []byte(startKey), EndKey: []byte(endKey)}}}, []uint64{leadershipID})
	}
	requireSpans := func(expected string) {
		t.Helper()
		if actual := fmt.Sprintf("%s", tracker.takeNewLeaderSpans()); actual != expected {
			t.Fatalf("spans=%s: expected %s", actual, expected)
		}
	}
	recordSpan("m", "", 1)
	recordSpan("a", "m", 1)
	requireSpans("[{a m} {m }]")
	recordSpan("m", "", 0) // A failed span has no id.
	recordSpan("m", "", 1)
	recordSpan("a", "m", 1)
	requireSpans("[]")
	recordSpan("a", "m", 1)
	recordSpan("m", "", 1)
	recordSpan("p", "", 2) // The leader changes between two pages.
	requireSpans("[{p }]")
	recordSpan("a", "m", 1)
	recordSpan("m", "", 2)
	recordSpan("p", "", 2)
	requireSpans("[{m }]")
}
