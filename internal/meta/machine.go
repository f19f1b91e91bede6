package meta

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	groupID           = 1
	stateFileName     = "state"
	snapshotChunkSize = 1 << 20
	maxSnapshotSize   = 256 << 20

	minStateFileSize   = 64 << 10
	paddingFieldNumber = 70    // Of MetaState.padding.
	paddingHeaderSize  = 2 + 5 // Its tag and length.
)

// machine connects the replicated state to package multiraft, as both StateMachine and Application.
type machine struct {
	directory     *datadir.Directory
	setLeadership func(multiraft.Leadership)
	// preserveState runs on the event loop before the snapshot received replaces the applied state.
	preserveState func(group *multiraft.Group, received state.State) error
	group         atomic.Pointer[multiraft.Group]
	applied       atomic.Pointer[pb.MetaState]
	checkpoint    atomic.Pointer[pb.MetaState] // What the state file holds after the next Flush.
	leaderClock   leaderClock
	// written holds the content of the state file. Receiving from it locks the file, and sending unlocks it.
	written chan *pb.MetaState
}

func newMachine(directory *datadir.Directory, stored state.State, setLeadership func(multiraft.Leadership)) *machine {
	m := &machine{directory: directory, setLeadership: setLeadership, written: make(chan *pb.MetaState, 1)}
	m.applied.Store(stored.MetaState)
	m.checkpoint.Store(stored.MetaState)
	m.written <- stored.MetaState
	return m
}

func (m *machine) getState() state.State { return state.State{MetaState: m.applied.Load()} }

// ApplyCommands implements multiraft.StateMachine.
func (m *machine) ApplyCommands(index, term uint64, commands []multiraft.Command) error {
	draft := m.getState().NewDraft(index, term)
	for commandIndex := range commands {
		command := &pb.MetaCommand{}
		if err := command.UnmarshalVT(commands[commandIndex].Data); err != nil {
			return fmt.Errorf("decode meta command at index=%d: %w", index, err)
		}
		if command.Command == nil {
			return fmt.Errorf("meta command at index=%d has an unknown type: upgrade this member", index)
		}
		commands[commandIndex].Result = draft.ApplyCommand(command)
		if sample := command.GetTick().GetSample(); sample != nil {
			m.leaderClock.recordTick(sample.Timestamp)
		}
	}
	m.applied.Store(draft.MetaState)
	return nil
}

// ApplyMembership implements multiraft.StateMachine.
func (m *machine) ApplyMembership(index, term uint64, membership *pb.Membership) error {
	draft := m.getState().NewDraft(index, term)
	draft.Membership = membership
	m.applied.Store(draft.MetaState)
	return nil
}

// SetLeadership implements multiraft.StateMachine.
func (m *machine) SetLeadership(leadership multiraft.Leadership) { m.setLeadership(leadership) }

// WriteCheckpoint implements multiraft.StateMachine.
func (m *machine) WriteCheckpoint() error {
	m.checkpoint.Store(m.applied.Load())
	return nil
}

// Flush implements multiraft.Application.
func (m *machine) Flush() error {
	written := <-m.written
	defer func() { m.written <- written }()
	if checkpoint := m.checkpoint.Load(); checkpoint != written {
		if err := writeStateFile(m.directory, state.State{MetaState: checkpoint}); err != nil {
			return err
		}
		written = checkpoint
	}
	return nil
}

// replaceState durably replaces the applied state.
func (m *machine) replaceState(replacement *pb.MetaState) error {
	m.applied.Store(replacement)
	m.checkpoint.Store(replacement)
	return m.Flush()
}

// Destroy implements multiraft.StateMachine. The member then asks its peers whether it was removed for good.
func (m *machine) Destroy() error {
	m.setLeadership(multiraft.Leadership{})
	current := m.getState()
	return m.replaceState(&pb.MetaState{Genesis: current.Genesis, Nodes: current.Nodes})
}

// OpenSnapshot implements multiraft.StateMachine.
func (m *machine) OpenSnapshot() (multiraft.SnapshotSource, error) {
	return &snapshotSource{captured: m.applied.Load()}, nil
}

// ReceiveSnapshot implements multiraft.Application.
func (m *machine) ReceiveSnapshot(
	id uint64,
	checkpoint multiraft.Checkpoint,
	_ []byte,
) (multiraft.SnapshotSink, error) {
	if id != groupID {
		return nil, fmt.Errorf("snapshot of group_id=%d: a meta member hosts only group %d", id, groupID)
	}
	return &snapshotSink{machine: m, checkpoint: checkpoint}, nil
}

type snapshotSource struct {
	captured *pb.MetaState // Nil once it is encoded.
	unsent   []byte
}

func (s *snapshotSource) GetHeader() []byte { return nil }

func (s *snapshotSource) ReadChunk() (chunk []byte, err error) {
	if s.captured != nil {
		if s.unsent, err = s.captured.MarshalVT(); err != nil {
			return nil, err
		}
		s.captured = nil
	}
	if len(s.unsent) == 0 {
		return nil, io.EOF
	}
	size := min(len(s.unsent), snapshotChunkSize)
	chunk, s.unsent = s.unsent[:size], s.unsent[size:]
	return chunk, nil
}

func (s *snapshotSource) Close() {}

type snapshotSink struct {
	machine    *machine
	checkpoint multiraft.Checkpoint
	content    []byte
	received   pb.MetaState
}

func (s *snapshotSink) WriteChunk(chunk []byte) error {
	if len(s.content)+len(chunk) > maxSnapshotSize {
		return fmt.Errorf("meta snapshot exceeds %d bytes", maxSnapshotSize)
	}
	s.content = append(s.content, chunk...)
	return nil
}

func (s *snapshotSink) Finish() error {
	if err := s.received.UnmarshalVT(s.content); err != nil {
		return fmt.Errorf("decode meta snapshot: %w", err)
	}
	if s.received.GetGenesis().GetClusterId() != s.machine.getState().Genesis.ClusterId {
		return errors.New("meta snapshot belongs to another cluster")
	}
	s.received.AppliedIndex, s.received.AppliedTerm = s.checkpoint.Index, s.checkpoint.Term
	s.received.Membership, s.content = s.checkpoint.Membership, nil
	return nil
}

func (s *snapshotSink) Install(group *multiraft.Group) (multiraft.StateMachine, error) {
	if err := s.machine.preserveState(group, state.State{MetaState: &s.received}); err != nil {
		return nil, err
	}
	s.machine.group.Store(group)
	return s.machine, s.machine.replaceState(&s.received)
}

func (s *snapshotSink) Close() {}

// writeStateFile pads the file, so that on a full disk the state can still grow and the log still be truncated.
func writeStateFile(directory *datadir.Directory, content state.State) error {
	// A binary that does not know the content must reject the directory.
	if err := directory.RaiseClusterVersion(content.GetVersion()); err != nil {
		return err
	}
	encoded, err := content.MarshalVT()
	if err != nil {
		return err
	}
	writePadded := func(minSize int) error {
		size := max(minSize, directory.GetSpareCapacity(stateFileName))
		return directory.OverwriteFile(stateFileName, appendPadding(slices.Clip(encoded), size))
	}
	requiredSize, reservedSize := len(encoded)+paddingHeaderSize, getReservedSize(len(encoded))
	if err = writePadded(reservedSize); err == nil && directory.GetSpareCapacity(stateFileName) < reservedSize {
		err = writePadded(reservedSize) // The spare is the previous version, and needs the same size.
	}
	if fsutil.IsOutOfSpace(err) {
		err = writePadded(requiredSize)
	}
	return err
}

// getReservedSize returns the size to which a state of encodedSize bytes is padded if the disk has space.
func getReservedSize(encodedSize int) int {
	requiredSize := encodedSize + paddingHeaderSize
	return max(minStateFileSize, 1<<bits.Len(uint(requiredSize+requiredSize/2)))
}

// appendPadding extends an encoded MetaState to exactly size bytes with its padding field. The field's length is a
// varint of a fixed width.
func appendPadding(encoded []byte, size int) []byte {
	length := size - len(encoded) - paddingHeaderSize
	encoded = protowire.AppendTag(encoded, paddingFieldNumber, protowire.BytesType)
	encoded = append(encoded, byte(length)|0x80, byte(length>>7)|0x80, byte(length>>14)|0x80, byte(length>>21)|0x80, byte(length>>28))
	return append(encoded, make([]byte, length)...)
}

func readStateFile(directory *datadir.Directory) (state.State, error) {
	encoded, err := directory.ReadFile(stateFileName)
	if err != nil {
		return state.State{}, err
	}
	stored := state.State{MetaState: &pb.MetaState{}}
	if err := stored.UnmarshalVT(encoded); err != nil || stored.Genesis == nil {
		return state.State{}, fmt.Errorf("decode %s: %w", stateFileName, datadir.ErrCorrupt)
	}
	stored.Padding = nil
	return stored, nil
}
