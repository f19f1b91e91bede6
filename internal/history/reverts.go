package history

import "slices"

// The values that a revert reports are ordinary reads, and its writes ordinary transactions. A KindRevert record adds what those cannot
// show: which keys it may write, and which it must report.

// Revert describes one transaction of a revert of the window (AfterTS, UntilTS], or with IsFinal a revert that has succeeded.
type Revert struct {
	AfterTS uint64 `json:"after_ts,string"`
	UntilTS uint64 `json:"until_ts,string"`
}

func (c *checker) checkReverts() {
	for _, record := range c.records[KindRevert] {
		if record.IsFinal {
			c.checkReportedKeys(record)
			continue
		}
		for _, key := range record.Keys {
			history := c.getKeyHistory(key)
			for _, later := range history.versions[history.findVersionIndex(record.Revert.UntilTS)+1 : history.findVersionIndex(record.Timestamp)+1] {
				if !later.writer.isInferred { // The timestamp of an inferred commit is only an upper bound.
					c.reportViolation(PromiseFirstCommitter, "the revert of %+v at ts=%d overwrites key=%q, which %v has written since",
						*record.Revert, record.Timestamp, key, later.writer)
				}
			}
		}
	}
}

// checkReportedKeys requires each key whose values at the ends of the window are known to differ.
func (c *checker) checkReportedKeys(record *Record) {
	c.result.RevertedKeyCount += len(record.Keys)
	for _, key := range c.listCoveredKeys(record) {
		history := c.keys[key]
		isInferred := func(w keyWrite) bool { return w.isInferred }
		before, after := history.getState(record.Revert.AfterTS), history.getState(record.Revert.UntilTS)
		if !before.isUnknown && !after.isUnknown && before.value != after.value && !slices.Contains(record.Keys, key) &&
			!slices.ContainsFunc(history.writes, isInferred) {
			c.reportViolation(PromiseSnapshot, "the revert of %+v omits key=%q, which the window has changed from %v to %v",
				*record.Revert, key, before.value, after.value)
		}
	}
}
