package wal

import (
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/syncutil"
)

// This file assigns records to frames and segments, ahead of the writer. Every function requires Log.mutex.

// liveSegment is a segment that recovery needs.
type liveSegment struct {
	number      uint32
	logOffset   int64       // The total size of the segments before it, from an arbitrary origin.
	pinCount    int         // The number of groups whose oldest entry is in it.
	stateGroups []*GroupLog // The groups that wrote a state record into it.
}

// frame is one pending write.
type frame struct {
	start            address
	buffer           []byte // Space for the header, followed by the records.
	summarySize      int    // Of the first record, or 0 if that is no summary.
	position         Position
	firstLiveSegment uint32 // The value of its last release record, or 0.
}

func (f *frame) getEndOffset() int64 { return int64(f.start.offset) + int64(len(f.buffer)) }

func (l *Log) getSegment(number uint32) *liveSegment { return l.segments[number-l.segments[0].number] }

func (l *Log) getLastSegment() *liveSegment { return l.segments[len(l.segments)-1] }

// getSegmentOffset returns the used size of the last segment.
func (l *Log) getSegmentOffset() int64 {
	if len(l.frames) > 0 {
		return l.frames[len(l.frames)-1].getEndOffset()
	}
	return l.nextOffset
}

// getEndOffset returns the end of the log, from the origin of liveSegment.logOffset.
func (l *Log) getEndOffset() int64 { return l.getLastSegment().logOffset + l.getSegmentOffset() }

// addSegment continues the log in segment number.
func (l *Log) addSegment(number uint32) {
	segment := &liveSegment{number: number}
	if len(l.segments) > 0 {
		segment.logOffset = alignToBlock(l.getEndOffset())
	}
	l.segments = append(l.segments, segment)
	l.nextOffset = blockSize
}

// reserveSpace returns the frame that takes a record of up to size bytes. The last block of a segment is reserved for
// its seal. A record that exceeds an empty segment extends the file.
func (l *Log) reserveSpace(size int) *frame {
	if size > maxRecordSize {
		panic(fmt.Sprintf("record size=%d exceeds the limit of %d bytes", size, maxRecordSize))
	}
	offset := l.getSegmentOffset()
	exceedsSegment := func(size int) bool {
		return offset > blockSize && offset+frameHeaderSize+int64(size) > l.config.SegmentSize-blockSize
	}
	if len(l.frames) == 0 || exceedsSegment(size) {
		summary := l.takeSummary()
		if exceedsSegment(len(summary) + size) {
			l.addSegment(l.getLastSegment().number + 1)
			syncutil.SendSignal(l.wakeWriter)
		}
		l.addFrame(summary)
	}
	last := l.frames[len(l.frames)-1]
	last.buffer = slices.Grow(last.buffer, size)
	return last
}

func (l *Log) addFrame(summary []byte) {
	var added *frame
	if count := len(l.freeFrames); count > 0 {
		added, l.freeFrames = l.freeFrames[count-1], l.freeFrames[:count-1]
	} else {
		added = &frame{buffer: make([]byte, 0, blockSize)}
	}
	l.lastPosition.Sequence++
	*added = frame{
		start:       address{l.getLastSegment().number, uint32(l.nextOffset)},
		buffer:      append(added.buffer[:frameHeaderSize], summary...),
		summarySize: len(summary),
		position:    l.lastPosition,
	}
	l.frames = append(l.frames, added)
	l.unsyncedSize += int64(len(added.buffer))
}

// commitRecord stores buffer, which is target.buffer with one record appended.
func (l *Log) commitRecord(target *frame, buffer []byte) {
	l.unsyncedSize += int64(len(buffer) - len(target.buffer))
	target.buffer = buffer
}

// releaseSegments releases the oldest segments that hold no entries, after copying their group states to the end of
// the log.
func (l *Log) releaseSegments() {
	if l.segments[0].pinCount > 0 || len(l.segments) == 1 {
		return
	}
	// The log keeps twice the space that all group states can occupy. Otherwise the copies could fill segments as
	// fast as they release them, without end.
	keptCount := 1 + int(2*int64(len(l.groups))*maxStateRecordSize/l.config.SegmentSize)
	count := 0
	for count < len(l.segments)-keptCount && l.segments[count].pinCount == 0 {
		count++
	}
	if count == 0 {
		return
	}
	for _, segment := range l.segments[:count] {
		for _, g := range segment.stateGroups {
			if g.stateSegment == segment.number {
				g.writeStateRecord(recordState, g.state)
			}
		}
	}
	l.segments = slices.Delete(l.segments, 0, count)
	target := l.reserveSpace(maxReleaseRecordSize)
	target.firstLiveSegment = l.segments[0].number
	l.commitRecord(target, appendVarints(target.buffer, recordRelease, uint64(target.firstLiveSegment)))
	syncutil.SendSignal(l.wakeWriter)
}
