// Package multiraft runs many Raft groups on a few event loops over one shared log. It knows nothing of transactions.
//
// A state machine is durable only up to its last flushed checkpoint. Recovery applies the entries after that
// checkpoint again, so applying must be deterministic and tolerate effects that are already on disk.
package multiraft

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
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
	// ErrStaleDisk reports that the log is corrupt or behind what this node once synced. The node must rejoin
	// under a new id.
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
	// Flush makes every checkpoint written so far durable.
	Flush() error
}

// Config configures a Host.
type Config struct {
	NodeID      kv.NodeID
	ClusterID   uint64
	Address     string // Advertised to peers, which reply to it.
	FS          vfs.FS
	Directory   string
	Server      *transport.Server
	Pool        *transport.Pool
	Application Application
	// ResolveAddress returns the address of nodeID, or "" if it is not known yet. It must not block.
	ResolveAddress func(nodeID kv.NodeID) string
	LoopCount      int
	LogSegmentSize int64 // 0 selects the default.
	MaxLogSize     int64 // Size above which the log is checkpointed and truncated. 0 selects the default.
	LogCacheSize   int64 // 0 selects the default.
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
	// OnFailure is called once when the node must stop: a disk or state machine error, or ErrStaleDisk.
	OnFailure func(error)
}

// Host runs the groups of one node. It is safe for concurrent use.
type Host struct{}

// OpenHost recovers the log; a corrupt one yields ErrStaleDisk. The host takes no part in Raft until Start.
func OpenHost(config Config) (*Host, error) { panic("unimplemented") }

// AddGroup attaches stateMachine, whose data is at checkpoint, to groupID. Call it for each stored replica before
// Start, and for a bootstrap or a split afterwards; it does not block, so ApplyCommands may call it. The term, vote
// and log that the group already has are kept. If campaign is true, the replica starts an election at once.
// ErrReplicaRemoved means that the caller must delete the data.
func (h *Host) AddGroup(groupID uint64, checkpoint Checkpoint, stateMachine StateMachine, campaign bool) (*Group, error) {
	panic("unimplemented")
}

// Start compares the disk with the recorded positions and with what the peers of its groups remember, waiting up to
// 10 s for absent peers. It returns ErrStaleDisk, or raises the incarnation and starts the groups.
func (h *Host) Start(ctx context.Context, recorded ...*pb.LogPosition) error { panic("unimplemented") }

// GetPosition returns the synced position of the local log.
func (h *Host) GetPosition() *pb.LogPosition { panic("unimplemented") }

// CheckPosition returns ErrStaleDisk if recorded proves that this node's disk was rolled back.
func (h *Host) CheckPosition(recorded *pb.LogPosition) error { panic("unimplemented") }

// ListPeerPositions returns the highest position seen of each peer.
func (h *Host) ListPeerPositions() []*pb.LogPosition { panic("unimplemented") }

// IsDiskSlow reports whether the node is refusing leadership because of its disk.
func (h *Host) IsDiskSlow() bool { panic("unimplemented") }

// ResignLeadership hands every led group to another voter and refuses leadership from now on.
// It returns when the node leads no group that has another live voter, or when ctx ends.
func (h *Host) ResignLeadership(ctx context.Context) { panic("unimplemented") }

// Close stops the groups, fails pending callbacks and waits for the host's goroutines.
func (h *Host) Close() error { panic("unimplemented") }

// Group is the local replica of one Raft group. It is safe for concurrent use. Callbacks run exactly once, possibly
// before the method returns, and must not block.
type Group struct{}

// Propose replicates data, which the caller must not modify, if the replica is serving in term. Proposals are applied
// in the order of the calls. done receives Command.Result after the local apply, or ErrNotLeader, ErrOverloaded or
// ErrOutcomeUnknown.
func (g *Group) Propose(term uint64, data []byte, done func(error)) { panic("unimplemented") }

// ConfirmLeadership calls done with nil once a quorum has attested, later than this call, that it knows no term above
// term; otherwise with ErrNotLeader, within an election timeout. It does not wait for any entry to be applied.
func (g *Group) ConfirmLeadership(term uint64, done func(error)) { panic("unimplemented") }

// ChangeReplicas adds a voter on addNodeID and removes the replica on removeNodeID; either may be 0. The new replica
// catches up as a learner first, and a swap uses joint consensus. The call is idempotent. To remove the leader, it
// transfers leadership and returns ErrNotLeader, so that the caller repeats the call on the new leader.
func (g *Group) ChangeReplicas(ctx context.Context, addNodeID, removeNodeID kv.NodeID) error {
	panic("unimplemented")
}

// TransferLeadership returns when the voter on nodeID leads, or with an error after an election timeout.
func (g *Group) TransferLeadership(ctx context.Context, nodeID kv.NodeID) error { panic("unimplemented") }

// RemoveIfExcluded destroys the replica if membership, a committed one, is newer than its own and excludes it.
func (g *Group) RemoveIfExcluded(membership *pb.Membership) { panic("unimplemented") }
