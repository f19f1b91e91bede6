package feed

import (
	"bytes"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
)

// KeySpan is [StartKey, EndKey). An empty EndKey is unbounded.
type KeySpan struct{ StartKey, EndKey []byte }

// KeySpans are sorted, and do not overlap.
type KeySpans []KeySpan

// ContainsKey reports whether one of the spans contains key.
func (s KeySpans) ContainsKey(key []byte) bool {
	index, found := slices.BinarySearchFunc(s, key, func(span KeySpan, key []byte) int { return bytes.Compare(span.StartKey, key) })
	return found || index > 0 && kv.IsBeforeEnd(key, s[index-1].EndKey)
}

// leadershipTracker finds the spans that another process or term has served than in the previous interval. The zero value has seen none.
type leadershipTracker struct {
	mutex sync.Mutex
	// These have the leadership id of the first page at each start key. If a range changes its leader between two pages, the next
	// interval therefore reports it again.
	previousIDs, currentIDs map[string]uint64
	newLeaderSpans          []KeySpan
}

// recordPage takes the leadership_ids of a response for spans, which a store of cluster version 2 omits.
func (t *leadershipTracker) recordPage(spans []routedSpan, leadershipIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, leadershipID := range leadershipIDs[:min(len(leadershipIDs), len(spans))] {
		if leadershipID == 0 {
			continue
		}
		span := spans[index].span
		if t.currentIDs == nil {
			t.currentIDs = make(map[string]uint64, len(t.previousIDs))
		}
		if t.currentIDs[string(span.StartKey)] == 0 {
			t.currentIDs[string(span.StartKey)] = leadershipID
		}
		if t.previousIDs[string(span.StartKey)] != leadershipID {
			t.newLeaderSpans = append(t.newLeaderSpans, KeySpan{span.StartKey, span.EndKey})
		}
	}
}

// takeNewLeaderSpans ends an interval.
func (t *leadershipTracker) takeNewLeaderSpans() (merged KeySpans) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slices.SortFunc(t.newLeaderSpans, func(a, b KeySpan) int { return bytes.Compare(a.StartKey, b.StartKey) })
	for _, span := range t.newLeaderSpans {
		if !merged.ContainsKey(span.StartKey) {
			merged = append(merged, span)
		} else if last := &merged[len(merged)-1]; len(last.EndKey) > 0 && kv.IsBeforeEnd(last.EndKey, span.EndKey) {
			last.EndKey = span.EndKey
		}
	}
	t.previousIDs, t.currentIDs, t.newLeaderSpans = t.currentIDs, nil, nil
	return merged
}
