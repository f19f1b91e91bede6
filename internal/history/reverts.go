package history

import "slices"

// The values that a revert reports are ordinary reads, and its writes ordinary transactions. A KindRevert record adds what those cannot
// show: which keys it may write, and which it must report.

// Revert describes one transaction of a revert of the window (AfterTS, UntilTS], or with IsFinal a revert that has succeeded.
type Revert struct {
	AfterTS uint64 `json:"after_ts,string"`
	UntilTS uint64 `json:"until_ts,string"`
	// IsAtomic promises that the revert undoes each transaction of the window entirely or not at all.
	IsAtomic bool `json:"is_atomic,omitempty"`
}

func (c *checker) checkReverts() {
	for _, record := range c.records[KindRevert] {
		if record.IsFinal {
			c.checkReportedKeys(record)
			continue
		}
		if record.Revert.IsAtomic {
			c.checkWholeTransactions(record)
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

// checkWholeTransactions requires that record writes every changed key of each transaction of which it writes one.
func (c *checker) checkWholeTransactions(record *Record) {
	listVersions := func(history *keyHistory) []version {
		return history.versions[history.findVersionIndex(record.Revert.AfterTS)+1 : history.findVersionIndex(record.Revert.UntilTS)+1]
	}
	revertedWriters := map[*write]bool{}
	for _, key := range record.Keys {
		for _, reverted := range listVersions(c.getKeyHistory(key)) {
			revertedWriters[reverted.writer] = !reverted.writer.isInferred
		}
	}
	for key, history := range c.keys {
		for _, kept := range listVersions(history) {
			if revertedWriters[kept.writer] && history.isChangedIn(record.Revert) && !slices.Contains(record.Keys, key) {
				c.reportViolation(PromiseSnapshot, "the revert of %+v at ts=%d undoes %v without its key=%q", *record.Revert, record.Timestamp, kept.writer, key)
			}
		}
	}
}

// isChangedIn reports whether the key's values at the ends of window are known to differ.
func (h *keyHistory) isChangedIn(window *Revert) bool {
	before, after := h.getState(window.AfterTS), h.getState(window.UntilTS)
	return !before.isUnknown && !after.isUnknown && before.value != after.value &&
		!slices.ContainsFunc(h.writes, func(w keyWrite) bool { return w.isInferred })
}

// checkReportedKeys requires each key that the window has changed.
func (c *checker) checkReportedKeys(record *Record) {
	c.result.RevertedKeyCount += len(record.Keys)
	for _, key := range c.listCoveredKeys(record) {
		if history := c.keys[key]; history.isChangedIn(record.Revert) && !slices.Contains(record.Keys, key) {
			c.reportViolation(PromiseSnapshot, "the revert of %+v omits key=%q, which the window has changed from %v to %v",
				*record.Revert, key, history.getState(record.Revert.AfterTS).value, history.getState(record.Revert.UntilTS).value)
		}
	}
}
