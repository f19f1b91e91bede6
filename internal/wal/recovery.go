package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

// recovery replays the segment files in order. It modifies no segment of a corrupt log.
type recovery struct {
	log         *Log
	content     []byte          // Of the current file. The array is reused.
	unsealed    []segmentHeader // The segment in which the log ends, followed by the spares.
	hasPosition bool
	gap         *replayGap // Nil outside Salvage.
	endSummary  []byte     // The payload of the last frame, if that is an end marker.
	// isSpareDamaged is set once a file after the end of the log is missing or invalid. unsealed omits the later ones.
	isSpareDamaged bool
	lastFrame      struct { // The last frame that is not known to be synced.
		start address
		data  []byte
	}
}

func (l *Log) recoverSegments(replay func(*recovery, []uint32) error) error {
	numbers, err := l.listOrCreateSegments()
	if err != nil {
		return err
	}
	l.recycler.oldestNumber, l.recycler.nextNumber = numbers[0], numbers[len(numbers)-1]+1
	l.recycler.firstLiveSegment.Store(1)
	r := recovery{log: l}
	if err := replay(&r, numbers); err != nil {
		return err
	}
	if err := l.validateReplay(); err != nil {
		return err
	}
	return r.resumeWriting()
}

func (r *recovery) replaySegments(numbers []uint32) error {
	for i, number := range numbers {
		if expected := numbers[0] + uint32(i); number != expected && !r.skipDamagedSpare(expected) {
			return newCorruptionError(expected, "file is missing")
		}
		if err := r.recoverSegment(number); err != nil {
			return err
		}
	}
	if len(r.unsealed) == 0 {
		return newCorruptionError(r.log.recycler.nextNumber, "file is missing")
	}
	return r.log.validateRelocations()
}

// listOrCreateSegments returns the segment numbers in ascending order. It creates the first segment of a new log.
func (l *Log) listOrCreateSegments() ([]uint32, error) {
	fs := l.config.FS
	if err := fsutil.CreateDirectory(fs, l.config.Directory); err != nil {
		return nil, err
	}
	names, err := fs.List(l.config.Directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint32
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment && number > 0 {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	if err := fs.RemoveAll(l.config.getTemporaryPath()); err != nil {
		return nil, err
	}
	l.recycler.spares = make(chan segmentFile, max(maxSpareCount, l.config.getReusedCount(), len(numbers)))
	if len(numbers) > 0 {
		return numbers, l.config.syncDirectory()
	}
	l.recycler.nextNumber = 1
	if err := l.recycler.createSpare(); err != nil {
		return nil, err
	}
	return []uint32{1}, l.recycler.closeSpares()
}

func (r *recovery) readSegment(number uint32) error {
	file, err := r.log.config.FS.Open(r.log.config.getSegmentPath(number))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() > maxRecordSize+maxSegmentSize {
		return newCorruptionError(number, "file has %d bytes, which exceeds every valid segment", info.Size())
	}
	r.content = slices.Grow(r.content[:0], int(info.Size()))[:info.Size()]
	badSectorCount, err := fsutil.ReadAroundBadSectors(file, r.content)
	if badSectorCount > 0 { // The checksums decide whether they held a frame.
		r.log.config.Logger.Error("a log segment has unreadable sectors", "segment", formatSegmentName(number),
			"sector_count", badSectorCount, "error", syscall.EIO)
	}
	return err
}

func (r *recovery) recoverSegment(number uint32) error {
	l := r.log
	if err := r.readSegment(number); err != nil {
		return fmt.Errorf("read segment %s: %w", formatSegmentName(number), err)
	}
	header, err := decodeSegmentHeader(r.content, number, l.config.ClusterID)
	hasFrames := func() bool { return (&segmentHeader{number: number}).recoverSalt(r.content) }
	if errors.Is(err, ErrCorrupt) && !hasFrames() && r.skipDamagedSpare(number) {
		return nil
	} else if err != nil {
		return err
	}
	scanOffset := int64(blockSize)
	if len(r.unsealed) == 0 {
		l.addSegment(number)
		if isSealed, err := r.replayFrames(header); isSealed || err != nil {
			return err
		}
		scanOffset = l.nextOffset + blockSize
	}
	if !r.isSpareDamaged {
		r.unsealed = append(r.unsealed, header)
	}
	for ; scanOffset < int64(len(r.content)); scanOffset += blockSize {
		if header.hasFrameHeader(r.content, scanOffset) {
			return newCorruptionError(r.unsealed[0].number,
				"invalid frame at offset=%d precedes a frame at offset=%d of segment %s",
				l.nextOffset, scanOffset, formatSegmentName(number))
		}
	}
	return nil
}

// skipDamagedSpare returns false if the log may continue in segment number. The writer syncs a seal before it writes to
// the next segment, so a file after an unsealed one has no frames.
func (r *recovery) skipDamagedSpare(number uint32) bool {
	if len(r.unsealed) > 0 && !r.isSpareDamaged {
		r.isSpareDamaged = true
		r.log.config.Logger.Warn("a spare log segment is damaged and will be replaced", "segment", formatSegmentName(number))
	}
	return r.isSpareDamaged
}

// deleteDamagedSpares deletes the files after the last valid spare. The recycler creates new ones.
func (r *recovery) deleteDamagedSpares() error {
	config, recycler := &r.log.config, r.log.recycler
	for lastValid := r.unsealed[len(r.unsealed)-1].number; recycler.nextNumber > lastValid+1; recycler.nextNumber-- {
		if err := errors.Join(config.FS.RemoveAll(config.getSegmentPath(recycler.nextNumber-1)), config.syncDirectory()); err != nil {
			return err
		}
	}
	return nil
}

// replayFrames applies the valid prefix of the segment's frames, and leaves Log.nextOffset at its end.
func (r *recovery) replayFrames(header segmentHeader) (isSealed bool, err error) {
	l := r.log
	for {
		offset := l.nextOffset
		decoded, isValid := header.decodeFrame(r.content, offset)
		if !isValid {
			if header.hasFrameHeader(r.content, offset) {
				l.config.Logger.Info("log ends in an incomplete write",
					"segment", formatSegmentName(header.number), "offset", offset)
			}
			r.lastFrame.data = slices.Clone(r.lastFrame.data) // Detaches it from r.content.
			return false, nil
		}
		if err := r.replayFrame(header.number, decoded); err != nil || decoded.kind != frameRecords {
			return decoded.kind == frameSeal, err
		}
	}
}

// getPreviousSequence returns the sequence of the last frame of records before f.
func (f decodedFrame) getPreviousSequence() uint64 {
	if f.kind == frameRecords {
		return f.position.Sequence - 1
	}
	return f.position.Sequence
}

// replayFrame applies decoded, which is at Log.nextOffset of segment number. Only records advance that offset.
func (r *recovery) replayFrame(number uint32, decoded decodedFrame) error {
	l, offset := r.log, r.log.nextOffset
	if r.hasPosition && decoded.getPreviousSequence() != l.lastPosition.Sequence {
		return newCorruptionError(number, "frame at offset=%d follows sequence=%d, expected %d",
			offset, decoded.getPreviousSequence(), l.lastPosition.Sequence)
	}
	l.lastPosition, r.hasPosition, r.endSummary = decoded.position, true, nil
	endOffset := offset + frameHeaderSize + int64(len(decoded.payload))
	r.lastFrame.start, r.lastFrame.data = address{number, uint32(offset)}, r.content[offset:endOffset]
	switch decoded.kind {
	case frameRecords:
		l.nextOffset = alignToBlock(endOffset)
	case frameSeal:
		r.lastFrame.data = slices.Clone(r.lastFrame.data)
	case frameEnd:
		r.lastFrame.data, r.endSummary = nil, slices.Clone(decoded.payload)
	default:
		return newCorruptionError(number, "frame at offset=%d has the unknown kind %d", offset, decoded.kind)
	}
	if err := l.replayRecords(decoded.payload, address{number, uint32(offset + frameHeaderSize)}, r.gap); err != nil {
		return newCorruptionError(number, "frame at offset=%d: %v", offset, err)
	}
	return nil
}

// validateReplay checks that no required segment or entry is missing, and forgets the released segments.
func (l *Log) validateReplay() error {
	firstLive := l.recycler.firstLiveSegment.Load()
	if firstLive < l.segments[0].number {
		return newCorruptionError(firstLive, "file is missing")
	}
	for groupID, g := range l.groups {
		if g.firstIndex != g.state.truncatedIndex+1 {
			return fmt.Errorf("%w: group_id=%d has first_index=%d, expected %d",
				ErrCorrupt, groupID, g.firstIndex, g.state.truncatedIndex+1)
		}
		for _, number := range []uint32{g.pinnedSegment, g.stateSegment} {
			if number != 0 && number < firstLive {
				return newCorruptionError(number, "released, but group_id=%d depends on it", groupID)
			}
		}
	}
	l.segments = slices.Delete(l.segments, 0, int(firstLive-l.segments[0].number))
	return nil
}

// resumeWriting makes the recovered frames durable and opens the last segment and the spares.
func (r *recovery) resumeWriting() error {
	l := r.log
	if err := errors.Join(r.deleteDamagedSpares(), r.rewriteLastFrame()); err != nil {
		return err
	}
	for i, header := range r.unsealed {
		file, err := l.config.FS.OpenReadWrite(l.config.getSegmentPath(header.number), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if i == 0 {
			l.writer = writer{segment: segmentFile{header, file}, offset: l.nextOffset, position: l.lastPosition}
		} else {
			l.recycler.spares <- segmentFile{header, file}
		}
	}
	l.syncedPosition, l.syncedEnd = l.lastPosition, address{l.writer.segment.number, uint32(l.nextOffset)}
	// The marker destroys the header of a torn frame, which the blocks of a later write could otherwise complete.
	return l.writer.writeMarker(frameEnd, r.endSummary)
}

// rewriteLastFrame syncs the last frame, which may exist only in the page cache. A sync alone is insufficient, because
// Linux marks pages clean after their writeback has failed.
func (r *recovery) rewriteLastFrame() error {
	if r.lastFrame.data == nil {
		return nil
	}
	start, config := r.lastFrame.start, &r.log.config
	file, err := config.FS.OpenReadWrite(config.getSegmentPath(start.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	w := writer{segment: segmentFile{segmentHeader{number: start.segment}, file}}
	return w.writeAndSync(r.lastFrame.data, int64(start.offset))
}
