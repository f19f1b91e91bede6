package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Salvage opens a log for which Open has returned ErrCorrupt. It skips damaged frames and segments if later summaries
// prove the state and the last entry of every group. A group that has lost entries gets detached logs. Without that
// proof, Salvage returns ErrCorrupt and modifies no segment. The damage stays until its segment is recycled.
func Salvage(config Config) (*Log, error) {
	l, err := recoverLog(config, (*recovery).salvageSegments)
	if err != nil {
		return nil, err
	}
	// A group's only state record may be lost, so no segment is released before each group has a new one.
	oldest := l.segments[0]
	oldest.pinCount++
	for _, groupID := range slices.Backward(slices.Sorted(maps.Keys(l.groups))) { // Detached logs come first.
		g := l.groups[groupID]
		g.setState(recordState, g.state)
		g.detachLostEntries()
	}
	oldest.pinCount--
	// The records wait for the caller's first Sync. A higher position would hide an old disk from the caller's checks.
	l.wakeWriter = make(chan struct{}, 1)
	l.startGoroutines()
	return l, nil
}

// salvageScan is what salvageSegments knows about the end of the log.
type salvageScan struct {
	*recovery
	segments   map[uint32]salvagedSegment // Those whose frames can be verified.
	isSealed   bool                       // The last valid frame is a seal.
	lastHeader address                    // Of the last frame that has a valid header and an invalid payload.
}

type salvagedSegment struct {
	segmentHeader
	fileSize int64
	isIntact bool // The header and the file size are valid.
}

func (r *recovery) salvageSegments(numbers []uint32) error {
	l, scan := r.log, salvageScan{recovery: r, segments: map[uint32]salvagedSegment{}}
	r.gap = &replayGap{}
	l.addSegment(numbers[0])
	for _, number := range numbers {
		if err := scan.salvageSegment(number); err != nil {
			return err
		}
	}
	if err := scan.findEnd(); err != nil {
		return err
	}
	if r.gap.isOpen() {
		return fmt.Errorf("%w: no summary covers the damaged frames from sequence=%d", ErrCorrupt, r.gap.firstSequence)
	}
	firstLive := l.recycler.firstLiveSegment.Load()
	if r.gap.hasFullSummary {
		firstLive = max(firstLive, numbers[0])
		l.recycler.firstLiveSegment.Store(firstLive)
	}
	for _, g := range l.groups {
		g.markMissingEntries(firstLive)
		g.stateSegment = 0 // Salvage writes a new record.
	}
	return scan.repairLastSegment()
}

// repairLastSegment restores the header and the size of the segment in which the log continues. A torn write in it would
// otherwise count as damage.
func (s *salvageScan) repairLastSegment() error {
	last, config := s.segments[s.unsealed[0].number], &s.log.config
	if last.isIntact {
		return nil
	}
	file, err := config.FS.OpenReadWrite(config.getSegmentPath(last.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	w := writer{segment: segmentFile{last.segmentHeader, file}}
	padding := make([]byte, max(last.size-last.fileSize, 0))
	return errors.Join(w.writeAndSync(padding, last.fileSize), w.writeAndSync(last.encodeBlock(), 0))
}

// salvageSegment replays every valid frame of segment number.
func (s *salvageScan) salvageSegment(number uint32) error {
	l := s.log
	s.lastFrame.data = slices.Clone(s.lastFrame.data) // Detaches it from s.content.
	if err := s.readSegment(number); err != nil {
		return fmt.Errorf("read segment %s: %w", formatSegmentName(number), err)
	}
	header, err := decodeSegmentHeader(s.content, number, l.config.ClusterID)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if header.number != number {
		header = segmentHeader{number: number, clusterID: l.config.ClusterID, size: l.config.SegmentSize}
		if !header.recoverSalt(s.content) {
			return nil
		}
	}
	s.segments[number] = salvagedSegment{header, int64(len(s.content)), err == nil}
	for offset := int64(blockSize); offset < int64(len(s.content)); offset += blockSize {
		decoded, isValid := header.decodeFrame(s.content, offset)
		if !isValid {
			if header.hasFrameHeader(s.content, offset) {
				s.lastHeader = address{number, uint32(offset)}
			}
			continue
		}
		isFirst := number == l.segments[0].number && offset == blockSize
		if !isFirst && decoded.getPreviousSequence() > l.lastPosition.Sequence {
			s.gap.skipFrames(l)
			s.hasPosition = false
		}
		for l.getLastSegment().number < number {
			l.addSegment(l.getLastSegment().number + 1)
		}
		l.nextOffset, s.isSealed = offset, decoded.kind == frameSeal
		if err := s.replayFrame(number, decoded); err != nil {
			return err
		}
	}
	return nil
}

// recoverSalt sets h.salt from the damaged header of content, if at most one of its bits is wrong. The checksum of the
// first frame confirms the result.
func (h *segmentHeader) recoverSalt(content []byte) bool {
	for shift := 0; shift <= 64 && len(content) >= blockSize; shift++ { // A shift by 64 inverts no bit.
		if h.salt = byteOrder.Uint64(content[saltOffset:]) ^ 1<<shift; h.hasFrameHeader(content, blockSize) {
			return true
		}
	}
	return false
}

// findEnd sets recovery.unsealed. As in Open, at most a torn write may follow the last valid frame.
func (s *salvageScan) findEnd() error {
	l := s.log
	if s.isSealed {
		l.addSegment(l.getLastSegment().number + 1)
	}
	end := address{l.getLastSegment().number, uint32(l.nextOffset)}
	last, isReadable := s.segments[end.segment]
	isTruncated := last.fileSize < l.nextOffset+blockSize || s.lastHeader == end
	if !isReadable || end.isBefore(s.lastHeader) || !last.isIntact && isTruncated {
		return newCorruptionError(end.segment, "the frames from offset=%d to the end of the log are lost", end.offset)
	}
	s.unsealed = []segmentHeader{last.segmentHeader}
	for number := end.segment + 1; s.segments[number].isIntact; number++ {
		s.unsealed = append(s.unsealed, s.segments[number].segmentHeader)
	}
	return nil
}
