package wal

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A relocation copies some entries of a group from the oldest segment to the end of the log. Unlike Append, it leaves the later
// entries in place, so a log of any size can move in bounded steps, with a crash between any two. The addresses of a group's
// entries then no longer ascend with their indexes.

const (
	maxRelocationSize = 4 << 20
	// A relocation takes at most this fraction of a segment, so that it neither extends a file nor leaves much of one unused.
	relocationSizeDivisor   = 4
	maxRelocationHeaderSize = maxEntriesHeaderSize + 2*binary.MaxVarintLen64
)

// Relocation is a copy of consecutive entries that readers do not use yet.
type Relocation struct {
	group             *GroupLog
	firstIndex        uint64
	originals, copies []entryLocation
}

// GetEntrySize estimates the bytes that the entries of g take in the log.
func (g *GroupLog) GetEntrySize() (size int64) {
	const typicalHeaderSize = 4
	for _, location := range g.locations {
		size += typicalHeaderSize + int64(location.length)
	}
	return size
}

// StartRelocation copies some of the entries that g has in the oldest segment. It returns nil if there are none, or if that is the
// last segment. The caller calls Finish after a Sync. The previous release cannot read the record.
func (g *GroupLog) StartRelocation() (*Relocation, error) {
	l := g.log
	l.mutex.Lock()
	oldest, isLast := l.segments[0].number, len(l.segments) == 1
	l.mutex.Unlock()
	first := slices.IndexFunc(g.locations, func(location entryLocation) bool { return location.segment == oldest })
	if first < 0 || isLast || len(g.locations) > maxLostEntryCount { // The replay could not reserve so many locations.
		return nil, nil
	}
	index := g.firstIndex + uint64(first)
	originals := limitLocations(g.locations[first:], index, uint64(min(maxRelocationSize, l.config.SegmentSize/relocationSizeDivisor)))
	if count := slices.IndexFunc(originals, func(location entryLocation) bool { return location.segment != oldest }); count >= 0 {
		originals = originals[:count]
	}
	entries, err := g.Entries(index, index+uint64(len(originals)), maxRecordSize)
	if err != nil {
		return nil, err
	}
	size := maxRelocationHeaderSize
	for _, entry := range entries {
		size += maxEntryHeaderSize + len(entry.Data)
	}
	lastTerm, lastIndex := g.GetEnd()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := g.reserveSpace(size)
	l.commitRecord(target, appendVarints(target.buffer, recordRelocation, g.id, g.state.commit, lastIndex, lastTerm, index, uint64(len(entries))))
	return &Relocation{g, index, slices.Clone(originals), l.writeEntries(target, entries, nil)}, nil
}

// Finish makes readers use the copies, which must be synced, and releases the segments that are no longer pinned. It skips the entries
// that the group has dropped or replaced since StartRelocation. It returns the bytes that were copied.
func (r *Relocation) Finish() (size int64) {
	g := r.group
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	for i, original := range r.originals {
		if index := r.firstIndex + uint64(i); index >= g.firstIndex && index <= g.getLastIndex() && g.locations[index-g.firstIndex] == original {
			g.locations[index-g.firstIndex], g.isUnordered = r.copies[i], true
		}
		size += int64(original.length)
	}
	g.updatePin()
	g.log.releaseSegments()
	return size
}

// replayRelocation reserves lost entries for the indexes whose records were in released segments. Later relocations fill them.
func (g *GroupLog) replayRelocation(decoder *recordDecoder, gap *replayGap) {
	commit, lastIndex, lastTerm := decoder.readVarint(), decoder.readVarint(), decoder.readVarint()
	index, count := decoder.readVarint(), decoder.readVarint()
	if index == 0 || index+count <= index || index+count-1 > lastIndex || lastIndex-index >= maxLostEntryCount {
		decoder.err = errMalformedRecord
		return
	}
	gap.discardUnprovenEntries(g, lastIndex, lastTerm)
	if lastIndex < g.getLastIndex() {
		g.dropEntriesFrom(lastIndex + 1)
	}
	if len(g.locations) == 0 {
		g.firstIndex = index
	} else if index < g.firstIndex {
		g.locations, g.firstIndex = append(g.log.newLostEntries(g.firstIndex-index), g.locations...), index
	}
	if g.appendLostEntries(lastIndex); g.getLastIndex() != lastIndex {
		decoder.err = errMalformedRecord
		return
	}
	g.state.commit, g.commit, g.isUnordered = commit, commit, true
	g.locations[len(g.locations)-1].term = lastTerm
	for i := range count {
		if location := decoder.readEntry(); decoder.err == nil {
			g.locations[index+i-g.firstIndex] = location
		}
	}
	g.updatePin()
}

// validateRelocations checks that the replay has filled every location that replayRelocation has reserved.
func (l *Log) validateRelocations() error {
	for groupID, g := range l.groups {
		if i := slices.IndexFunc(g.locations, entryLocation.isLost); i >= 0 {
			return fmt.Errorf("%w: no segment holds index=%d of group_id=%d", ErrCorrupt, g.firstIndex+uint64(i), groupID)
		}
	}
	return nil
}

// findOldestSegment returns the lowest segment of the entries, or 0. It clears isUnordered once their addresses ascend again.
func (g *GroupLog) findOldestSegment() uint32 {
	if len(g.locations) == 0 {
		g.isUnordered = false
		return 0
	}
	number := g.locations[0].segment
	if g.isUnordered {
		g.isUnordered = false
		for i, location := range g.locations[1:] {
			number = min(number, location.segment)
			g.isUnordered = g.isUnordered || location.isBefore(g.locations[i].address)
		}
	}
	return number
}
