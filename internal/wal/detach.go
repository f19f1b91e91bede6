package wal

import "slices"

// A group that has lost entries keeps those before the first lost one. The entries after each gap move to a detached log,
// which is stored as a group of its own. The last one ends where the group's log ended, even if it is empty.
const (
	detachedGroupBit = 1 << 63
	// The id of a detached log is the group's id, detachedGroupBit, and a multiple of detachedIDStep.
	detachedIDStep = 1 << 44
)

func (g *GroupLog) isDetached() bool { return g.id&detachedGroupBit != 0 }

// GetID returns the key of g in the result of ListPinningGroups.
func (g *GroupLog) GetID() uint64 { return g.id }

// GetEnd returns the term and index of the last entry.
func (g *GroupLog) GetEnd() (term, index uint64) {
	term, _ = g.Term(g.getLastIndex()) // The last index always has a term.
	return term, g.getLastIndex()
}

// IsMoreRecent reports whether Raft orders g after a log that ends at term and index.
func (g *GroupLog) IsMoreRecent(term, index uint64) bool {
	lastTerm, lastIndex := g.GetEnd()
	return lastTerm > term || lastTerm == term && lastIndex > index
}

// ListDetachedLogs returns the detached logs of g, from the least to the most recent. Each is part of a former log of g, has
// the commit index of that log, and exists until its Remove(0).
func (g *GroupLog) ListDetachedLogs() []*GroupLog {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	return g.sortDetachedLogs()
}

// sortDetachedLogs is ListDetachedLogs, and requires Log.mutex.
func (g *GroupLog) sortDetachedLogs() (sorted []*GroupLog) {
	for _, detached := range g.detachedLogs {
		if detached.getLastIndex() > 0 {
			count := len(sorted)
			for count > 0 && sorted[count-1].IsMoreRecent(detached.GetEnd()) {
				count--
			}
			sorted = slices.Insert(sorted, count, detached)
		}
	}
	return sorted
}

// GetDetachedLog returns the last of ListDetachedLogs, which has the former end of the log of g, or nil.
func (g *GroupLog) GetDetachedLog() *GroupLog {
	if logs := g.ListDetachedLogs(); len(logs) > 0 {
		return logs[len(logs)-1]
	}
	return nil
}

// getReportedEnd is GetEnd for VisitLogEnds, and requires Log.mutex. It includes lost entries: the saved commit index lags,
// so any of them may be committed.
func (g *GroupLog) getReportedEnd() (term, index uint64) {
	if logs := g.sortDetachedLogs(); len(logs) > 0 && logs[len(logs)-1].IsMoreRecent(g.GetEnd()) {
		return logs[len(logs)-1].GetEnd()
	}
	return g.GetEnd()
}

// addDetachedLog returns a new, empty detached log of the group of g, which continues after index, whose term is term.
func (g *GroupLog) addDetachedLog(index, term, commit uint64) *GroupLog {
	id := g.id%detachedIDStep | detachedGroupBit
	for g.log.GetGroup(id).getLastIndex() > 0 {
		id += detachedIDStep
	}
	detached := g.log.GetGroup(id)
	detached.commit = commit
	detached.Reset(index, term)
	return detached
}

// RemoveDetachedLogs removes every detached log of g.
func (g *GroupLog) RemoveDetachedLogs() {
	for _, detached := range g.ListDetachedLogs() {
		detached.Remove(0)
	}
}

// startTermAfter follows a loss of entries, because the leader of term never sends an acknowledged entry again.
func (g *GroupLog) startTermAfter(term uint64) { g.SetHardState(term+1, g.state.replicaID, g.commit) }

// RecordLoss puts g into the state that Salvage would leave if g had once had term and commit, and had ended at lastTerm and
// lastIndex. It is idempotent.
func (g *GroupLog) RecordLoss(term, commit, lastTerm, lastIndex uint64) {
	g.log.mutex.Lock()
	endTerm, endIndex := g.getReportedEnd()
	g.log.mutex.Unlock()
	if lastTerm > endTerm || lastTerm == endTerm && lastIndex > endIndex {
		g.addDetachedLog(lastIndex, lastTerm, commit)
	}
	if g.state.term <= term {
		g.startTermAfter(term)
	}
}

// detachLostEntries leaves g without lost entries. After a crash before its last record, the next Salvage repeats it.
func (g *GroupLog) detachLostEntries() {
	if !g.isDetached() && slices.ContainsFunc(g.locations, entryLocation.isLost) {
		g.startTermAfter(g.state.term)
	}
	for last := len(g.locations) - 1; last >= 0; last-- {
		if !g.locations[last].isLost() {
			continue
		}
		first := last
		for first > 0 && g.locations[first-1].isLost() {
			first--
		}
		g.detachAfterGap(g.firstIndex+uint64(first), g.firstIndex+uint64(last))
		last = first
	}
}

// detachAfterGap drops the entries from firstLost to lastLost, and moves the later ones to a new detached log.
func (g *GroupLog) detachAfterGap(firstLost, lastLost uint64) {
	l, term := g.log, g.locations[lastLost-g.firstIndex].term
	if term == 0 && lastLost < g.getLastIndex() {
		// A log starts after an entry with a term. If the next entry's term is not that term, no log matches at this index.
		term = g.locations[lastLost+1-g.firstIndex].term
	}
	l.config.Logger.Error("log is corrupt: the replica needs its checkpoint or a peer to replace the lost entries",
		"group_id", g.id%detachedIDStep, "first_index", firstLost, "last_index", lastLost)
	detached := g.addDetachedLog(lastLost, term, g.commit)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := g.reserveSpace(maxMoveRecordSize)
	detached.markModified()
	l.commitRecord(target, appendVarints(target.buffer, recordMove, g.id, firstLost, lastLost+1, detached.id))
	g.applyDetach(detached, firstLost, lastLost+1)
}

// applyDetach moves the entries from firstMoved on to detached, and drops those from firstDropped on.
func (g *GroupLog) applyDetach(detached *GroupLog, firstDropped, firstMoved uint64) {
	if firstMoved = max(firstMoved, g.firstIndex); firstMoved <= g.getLastIndex() {
		detached.firstIndex, detached.locations = firstMoved, slices.Clone(g.locations[firstMoved-g.firstIndex:])
		detached.isUnordered = g.isUnordered
		detached.updatePin()
	}
	if firstDropped <= g.getLastIndex() {
		g.dropEntriesFrom(firstDropped)
		g.updatePin()
	}
	g.commit = min(g.commit, firstDropped-1)
	g.state.commit = g.commit
}
