package wal

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// GroupLog is the part of the log that belongs to one Raft group. One goroutine at a time may use it.
// FirstIndex, LastIndex, Term and Entries follow raft.Storage.
type GroupLog struct {
	log    *Log
	id     uint64
	commit uint64 // At least as recent as state.commit. Only the user of the group accesses it.

	// Only the user of the group modifies these fields. It holds Log.mutex to do so, and reads them without.
	state      groupState // As of the group's last record.
	firstIndex uint64     // Of locations[0]. It equals state.truncatedIndex+1, except during replay.
	locations  []entryLocation
	// isUnordered is set while a relocation has left an entry at a higher address than a later one.
	isUnordered bool

	// Guarded by Log.mutex.
	cachedEntries    []*raftpb.Entry // A suffix of the entries.
	detachedLogs     []*GroupLog     // Removed ones included.
	isInCacheList    bool
	pinnedSegment    uint32 // The lowest segment in locations, or 0.
	stateSegment     uint32 // The segment of the last state record, or 0.
	modifiedSequence uint64 // Of the last frame that has a record of the group.
}

// GetReplicaID returns the local replica, or 0 if there is none.
func (g *GroupLog) GetReplicaID() uint64 { return g.state.replicaID }

// SetReplicaID records the local replica.
func (g *GroupLog) SetReplicaID(replicaID uint64) {
	state := g.state
	state.replicaID = replicaID
	g.setState(recordState, state)
}

// GetTombstone returns the highest replica id that was removed from this node, or 0.
func (g *GroupLog) GetTombstone() uint64 { return g.state.tombstone }

// Remove drops the replica id, hard state and entries, and raises the tombstone to replicaID.
func (g *GroupLog) Remove(replicaID uint64) {
	g.commit = 0
	g.setState(recordReset, groupState{tombstone: max(g.state.tombstone, replicaID)})
}

// GetHardState returns the most recent hard state.
func (g *GroupLog) GetHardState() (term, vote, commit uint64) {
	return g.state.term, g.state.vote, g.commit
}

// SetHardState records the hard state. A change of commit alone is written only with the group's next record.
// A change of term or vote is written at once, together with commit, which therefore must not cover entries that a
// later Append provides.
func (g *GroupLog) SetHardState(term, vote, commit uint64) {
	g.commit = commit
	if term != g.state.term || vote != g.state.vote {
		state := g.state
		state.term, state.vote = term, vote
		g.setState(recordState, state)
	}
}

// HasUnwrittenCommit reports whether the commit index differs from that of the group's last record.
func (g *GroupLog) HasUnwrittenCommit() bool { return g.commit != g.state.commit }

// Append atomically replaces the log from entries[0].Index on. It keeps references to the entries, but not to the
// slice. It skips entries that are already truncated, and panics if the indexes leave a gap.
func (g *GroupLog) Append(entries []*raftpb.Entry) {
	for len(entries) > 0 && entries[0].GetIndex() < g.firstIndex {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	index := min(entries[0].GetIndex(), g.getLastIndex()+1)
	size := maxEntriesHeaderSize
	for i, entry := range entries {
		if entry.GetIndex() != index+uint64(i) {
			panic(fmt.Sprintf("append leaves a gap: group_id=%d index=%d: expected index=%d",
				g.id, entry.GetIndex(), index+uint64(i)))
		}
		size += maxEntryHeaderSize + len(entry.Data)
	}

	l := g.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := g.reserveSpace(size)
	g.state.commit = g.commit
	keepsPin := g.isExtendedBy(index)
	g.dropEntriesFrom(index)
	l.commitRecord(target, appendVarints(target.buffer, recordEntries, g.id, g.commit, index, uint64(len(entries))))
	g.locations = l.writeEntries(target, entries, g.locations)
	l.cache.addEntries(g, entries)
	if !keepsPin {
		g.updatePin()
	}
	l.releaseSegments()
}

// isExtendedBy reports whether g has entries, and an append at index keeps them all.
func (g *GroupLog) isExtendedBy(index uint64) bool {
	return len(g.locations) > 0 && index == g.getLastIndex()+1
}

// writeEntries completes the last record of target with entries, and appends their locations to locations. It requires Log.mutex.
func (l *Log) writeEntries(target *frame, entries []*raftpb.Entry, locations []entryLocation) []entryLocation {
	buffer := target.buffer
	for _, entry := range entries {
		buffer = appendVarints(buffer, entry.GetTerm(), uint64(len(entry.Data)))
		bodyOffset := len(buffer)
		buffer = append(append(buffer, byte(entry.GetType())), entry.Data...)
		start := address{target.start.segment, target.start.offset + uint32(bodyOffset)}
		locations = append(locations, newEntryLocation(entry.GetTerm(), start, buffer[bodyOffset:]))
	}
	l.commitRecord(target, buffer)
	return locations
}

// Reset drops all entries. The log continues after index, whose term is term.
func (g *GroupLog) Reset(index, term uint64) {
	state := g.state
	state.truncatedIndex, state.truncatedTerm = index, term
	g.setState(recordReset, state)
}

// Truncate drops the entries up to and including index. An index beyond the last entry drops all entries.
func (g *GroupLog) Truncate(index uint64) {
	index = min(index, g.getLastIndex())
	if index < g.firstIndex {
		return
	}
	state := g.state
	state.truncatedIndex, state.truncatedTerm = index, g.locations[index-g.firstIndex].term
	g.setState(recordState, state)
}

// setState applies and records state, with the most recent commit index.
func (g *GroupLog) setState(kind uint64, state groupState) {
	state.commit = g.commit
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	g.writeStateRecord(kind, state)
	g.state = state
	g.applyState(kind)
	g.log.releaseSegments()
}

func (g *GroupLog) getLastIndex() uint64 { return g.firstIndex + uint64(len(g.locations)) - 1 }

// The methods below require Log.mutex.

func (g *GroupLog) writeStateRecord(kind uint64, state groupState) {
	target := g.reserveSpace(maxStateRecordSize)
	g.log.commitRecord(target, state.appendRecord(target.buffer, kind, g.id))
	g.trackStateRecord()
}

// trackStateRecord notes that the last segment holds the group's state.
func (g *GroupLog) trackStateRecord() {
	if segment := g.log.getLastSegment(); g.stateSegment != segment.number {
		g.stateSegment = segment.number
		segment.stateGroups = append(segment.stateGroups, g)
	}
}

// applyState drops the entries that a record of the given kind with g.state drops.
func (g *GroupLog) applyState(kind uint64) {
	g.commit = g.state.commit
	firstIndex := g.state.truncatedIndex + 1
	switch {
	case kind == recordReset || len(g.locations) == 0 || firstIndex > g.getLastIndex():
		g.locations, g.firstIndex = nil, firstIndex
	case firstIndex > g.firstIndex:
		count := int(firstIndex - g.firstIndex)
		g.locations, g.firstIndex = g.locations[count:], firstIndex
		if count > len(g.locations) {
			g.locations = slices.Clone(g.locations) // Frees the prefix of the array.
		}
	}
	g.log.cache.dropOldest(g, len(g.cachedEntries)-len(g.locations))
	g.updatePin()
}

// dropEntriesFrom makes index the index of the next entry. The caller calls updatePin afterwards.
func (g *GroupLog) dropEntriesFrom(index uint64) {
	if index < g.firstIndex || len(g.locations) == 0 {
		g.firstIndex = index // Differs only in a replay that starts after the group's earlier records.
	}
	keptCount := int(index - g.firstIndex)
	g.log.cache.dropNewest(g, len(g.locations)-keptCount)
	g.locations = g.locations[:keptCount]
}

// updatePin pins the segment of the oldest entry, which also retains all later segments.
func (g *GroupLog) updatePin() {
	number := g.findOldestSegment()
	if number == g.pinnedSegment {
		return
	}
	if g.pinnedSegment != 0 {
		g.log.getSegment(g.pinnedSegment).pinCount--
	}
	if number != 0 {
		g.log.getSegment(number).pinCount++
	}
	g.pinnedSegment = number
}
