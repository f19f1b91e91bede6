package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// The payload of a frame is a sequence of records. Every integer is a varint.
//
//	entries:      kind groupID commit firstIndex count {term length type(1) data}...
//	relocation:   kind groupID commit lastIndex lastTerm firstIndex count {term length type(1) data}...
//	state, reset: kind groupID replicaID tombstone term vote commit truncatedIndex truncatedTerm
//	release:      kind firstLiveSegment
//	summary:      kind firstSequence count {groupID state lastIndex lastTerm}...
//	move:         kind groupID firstDroppedIndex firstMovedIndex detachedLogID
//	detach:       kind groupID firstDroppedIndex firstMovedIndex
//
// A state record holds the whole groupState, so that replay can start at any segment. It drops the entries up to
// truncatedIndex; a reset record drops all. A detach record, which is only read, is a move to the group's first detached log.
const (
	recordEntries = iota + 1
	recordState
	recordReset
	recordRelease
	recordSummary
	recordDetach
	recordMove
	recordRelocation
)

const (
	maxEntriesHeaderSize = 1 + 4*binary.MaxVarintLen64
	maxEntryHeaderSize   = 1 + binary.MaxVarintLen64 + binary.MaxVarintLen32
	maxStateRecordSize   = 1 + 8*binary.MaxVarintLen64
	maxReleaseRecordSize = 1 + binary.MaxVarintLen32
	maxMoveRecordSize    = 1 + 4*binary.MaxVarintLen64
	maxRecordSize        = 2 << 30 // Keeps every offset within 32 bits.
)

var errMalformedRecord = errors.New("malformed record")

// groupState is everything that the log stores for a group, other than its entries.
type groupState struct {
	replicaID, tombstone          uint64
	term, vote, commit            uint64
	truncatedIndex, truncatedTerm uint64
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func (s *groupState) appendRecord(buffer []byte, kind, groupID uint64) []byte {
	return s.appendFields(appendVarints(buffer, kind, groupID))
}

func (s *groupState) appendFields(buffer []byte) []byte {
	return appendVarints(buffer, s.replicaID, s.tombstone, s.term, s.vote, s.commit, s.truncatedIndex, s.truncatedTerm)
}

// address is an offset in a segment file.
type address struct{ segment, offset uint32 }

func (a address) isBefore(other address) bool {
	return a.segment < other.segment || a.segment == other.segment && a.offset < other.offset
}

// entryLocation is the in-memory index of one entry. The address, length and checksum describe its type byte and data.
type entryLocation struct {
	term uint64
	address
	length, checksum uint32
}

func newEntryLocation(term uint64, start address, body []byte) entryLocation {
	return entryLocation{term, start, uint32(len(body)), crc32.Checksum(body, castagnoliTable)}
}

// recordDecoder reads the payload of a frame. After an error, every read returns zero.
type recordDecoder struct {
	payload []byte
	start   address // Of payload.
	offset  int
	err     error
}

func (d *recordDecoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.payload[d.offset:])
	if size <= 0 || d.err != nil {
		d.err = errMalformedRecord
		return 0
	}
	d.offset += size
	return value
}

func (d *recordDecoder) readState() groupState {
	state := groupState{
		replicaID: d.readVarint(), tombstone: d.readVarint(),
		term: d.readVarint(), vote: d.readVarint(), commit: d.readVarint(),
		truncatedIndex: d.readVarint(), truncatedTerm: d.readVarint(),
	}
	if state.truncatedIndex == math.MaxUint64 {
		d.err = errMalformedRecord
		return groupState{}
	}
	return state
}

func (d *recordDecoder) readEntry() entryLocation {
	term, length := d.readVarint(), d.readVarint()
	if d.err != nil || length >= uint64(len(d.payload)-d.offset) {
		d.err = errMalformedRecord
		return entryLocation{}
	}
	start := address{d.start.segment, d.start.offset + uint32(d.offset)}
	body := d.payload[d.offset:][:1+length]
	d.offset += len(body)
	return newEntryLocation(term, start, body)
}

// replayRecords applies the payload of a frame, which is at start in the last of l.segments. gap is nil outside Salvage.
func (l *Log) replayRecords(payload []byte, start address, gap *replayGap) error {
	decoder := recordDecoder{payload: payload, start: start}
	for decoder.offset < len(payload) && decoder.err == nil {
		switch kind := decoder.readVarint(); kind {
		case recordEntries:
			l.getOrCreateGroup(decoder.readVarint()).replayEntries(&decoder, gap)
		case recordRelocation:
			l.getOrCreateGroup(decoder.readVarint()).replayRelocation(&decoder, gap)
		case recordState, recordReset:
			g := l.getOrCreateGroup(decoder.readVarint())
			g.state = decoder.readState()
			g.applyState(kind)
			g.trackStateRecord()
		case recordRelease:
			firstLive := decoder.readVarint()
			if firstLive > uint64(start.segment) {
				return errMalformedRecord
			}
			l.recycler.firstLiveSegment.Store(uint32(firstLive))
		case recordSummary:
			l.replaySummary(&decoder, gap)
		case recordDetach, recordMove:
			g, firstDropped, firstMoved := l.getOrCreateGroup(decoder.readVarint()), decoder.readVarint(), decoder.readVarint()
			detachedID := g.id | detachedGroupBit
			if kind == recordMove {
				detachedID = decoder.readVarint()
			}
			if detachedID == g.id || detachedID&detachedGroupBit == 0 || firstDropped == 0 || firstMoved < firstDropped {
				return errMalformedRecord
			}
			gap.discardUnprovenEntries(g, 0, 0)
			g.applyDetach(l.getOrCreateGroup(detachedID), firstDropped, firstMoved)
		default:
			return fmt.Errorf("unknown record kind %d", kind)
		}
	}
	return decoder.err
}

func (g *GroupLog) replayEntries(decoder *recordDecoder, gap *replayGap) {
	commit, index, count := decoder.readVarint(), decoder.readVarint(), decoder.readVarint()
	if gap.isOpen() && index > 0 && len(g.locations) > 0 {
		lookahead := *decoder
		gap.discardUnprovenEntries(g, index, lookahead.readVarint())
		g.appendLostEntries(index - 1)
	}
	if index == 0 || index+count <= index || len(g.locations) > 0 && index > g.getLastIndex()+1 {
		decoder.err = errMalformedRecord
		return
	}
	g.state.commit, g.commit = commit, commit
	keepsPin := g.isExtendedBy(index)
	g.dropEntriesFrom(index)
	for ; count > 0; count-- {
		location := decoder.readEntry()
		if decoder.err != nil {
			break
		}
		g.locations = append(g.locations, location)
	}
	if !keepsPin {
		g.updatePin()
	}
}
