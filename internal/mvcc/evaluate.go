package mvcc

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/percolator"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrCommitTSExpired reports a commit timestamp below a lock's MinCommitTS.
var ErrCommitTSExpired = percolator.ErrCommitTSExpired

// keyState is a percolator.KeyState with the lock that it refers to.
type keyState struct {
	percolator.KeyState
	lock    *Lock
	keyHash uint64
}

// loadLock returns a state that holds only key's lock.
func (r *Range) loadLock(key []byte, startTS kv.Timestamp) keyState {
	state := keyState{KeyState: percolator.KeyState{Key: key, StartTS: startTS}, keyHash: hashKey(key)}
	if state.lock = r.locks.getLock(key, state.keyHash); state.lock != nil {
		state.Lock = &state.lock.Lock
	}
	return state
}

// loadState returns the state of key. Versions at or below conflictTS are left out unless needsValue is set.
// In the common case the recent-write tables prove every record absent, and reader is not used.
func (r *Range) loadState(reader *pointReader, key []byte, startTS, conflictTS kv.Timestamp, needsValue bool) (
	state keyState, err error,
) {
	if err := kv.ValidateKey(key); err != nil {
		return state, err
	}
	if state = r.loadLock(key, startTS); state.HasOwnLock() {
		return state, nil
	}
	if state.IsRolledBack, err = r.hasRollback(reader, key, state.keyHash, startTS); err != nil {
		return state, err
	}
	mayConflict := r.engine.recentVersions.getUpperBound(state.keyHash, r.commitFloor.Load()) > conflictTS
	if mayConflict || needsValue {
		if err := r.loadLatestVersion(reader, &state, needsValue); err != nil {
			return state, err
		}
	}
	if mayConflict && state.LatestVersionTS == 0 && conflictTS < startTS {
		// The caller checks only startTS against the safe point. A delete after conflictTS may have been collected.
		state.LatestVersionTS = min(r.engine.GetSafePoint(), r.publishedCommitTS.Load())
	}
	if state.OwnCommitTS == 0 && r.engine.recentLockRecords.getUpperBound(state.keyHash, r.commitFloor.Load()) > startTS {
		if err := reader.findCommitRecord(columnLockRecord, key, maxTimestamp); err != nil {
			return state, err
		}
		state.LatestLockRecordTS = reader.record.commitTS
		state.OwnCommitTS, err = reader.findOwnCommit(columnLockRecord, key, startTS)
	}
	return state, err
}

func (r *Range) loadLatestVersion(reader *pointReader, state *keyState, expectsAbsence bool) (err error) {
	newest, isHit, _ := r.engine.cache.getVersion(&cacheKey{state.Key, state.keyHash, r.generation.Load()}, nil)
	if isHit && newest.commitTS <= state.StartTS {
		state.LatestVersionTS, state.HasValue = newest.commitTS, newest.hasValue
		return nil
	}
	if expectsAbsence && r.getKeyFilter() == nil {
		if isAbsent, err := reader.hasNoVersion(state.Key); isAbsent || err != nil {
			r.countAbsentKey()
			return err
		}
	}
	if err := r.findNewestVersion(reader, state.Key, state.keyHash); err != nil {
		return err
	}
	state.LatestVersionTS, state.HasValue = reader.record.commitTS, reader.record.hasValue()
	state.OwnCommitTS, err = reader.findOwnCommit(columnWrite, state.Key, state.StartTS)
	return err
}

func (r *Range) hasRollback(reader *pointReader, key []byte, keyHash uint64, startTS kv.Timestamp) (bool, error) {
	if r.engine.recentRollbacks.getUpperBound(hashRollback(keyHash, startTS), r.rollbackFloor) < startTS {
		return false, nil
	}
	return reader.hasRecord(columnRollback, key, startTS)
}

// EvaluateCommit commits keys, of which the first is the primary, and returns the recorded commit timestamp.
// The errors are ErrCommitTSExpired (also if commitTS is 0), CODE_ROLLED_BACK and CODE_INVALID_ARGUMENT.
func (r *Range) EvaluateCommit(effects *Effects, keys [][]byte, startTS, commitTS kv.Timestamp) (kv.Timestamp, error) {
	if len(keys) == 0 {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "commit of start_ts=%d has no keys", startTS)
	}
	reader := r.engine.acquireReader()
	defer reader.release()
	state, err := r.loadState(reader, keys[0], startTS, startTS, false)
	if err != nil {
		return 0, err
	}
	action, commitTS, err := percolator.CommitPrimary(&state.KeyState, commitTS)
	if err != nil {
		return 0, err
	}
	if action == percolator.ActionNone {
		return commitTS, r.EvaluateResolution(effects, &pb.LockResolution{StartTs: startTS, CommitTs: commitTS, Keys: keys})
	}
	writer := r.newCommitWriter(effects, startTS, commitTS)
	writer.addKey(keys[0])
	err = r.addKeys(&writer, reader, keys[1:], func(state keyState) (percolator.Action, error) {
		return percolator.CommitKey(&state.KeyState, commitTS)
	})
	if err != nil {
		return 0, err
	}
	writer.finish(effects)
	return commitTS, nil
}

// addKeys adds each key for which decide returns an action.
func (r *Range) addKeys(writer *effectWriter, reader *pointReader, keys [][]byte,
	decide func(keyState) (percolator.Action, error),
) error {
	for _, key := range keys {
		state, err := r.loadState(reader, key, writer.header.startTS, writer.header.startTS, false)
		if err != nil {
			return err
		}
		if action, err := decide(state); err != nil {
			return err
		} else if action != percolator.ActionNone {
			writer.addKey(key)
		}
	}
	return nil
}

// EvaluateRollback rolls back keys, locked or not, or fails with CODE_ALREADY_COMMITTED.
func (r *Range) EvaluateRollback(effects *Effects, keys [][]byte, startTS kv.Timestamp) error {
	reader := r.engine.acquireReader()
	defer reader.release()
	writer := r.newRollbackWriter(effects, startTS)
	err := r.addKeys(&writer, reader, keys, func(state keyState) (percolator.Action, error) {
		return percolator.RollbackKey(&state.KeyState)
	})
	if err == nil {
		writer.finish(effects)
	}
	return err
}

// EvaluateResolution commits or rolls back those keys of resolution that have its transaction's lock.
// It never reads Pebble.
func (r *Range) EvaluateResolution(effects *Effects, resolution *pb.LockResolution) error {
	writer := r.newCommitWriter(effects, resolution.StartTs, resolution.CommitTs)
	if resolution.CommitTs == 0 {
		writer = r.newRollbackWriter(effects, resolution.StartTs)
	}
	for _, key := range resolution.Keys {
		state := r.loadLock(key, resolution.StartTs)
		if action, err := percolator.ResolveKey(&state.KeyState, resolution.CommitTs); err != nil {
			return err
		} else if action != percolator.ActionNone {
			writer.addKey(key)
			state.lock.markCommitted(resolution.CommitTs) // A rollback leaves the mark at 0.
		}
	}
	writer.finish(effects)
	return nil
}

// EvaluateStatus fills response, except IsBelowSafePoint. A live lock that can commit at or before request.ReadTS is
// pushed to pushTS, which exceeds request.ReadTS.
func (r *Range) EvaluateStatus(effects *Effects, request *pb.CheckStatusRequest, pushTS kv.Timestamp,
	response *pb.CheckStatusResponse,
) error {
	reader := r.engine.acquireReader()
	defer reader.release()
	key, startTS := request.PrimaryKey, request.StartTs
	state, err := r.loadState(reader, key, startTS, startTS, false)
	if err != nil {
		return err
	}
	var remainingTTL time.Duration
	if state.HasOwnLock() {
		remainingTTL = state.lock.GetRemainingTTL()
	} else if state.OwnCommitTS == 0 {
		// An outcome overrides a rollback record, which a request may have written after GC had deleted the commit record.
		outcome, err := r.FindOutcome(key, startTS)
		if err != nil {
			return err
		}
		state.OwnCommitTS = outcome.CommitTS
	}
	action, transactionState, err := percolator.CheckStatus(&state.KeyState, request, remainingTTL <= 0)
	if err != nil {
		return err
	}
	response.State, response.CommitTs, response.MinCommitTs, response.RemainingTtlMs =
		transactionState, state.OwnCommitTS, 0, 0
	if transactionState == pb.TransactionState_TRANSACTION_STATE_LOCKED {
		response.MinCommitTs = state.lock.MinCommitTS
		response.RemainingTtlMs = kv.ConvertToMilliseconds(max(remainingTTL, 0))
	}
	switch {
	case action == percolator.ActionRollback:
		response.ReplacedState = pb.TransactionState_TRANSACTION_STATE_ABSENT.Enum()
		if state.HasOwnLock() {
			*response.ReplacedState = pb.TransactionState_TRANSACTION_STATE_LOCKED
		}
		writer := r.newRollbackWriter(effects, startTS)
		writer.addKey(key)
		writer.finish(effects)
	case action == percolator.ActionPush && pushTS <= request.ReadTs:
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "cannot push start_ts=%d to %d: expected more than read_ts=%d",
			startTS, pushTS, request.ReadTs)
	case action == percolator.ActionPush:
		response.MinCommitTs = pushTS
		appendKeyEffect(effects, operationPush, key, startTS, pushTS)
	}
	return nil
}

// EvaluateBatchResolution fills response from the commit record of the anchor that lists request.BatchId. Without
// one it writes a rollback record for the id, unless the anchor's lock lists the id: then it returns that lock.
// search is a result of SearchBatchCommit for request, or zero. It does not read the outcome column, so the caller
// follows a result without a commit with FindOutcome.
func (r *Range) EvaluateBatchResolution(effects *Effects, request *pb.ResolveBatchRequest, search BatchSearch,
	response *pb.ResolveBatchResponse,
) (*Lock, error) {
	key, batchID := request.AnchorKey, request.BatchId
	if err := kv.ValidateKey(key); err != nil {
		return nil, err
	}
	response.CommitTs, response.Sequence = 0, 0
	keyHash := hashKey(key)
	// A rollback record for the id would also remove a lock that started at the id.
	if lock := r.locks.getLock(key, keyHash); lock != nil &&
		(lock.StartTS == batchID || slices.Contains(lock.BatchIDs, batchID)) {
		return lock, nil
	}
	reader := r.engine.acquireReader()
	defer reader.release()
	for index, column := range anchorColumns {
		err := reader.visitAllRecordsAfter(column, key, max(batchID, search.searchedTS[index]), func() bool {
			return !reader.record.matchBatch(batchID, response)
		})
		if err != nil || response.CommitTs != 0 {
			return nil, err
		}
	}
	isRolledBack, err := r.hasRollback(reader, key, keyHash, batchID)
	if err == nil && !isRolledBack {
		appendKeyEffect(effects, operationRollback, key, batchID, batchID)
	}
	return nil, err
}
