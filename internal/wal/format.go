package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A segment file is one header block followed by frames. Each frame starts at a block boundary and is padded with
// zeros to the next. Integers in headers are little-endian.
//
//	segment header: magic(8) version(4) number(4) clusterID(8) salt(8) size(8) checksum(8)
//	frame header:   kind(4) length(4) incarnation(8) nonce(8) sequence(8) payloadChecksum(8) checksum(8)
//
// The checksum of a frame header also covers the frame's offset and the segment's number and salt. The salt is drawn
// for each use of a file, so neither leftovers of an earlier use nor entry data can pass for a frame header.
const (
	blockSize         = 4096
	FormatVersion     = 1
	segmentMagic      = "perkvwal"
	segmentSuffix     = ".wal"
	segmentHeaderSize = 48
	frameHeaderSize   = 48
	saltOffset        = 24
	checksumOffset    = 40 // In both headers.
)

type frameKind uint32

const (
	frameRecords frameKind = iota + 1
	// frameSeal ends a segment. The log continues in the next.
	frameSeal
	// frameEnd marks the end of the log, and proves that the frame before it was synced. The next frame overwrites it.
	frameEnd
)

var (
	byteOrder       = binary.LittleEndian
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

func alignToBlock(size int64) int64 { return (size + blockSize - 1) &^ (blockSize - 1) }

func formatSegmentName(number uint32) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

// IsSegmentFile reports whether the file at path is a segment of a log, or is being prepared as one.
func IsSegmentFile(path string) bool {
	_, isSegment := parseSegmentName(filepath.Base(path))
	return isSegment || filepath.Base(path) == temporaryName
}

func parseSegmentName(name string) (number uint32, isSegment bool) {
	parsed, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return uint32(parsed), err == nil && name == formatSegmentName(uint32(parsed))
}

func newCorruptionError(number uint32, format string, arguments ...any) error {
	return fmt.Errorf("%w: segment %s: %s", ErrCorrupt, formatSegmentName(number), fmt.Sprintf(format, arguments...))
}

type segmentHeader struct {
	number    uint32
	clusterID uint64
	salt      uint64
	size      int64 // The pre-written size. A record that exceeds it extends the file.
}

func (h segmentHeader) encodeBlock() []byte {
	block := make([]byte, blockSize)
	copy(block, segmentMagic)
	byteOrder.PutUint32(block[8:], FormatVersion)
	byteOrder.PutUint32(block[12:], h.number)
	byteOrder.PutUint64(block[16:], h.clusterID)
	byteOrder.PutUint64(block[saltOffset:], h.salt)
	byteOrder.PutUint64(block[32:], uint64(h.size))
	byteOrder.PutUint64(block[checksumOffset:], xxhash.Sum64(block[:checksumOffset]))
	return block
}

// decodeSegmentHeader validates content, a whole file, as segment number of cluster clusterID.
func decodeSegmentHeader(content []byte, number uint32, clusterID uint64) (segmentHeader, error) {
	if len(content) < segmentHeaderSize || string(content[:8]) != segmentMagic ||
		byteOrder.Uint64(content[checksumOffset:]) != xxhash.Sum64(content[:checksumOffset]) {
		return segmentHeader{}, newCorruptionError(number, "invalid header")
	}
	header := segmentHeader{
		number:    byteOrder.Uint32(content[12:]),
		clusterID: byteOrder.Uint64(content[16:]),
		salt:      byteOrder.Uint64(content[saltOffset:]),
		size:      int64(byteOrder.Uint64(content[32:])),
	}
	switch version := byteOrder.Uint32(content[8:]); {
	case version != FormatVersion:
		return header, fmt.Errorf("segment %s has format version %d, expected %d: run the release that wrote it",
			formatSegmentName(number), version, FormatVersion)
	case header.clusterID != clusterID:
		return header, fmt.Errorf("segment %s has cluster_id=%d, expected %d: it belongs to another cluster",
			formatSegmentName(number), header.clusterID, clusterID)
	case header.number != number:
		return header, newCorruptionError(number, "header has segment number %d", header.number)
	case int64(len(content)) < header.size:
		return header, newCorruptionError(number, "file has %d bytes, expected %d", len(content), header.size)
	}
	return header, nil
}

func (h segmentHeader) computeFrameChecksum(frame []byte, offset int64) uint64 {
	var input [checksumOffset + 20]byte
	copy(input[:], frame[:checksumOffset])
	byteOrder.PutUint64(input[checksumOffset:], h.salt)
	byteOrder.PutUint64(input[checksumOffset+8:], uint64(offset))
	byteOrder.PutUint32(input[checksumOffset+16:], h.number)
	return xxhash.Sum64(input[:])
}

// encodeFrame fills in the first frameHeaderSize bytes of frame, whose remainder is the payload, and appends padding.
func (h segmentHeader) encodeFrame(frame []byte, offset int64, kind frameKind, position Position) []byte {
	payload := frame[frameHeaderSize:]
	byteOrder.PutUint32(frame, uint32(kind))
	byteOrder.PutUint32(frame[4:], uint32(len(payload)))
	byteOrder.PutUint64(frame[8:], position.Incarnation)
	byteOrder.PutUint64(frame[16:], position.Nonce)
	byteOrder.PutUint64(frame[24:], position.Sequence)
	byteOrder.PutUint64(frame[32:], xxhash.Sum64(payload))
	byteOrder.PutUint64(frame[checksumOffset:], h.computeFrameChecksum(frame, offset))
	return append(frame, make([]byte, alignToBlock(int64(len(frame)))-int64(len(frame)))...)
}

func (h segmentHeader) hasFrameHeader(content []byte, offset int64) bool {
	return offset+frameHeaderSize <= int64(len(content)) &&
		byteOrder.Uint64(content[offset+checksumOffset:]) == h.computeFrameChecksum(content[offset:], offset)
}

type decodedFrame struct {
	kind     frameKind
	position Position
	payload  []byte
}

// decodeFrame returns the frame at offset of the segment's content, if it is complete.
func (h segmentHeader) decodeFrame(content []byte, offset int64) (frame decodedFrame, isValid bool) {
	if !h.hasFrameHeader(content, offset) {
		return frame, false
	}
	data := content[offset:]
	end := frameHeaderSize + int64(byteOrder.Uint32(data[4:]))
	if end > int64(len(data)) {
		return frame, false
	}
	frame = decodedFrame{
		kind:     frameKind(byteOrder.Uint32(data)),
		position: Position{byteOrder.Uint64(data[8:]), byteOrder.Uint64(data[16:]), byteOrder.Uint64(data[24:])},
		payload:  data[frameHeaderSize:end],
	}
	return frame, xxhash.Sum64(frame.payload) == byteOrder.Uint64(data[32:])
}
