package meta

import (
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// gcRound collects the spans whose locks are settled below one read safe point.
type gcRound struct {
	mutex         sync.Mutex
	readSafePoint kv.Timestamp
	settled       *directory.Coverage
}

func (r *gcRound) addSpans(readSafePoint kv.Timestamp, spans []*pb.KeySpan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if readSafePoint > r.readSafePoint {
		r.readSafePoint, r.settled = readSafePoint, &directory.Coverage{}
	}
	if readSafePoint == r.readSafePoint && r.settled != nil {
		for _, span := range spans {
			r.settled.AddSpan(span.StartKey, span.EndKey)
		}
	}
}

// findGap returns the first span that may still hold a lock below readSafePoint, or nil.
func (r *gcRound) findGap(readSafePoint kv.Timestamp) *pb.KeySpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if readSafePoint != r.readSafePoint || r.settled == nil {
		return &pb.KeySpan{}
	}
	return r.settled.FindGap()
}
