package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// version is the state of a key after one write. Batches that share a commit timestamp add one each.
type version struct {
	commitTS uint64
	value    value
	// isUnknown is set if the value depends on the order of batches whose replies were lost. It matches any value.
	isUnknown bool
}

func (v version) matchesValue(actual value) bool { return v.isUnknown || v.value == actual }

type checker struct {
	*history
	versions     [][]version       // By key, in commit order. The first has the timestamp 0.
	byReturn     []timestampRecord // In Return order. Timestamp is the maximum so far.
	byInvoke     []timestampRecord // In Invoke order. Timestamp is the minimum from here on.
	isGroupTS    map[uint64]bool   // Several writes share the commit timestamp.
	violations   []string
	skippedCount int // Comparisons with an unknown version.
}

// checkHistory replays the committed writes in timestamp order, and compares every other record with the result.
func checkHistory(h *history) *checker {
	c := &checker{history: h, versions: make([][]version, len(h.Initial)), isGroupTS: map[uint64]bool{}}
	for key, initial := range h.Initial {
		c.versions[key] = []version{{value: initial}}
	}
	committed := slices.DeleteFunc(slices.Clone(h.Writes), func(w *writeRecord) bool { return w.Failure != nil })
	slices.SortFunc(committed, func(a, b *writeRecord) int {
		return cmp.Or(cmp.Compare(a.CommitTS, b.CommitTS), cmp.Compare(a.Sequence, b.Sequence))
	})
	for start, end := 0, 0; start < len(committed); start = end {
		for end < len(committed) && committed[end].CommitTS == committed[start].CommitTS {
			end++
		}
		c.isGroupTS[committed[start].CommitTS] = end-start > 1
		c.replayGroup(committed[start:end])
	}
	c.checkTimestamps(committed)
	for _, read := range h.Reads {
		c.checkRead(read)
	}
	for _, write := range h.Writes {
		if write.Failure != nil && write.StartTS != 0 {
			c.checkFailedInsert(write)
		} else if write.Failure != nil {
			c.checkFailure(write)
		}
	}
	c.checkOutages(committed)
	for _, feed := range h.Feeds {
		c.checkFeed(feed)
	}
	c.checkStandbyReads()
	return c
}

func (c *checker) reportViolation(promise, format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf("%s: %.1500s", promise, fmt.Sprintf(format, arguments...)))
}

// replayGroup applies the writes that share one commit timestamp.
func (c *checker) replayGroup(group []*writeRecord) {
	isOrdered := !slices.ContainsFunc(group, func(w *writeRecord) bool { return w.StartTS == 0 && w.Results == nil })
	isShared, writers := map[int]bool{}, map[int]*writeRecord{}
	for index, write := range group {
		if len(group) > 1 && write.StartTS != 0 {
			c.reportViolation("timestamps", "a transaction shares its commit timestamp: %+v", *write)
		} else if isOrdered && index > 0 && group[index-1].Sequence == write.Sequence {
			c.reportViolation("batch order", "two batches share a sequence: %+v", *write)
		}
		for _, o := range write.Operations {
			isShared[o.Key] = isShared[o.Key] || writers[o.Key] != nil && writers[o.Key] != write
			writers[o.Key] = write
		}
	}
	for _, write := range group {
		for _, o := range write.Operations {
			if latest := c.findVersion(o.Key, math.MaxUint64); write.StartTS != 0 && latest.commitTS > write.StartTS {
				c.reportViolation("isolation", "key=%d has commit_ts=%d during %+v", o.Key, latest.commitTS, *write)
			}
		}
		for index, o := range write.Operations {
			c.replayOperation(write, index, isOrdered || !isShared[o.Key])
		}
	}
}

func (c *checker) replayOperation(write *writeRecord, index int, isOrdered bool) {
	o := write.Operations[index]
	latest := c.findVersion(o.Key, math.MaxUint64)
	next, isSatisfied := applyOperation(o, latest.value)
	switch {
	case !isOrdered || latest.isUnknown:
		c.skippedCount++
	case !isSatisfied:
		c.reportViolation("conditions", "operation %d passed on %+v in %+v", index, latest, *write)
	case write.Results != nil && write.Results[index] != next:
		c.reportViolation("batch results", "operation %d: expected %+v in %+v", index, next, *write)
	}
	isAddition := o.Kind == operationAdd || o.Kind == operationDebit // Additions commute, and have their own keys.
	isUnknown := !isAddition && (!isOrdered || latest.isUnknown && o.Kind > operationDelete)
	if !isOrdered { // Any intermediate value is possible.
		c.versions[o.Key] = append(c.versions[o.Key], version{write.CommitTS, latest.value, true})
	}
	c.versions[o.Key] = append(c.versions[o.Key], version{write.CommitTS, next, isUnknown})
}

func (c *checker) findVersionIndex(key int, timestamp uint64) int {
	versions := c.versions[key]
	return sort.Search(len(versions), func(index int) bool { return versions[index].commitTS > timestamp }) - 1
}

func (c *checker) findVersion(key int, timestamp uint64) version {
	return c.versions[key][c.findVersionIndex(key, timestamp)]
}

// listVersions returns the versions of key that a read between minTS and maxTS may see.
func (c *checker) listVersions(key int, minTS, maxTS uint64) []version {
	return c.versions[key][c.findVersionIndex(key, minTS) : c.findVersionIndex(key, max(minTS, maxTS))+1]
}

// checkTimestamps checks that each timestamp is unique, and exceeds all that were returned before its call began.
func (c *checker) checkTimestamps(committed []*writeRecord) {
	records, isIssued := slices.Clone(c.Timestamps), map[uint64]bool{}
	for index, write := range committed {
		records = append(records, timestampRecord{write.interval, write.Interface + " commit", write.CommitTS})
		isIssued[write.CommitTS] = true
		if write.CommitTS <= write.StartTS {
			c.reportViolation("timestamps", "expected commit_ts > start_ts in %+v", *committed[index])
		}
	}
	for _, record := range c.Timestamps {
		if isIssued[record.Timestamp] {
			c.reportViolation("timestamps", "issued twice: %+v", record)
		}
		isIssued[record.Timestamp] = true
	}
	c.byReturn, c.byInvoke = slices.Clone(records), slices.Clone(records)
	slices.SortFunc(c.byReturn, func(a, b timestampRecord) int { return cmp.Compare(a.Return, b.Return) })
	slices.SortFunc(c.byInvoke, func(a, b timestampRecord) int { return cmp.Compare(a.Invoke, b.Invoke) })
	for index := 1; index < len(records); index++ {
		c.byReturn[index].Timestamp = max(c.byReturn[index].Timestamp, c.byReturn[index-1].Timestamp)
		mirror := len(records) - 1 - index
		c.byInvoke[mirror].Timestamp = min(c.byInvoke[mirror].Timestamp, c.byInvoke[mirror+1].Timestamp)
	}
	for _, record := range records {
		if earlier := c.findMaxTimestampBefore(record.Invoke); earlier >= record.Timestamp {
			c.reportViolation("real time", "timestamp=%d was returned before %+v", earlier, record)
		}
	}
}

func (c *checker) findMaxTimestampBefore(at time.Duration) uint64 {
	if index := sort.Search(len(c.byReturn), func(i int) bool { return c.byReturn[i].Return >= at }); index > 0 {
		return c.byReturn[index-1].Timestamp
	}
	return 0
}

func (c *checker) findMinTimestampAfter(at time.Duration) uint64 {
	index := sort.Search(len(c.byInvoke), func(i int) bool { return c.byInvoke[i].Invoke > at })
	if index < len(c.byInvoke) {
		return c.byInvoke[index].Timestamp
	}
	return math.MaxUint64
}

// listVersionsDuring returns the versions of key that may have been the newest at some time of call.
func (c *checker) listVersionsDuring(key int, call interval) []version {
	return c.listVersions(key, c.findMaxTimestampBefore(call.Invoke), c.findMinTimestampAfter(call.Return)-1)
}

// applyOperations returns the value of key after operations, whether or not their conditions hold.
func applyOperations(operations []operation, key int, current value) value {
	for _, o := range operations {
		if o.Key == key {
			current, _ = applyOperation(o, current)
		}
	}
	return current
}

func (c *checker) checkRead(read *readRecord) {
	if next := c.findMinTimestampAfter(read.Return); read.Timestamp != newestTimestamp && next <= read.Timestamp {
		c.reportViolation("future timestamps", "timestamp=%d was issued after %+v", next, *read)
	}
	keyCount, rows := cmp.Or(len(read.Keys), read.EndKey-read.StartKey), read.Rows
	for index := 0; index < keyCount && (read.Limit == 0 || len(read.Rows)-len(rows) < read.Limit); index++ {
		key := read.StartKey + index
		if read.Keys != nil {
			key = read.Keys[index]
		} else if read.IsReverse {
			key = read.EndKey - 1 - index
		}
		var actual value
		if len(rows) > 0 && rows[0].Key == key {
			actual, rows = rows[0].Value, rows[1:]
		}
		candidates := []version{c.findVersion(key, read.Timestamp)}
		if read.Timestamp == newestTimestamp {
			candidates = c.listVersionsDuring(key, read.interval)
		}
		if slices.ContainsFunc(candidates, func(v version) bool { return v.isUnknown }) {
			c.skippedCount++
		} else if !slices.ContainsFunc(candidates, func(v version) bool {
			return actual == applyOperations(read.OwnWrites, key, v.value)
		}) {
			c.reportViolation("snapshots", "key=%d is %+v, expected one of %+v, in %+v", key, actual, candidates, *read)
			return
		}
	}
	if len(rows) > 0 {
		c.reportViolation("snapshots", "row %+v is out of order, bounds or limit in %+v", rows[0], *read)
	}
}

// checkFailure looks for one point of the call at which the reported operation fails, and every earlier one passes.
func (c *checker) checkFailure(write *writeRecord) {
	operations := write.Operations[:write.Failure.Index+1]
	timestamps := []uint64{c.findMaxTimestampBefore(write.Invoke)}
	for _, o := range operations {
		for _, candidate := range c.listVersionsDuring(o.Key, write.interval)[1:] {
			timestamps = append(timestamps, candidate.commitTS)
		}
	}
	if !slices.ContainsFunc(timestamps, func(timestamp uint64) bool {
		if c.isGroupTS[timestamp] && timestamp > timestamps[0] { // A batch may fail between two members of a group.
			return c.canFailAt(write, timestamp-1, timestamp)
		}
		return c.canFailAt(write, timestamp, timestamp)
	}) {
		c.reportViolation("failed conditions", "failed_index=%d found=%+v of %+v was true at none of the timestamps %d",
			write.Failure.Index, write.Failure.Found, *write, timestamps)
	}
}

// canFailAt reports whether write has its failure on versions that a read between minTS and maxTS may see.
func (c *checker) canFailAt(write *writeRecord, minTS, maxTS uint64) bool {
	for index, o := range write.Operations[:write.Failure.Index+1] {
		isFailed := index == write.Failure.Index
		if !slices.ContainsFunc(c.listVersions(o.Key, minTS, maxTS), func(candidate version) bool {
			current := applyOperations(write.Operations[:index], o.Key, candidate.value)
			_, isSatisfied := applyOperation(o, current)
			isReported := !isFailed || write.Failure.Found == nil || *write.Failure.Found == current
			return candidate.isUnknown || isSatisfied != isFailed && isReported
		}) {
			return false
		}
	}
	return true
}

// checkFailedInsert looks for an insert of a transaction whose key had a value between its start and its failure.
func (c *checker) checkFailedInsert(write *writeRecord) {
	maxTS := c.findMinTimestampAfter(write.Return) - 1
	for index, o := range write.Operations {
		for _, candidate := range c.listVersions(o.Key, write.StartTS, maxTS) {
			_, isSatisfied := applyOperation(o, applyOperations(write.Operations[:index], o.Key, candidate.value))
			if o.Kind == operationInsert && (candidate.isUnknown || !isSatisfied) {
				return
			}
		}
	}
	c.reportViolation("failed conditions", "no inserted key had a value during %+v", *write)
}

func (c *checker) checkOutages(committed []*writeRecord) {
	for _, outage := range c.Outages {
		checkCall := func(call interval, record any) {
			if call.Invoke > outage.Invoke && call.Return < outage.Return {
				c.reportViolation("majority", "%+v succeeded during %+v", record, outage)
			}
		}
		for _, write := range committed {
			checkCall(write.interval, write)
		}
		if outage.IsOracle {
			for index, record := range c.Timestamps {
				checkCall(record.interval, &c.Timestamps[index])
			}
		} else {
			for _, read := range c.Reads {
				if read.OwnWrites == nil { // The buffer can answer without a request.
					checkCall(read.interval, read)
				}
			}
		}
	}
}
