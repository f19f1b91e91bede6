// Package wal is the Raft log that all groups of a node share: recycled, checksummed segments with group fsync.
//
// A mutation is visible to its GroupLog's readers at once, and durable once a later Sync has completed. Recovery
// restores a prefix of the mutations, in the order in which they were made across all groups.
package wal

import (
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// ErrCorrupt reports damage to synced records. A torn tail is not corruption.
var ErrCorrupt = errors.New("log is corrupt")

// Config configures a Log.
type Config struct {
	FS          vfs.FS
	Directory   string
	ClusterID   uint64
	SegmentSize int64 // 0 selects the default.
	CacheSize   int64 // Bound on the payload bytes of durable entries kept in memory. 0 selects the default.
	Logger      *slog.Logger
	// OnFailure is called once if a write or sync fails. No Sync callback runs afterwards.
	OnFailure func(error)
}

// Position identifies how much of the log is synced.
type Position struct{ Incarnation, Nonce, Sequence uint64 }

// Log is safe for concurrent use.
type Log struct{}

// Open recovers the log, or creates it in an empty directory, and syncs what it recovered.
// It leaves the position unchanged.
func Open(config Config) (*Log, error) { panic("unimplemented") }

// Close stops the log. Pending Sync callbacks may not run.
func (l *Log) Close() error { panic("unimplemented") }

// GetPosition returns the synced position. It covers every Sync whose callback has started, and a recovery of an
// intact disk never returns a lower one.
func (l *Log) GetPosition() Position { panic("unimplemented") }

// StartIncarnation durably increments the incarnation and draws a new nonce.
func (l *Log) StartIncarnation() error { panic("unimplemented") }

// Sync calls done once every earlier mutation is durable. Callbacks run in order on one goroutine and must not block.
func (l *Log) Sync(done func()) { panic("unimplemented") }

// GetSyncDelay returns the age of the oldest Sync that has not completed, or 0.
func (l *Log) GetSyncDelay() time.Duration { panic("unimplemented") }

// GetUnsyncedSize returns the bytes that wait for a write or sync.
func (l *Log) GetUnsyncedSize() int64 { panic("unimplemented") }

// GetSize returns the bytes in live segments.
func (l *Log) GetSize() int64 { panic("unimplemented") }

// ListGroups returns the ids of the groups that have state, tombstones included.
func (l *Log) ListGroups() []uint64 { panic("unimplemented") }

// GetGroup returns the log of groupID, which is empty for a new group.
func (l *Log) GetGroup(groupID uint64) *GroupLog { panic("unimplemented") }

// ListPinningGroups returns, for each group with entries older than the newest retainedSize bytes of the log, the
// index to which it must truncate to release them. The log recycles released segments itself, and carries hard
// states and tombstones forward.
func (l *Log) ListPinningGroups(retainedSize int64) map[uint64]uint64 { panic("unimplemented") }

// GroupLog is the part of the log that belongs to one Raft group. One goroutine at a time may use it.
// FirstIndex, LastIndex, Term and Entries follow raft.Storage.
type GroupLog struct{}

// GetReplicaID returns the local replica, or 0 if there is none.
func (g *GroupLog) GetReplicaID() uint64 { panic("unimplemented") }

// SetReplicaID records the local replica.
func (g *GroupLog) SetReplicaID(replicaID uint64) { panic("unimplemented") }

// GetTombstone returns the highest replica id that was removed from this node, or 0.
func (g *GroupLog) GetTombstone() uint64 { panic("unimplemented") }

// Remove drops the replica id, hard state and entries, and raises the tombstone to replicaID.
func (g *GroupLog) Remove(replicaID uint64) { panic("unimplemented") }

// GetHardState returns the most recent hard state.
func (g *GroupLog) GetHardState() (term, vote, commit uint64) { panic("unimplemented") }

// SetHardState records the hard state. A change of commit alone is written only with the group's next record.
func (g *GroupLog) SetHardState(term, vote, commit uint64) { panic("unimplemented") }

// Append replaces the log from entries[0].Index on. It keeps references to the entries.
func (g *GroupLog) Append(entries []*raftpb.Entry) { panic("unimplemented") }

// Reset drops all entries. The log continues after index, whose term is term.
func (g *GroupLog) Reset(index, term uint64) { panic("unimplemented") }

// Truncate drops the entries up to and including index.
func (g *GroupLog) Truncate(index uint64) { panic("unimplemented") }

// ReleaseCache hints that the entries up to and including index are unlikely to be read again.
func (g *GroupLog) ReleaseCache(index uint64) { panic("unimplemented") }

// FirstIndex implements raft.Storage.
func (g *GroupLog) FirstIndex() (uint64, error) { panic("unimplemented") }

// LastIndex implements raft.Storage.
func (g *GroupLog) LastIndex() (uint64, error) { panic("unimplemented") }

// Term implements raft.Storage.
func (g *GroupLog) Term(index uint64) (uint64, error) { panic("unimplemented") }

// Entries implements raft.Storage. Entries that are not cached are read from the segments.
func (g *GroupLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) { panic("unimplemented") }
