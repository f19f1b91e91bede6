// Package percolator computes per-key state transitions. It performs no I/O and reads no clock.
// The caller holds the key's latch from loading a KeyState until the resulting Action is applied.
//
// Invariants for each key:
//  1. At most one lock exists.
//  2. Every commit record has CommitTS > StartTS.
//  3. No commit timestamp lies strictly between the StartTS and CommitTS of another commit record. The exception is the record
//     of a batch's queued key, which is evaluated, locked and committed in one command. No request asks for it, as it is no primary.
//  4. Each StartTS has at most one of a lock, a commit record and a rollback record.
package percolator

import (
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Lock is the replicated part of a lock.
type Lock struct {
	Key, PrimaryKey      []byte
	StartTS, MinCommitTS kv.Timestamp
	BatchIDs             []kv.Timestamp // Only on a primary.
	Kind                 pb.MutationKind
	// IsLeaderTimed promises that the commit timestamp is one that the primary's leader fetches while it serves the commit.
	IsLeaderTimed bool
}

// CanChangeSnapshot reports whether the lock's transaction may commit a version that a read at readTS sees.
func (l *Lock) CanChangeSnapshot(readTS kv.Timestamp) bool {
	return l.MinCommitTS <= readTS && l.Kind != pb.MutationKind_MUTATION_KIND_LOCK
}

// KeyState describes a key from the viewpoint of the transaction that started at StartTS.
// If that transaction holds the lock, the fields after Lock are not consulted.
type KeyState struct {
	Key     []byte
	StartTS kv.Timestamp
	Lock    *Lock // Of any transaction, or nil.

	OwnCommitTS  kv.Timestamp // Of the transaction's commit record, or 0.
	IsRolledBack bool         // The transaction has a rollback record.

	// The remaining fields serve PrewriteKey. A timestamp that is too low to conflict may be given as 0.
	LatestVersionTS    kv.Timestamp // Of the newest put or delete.
	LatestLockRecordTS kv.Timestamp // Of the newest committed lock-only mutation.
	HasValue           bool         // The newest version is a put. Consulted only for Mutation.RequireAbsent.
}

// HasOwnLock reports whether the transaction holds the lock.
func (s *KeyState) HasOwnLock() bool { return s.Lock != nil && s.Lock.StartTS == s.StartTS }

// Action is the result of a transition.
type Action uint8

// The actions.
const (
	ActionNone     Action = iota // Write nothing: the request is a duplicate or a check.
	ActionWait                   // Write nothing: the foreign lock must be resolved first.
	ActionLock                   // Write the lock.
	ActionCommit                 // Write the commit record and delete the lock.
	ActionRollback               // Write the rollback record and delete the transaction's lock, if there is one.
	ActionPush                   // Raise the lock's MinCommitTS.
)

// newKeyError returns an error whose message starts with summary and state's key and start timestamp.
func newKeyError(code pb.Code, state *KeyState, timestamp kv.Timestamp, summary, format string,
	arguments ...any,
) error {
	err := kv.NewError(code, "%s: key=%q start_ts=%d"+format,
		append([]any{summary, state.Key, state.StartTS}, arguments...)...)
	err.Key, err.Timestamp = state.Key, timestamp
	return err
}

func newRolledBackError(state *KeyState) error {
	return newKeyError(pb.Code_CODE_ROLLED_BACK, state, state.StartTS, "transaction is rolled back",
		": retry with a new start_ts")
}
