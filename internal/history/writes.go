package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
)

// write is a transaction, a batch, a load or one of its rows, with all that was reported about its outcome.
type write struct {
	*Record
	status       Status
	outcome      *Record // The earliest definite outcome, or nil.
	commitTS     uint64
	decisionTime int64 // If the outcome is unknown, a time after which the write cannot commit.
	isInferred   bool  // No call reported the commit, but a read saw it. commitTS is the highest possible one.
}

func (w *write) isBatch() bool { return w.Kind == KindBatch }

func (w *write) String() string {
	return fmt.Sprintf("%s %s (status=%s start_ts=%d commit_ts=%d)", w.Kind, w.ID, w.status, w.Timestamp, w.commitTS)
}

// keyWrite is the part of a write that concerns one key.
type keyWrite struct {
	*write
	operation Operation
}

// collectWrites joins writes with their outcomes, checks that those agree, and indexes the writes by key.
func (c *checker) collectWrites() {
	writesByID := map[string]*write{}
	for _, record := range slices.Concat(c.records[KindTransaction], c.records[KindBatch], c.records[KindLoad]) {
		if writesByID[record.ID] != nil {
			c.reportViolation(WellFormedHistory, "id=%q is used by two writes", record.ID)
			continue
		}
		w := &write{Record: record, status: StatusUnknown, decisionTime: math.MaxInt64}
		writesByID[record.ID] = w
		c.writes = append(c.writes, w)
	}
	outcomes := c.records[KindOutcome]
	slices.SortStableFunc(outcomes, func(a, b *Record) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	wasUnknown := map[*write]bool{}
	for _, outcome := range outcomes {
		switch w := writesByID[outcome.ID]; {
		case w == nil:
			c.reportViolation(WellFormedHistory, "outcome for id=%q, which no write has", outcome.ID)
		case outcome.Status == StatusCommitted && outcome.Timestamp == 0 && w.Kind != KindLoad:
			c.reportViolation(WellFormedHistory, "outcome for id=%q: ts is missing", outcome.ID)
		case outcome.Values != nil && len(outcome.Values) != len(w.Operations):
			c.reportViolation(PromiseSnapshot, "%v returned %d values for %d operations", w, len(outcome.Values),
				len(w.Operations))
		case outcome.Status == StatusUnknown && outcome.IsFinal && outcome.IsRetained:
			c.reportViolation(PromiseSingleOutcome, "the token of %v expired within the outcome retention: %s", w, outcome.Error)
		case outcome.Status == StatusUnknown:
			if wasUnknown[w] = true; outcome.IsFinal {
				w.decisionTime = min(w.decisionTime, outcome.ReturnTime)
			}
		case w.outcome == nil:
			w.outcome, w.status, w.commitTS = outcome, outcome.Status, outcome.Timestamp
		case outcome.Status != w.status || outcome.Timestamp != w.commitTS:
			c.reportViolation(PromiseSingleOutcome, "%v was later reported with status=%s commit_ts=%d",
				w, outcome.Status, outcome.Timestamp)
		}
	}
	c.splitLoads()
	for _, w := range c.writes {
		if w.Kind != KindLoad {
			c.countWrite(w, wasUnknown[w])
		}
		for _, operation := range w.Operations {
			if history := c.getKeyHistory(operation.Key); operation.isWrite() || operation.Kind == OperationLock {
				history.writes = append(history.writes, keyWrite{w, operation})
			}
		}
	}
	c.sortedKeys = slices.Sorted(maps.Keys(c.keys))
}

func (c *checker) countWrite(w *write, wasUnknown bool) {
	switch w.status {
	case StatusCommitted:
		c.result.CommitCount++
		if w.isBatch() {
			c.result.BatchCommitCount++
		}
	case StatusAborted:
		c.result.AbortCount++
	case StatusUnknown:
		c.result.UnresolvedCount++
		return
	}
	if wasUnknown {
		c.result.ResolvedCount++
	}
}

// inferCommits handles the writes whose outcome no call reported. A transaction is committed if a read returned a value
// that no other write explains. Other values of such transactions are permitted but not required. A batch may commit
// at any time until it is decided, so its keys are unknown up to their next write after that.
func (c *checker) inferCommits() {
	soleWriters := map[Row]*write{}
	for key, history := range c.keys {
		for _, w := range history.writes {
			switch {
			case w.status != StatusUnknown || !w.operation.isWrite():
			case w.isBatch():
				history.unknownAfterTS = min(history.unknownAfterTS, c.timeline.getLowerBound(w.InvokeTime))
				history.unknownUntilTS = max(history.unknownUntilTS, c.timeline.getUpperBound(w.decisionTime))
			default:
				history.unresolvedWrites = append(history.unresolvedWrites, w)
			}
		}
		slices.SortFunc(history.unresolvedWrites, func(a, b keyWrite) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		history.findSoleWriters(key, soleWriters)
	}
	for _, read := range slices.Concat(c.records[KindRead], c.feedReads) {
		for _, row := range read.Rows {
			// A read at or below the start timestamp saw its own buffered write, or is reported by checkReads.
			if w := soleWriters[row]; w != nil && read.Timestamp > w.Timestamp {
				if _, isBuffered := findBufferedValue(read, row.Key); !isBuffered {
					w.commitTS = min(cmp.Or(w.commitTS, math.MaxUint64), read.Timestamp)
					w.status, w.isInferred = StatusCommitted, true
				}
			}
		}
	}
	for _, history := range c.keys {
		history.boundInferredCommits()
	}
}

// findSoleWriters adds to soleWriters each value that an unresolved transaction, and no other write, can have written.
func (h *keyHistory) findSoleWriters(key Key, soleWriters map[Row]*write) {
	if len(h.unresolvedWrites) == 0 {
		return
	}
	writerCounts, hasAddition := map[Value]int{}, false
	for _, w := range h.writes {
		if w.status != StatusAborted {
			writerCounts[w.operation.Value]++
			hasAddition = hasAddition || w.operation.Kind == OperationAdd
		}
	}
	for _, w := range h.unresolvedWrites {
		value := w.operation.Value
		if value.IsPresent && writerCounts[value] == 1 && (!hasAddition || len(value.Data) != 8) {
			soleWriters[Row{key, value}] = w.write
		}
	}
}

// boundInferredCommits lowers each inferred commit timestamp below the next committed writer of the key.
func (h *keyHistory) boundInferredCommits() {
	if !slices.ContainsFunc(h.writes, func(w keyWrite) bool { return w.isInferred }) {
		return
	}
	var firstTimestamps []uint64 // The lowest timestamp that is known to lie within each committed write.
	for _, w := range h.writes {
		if w.status == StatusCommitted {
			firstTimestamps = append(firstTimestamps, cmp.Or(w.Timestamp, w.commitTS))
		}
	}
	slices.Sort(firstTimestamps)
	for _, w := range h.writes {
		next := sort.Search(len(firstTimestamps), func(index int) bool { return firstTimestamps[index] > w.Timestamp })
		if w.isInferred && next < len(firstTimestamps) {
			w.commitTS = max(min(w.commitTS, firstTimestamps[next]-1), w.Timestamp+1)
		}
	}
}

// checkWriteConflicts verifies that nothing committed on a transaction's keys between its start and its commit.
func (c *checker) checkWriteConflicts() {
	for _, key := range c.sortedKeys {
		commits := slices.DeleteFunc(slices.Clone(c.keys[key].writes),
			func(w keyWrite) bool { return w.status != StatusCommitted })
		slices.SortStableFunc(commits, func(a, b keyWrite) int { return cmp.Compare(a.commitTS, b.commitTS) })
		for index := 1; index < len(commits); index++ {
			earlier, later := commits[index-1].write, commits[index].write
			if earlier != later && !later.isBatch() && earlier.commitTS >= later.Timestamp {
				c.reportViolation(PromiseFirstCommitter, "key=%q was written concurrently by %v and %v", key, earlier, later)
			}
		}
	}
}
