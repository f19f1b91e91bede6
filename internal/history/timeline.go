package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// issuedTimestamp is a timestamp that the oracle issued between invokeTime and returnTime.
type issuedTimestamp struct {
	ts                     uint64
	invokeTime, returnTime int64
	commit                 *write // Nil for a start or read timestamp.
}

func (t issuedTimestamp) String() string {
	owner := "a timestamp request"
	if t.commit != nil {
		owner = t.commit.String()
	}
	return fmt.Sprintf("ts=%d of %s (invoke=%d return=%d)", t.ts, owner, t.invokeTime, t.returnTime)
}

// timeline relates real time to timestamps. Both slices ascend in ts and in time.
type timeline struct {
	uncertainty int64
	highest     []issuedTimestamp // Each returned before every higher timestamp did.
	lowest      []issuedTimestamp // Each was requested after every lower timestamp was.
}

// newTimeline takes timestamps in ascending order.
func newTimeline(timestamps []issuedTimestamp, uncertainty int64) timeline {
	t := timeline{uncertainty: uncertainty}
	for _, issued := range timestamps {
		for len(t.highest) > 0 && t.highest[len(t.highest)-1].returnTime >= issued.returnTime {
			t.highest = t.highest[:len(t.highest)-1]
		}
		t.highest = append(t.highest, issued)
		if len(t.lowest) == 0 || t.lowest[len(t.lowest)-1].invokeTime < issued.invokeTime {
			t.lowest = append(t.lowest, issued)
		}
	}
	return t
}

// findHighestBefore returns the highest timestamp that was returned before time, or the zero value.
func (t timeline) findHighestBefore(time int64) issuedTimestamp {
	count := sort.Search(len(t.highest), func(index int) bool { return t.highest[index].returnTime+t.uncertainty >= time })
	if count == 0 {
		return issuedTimestamp{}
	}
	return t.highest[count-1]
}

// getLowerBound returns a timestamp below all that are issued after time.
func (t timeline) getLowerBound(time int64) uint64 { return t.findHighestBefore(time).ts }

// getUpperBound returns a timestamp above all that were issued before time.
func (t timeline) getUpperBound(time int64) uint64 {
	index := sort.Search(len(t.lowest), func(index int) bool { return t.lowest[index].invokeTime-t.uncertainty > time })
	if index == len(t.lowest) {
		return math.MaxUint64
	}
	return t.lowest[index].ts
}

// checkTimestamps verifies that start and commit timestamps are unique and follow real time.
func (c *checker) checkTimestamps() {
	var timestamps []issuedTimestamp
	for _, record := range c.records[KindTimestamp] {
		timestamps = append(timestamps, issuedTimestamp{record.Timestamp, record.InvokeTime, record.ReturnTime, nil})
	}
	for _, w := range c.writes {
		if w.status != StatusCommitted {
			continue
		}
		timestamps = append(timestamps, issuedTimestamp{w.commitTS, w.InvokeTime, w.outcome.ReturnTime, w})
		if w.commitTS <= w.Timestamp {
			c.reportViolation(PromiseTimestampOrder, "%v: expected commit_ts > start_ts", w)
		}
	}
	slices.SortStableFunc(timestamps, func(a, b issuedTimestamp) int { return cmp.Compare(a.ts, b.ts) })
	c.timeline = newTimeline(timestamps, int64(c.options.ClockUncertainty))
	isBatch := func(t issuedTimestamp) bool { return t.commit != nil && t.commit.isBatch() }
	for index, issued := range timestamps {
		if index > 0 {
			if previous := timestamps[index-1]; previous.ts == issued.ts && (!isBatch(previous) || !isBatch(issued)) {
				c.reportViolation(PromiseTimestampOrder, "%v duplicates %v", issued, previous)
				continue
			}
		}
		if earlier := c.timeline.findHighestBefore(issued.invokeTime); earlier.ts >= issued.ts {
			promise := PromiseTimestampOrder
			if earlier.commit != nil {
				promise = PromiseRealTime
			}
			c.reportViolation(promise, "%v does not exceed the earlier %v", issued, earlier)
		}
	}
}
