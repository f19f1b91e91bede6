// Package mvcc stores the lock, data and write columns of a node's ranges and evaluates requests against them.
//
// Versions live in Pebble, without its write-ahead log. Locks live in memory and reach Pebble only in a checkpoint.
// Recovery loads each range's last flushed checkpoint, and the Raft log replays the effects after it.
//
// Locks and versions share no engine snapshot, so order matters: a read checks locks and then reads versions, and
// Apply publishes a version before it removes the lock.
//
// A *pb.Error is a deterministic answer to a request. Any other error is a failure of the local disk.
package mvcc

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrCorrupt reports damaged files.
var ErrCorrupt = errors.New("storage engine is corrupt")

// Config configures an Engine.
type Config struct {
	FS          vfs.FS
	Directory   string
	ClusterID   uint64
	MemoryLimit int64 // Budget for memtables, block cache, version cache and recent-write tables; at least 8 MiB.
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// OnFailure is called when the engine cannot continue. The engine never exits the process.
	OnFailure func(error)
}

// Engine is the storage of one store. It is safe for concurrent use.
type Engine struct{}

// OpenEngine opens or creates the engine and returns its ranges, as of their checkpoints.
func OpenEngine(config Config) (*Engine, []*Range, error) { panic("unimplemented") }

// Close closes the engine without flushing. No other call may be running.
func (e *Engine) Close() error { panic("unimplemented") }

// Flush makes every earlier write durable.
func (e *Engine) Flush() error { panic("unimplemented") }

// CreateRange checkpoints a new, empty range.
func (e *Engine) CreateRange(state *pb.RangeState) (*Range, error) { panic("unimplemented") }

// GetSafePoint returns the highest safe point at which data of this engine, received snapshots included, may have
// been collected. It rises before the data is deleted, and survives a restart if a deletion does.
func (e *Engine) GetSafePoint() kv.Timestamp { panic("unimplemented") }

// GetLockSize returns the memory that the locks of all ranges use.
func (e *Engine) GetLockSize() int64 { panic("unimplemented") }

// GetDiskSize returns the size of the engine's files.
func (e *Engine) GetDiskSize() uint64 { panic("unimplemented") }

// IsBacklogged reports whether flushes or compactions lag so much that new transactions should be refused.
func (e *Engine) IsBacklogged() bool { panic("unimplemented") }

// Lock is an entry of the lock column. Its exported fields are immutable; a push replaces the Lock.
type Lock struct {
	Key, PrimaryKey      []byte
	StartTS, MinCommitTS kv.Timestamp
	BatchIDs             []kv.Timestamp
}

// GetAge returns the time since this replica applied or loaded the lock.
func (l *Lock) GetAge() time.Duration { panic("unimplemented") }

// GetRemainingTTL returns the time until the lock expires on this replica. It is negative after that.
func (l *Lock) GetRemainingTTL() time.Duration { panic("unimplemented") }

// KeepAlive restarts the TTL on this replica, and lengthens it to ttl if that is longer.
func (l *Lock) KeepAlive(ttl time.Duration) { panic("unimplemented") }

// Range holds the columns of one replica.
//
// Reads are safe for concurrent use. The Evaluate methods are too, if the caller holds the latches of the keys until
// the effects are applied. The caller checks range bounds, leadership and the safe point. Apply, WriteCheckpoint,
// Split, OpenSnapshot, OpenChecksum and Destroy must not run concurrently with each other.
type Range struct{}

// GetLoadedState returns the checkpoint with which the range was opened or created.
func (r *Range) GetLoadedState() *pb.RangeState { panic("unimplemented") }

// ReadOptions select a snapshot.
type ReadOptions struct {
	ReadTS kv.Timestamp
	// IgnoredStartTS holds the transactions that are known not to commit at or before ReadTS.
	IgnoredStartTS map[kv.Timestamp]struct{}
	BypassCache    bool // Do not fill the version cache.
}

// GetValues appends the values of keys to response, until its size reaches the page size. It stops at a key whose
// lock may commit at or before options.ReadTS and returns that lock.
func (r *Range) GetValues(keys [][]byte, options ReadOptions, response *pb.GetResponse) (*Lock, error) {
	panic("unimplemented")
}

// GetCachedValue reads key without touching Pebble. isHit is false if that is not possible, or a lock interferes.
func (r *Range) GetCachedValue(key []byte, readTS kv.Timestamp) (value []byte, found, isHit bool) {
	panic("unimplemented")
}

// Scan fills response with one page of request, whose span lies inside the range. HasMore and ResumeKey refer to that
// span. The work for a page is bounded. If locks that may commit at or before options.ReadTS cut the page short, Scan
// returns the rows before the first of them, and some of those locks, in scan order.
func (r *Range) Scan(request *pb.ScanRequest, options ReadOptions, response *pb.ScanResponse) ([]*Lock, error) {
	panic("unimplemented")
}

// LatestValue is the newest committed value of a key.
type LatestValue struct {
	Value    []byte
	Found    bool
	CommitTS kv.Timestamp // Of the newest put or delete, or 0.
	// ReadTS is at least CommitTS, and every later version of the key commits above it. It derives from applied
	// commit timestamps alone, so this holds on a deposed leader too.
	ReadTS kv.Timestamp
}

// GetLatestValue returns the newest committed value of key, or the lock on key if there is one.
func (r *Range) GetLatestValue(key []byte) (LatestValue, *Lock, error) { panic("unimplemented") }

// GetLock returns the lock on key, or nil.
func (r *Range) GetLock(key []byte) *Lock { panic("unimplemented") }

// GetLockCount returns the number of locks.
func (r *Range) GetLockCount() int { panic("unimplemented") }

// ListLocks returns, in key order, up to limit locks for which isSelected returns true.
func (r *Range) ListLocks(limit int, isSelected func(*Lock) bool) []*Lock { panic("unimplemented") }

// WatchLock returns a channel that is closed once lock is removed, replaced, or moved by a split or Destroy.
func (r *Range) WatchLock(lock *Lock) <-chan struct{} { panic("unimplemented") }

// Effects is an encoded list of writes, which the leader replicates and every replica applies. Evaluate methods
// append to Data, so the caller may put a header there first; on an error or a returned lock they append nothing.
type Effects struct{ Data []byte }

// EvaluatePrewrite locks the keys of request, with a MinCommitTS of at least minCommitTS. It returns commitTS if the
// transaction has already committed, or the first foreign lock if no key has a conflict.
func (r *Range) EvaluatePrewrite(effects *Effects, request *pb.PrewriteRequest, minCommitTS kv.Timestamp) (
	commitTS kv.Timestamp, foreignLock *Lock, err error,
) {
	panic("unimplemented")
}

// ErrCommitTSExpired reports a commit timestamp below the primary lock's MinCommitTS.
var ErrCommitTSExpired = errors.New("commit timestamp is below min_commit_ts")

// EvaluateCommit commits keys, of which the first is the primary, and returns the recorded commit timestamp.
// The errors are ErrCommitTSExpired, CODE_ROLLED_BACK and CODE_INVALID_ARGUMENT.
func (r *Range) EvaluateCommit(effects *Effects, keys [][]byte, startTS, commitTS kv.Timestamp) (kv.Timestamp, error) {
	panic("unimplemented")
}

// EvaluateRollback rolls back keys, locked or not, or fails with CODE_ALREADY_COMMITTED.
func (r *Range) EvaluateRollback(effects *Effects, keys [][]byte, startTS kv.Timestamp) error {
	panic("unimplemented")
}

// EvaluateResolution commits or rolls back those keys of resolution that have its transaction's lock.
func (r *Range) EvaluateResolution(effects *Effects, resolution *pb.LockResolution) error {
	panic("unimplemented")
}

// EvaluateStatus fills response, except IsBelowSafePoint. A live lock that can commit at or before request.ReadTS is
// pushed to pushTS, which exceeds request.ReadTS.
func (r *Range) EvaluateStatus(effects *Effects, request *pb.CheckStatusRequest, pushTS kv.Timestamp,
	response *pb.CheckStatusResponse,
) error {
	panic("unimplemented")
}

// EvaluateBatchResolution fills response from the commit record of the anchor that lists request.BatchId. Without
// one it writes a rollback record for the id, unless the anchor's lock lists the id: then it returns that lock.
func (r *Range) EvaluateBatchResolution(effects *Effects, request *pb.ResolveBatchRequest,
	response *pb.ResolveBatchResponse,
) (*Lock, error) {
	panic("unimplemented")
}

// Apply applies encoded effects in order, in one engine batch. The elements are immutable, and locks may alias them.
func (r *Range) Apply(effects [][]byte) error { panic("unimplemented") }

// WriteCheckpoint atomically writes state and the lock column. The next Flush makes them durable.
func (r *Range) WriteCheckpoint(state *pb.RangeState) error { panic("unimplemented") }

// Split narrows the range to left, moves the other locks to one new range for each element of right, and checkpoints
// all of them atomically.
func (r *Range) Split(left *pb.RangeState, right []*pb.RangeState) ([]*Range, error) { panic("unimplemented") }

// Destroy atomically deletes the range's checkpoint, locks and versions.
func (r *Range) Destroy() error { panic("unimplemented") }

// EstimateSize returns the approximate size of the range's versions, unflushed ones included. It is cheap.
func (r *Range) EstimateSize() (uint64, error) { panic("unimplemented") }

// FindSplitKey returns a key above the start key that divides the range's data about evenly, or nil if there is none.
func (r *Range) FindSplitKey() ([]byte, error) { panic("unimplemented") }

// CollectGarbage deletes the records that no read at or above safePoint needs. It is local to this replica, runs
// beside every other method, and returns at once if the range cannot have garbage. The caller must not run it before
// recovery has replayed the log.
func (r *Range) CollectGarbage(ctx context.Context, safePoint kv.Timestamp) error { panic("unimplemented") }

// OpenChecksum captures the range. The returned function, which must be called once, hashes the locks and the records
// that garbage collection at safePoint keeps. It fails if the engine's safe point was above safePoint.
func (r *Range) OpenChecksum(safePoint kv.Timestamp) func(context.Context) (uint64, error) {
	panic("unimplemented")
}

// SnapshotSource streams a captured range. It implements multiraft.SnapshotSource.
type SnapshotSource struct{}

// OpenSnapshot captures the range, whose applied state is state.
func (r *Range) OpenSnapshot(state *pb.RangeState) (*SnapshotSource, error) { panic("unimplemented") }

// GetHeader returns the argument for Engine.ReceiveSnapshot.
func (s *SnapshotSource) GetHeader() []byte { panic("unimplemented") }

// ReadChunk returns the next chunk, valid until the next call, or io.EOF.
func (s *SnapshotSource) ReadChunk() ([]byte, error) { panic("unimplemented") }

// Close releases the captured state.
func (s *SnapshotSource) Close() { panic("unimplemented") }

// SnapshotSink stages a received range in table files.
type SnapshotSink struct{}

// ReceiveSnapshot starts to stage the snapshot that has header.
func (e *Engine) ReceiveSnapshot(header []byte) (*SnapshotSink, error) { panic("unimplemented") }

// GetState returns the sender's state.
func (s *SnapshotSink) GetState() *pb.RangeState { panic("unimplemented") }

// WriteChunk stages the next chunk.
func (s *SnapshotSink) WriteChunk(chunk []byte) error { panic("unimplemented") }

// Finish syncs the staged files, and flushes the engine if an unflushed split, removal or write could otherwise be
// replayed over the installed data after a crash.
func (s *SnapshotSink) Finish() error { panic("unimplemented") }

// Install atomically and durably replaces the snapshot's span, and the whole span of replaced if that is not nil.
// replaced must not be used for writes afterwards, and its garbage collection stops first.
func (s *SnapshotSink) Install(replaced *Range) (*Range, error) { panic("unimplemented") }

// Close deletes the staged files.
func (s *SnapshotSink) Close() { panic("unimplemented") }
