package history

import (
	"math"
	"slices"
	"sort"
)

// version is the state of a key after one write. The batches of a group add versions with equal commitTS, in order.
type version struct {
	keyState
	commitTS uint64
	writer   *write // Nil for the initial, absent state.
}

// keyHistory is everything that was written to one key.
type keyHistory struct {
	writes           []keyWrite     // With any outcome, locks included.
	unresolvedWrites []keyWrite     // Of transactions without a reported outcome, by start timestamp.
	versions         []version      // By commitTS. The first is the initial state.
	finishedLoads    []finishedLoad // Ascending in endTS and in the timestamp of the snapshot.
	// Unresolved batches may have changed the key between these timestamps.
	unknownAfterTS, unknownUntilTS uint64
}

func (c *checker) getKeyHistory(key Key) *keyHistory {
	history := c.keys[key]
	if history == nil {
		history = &keyHistory{versions: []version{{}}, unknownAfterTS: math.MaxUint64}
		c.keys[key] = history
	}
	return history
}

// findVersionIndex returns the index of the newest version at or below ts.
func (h *keyHistory) findVersionIndex(ts uint64) int {
	return sort.Search(len(h.versions), func(index int) bool { return h.versions[index].commitTS > ts }) - 1
}

// getVersion returns the newest known version at or below ts.
func (h *keyHistory) getVersion(ts uint64) version {
	newest := h.versions[h.findVersionIndex(ts)]
	if ts > h.unknownAfterTS && newest.commitTS <= h.unknownUntilTS {
		newest.keyState = unknownState
	}
	return newest
}

// listUnresolvedWrites returns the unresolved transactions that may have committed after previous and up to highTS.
// One that started before the commit of previous cannot follow it.
func (h *keyHistory) listUnresolvedWrites(previous version, highTS uint64) []keyWrite {
	writes, lowTS := h.unresolvedWrites, previous.commitTS
	if previous.writer != nil && previous.writer.isInferred {
		lowTS = previous.writer.Timestamp
	}
	writes = writes[sort.Search(len(writes), func(index int) bool { return writes[index].Timestamp > lowTS }):]
	return writes[:sort.Search(len(writes), func(index int) bool { return writes[index].Timestamp >= highTS })]
}

// getState returns the state at ts, which is unknown if an unresolved transaction may have changed it.
func (h *keyHistory) getState(ts uint64) keyState {
	newest := h.getVersion(ts)
	canCommit := func(w keyWrite) bool { return w.operation.Kind != OperationInsert || !newest.value.IsPresent }
	if slices.ContainsFunc(h.listUnresolvedWrites(newest, ts), canCommit) {
		return unknownState
	}
	return newest.keyState
}

// hasStateBetween reports whether a state that the key may have had from lowTS to highTS satisfies isMatch.
func (h *keyHistory) hasStateBetween(lowTS, highTS uint64, isMatch func(keyState) bool) bool {
	versions := h.versions[h.findVersionIndex(lowTS) : h.findVersionIndex(max(lowTS, highTS))+1]
	if highTS > h.unknownAfterTS && versions[0].commitTS <= h.unknownUntilTS {
		return true
	}
	for _, version := range versions {
		if version.isUnknown || isMatch(version.keyState) {
			return true
		}
	}
	for _, w := range h.listUnresolvedWrites(versions[0], highTS) {
		if isMatch(keyState{value: w.operation.Value}) {
			return true
		}
	}
	return false
}
