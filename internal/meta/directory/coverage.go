package directory

import (
	"github.com/tidwall/btree"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Coverage is a union of key spans. Its zero value is empty. It is not safe for concurrent use.
type Coverage struct {
	spans btree.Map[string, string] // Start key to end key. Spans neither overlap nor touch.
}

// AddSpan adds [startKey, endKey). An empty endKey is unbounded.
func (c *Coverage) AddSpan(startKey, endKey []byte) {
	start, end := string(startKey), string(endKey)
	if end != "" && end <= start {
		return
	}
	c.spans.Descend(start, func(previousStart, previousEnd string) bool {
		if previousEnd == "" || previousEnd >= start {
			start = previousStart
		}
		return false
	})
	var mergedStarts []string
	c.spans.Ascend(start, func(nextStart, nextEnd string) bool {
		if end != "" && nextStart > end {
			return false
		}
		mergedStarts = append(mergedStarts, nextStart)
		if end != "" && (nextEnd == "" || nextEnd > end) {
			end = nextEnd
		}
		return true
	})
	for _, mergedStart := range mergedStarts {
		c.spans.Delete(mergedStart)
	}
	c.spans.Set(start, end)
}

// FindGap returns the first span that is not covered, or nil if every key is.
func (c *Coverage) FindGap() *pb.KeySpan {
	for gap := range c.listGaps {
		return gap
	}
	return nil
}

// listGaps yields the spans that are not covered, in order.
func (c *Coverage) listGaps(yield func(*pb.KeySpan) bool) {
	gapStart, hasMore := "", true
	c.spans.Scan(func(start, end string) bool {
		hasMore = (start == "" || yield(&pb.KeySpan{StartKey: []byte(gapStart), EndKey: []byte(start)})) && end != ""
		gapStart = end
		return hasMore
	})
	if hasMore {
		yield(&pb.KeySpan{StartKey: []byte(gapStart)})
	}
}
