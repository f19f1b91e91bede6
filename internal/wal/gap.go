package wal

import "slices"

// maxLostEntryCount bounds the memory that a malformed index can claim.
const maxLostEntryCount = 1 << 22

// replayGap tracks the frames that Salvage has skipped. The gap is open until a summary covers all of them.
type replayGap struct {
	firstSequence uint64 // Of the first skipped frame, or 0 if the gap is closed.
	// commitIndexes has the commit index before the gap of each group whose later entries the gap may have replaced.
	commitIndexes  map[*GroupLog]uint64
	hasFullSummary bool // The state of every group is known even if the oldest segments are missing.
}

// isOpen accepts a nil receiver.
func (p *replayGap) isOpen() bool { return p != nil && p.firstSequence != 0 }

// skipFrames records that frames after l.lastPosition are lost.
func (p *replayGap) skipFrames(l *Log) {
	if !p.isOpen() {
		p.firstSequence, p.commitIndexes = l.lastPosition.Sequence+1, map[*GroupLog]uint64{}
	}
	for _, g := range l.groups {
		if _, isListed := p.commitIndexes[g]; !isListed {
			p.commitIndexes[g] = g.state.commit
		}
	}
}

// closeFrom follows the replay of a summary of the frames since firstSequence.
func (p *replayGap) closeFrom(firstSequence uint64) {
	if firstSequence <= p.firstSequence {
		*p = replayGap{hasFullSummary: p.hasFullSummary || firstSequence == 0}
	}
}

// discardUnprovenEntries marks as lost the entries that the gap may have replaced, given that g has an entry of term at
// index after the gap. Committed entries are proven. By the log matching property, so are those up to one of that term.
func (p *replayGap) discardUnprovenEntries(g *GroupLog, index, term uint64) {
	if !p.isOpen() {
		return
	}
	commit, isListed := p.commitIndexes[g]
	delete(p.commitIndexes, g)
	for i := g.getLastIndex(); isListed && i > commit && i >= g.firstIndex; i-- {
		location := &g.locations[i-g.firstIndex]
		if i <= index && location.term == term {
			break
		}
		location.term, location.length = 0, 0
	}
}

// isLost reports whether the entry was in a damaged frame. Its term is then 0, unless a summary has supplied it. No such
// entry remains when Salvage returns.
func (e entryLocation) isLost() bool { return e.length == 0 }

// newLostEntries returns no entries if count exceeds maxLostEntryCount.
func (l *Log) newLostEntries(count uint64) []entryLocation {
	if count > maxLostEntryCount {
		return nil
	}
	return slices.Repeat([]entryLocation{{address: address{segment: l.getLastSegment().number}}}, int(count))
}

// appendLostEntries extends the log to lastIndex.
func (g *GroupLog) appendLostEntries(lastIndex uint64) {
	if lastIndex > g.getLastIndex() {
		g.locations = append(g.locations, g.log.newLostEntries(lastIndex-g.getLastIndex())...)
		g.updatePin()
	}
}

// markMissingEntries follows the replay. It marks as lost the entries that no segment from firstLive on holds.
func (g *GroupLog) markMissingEntries(firstLive uint32) {
	if firstIndex := g.state.truncatedIndex + 1; g.firstIndex > firstIndex {
		missing := g.log.newLostEntries(g.firstIndex - firstIndex)
		g.locations, g.firstIndex = append(missing, g.locations...), g.firstIndex-uint64(len(missing))
	}
	for i := range g.locations {
		if location := &g.locations[i]; location.segment < firstLive { // A damaged frame held its copy.
			location.segment, location.length = firstLive, 0
		}
	}
	g.updatePin()
}
