// Package multiraft runs many Raft groups on a few event loops over one shared log. It knows nothing of transactions.
//
// A state machine is durable only up to its last flushed checkpoint. Recovery applies the entries after that
// checkpoint again, so applying must be deterministic and tolerate effects that are already on disk. A leader may
// apply a committed entry before its own log has synced it.
//
// Invariants:
//  1. A vote, a vote request or an acknowledgement leaves the node only after the log has synced what it attests.
//  2. A replica publishes a term before it sends any vote in that term.
//  3. A leader announces no commit index above its applied index, so no follower acts on a split or a membership
//     change that the leader has not applied.
//  4. The log is never truncated past a flushed checkpoint.
//  5. A replica id that has a tombstone on this node never runs again.
//  6. A group whose reachable followers are up to date gets no ticks. Node heartbeats wake it.
package multiraft

import (
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// InitialIndex and InitialTerm are the log position of a group that a bootstrap or a split creates.
const (
	InitialIndex = 10
	InitialTerm  = 5
)

var (
	// ErrNotLeader reports that the operation had no effect because the replica does not lead in the given term.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrOutcomeUnknown reports that leadership ended after the command was appended. It may still be applied.
	ErrOutcomeUnknown = errors.New("leadership ended before the command was applied")
	// ErrOverloaded reports that the command was refused because too many bytes are uncommitted.
	ErrOverloaded = errors.New("too many uncommitted commands")
	// ErrReplicaRemoved reports that the replica has a tombstone.
	ErrReplicaRemoved = errors.New("replica was removed from this node")
	// ErrGroupExists reports that AddGroup found a replica that already has a state machine.
	ErrGroupExists = errors.New("replica already has a state machine")
	// ErrClosed reports that the host was closed or has failed.
	ErrClosed = errors.New("raft host is closed")
	// ErrLogDamaged reports that a read found damage in the open log. The next OpenHost tries to salvage the log.
	ErrLogDamaged = errors.New("raft log must be reopened")
	// ErrLogLost reports damage that may hide a vote or an entry of any group. The node must not vote under its id unless
	// the files are restored.
	ErrLogLost = fmt.Errorf("raft log cannot be salvaged: %w", ErrStaleDisk)
	// ErrStaleDisk reports that the log is behind what this node once synced. The node must rejoin under a new id.
	ErrStaleDisk = errors.New("disk is corrupt or older than what this node has acknowledged")
)

// Checkpoint is the log position and membership that a state machine's data reflects.
type Checkpoint struct {
	Index, Term uint64
	Membership  *pb.Membership
}

// Command is one committed proposal.
type Command struct {
	Data   []byte // Immutable. The state machine may keep it.
	Result error  // Set by the state machine and passed to the proposer's callback.
}

// Leadership is a replica's view of its group's leader.
type Leadership struct {
	Term         uint64
	LeaderNodeID kv.NodeID // 0 if unknown.
	IsServing    bool      // This replica leads and has applied an entry of Term.
}

// StateMachine is one replica's data. Its methods run on the group's event loop. An error stops the node.
type StateMachine interface {
	// ApplyCommands applies the commands of the entry at index, in order. commands is empty for an entry without
	// commands and is reused after the call.
	ApplyCommands(index, term uint64, commands []Command) error
	// ApplyMembership applies the membership change at index.
	ApplyMembership(index, term uint64, membership *pb.Membership) error
	// SetLeadership reports every change, before the callbacks of the proposals that it fails.
	SetLeadership(leadership Leadership)
	// WriteCheckpoint records the applied state, to become durable with the next Application.Flush.
	WriteCheckpoint() error
	// OpenSnapshot captures the applied state.
	OpenSnapshot() (SnapshotSource, error)
	// Destroy deletes the data of a removed replica, whose tombstone is already durable.
	Destroy() error
}

// SnapshotSource is read off the event loop.
type SnapshotSource interface {
	// GetHeader returns the argument for the receiver's Application.ReceiveSnapshot.
	GetHeader() []byte
	// ReadChunk returns the next chunk, valid until the next call, or io.EOF.
	ReadChunk() ([]byte, error)
	Close()
}

// SnapshotSink stages a snapshot. Chunks arrive in order, with verified checksums.
type SnapshotSink interface {
	// WriteChunk and Finish run off the event loop. An error abandons the snapshot.
	WriteChunk(chunk []byte) error
	Finish() error
	// Install runs on the event loop. It atomically and durably replaces the replica's data and checkpoint, and
	// returns the state machine to use from now on. An error stops the node.
	Install(group *Group) (StateMachine, error)
	// Close is always called last.
	Close()
}

// Application is the owner of a Host's state machines. Its methods run off the event loops.
type Application interface {
	// ReceiveSnapshot admits a snapshot, or refuses it with an error, after which the leader tries again later.
	ReceiveSnapshot(groupID uint64, checkpoint Checkpoint, header []byte) (SnapshotSink, error)
	// Flush makes every checkpoint written so far durable. It is repeated while the disk is full.
	Flush() error
}
