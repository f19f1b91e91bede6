package store

import (
	"testing"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestSpansWithLongBoundsAreSentInPages(t *testing.T) {
	key, spans := make([]byte, 4096), make([]*pb.KeySpan, 4000)
	for index := range spans {
		spans[index] = &pb.KeySpan{StartKey: key, EndKey: key}
	}
	var r reporter
	sentSpans := map[*pb.KeySpan]bool{}
	for range 20 {
		r.settledSpans.setSpans(1, spans)
		r.vacatedSpans.setSpans(1, spans)
		request := &pb.StoreHeartbeatRequest{}
		if r.takeSpans(request); request.SizeVT() > transport.MaxMessageSize/2 {
			t.Fatalf("heartbeat has size=%d: expected at most %d", request.SizeVT(), transport.MaxMessageSize/2)
		}
		for _, span := range request.SettledSpans {
			sentSpans[span] = true
		}
	}
	if len(sentSpans) != len(spans) {
		t.Errorf("sent_span_count=%d: expected %d", len(sentSpans), len(spans))
	}
}
