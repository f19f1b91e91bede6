package history

import (
	"cmp"
	"fmt"
	"slices"
)

// Change is one change that a feed delivered.
type Change struct {
	Key      Key    `json:"key"`
	CommitTS uint64 `json:"commit_ts,string"`
	Value    Value  `json:"value"` // Absent for a delete.
	// PreviousValue is valid if HasPreviousValue is set, that is, if the consumer has requested it.
	PreviousValue    Value `json:"previous_value,omitzero"`
	HasPreviousValue bool  `json:"has_previous_value,omitempty"`
}

func describeChanges(batch *Record) string {
	return fmt.Sprintf("the change feed's batch for %+v after ts=%d with resolved ts=%d", *batch.Scan, batch.AfterTS, batch.Timestamp)
}

// deriveFeedReads states the values of the feeds as reads, which checkReads verifies: each change as a read at its commit
// timestamp, each previous value as one just before it, and the replay as a scan at the resolved timestamp.
func (c *checker) deriveFeedReads() {
	for _, batch := range c.records[KindChanges] {
		addRead := func(key Key, ts uint64, value Value) {
			read := &Record{Kind: KindChanges, InvokeTime: batch.InvokeTime, ReturnTime: batch.ReturnTime, Timestamp: ts, Keys: []Key{key}}
			if value.IsPresent {
				read.Rows = []Row{{key, value}}
			}
			c.feedReads = append(c.feedReads, read)
		}
		for _, change := range batch.Changes {
			addRead(change.Key, change.CommitTS, change.Value)
			if change.HasPreviousValue {
				addRead(change.Key, change.CommitTS-1, change.PreviousValue)
			}
		}
		c.feedReads = append(c.feedReads, batch)
	}
}

// checkFeeds verifies that each batch holds exactly the commits of its span and interval, in order.
func (c *checker) checkFeeds() {
	for _, batch := range c.records[KindChanges] {
		c.result.ChangeCount += len(batch.Changes)
		if c.checkChangeOrder(batch) {
			c.checkChangeOrigins(batch)
			c.checkMissingChanges(batch)
		}
	}
}

func compareChanges(a, b Change) int {
	return cmp.Or(cmp.Compare(a.CommitTS, b.CommitTS), cmp.Compare(a.Key, b.Key))
}

func (c *checker) checkChangeOrder(batch *Record) bool {
	if batch.Timestamp < batch.AfterTS {
		c.reportViolation(PromiseTimestampOrder, "%s moves the cursor backwards", describeChanges(batch))
		return false
	}
	for index, change := range batch.Changes {
		if index > 0 && compareChanges(batch.Changes[index-1], change) >= 0 || !batch.Scan.containsKey(change.Key) ||
			change.CommitTS <= batch.AfterTS || change.CommitTS > batch.Timestamp {
			c.reportViolation(PromiseSnapshot, "%s has key=%q commit_ts=%d at index=%d: repeated, out of order, or outside the span "+
				"or the interval", describeChanges(batch), change.Key, change.CommitTS, index)
			return false
		}
	}
	return true
}

// checkChangeOrigins requires a write that may have committed each change.
func (c *checker) checkChangeOrigins(batch *Record) {
	for _, change := range batch.Changes {
		if history := c.keys[change.Key]; history != nil {
			newest := history.getVersion(change.CommitTS)
			if newest.commitTS == change.CommitTS || newest.isUnknown || len(history.listUnresolvedWrites(newest, change.CommitTS)) > 0 {
				continue
			}
		}
		c.reportViolation(PromiseSnapshot, "%s has key=%q commit_ts=%d, which no write explains",
			describeChanges(batch), change.Key, change.CommitTS)
	}
}

// checkMissingChanges requires each write with a reported commit timestamp, even one that leaves its key's value as it was.
func (c *checker) checkMissingChanges(batch *Record) {
	for _, key := range c.listCoveredKeys(batch) {
		history := c.keys[key]
		for _, expected := range history.versions[history.findVersionIndex(batch.AfterTS)+1 : history.findVersionIndex(batch.Timestamp)+1] {
			_, isFound := slices.BinarySearchFunc(batch.Changes, Change{Key: key, CommitTS: expected.commitTS}, compareChanges)
			if !isFound && !expected.writer.isInferred {
				c.reportViolation(PromiseSnapshot, "%s lacks key=%q of %v", describeChanges(batch), key, expected.writer)
			}
		}
	}
}
