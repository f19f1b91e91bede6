package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/wal"
)

const (
	methodMessages       = transport.FirstRaftMethod + iota // A frame of messages.
	methodHeartbeat                                         // A frame with a RaftHeartbeat.
	methodConfirmRequest                                    // A frame: sequence, then (group, replica, term) triples.
	methodConfirmReply                                      // A frame: nonce, sequence, then the rejected indexes.
	methodGetPosition                                       // RaftPositionRequest, RaftPositionResponse.
	methodSnapshot                                          // RaftSnapshotRequest, RaftSnapshotResponse.
	methodGetEntries                                        // A frame with a msgEntryQuery, and one with an append.
	methodUpdateFences                                      // UpdateFencesRequest, UpdateFencesResponse.
)

// Message types in addition to those of package raftpb.
const (
	// msgCommitNotice is an append without entries that gets no reply.
	msgCommitNotice raftpb.MessageType = 64 + iota
	// msgLeaderQuery carries the sender's term and commit index, and Reject if the sender is uninitialized. It is
	// addressed to whichever replica the node has, and answered only if the sender is out of date.
	msgLeaderQuery
	// msgNotLeader reports that the sender does not lead in Term.
	msgNotLeader
	// msgRemoved reports that a committed membership excludes the addressee.
	msgRemoved
	// msgCommitHint reports, from any replica, that the entry with Index and LogTerm is committed.
	msgCommitHint
	// msgSplitQuery asks whether the group RejectHint exists, which the entry with Index and LogTerm would create.
	msgSplitQuery
	// msgSplitCommitted repeats the fields of a msgSplitQuery whose group exists.
	msgSplitCommitted
	// msgEntryQuery asks for the committed entries after Index.
	msgEntryQuery
	// msgCommittedEntries is an append, from any replica, of committed entries.
	msgCommittedEntries
)

const (
	frameVersion    = 1
	frameHeaderSize = 42 // Without the address.
)

var errMalformedFrame = errors.New("malformed raft frame")

// frame is a one-way message between two hosts.
type frame struct {
	from, to      kv.NodeID
	position      wal.Position // The sender's synced position.
	startSequence uint64       // The sequence that the sender recovered before its incarnation began.
	address, body []byte
}

// SizeVT implements transport.Message.
func (f *frame) SizeVT() int { return frameHeaderSize + len(f.address) + len(f.body) }

// MarshalToSizedBufferVT implements transport.Message.
func (f *frame) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	size := f.SizeVT()
	buffer = buffer[len(buffer)-size:]
	buffer[0], buffer[1] = frameVersion, byte(len(f.address))
	for i, word := range [...]uint64{
		uint64(f.from)<<32 | uint64(f.to), f.position.Incarnation, f.position.Nonce, f.position.Sequence, f.startSequence,
	} {
		binary.LittleEndian.PutUint64(buffer[2+8*i:], word)
	}
	copy(buffer[frameHeaderSize+copy(buffer[frameHeaderSize:], f.address):], f.body)
	return size, nil
}

// UnmarshalVTUnsafe implements transport.Message.
func (f *frame) UnmarshalVTUnsafe(data []byte) error {
	if len(data) < frameHeaderSize || len(data) < frameHeaderSize+int(data[1]) {
		return fmt.Errorf("%w: size=%d is less than the header", errMalformedFrame, len(data))
	}
	if data[0] != frameVersion {
		return fmt.Errorf("%w: version=%d: expected %d", errMalformedFrame, data[0], frameVersion)
	}
	readWord := func(i int) uint64 { return binary.LittleEndian.Uint64(data[2+8*i:]) }
	bodyOffset := frameHeaderSize + int(data[1])
	*f = frame{
		from: kv.NodeID(readWord(0) >> 32), to: kv.NodeID(readWord(0)), startSequence: readWord(4),
		position: wal.Position{Incarnation: readWord(1), Nonce: readWord(2), Sequence: readWord(3)},
		address:  data[frameHeaderSize:bodyOffset], body: data[bodyOffset:],
	}
	return nil
}

// decoder reads varints and byte strings. After the first error it is empty and returns zero values.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) rejectInput() { d.data, d.err = nil, errMalformedFrame }

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.rejectInput()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBytes() []byte {
	size := d.readVarint()
	if size > uint64(len(d.data)) {
		d.rejectInput()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// message is a Raft message, or one of the additional types, without pointer fields.
type message struct {
	kind                                     raftpb.MessageType
	reject                                   bool
	groupID                                  uint64
	from, to                                 kv.ReplicaID
	term, logTerm, index, commit, rejectHint uint64
	entries                                  []*raftpb.Entry
	incarnation                              uint64 // Of the sender. Set on receipt.
}

func convertFromRaft(groupID uint64, m *raftpb.Message) message {
	return message{
		kind: m.GetType(), reject: m.GetReject(), groupID: groupID, from: m.GetFrom(), to: m.GetTo(), term: m.GetTerm(),
		logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(), rejectHint: m.GetRejectHint(),
		entries: m.Entries,
	}
}

// convertedMessage is a raftpb.Message together with the values of its fields.
type convertedMessage struct {
	values    message
	converted raftpb.Message
}

// setMessage returns m as a raftpb.Message that is valid until the next call.
func (c *convertedMessage) setMessage(m *message) *raftpb.Message {
	c.values = *m
	v := &c.values
	c.converted = raftpb.Message{
		Type: &v.kind, Reject: &v.reject, From: &v.from, To: &v.to, Term: &v.term, LogTerm: &v.logTerm, Index: &v.index,
		Commit: &v.commit, RejectHint: &v.rejectHint, Entries: v.entries,
	}
	return &c.converted
}

// convertToRaft allocates only for a message that Raft answers, because the answer points to its fields. Otherwise the result
// is valid until the next call.
func (l *loop) convertToRaft(m *message) *raftpb.Message {
	if m.kind == raftpb.MsgAppResp || m.kind == raftpb.MsgProp {
		return l.unansweredMessage.setMessage(m)
	}
	return new(convertedMessage).setMessage(m)
}

// appendMessage encodes m. The frame header supplies the node ids, and m.index the entry indexes.
func appendMessage(buffer []byte, m *message) []byte {
	kindAndReject := uint64(m.kind) << 1
	if m.reject {
		kindAndReject |= 1
	}
	buffer = appendVarints(buffer, kindAndReject, m.groupID, m.from>>32, m.to>>32,
		m.term, m.logTerm, m.index, m.commit, m.rejectHint, uint64(len(m.entries)))
	for _, entry := range m.entries {
		buffer = appendBytes(appendVarints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return buffer
}

// readMessage decodes the next message of f, and rejects whatever package raft would panic on.
func (d *decoder) readMessage(f *frame) message {
	kindAndReject, groupID, fromNumber, toNumber := d.readVarint(), d.readVarint(), d.readVarint(), d.readVarint()
	m := message{
		kind: raftpb.MessageType(uint8(kindAndReject >> 1)), reject: kindAndReject&1 != 0, groupID: groupID,
		from: kv.NewReplicaID(uint32(fromNumber), f.from), to: kv.NewReplicaID(uint32(toNumber), f.to),
		term: d.readVarint(), logTerm: d.readVarint(), index: d.readVarint(), commit: d.readVarint(),
		rejectHint: d.readVarint(), incarnation: f.position.Incarnation,
	}
	entryCount := d.readVarint()
	isValid := max(fromNumber, toNumber) < math.MaxUint32 && max(m.term, m.index, m.commit) < math.MaxInt64 &&
		(entryCount == 0 || (m.kind == raftpb.MsgApp || m.kind == msgCommittedEntries) && entryCount <= uint64(len(d.data))/3)
	switch m.kind {
	case raftpb.MsgApp, msgCommitNotice, msgCommitHint, msgSplitQuery, msgSplitCommitted, msgCommittedEntries:
		isValid = isValid && m.term != 0 && toNumber != 0 && m.index != 0 && m.logTerm != 0 && m.logTerm <= m.term
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow:
		isValid = isValid && m.term != 0 && toNumber != 0
	case msgLeaderQuery, msgNotLeader, msgRemoved, msgEntryQuery:
	default:
		isValid = false
	}
	if !isValid {
		d.rejectInput()
	} else if entryCount > 0 {
		d.readEntries(&m, int(entryCount))
	}
	return m
}

func (d *decoder) readEntries(m *message, count int) {
	previousTerm := m.logTerm
	m.entries = make([]*raftpb.Entry, 0, min(count, maxDeferredEntryCount))
	for i := 0; i < count && d.err == nil; i++ {
		term, kind := d.readVarint(), raftpb.EntryType(d.readVarint())
		entry := newEntry(term, m.index+1+uint64(i), kind, d.readBytes())
		if term < previousTerm || term > m.term || !isValidEntry(entry) {
			d.rejectInput()
		}
		previousTerm, m.entries = term, append(m.entries, entry)
	}
}

// newEntry allocates an entry together with the values of its fields.
func newEntry(term, index uint64, kind raftpb.EntryType, data []byte) *raftpb.Entry {
	e := &struct {
		term, index uint64
		kind        raftpb.EntryType
		entry       raftpb.Entry
	}{term: term, index: index, kind: kind}
	e.entry = raftpb.Entry{Term: &e.term, Index: &e.index, Type: &e.kind, Data: data}
	return &e.entry
}

func isValidEntry(entry *raftpb.Entry) bool {
	if isMembershipChange(entry) {
		_, _, err := decodeMembershipChange(entry.Data)
		return err == nil
	}
	commands := decoder{data: entry.Data}
	for len(commands.data) > 0 {
		commands.readBytes()
	}
	return commands.err == nil && entry.GetType() == raftpb.EntryNormal
}
