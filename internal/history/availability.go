package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// intervalIndex finds the recorded intervals around a call.
type intervalIndex struct {
	records        []*Record // By InvokeTime.
	maxReturnTimes []int64   // Of each prefix of records.
}

func newIntervalIndex(records []*Record) intervalIndex {
	slices.SortFunc(records, func(a, b *Record) int { return cmp.Compare(a.InvokeTime, b.InvokeTime) })
	index, maxReturnTime := intervalIndex{records: records}, int64(0)
	for _, record := range records {
		maxReturnTime = max(maxReturnTime, record.ReturnTime)
		index.maxReturnTimes = append(index.maxReturnTimes, maxReturnTime)
	}
	return index
}

// findInterval returns a record that began before beginTime, ended after endTime and satisfies isMatch, or nil.
func (x intervalIndex) findInterval(beginTime, endTime int64, isMatch func(*Record) bool) *Record {
	count := sort.Search(len(x.records), func(index int) bool { return x.records[index].InvokeTime >= beginTime })
	for index := count - 1; index >= 0 && x.maxReturnTimes[index] > endTime; index-- {
		if record := x.records[index]; record.ReturnTime > endTime && isMatch(record) {
			return record
		}
	}
	return nil
}

// checkOutages verifies that no call that needs a group succeeded entirely within an outage of that group.
func (c *checker) checkOutages() {
	outages := newIntervalIndex(slices.Concat(c.records[KindRangeOutage], c.records[KindOracleOutage]))
	uncertainty := int64(c.options.ClockUncertainty)
	checkCall := func(call *Record, returnTime int64, needsSpan func(Scan) bool) {
		outage := outages.findInterval(call.InvokeTime-uncertainty, returnTime+uncertainty, func(outage *Record) bool {
			if outage.Kind == KindOracleOutage {
				return call.Kind != KindRead
			}
			return needsSpan(*outage.Scan)
		})
		if outage != nil {
			c.reportViolation(PromiseSingleOutcome, "%s (id=%q ts=%d invoke=%d return=%d) succeeded during the %s from %d to %d",
				call.Kind, call.ID, call.Timestamp, call.InvokeTime, returnTime,
				outage.Kind, outage.InvokeTime, outage.ReturnTime)
		}
	}
	for _, record := range c.records[KindTimestamp] {
		checkCall(record, record.ReturnTime, func(Scan) bool { return false })
	}
	for _, read := range c.records[KindRead] {
		if read.Error == "" {
			checkCall(read, read.ReturnTime, func(span Scan) bool {
				return slices.ContainsFunc(c.listCoveredKeys(read), func(key Key) bool {
					_, isBuffered := findBufferedValue(read, key)
					return !isBuffered && span.containsKey(key)
				})
			})
		}
	}
	for _, w := range slices.Concat(c.writes, c.finishedLoads) {
		if w.status == StatusCommitted && !w.isInferred {
			checkCall(w.Record, w.outcome.ReturnTime, func(span Scan) bool {
				return slices.ContainsFunc(w.Operations, func(o Operation) bool { return span.containsKey(o.Key) })
			})
		}
	}
}

// checkReadLatency verifies that no read stalled while the cluster was healthy, whatever locks it met.
func (c *checker) checkReadLatency() {
	if c.options.MaxReadLatency <= 0 {
		return
	}
	faults := newIntervalIndex(
		slices.Concat(c.records[KindFault], c.records[KindRangeOutage], c.records[KindOracleOutage]))
	for _, read := range c.records[KindRead] {
		latency := time.Duration(read.ReturnTime - read.InvokeTime)
		if latency > c.options.MaxReadLatency &&
			faults.findInterval(read.ReturnTime, read.InvokeTime, func(*Record) bool { return true }) == nil {
			c.reportViolation(PromiseReadProgress, "%s of keys=%q took %v without a fault (error=%q), expected at most %v",
				describeRead(read), read.Keys, latency, read.Error, c.options.MaxReadLatency)
		}
	}
}
