package wal

import (
	"math"
	"slices"
)

// A group that has lost entries keeps those before the first lost one. Those after the last lost one move to its detached
// log, which is stored as a group of its own. The detached log ends where the group's log ended, even if it is empty.
const detachedGroupBit = 1 << 63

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

// GetDetachedLog returns nil unless Salvage has shortened the log of g. The result has the former end and commit index of
// that log, and exists until its Remove(0).
func (g *GroupLog) GetDetachedLog() *GroupLog {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	if detached := g.log.groups[g.id|detachedGroupBit]; detached != nil && detached != g && detached.getLastIndex() > 0 {
		return detached
	}
	return nil
}

// getReportedEnd is GetEnd for VisitLogEnds, and requires Log.mutex. It includes lost entries: the saved commit index lags,
// so any of them may be committed.
func (g *GroupLog) getReportedEnd() (term, index uint64) {
	if detached := g.log.groups[g.id|detachedGroupBit]; detached != nil && detached.IsMoreRecent(g.GetEnd()) {
		return detached.GetEnd()
	}
	return g.GetEnd()
}

// detachLostEntries leaves g without lost entries. After a crash before its last record, the next Salvage repeats it.
func (g *GroupLog) detachLostEntries() {
	firstLost := slices.IndexFunc(g.locations, entryLocation.isLost)
	if firstLost < 0 {
		return
	}
	last := len(g.locations) - 1
	for !g.locations[last].isLost() {
		last--
	}
	if g.locations[last].term == 0 && last+1 < len(g.locations) {
		// A log starts after an entry with a term. If the next entry's term is not that term, no log matches at this index.
		g.locations[last].term = g.locations[last+1].term
	}
	l, firstDropped, lastDropped := g.log, g.firstIndex+uint64(firstLost), g.firstIndex+uint64(last)
	if g.isDetached() {
		g.Truncate(lastDropped)
		return
	}
	l.config.Logger.Error("log is corrupt: the replica needs its checkpoint or a peer to replace the lost entries",
		"group_id", g.id, "first_index", firstDropped, "last_index", lastDropped)
	// The leader of the current term never sends an acknowledged entry again, so the replica starts the next term.
	g.SetHardState(g.state.term+1, g.state.replicaID, g.commit)
	detached, firstMoved := l.GetGroup(g.id|detachedGroupBit), uint64(math.MaxUint64)
	if g.IsMoreRecent(detached.GetEnd()) { // Otherwise it has the end from before an earlier loss.
		detached.commit, firstMoved = g.commit, lastDropped+1
		detached.Reset(lastDropped, g.locations[last].term)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := g.reserveSpace(maxDetachRecordSize)
	detached.markModified()
	l.commitRecord(target, appendVarints(target.buffer, recordDetach, g.id, firstDropped, firstMoved))
	g.applyDetach(firstDropped, firstMoved)
}

// applyDetach moves the entries from firstMoved on to the detached log, and drops those from firstDropped on.
func (g *GroupLog) applyDetach(firstDropped, firstMoved uint64) {
	if firstMoved = max(firstMoved, g.firstIndex); firstMoved <= g.getLastIndex() {
		detached := g.log.getOrCreateGroup(g.id | detachedGroupBit)
		detached.firstIndex, detached.locations = firstMoved, slices.Clone(g.locations[firstMoved-g.firstIndex:])
		detached.updatePin()
	}
	if firstDropped <= g.getLastIndex() {
		g.dropEntriesFrom(firstDropped)
		g.updatePin()
	}
	g.commit = min(g.commit, firstDropped-1)
	g.state.commit = g.commit
}
