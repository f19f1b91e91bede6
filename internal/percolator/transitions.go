package percolator

import (
	"bytes"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrCommitTSExpired reports a commit timestamp below a lock's MinCommitTS.
var ErrCommitTSExpired = errors.New("commit timestamp is below min_commit_ts")

// GetConflictTS returns the timestamp above which a put or delete conflicts with mutation.
func GetConflictTS(mutation *pb.Mutation, startTS kv.Timestamp) kv.Timestamp {
	if mutation.HasReadTs {
		return min(mutation.ReadTs, startTS)
	}
	return startTS
}

// PrewriteKey decides whether mutation locks its key. A duplicate request yields ActionNone.
func PrewriteKey(state *KeyState, mutation *pb.Mutation) (Action, error) {
	switch {
	case state.HasOwnLock(), state.OwnCommitTS != 0:
		return ActionNone, nil
	case state.IsRolledBack: // A delayed request must not recreate the lock (invariant 4).
		return ActionNone, newRolledBackError(state)
	case state.LatestVersionTS > GetConflictTS(mutation, state.StartTS), state.LatestLockRecordTS > state.StartTS:
		// This precedes the lock check, because lock resolution cannot clear a conflict.
		conflictTS := max(state.LatestVersionTS, state.LatestLockRecordTS)
		err := kv.ConvertError(newKeyError(pb.Code_CODE_WRITE_CONFLICT, state, conflictTS, "write conflict",
			" conflict_commit_ts=%d: retry with a new start_ts", conflictTS))
		err.HasNewerVersion = state.LatestVersionTS > GetConflictTS(mutation, state.StartTS)
		return ActionNone, err
	case state.Lock != nil:
		return ActionWait, nil
	case mutation.RequireAbsent && state.HasValue:
		return ActionNone, newKeyError(pb.Code_CODE_KEY_EXISTS, state, state.LatestVersionTS, "key exists",
			" commit_ts=%d", state.LatestVersionTS)
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_CHECK:
		return ActionNone, nil
	}
	return ActionLock, nil
}

// CommitPrimary decides the transaction at its primary key, and returns the commit timestamp that is recorded.
func CommitPrimary(state *KeyState, commitTS kv.Timestamp) (Action, kv.Timestamp, error) {
	if err := checkPrimary(state); err != nil {
		return ActionNone, 0, err
	}
	action, err := CommitKey(state, commitTS)
	if action == ActionCommit {
		return action, commitTS, nil
	}
	return action, state.OwnCommitTS, err
}

// CommitKey commits a key of an undecided transaction, whatever the lock's age. A commitTS of 0 counts as expired.
func CommitKey(state *KeyState, commitTS kv.Timestamp) (Action, error) {
	switch {
	case commitTS != 0 && commitTS <= state.StartTS:
		return ActionNone, newCommitOrderError(state, commitTS, state.StartTS+1)
	case state.HasOwnLock() && commitTS < state.Lock.MinCommitTS:
		return ActionNone, ErrCommitTSExpired
	case state.HasOwnLock():
		return ActionCommit, nil
	case state.OwnCommitTS != 0:
		return ActionNone, nil
	}
	return ActionNone, newRolledBackError(state)
}

// RollbackKey rolls the transaction back. Without its lock, the record is still written, to stop a delayed prewrite.
func RollbackKey(state *KeyState) (Action, error) {
	switch {
	case state.HasOwnLock():
		return ActionRollback, nil
	case state.OwnCommitTS != 0:
		return ActionNone, newKeyError(pb.Code_CODE_ALREADY_COMMITTED, state, state.OwnCommitTS,
			"transaction is committed", " commit_ts=%d", state.OwnCommitTS)
	case state.IsRolledBack:
		return ActionNone, nil
	}
	return ActionRollback, nil
}

// ResolveKey applies the outcome that the primary recorded: a commit at commitTS, or a rollback if that is 0.
// It consults only state.Lock.
func ResolveKey(state *KeyState, commitTS kv.Timestamp) (Action, error) {
	switch {
	case !state.HasOwnLock():
		return ActionNone, nil
	case commitTS == 0:
		return ActionRollback, nil
	case commitTS <= state.StartTS:
		return ActionNone, newCommitOrderError(state, commitTS, state.StartTS+1)
	case state.Lock.IsLeaderTimed && bytes.Equal(state.Key, state.Lock.PrimaryKey):
		return ActionNone, newKeyError(pb.Code_CODE_INVALID_ARGUMENT, state, commitTS, "invalid commit timestamp",
			" commit_ts=%d: the primary is undecided, and only its leader selects the timestamp", commitTS)
	case commitTS < state.Lock.MinCommitTS && bytes.Equal(state.Key, state.Lock.PrimaryKey):
		// The primary is undecided, so commitTS is not a recorded outcome, and a reader relies on the push.
		return ActionNone, newCommitOrderError(state, commitTS, state.Lock.MinCommitTS)
	}
	return ActionCommit, nil
}

// CheckStatus returns the transaction's state after the action. isExpired tells whether its lock's TTL has passed.
func CheckStatus(state *KeyState, request *pb.CheckStatusRequest, isExpired bool) (Action, pb.TransactionState, error) {
	if err := checkPrimary(state); err != nil {
		return ActionNone, pb.TransactionState_TRANSACTION_STATE_ABSENT, err
	}
	switch hasOwnLock := state.HasOwnLock(); {
	case hasOwnLock && (isExpired && !request.MayDeferExpiry || request.ForceRollback):
		return ActionRollback, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, nil
	case hasOwnLock && state.Lock.MinCommitTS <= request.ReadTs:
		return ActionPush, pb.TransactionState_TRANSACTION_STATE_LOCKED, nil
	case hasOwnLock:
		return ActionNone, pb.TransactionState_TRANSACTION_STATE_LOCKED, nil
	case state.OwnCommitTS != 0:
		return ActionNone, pb.TransactionState_TRANSACTION_STATE_COMMITTED, nil
	case state.IsRolledBack:
		return ActionNone, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, nil
	case request.RollbackIfAbsent && !request.MayDeferExpiry, request.ForceRollback:
		return ActionRollback, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, nil
	}
	return ActionNone, pb.TransactionState_TRANSACTION_STATE_ABSENT, nil
}

// checkPrimary refuses to decide a transaction at one of its secondary keys.
func checkPrimary(state *KeyState) error {
	if state.HasOwnLock() && !bytes.Equal(state.Key, state.Lock.PrimaryKey) {
		err := kv.ConvertError(newKeyError(pb.Code_CODE_INVALID_ARGUMENT, state, state.StartTS, "key is not the primary",
			" primary_key=%q", state.Lock.PrimaryKey))
		err.PrimaryKey = state.Lock.PrimaryKey
		return err
	}
	return nil
}

// IsNotPrimaryError reports whether err, a result of CheckStatus, says that key has a secondary lock with startTS.
func IsNotPrimaryError(err error, key []byte, startTS kv.Timestamp) bool {
	if !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		return false
	}
	coded := kv.ConvertError(err)
	return coded.Timestamp == startTS && bytes.Equal(coded.Key, key)
}

func newCommitOrderError(state *KeyState, commitTS, minCommitTS kv.Timestamp) error {
	return newKeyError(pb.Code_CODE_INVALID_ARGUMENT, state, commitTS, "invalid commit timestamp",
		" commit_ts=%d: expected at least %d", commitTS, minCommitTS)
}
