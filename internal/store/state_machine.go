package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A replicated command is a kind byte, the range version under which it was evaluated as a uvarint, and a payload.
const (
	commandEffects   byte = 1  // mvcc.Effects.
	commandSplit     byte = 2  // pb.SplitCommand.
	commandChecksum  byte = 3  // pb.ChecksumCommand.
	commandSafePoint byte = 4  // pb.RaiseSafePointRequest.
	commandBarrier   byte = 8  // Empty. It raises the range version.
	commandIngest    byte = 9  // The result of mvcc.Range.EvaluateIngestion.
	commandIdleMark  byte = 30 // pb.IdleMarkCommand.

	commandRestoreState byte = 60 // pb.RestoreState.
)

// commandAppliers applies the payload of each kind but commandEffects, whose payloads are applied together.
var commandAppliers = map[byte]func(r *replica, payload []byte) error{
	commandSplit: newMessageApplier((*replica).applySplit),
	commandChecksum: newMessageApplier(func(r *replica, command *pb.ChecksumCommand) error {
		r.startChecksum(command)
		return nil
	}),
	commandSafePoint: newMessageApplier(func(r *replica, command *pb.RaiseSafePointRequest) error {
		return r.store.engine.DiscardHistory(command.SafePoint)
	}),
	commandBarrier: func(r *replica, _ []byte) error {
		r.applyBarrier()
		return nil
	},
	commandIngest:   (*replica).applyIngestion,
	commandIdleMark: newMessageApplier((*replica).applyIdleMark),

	commandRestoreState: newMessageApplier((*replica).applyRestoreState),
}

// newMessageApplier returns a function that decodes a payload and passes it to apply.
func newMessageApplier[Command any, Pointer interface {
	*Command
	UnmarshalVT([]byte) error
}](apply func(*replica, Pointer) error) func(*replica, []byte) error {
	return func(r *replica, payload []byte) error {
		command := Pointer(new(Command))
		if err := command.UnmarshalVT(payload); err != nil {
			return err
		}
		return apply(r, command)
	}
}

// errViewChanged reports that an operation had no effect, or that its result is void, because the replica's view
// changed. The operation starts again from findLeader.
var errViewChanged = errors.New("range changed during the request")

// newCommand returns a command header, with room for payloadSize more bytes.
func (v *rangeView) newCommand(kind byte, payloadSize int) []byte {
	return v.appendCommandHeader(make([]byte, 0, 1+binary.MaxVarintLen64+payloadSize), kind)
}

func (v *rangeView) appendCommandHeader(buffer []byte, kind byte) []byte {
	return binary.AppendUvarint(append(buffer, kind), v.descriptor.Version)
}

func decodeCommand(data []byte) (kind byte, version uint64, payload []byte, hasHeader bool) {
	version, versionSize := binary.Uvarint(data[min(1, len(data)):])
	if versionSize <= 0 {
		return 0, 0, nil, false
	}
	return data[0], version, data[1+versionSize:], true
}

func (v *rangeView) proposeMessage(kind byte, payload transport.Message) error {
	size := payload.SizeVT()
	command := v.newCommand(kind, size)
	command = command[:len(command)+size]
	if _, err := payload.MarshalToSizedBufferVT(command); err != nil {
		return err
	}
	return v.proposeCommand(command)
}

// ApplyCommands implements multiraft.StateMachine.
//
// A command that follows a split in the same entry was evaluated before the split and is rejected, so the checkpoint
// that the split writes covers the whole entry.
func (r *replica) ApplyCommands(index, term uint64, commands []multiraft.Command) error {
	r.appliedIndex, r.appliedTerm = index, term
	writtenBytes := 0
	for i := range commands {
		kind, version, payload, hasHeader := decodeCommand(commands[i].Data)
		if !hasHeader {
			return fmt.Errorf("command at index=%d has no header", index)
		}
		if version != r.view.Load().descriptor.Version {
			commands[i].Result = errViewChanged
			continue
		}
		if kind == commandEffects {
			r.effects = append(r.effects, payload)
			writtenBytes += len(payload)
			continue
		}
		if err := r.applyEffects(); err != nil {
			return err
		}
		apply := commandAppliers[kind]
		if apply == nil {
			return fmt.Errorf("command at index=%d has the unknown kind=%d: the log was written by a newer version", index, kind)
		}
		if err := apply(r, payload); err != nil {
			return fmt.Errorf("apply command kind=%d at index=%d: %w", kind, index, err)
		}
	}
	r.writtenBytes.Add(uint64(writtenBytes))
	return r.applyEffects()
}

func (r *replica) applyEffects() error {
	if len(r.effects) == 0 {
		return nil
	}
	apply := r.columns.DeferEffects
	if r.view.Load().leadership.IsServing {
		apply = r.columns.Apply
	} else {
		r.store.recordFollowerCommand(r.effects[0])
	}
	err := apply(r.effects)
	clear(r.effects)
	r.effects = r.effects[:0]
	return err
}

// ApplyMembership implements multiraft.StateMachine.
func (r *replica) ApplyMembership(index, term uint64, membership *pb.Membership) error {
	r.appliedIndex, r.appliedTerm = index, term
	r.updateView(func(view *rangeView) {
		view.descriptor = view.descriptor.CloneVT()
		view.descriptor.Membership = membership
	})
	return nil
}

// SetLeadership implements multiraft.StateMachine.
func (r *replica) SetLeadership(leadership multiraft.Leadership) {
	if leadership.IsServing {
		if err := r.columns.FinishDeferredEffects(); err != nil {
			r.store.stop(err)
			return
		}
		r.columns.StartTerm(leadership.Term)
		// Keep-alives are not replicated, so a new leader restarts every TTL.
		r.columns.ListLocks(1, func(lock *mvcc.Lock) bool {
			lock.KeepAlive(0)
			return false
		})
	}
	wasLeading := r.isLeading()
	r.updateView(func(view *rangeView) {
		if leadership.LeaderNodeID != view.leadership.LeaderNodeID {
			view.leadershipChange = time.Now()
		}
		if leadership.IsServing && view.leadership != leadership {
			view.termStartIndex = r.appliedIndex
		}
		view.leadership = leadership
	})
	if wasLeading && !leadership.IsServing {
		r.columns.ListLocks(1, func(lock *mvcc.Lock) bool {
			r.columns.NotifyWatchers(lock)
			return false
		})
	}
}

func (r *replica) getState() *pb.RangeState {
	return &pb.RangeState{Range: r.view.Load().descriptor, AppliedIndex: r.appliedIndex, AppliedTerm: r.appliedTerm, IdleMarkTs: r.idleMarkTS}
}

// WriteCheckpoint implements multiraft.StateMachine.
func (r *replica) WriteCheckpoint() error { return r.columns.WriteCheckpoint(r.getState()) }

// OpenSnapshot implements multiraft.StateMachine.
func (r *replica) OpenSnapshot() (multiraft.SnapshotSource, error) {
	source, err := r.columns.OpenSnapshot(r.getState())
	if err != nil {
		return nil, err
	}
	return source, nil
}

// Destroy implements multiraft.StateMachine. The span stays occupied until its data is gone.
func (r *replica) Destroy() error {
	r.stopServing()
	if err := r.columns.Destroy(); err != nil {
		return err
	}
	return r.store.replicas.update(func() error {
		r.store.replicas.deleteReplica(r)
		return nil
	})
}
