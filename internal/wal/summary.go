package wal

import (
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/fsutil"
)

// A frame starts with a summary: the state and the last entry, as of the end of the previous frame, of each group that a
// frame since firstSequence has modified. Salvage learns from it what damaged frames have changed. Most summaries cover
// only the previous frame. A full one has firstSequence 0, and lists every group.

const (
	// fullSummarySpacing is the distance between full summaries, as a multiple of their size.
	fullSummarySpacing = 64
	// A summary is omitted if it exceeds this fraction of a segment, so that it does not extend the file.
	maxSummarySizeDivisor = 4
)

// summaryState is guarded by Log.mutex.
type summaryState struct {
	modifiedGroups []*GroupLog // By the newest frame.
	nextFullOffset int64       // From the origin of liveSegment.logOffset. The first summary after a start is full.
	buffer         []byte
}

// reserveSpace is Log.reserveSpace for a record of g. It must precede the mutation, which the summary must not include.
func (g *GroupLog) reserveSpace(size int) *frame {
	target := g.log.reserveSpace(size)
	g.markModified()
	return target
}

// markModified includes g in the next summary.
func (g *GroupLog) markModified() {
	if l := g.log; g.modifiedSequence != l.lastPosition.Sequence {
		g.modifiedSequence, l.summary.modifiedGroups = l.lastPosition.Sequence, append(l.summary.modifiedGroups, g)
	}
}

// takeSummary returns the first record of the next frame, valid until the next call. It requires Log.mutex.
func (l *Log) takeSummary() []byte {
	s, firstSequence := &l.summary, l.lastPosition.Sequence
	if l.getEndOffset() >= s.nextFullOffset {
		firstSequence, s.modifiedGroups = 0, s.modifiedGroups[:0]
		for _, g := range l.groups {
			s.modifiedGroups = append(s.modifiedGroups, g)
		}
	}
	s.buffer = appendSummary(s.buffer[:0], firstSequence, s.modifiedGroups)
	if s.modifiedGroups = s.modifiedGroups[:0]; firstSequence == 0 {
		s.nextFullOffset = l.getEndOffset() + fullSummarySpacing*int64(len(s.buffer))
	}
	if int64(len(s.buffer)) > l.config.SegmentSize/maxSummarySizeDivisor {
		return nil
	}
	return s.buffer
}

// appendSummary requires Log.mutex.
func appendSummary(buffer []byte, firstSequence uint64, groups []*GroupLog) []byte {
	buffer = appendVarints(buffer, recordSummary, firstSequence, uint64(len(groups)))
	for _, g := range groups {
		lastTerm, lastIndex := g.GetEnd()
		buffer = appendVarints(g.state.appendFields(appendVarints(buffer, g.id)), lastIndex, lastTerm)
	}
	return buffer
}

// writeIdleSummary follows the last frame with an end marker that summarizes it, so that Salvage can replace that frame too. The
// marker needs no sync: the frame is synced, and the next one overwrites the marker. Only the writer calls it.
func (l *Log) writeIdleSummary() error {
	w := &l.writer
	marker := slices.Grow(w.idleMarker[:0], blockSize)[:frameHeaderSize]
	l.mutex.Lock()
	if len(l.frames) == 0 {
		marker = appendSummary(marker, w.position.Sequence, l.summary.modifiedGroups)
	} else {
		marker = append(marker, l.frames[0].buffer[frameHeaderSize:][:l.frames[0].summarySize]...)
	}
	l.mutex.Unlock()
	if w.idleMarker = marker; len(marker) == frameHeaderSize || len(marker) > blockSize {
		return nil
	}
	_, err := w.segment.file.WriteAt(w.segment.encodeFrame(marker, w.offset, frameEnd, w.position), w.offset)
	if err != nil && !fsutil.IsOutOfSpace(err) {
		w.hasFailed = true
		return fmt.Errorf("write log segment %s at offset=%d: %w", formatSegmentName(w.segment.number), w.offset, err)
	}
	return nil
}

// takeFinalSummary returns the summary that follows the last synced frame, or nil. The writer has stopped.
func (l *Log) takeFinalSummary() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserveSpace(0)
	if next := l.frames[0]; next.position.Sequence == l.writer.position.Sequence+1 {
		return next.buffer[frameHeaderSize:][:next.summarySize]
	}
	return nil
}

// replaySummary applies a summary if gap is open. It is redundant otherwise.
func (l *Log) replaySummary(decoder *recordDecoder, gap *replayGap) {
	firstSequence := decoder.readVarint()
	isNeeded := gap.isOpen() || gap != nil && firstSequence == 0 && !gap.hasFullSummary
	for count := decoder.readVarint(); count > 0 && decoder.err == nil; count-- {
		groupID, state, lastIndex, lastTerm := decoder.readVarint(), decoder.readState(), decoder.readVarint(), decoder.readVarint()
		if !isNeeded || decoder.err != nil {
			continue
		}
		g := l.getOrCreateGroup(groupID)
		gap.discardUnprovenEntries(g, lastIndex, lastTerm)
		if lastIndex < g.getLastIndex() {
			g.dropEntriesFrom(lastIndex + 1)
		}
		g.state = state
		g.applyState(recordState)
		if g.appendLostEntries(lastIndex); g.getLastIndex() != lastIndex {
			decoder.err = errMalformedRecord
		} else if len(g.locations) > 0 {
			g.locations[len(g.locations)-1].term = lastTerm
		}
	}
	if isNeeded {
		gap.closeFrom(firstSequence)
	}
}
