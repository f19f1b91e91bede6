package history

import (
	"cmp"
	"slices"
	"sort"
)

// A load reports neither its commit timestamps nor the rows that it skipped. Each row is therefore checked as a
// transaction without a reported outcome, which starts at the load's snapshot and inserts one key. That covers the rows
// that were written; checkAbsence covers the others.

// finishedLoad is a successful load of a key.
type finishedLoad struct {
	load  *write
	endTS uint64 // Above the commit timestamp of each of its rows.
}

// splitLoads replaces each load of c.writes with one write for each of its rows.
func (c *checker) splitLoads() {
	var writes []*write
	for _, w := range c.writes {
		if w.Kind != KindLoad {
			writes = append(writes, w)
			continue
		}
		if w.status == StatusCommitted {
			c.finishedLoads = append(c.finishedLoads, w)
		}
		for operations := range slices.Chunk(w.Operations, 1) {
			row := *w.Record
			row.Operations = operations
			writes = append(writes, &write{Record: &row, status: StatusUnknown})
		}
	}
	c.writes, c.result.LoadCount = writes, len(c.finishedLoads)
}

// indexLoads fills the finishedLoads of each key.
func (c *checker) indexLoads() {
	slices.SortFunc(c.finishedLoads, func(a, b *write) int { return cmp.Compare(a.outcome.ReturnTime, b.outcome.ReturnTime) })
	for _, load := range c.finishedLoads {
		endTS := c.timeline.getUpperBound(load.outcome.ReturnTime)
		for _, operation := range load.Operations {
			history := c.keys[operation.Key]
			if previous := history.findFinishedLoad(endTS); previous == nil || previous.Timestamp < load.Timestamp {
				history.finishedLoads = append(history.finishedLoads, finishedLoad{load, endTS})
			}
		}
	}
}

// findFinishedLoad returns the load with the newest snapshot among those that had finished at ts, or nil.
func (h *keyHistory) findFinishedLoad(ts uint64) *write {
	count := sort.Search(len(h.finishedLoads), func(index int) bool { return h.finishedLoads[index].endTS > ts })
	if count == 0 {
		return nil
	}
	return h.finishedLoads[count-1].load
}

// checkAbsence verifies a read that found no value for key, whose newest known version is newest. Whether a finished
// load wrote the key or skipped it, only a delete after the load's snapshot can leave it without a value.
func (c *checker) checkAbsence(read *Record, key Key, newest version) {
	history := c.keys[key]
	load := history.findFinishedLoad(read.Timestamp)
	isDelete := func(w keyWrite) bool { return w.operation.Kind == OperationDelete }
	if load == nil || newest.commitTS > load.Timestamp ||
		slices.ContainsFunc(history.listUnresolvedWrites(newest, read.Timestamp), isDelete) {
		return
	}
	c.reportViolation(PromiseDurability, "%s returned key=%q as absent, but load %s at ts=%d had succeeded and no delete followed",
		describeRead(read), key, load.ID, load.Timestamp)
}
