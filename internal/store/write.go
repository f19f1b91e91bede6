package store

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// errLockFound ends an evaluation that met a foreign lock. It is not an answer, so it needs no confirmation.
var errLockFound = errors.New("key has a foreign lock")

// maxPooledEffectSize bounds the capacity of a command that is reused.
const maxPooledEffectSize = 16 << 10

var effectsPool syncutil.Pool[mvcc.Effects]

func releaseEffects(effects *mvcc.Effects) {
	if cap(effects.Data) <= maxPooledEffectSize {
		effectsPool.Put(effects)
	}
}

// evaluator computes the effects of a request while its keys are latched. It may run again after a split.
type evaluator func(view *rangeView, effects *mvcc.Effects) error

// executeWrite evaluates a request on the local leader of keys and replicates its effects.
func (s *store) executeWrite(ctx context.Context, keys [][]byte, evaluate evaluator) error {
	if err := validateKeys(keys); err != nil {
		return err
	}
	for {
		view, err := s.findLeader(ctx, keys...)
		if err != nil {
			return err
		}
		if err := view.executeLatched(keys, evaluate); err != errViewChanged { //nolint:errorlint // Never wrapped.
			return err
		}
	}
}

func (v *rangeView) executeLatched(keys [][]byte, evaluate evaluator) error {
	guard := v.latches.acquireLatches(keys)
	effects := effectsPool.Get()
	defer releaseEffects(effects) // Propose retains the data only until it has reported the result.
	effects.Data = v.appendCommandHeader(effects.Data[:0], commandEffects)
	headerSize := len(effects.Data)
	err := errViewChanged
	if v.isCurrent() {
		err = evaluate(v, effects)
	}
	if !v.isCurrent() {
		err = errViewChanged
	}
	if err == nil && len(effects.Data) > headerSize {
		startTime := time.Now()
		err = v.proposeCommand(effects.Data)
		v.latches.releaseLatches(guard)
		v.store.statistics.recordReplication(time.Since(startTime))
		return err
	}
	v.latches.releaseLatches(guard)
	// A conflict only aborts the caller's attempt, which is always safe. Every other answer is a read.
	if errors.Is(err, errViewChanged) || errors.Is(err, errLockFound) || kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT) {
		return err
	}
	if confirmationError := v.confirmLeadership(); confirmationError != nil {
		return confirmationError
	}
	return v.store.checkEngineError(err)
}

func (s *store) serveCommit(ctx context.Context, request *pb.CommitRequest, response *pb.CommitResponse) error {
	sample := s.statistics.commits.startSample()
	defer sample.finishSample()
	return s.executeWrite(ctx, request.Keys, func(view *rangeView, effects *mvcc.Effects) (err error) {
		commitTS := request.CommitTs
		lock := view.columns.GetLock(request.Keys[0])
		hasOwnLock := lock != nil && lock.StartTS == request.StartTs
		response.Reset()
		switch {
		case hasOwnLock && request.IsExternal && !bytes.Equal(lock.Key, lock.PrimaryKey):
			response.PrimaryKey = bytes.Clone(lock.PrimaryKey)
			return nil
		case hasOwnLock && request.IsExternal && lock.IsLeaderTimed:
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"commit_ts=%d: start_ts=%d belongs to another coordinator, whose commit timestamp the leader selects",
				commitTS, request.StartTs)
		case hasOwnLock && request.IsExternal && commitTS < lock.MinCommitTS:
			response.MinCommitTs = lock.MinCommitTS
			return nil
		case hasOwnLock && (lock.IsLeaderTimed || commitTS < lock.MinCommitTS):
			// No reader can push the lock while it is latched, so this timestamp stays valid.
			if commitTS, err = view.columns.SelectCommitTS(lock, s.fetchCommitTS); err != nil {
				return err
			}
		}
		response.CommitTs, err = view.columns.EvaluateCommit(effects, request.Keys, request.StartTs, commitTS)
		if errors.Is(err, mvcc.ErrCommitTSExpired) {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "commit_ts=%d of start_ts=%d: %v", commitTS, request.StartTs, err)
		}
		if kv.HasCode(err, pb.Code_CODE_ROLLED_BACK) {
			if tooOld := s.checkSafePoint(request.StartTs); tooOld != nil {
				return tooOld // The commit record may have been collected.
			}
		}
		return err
	})
}

func (s *store) fetchCommitTS(lock *mvcc.Lock) (kv.Timestamp, error) {
	commitTS, err := s.meta.GetTimestamp(s.getCallContext())
	if err != nil {
		return 0, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot fetch a commit timestamp: %v", s.nodeID, err)
	}
	if commitTS < lock.MinCommitTS {
		return 0, kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "start_ts=%d is ahead of the oracle, which is at %d",
			lock.StartTS, commitTS)
	}
	return commitTS, nil
}

func (s *store) serveRollback(ctx context.Context, request *pb.RollbackRequest, _ *pb.Empty) error {
	for {
		var secondaryLocks []*mvcc.Lock
		err := s.executeWrite(ctx, request.Keys, func(view *rangeView, effects *mvcc.Effects) error {
			if request.IsExternal {
				if secondaryLocks = view.listSecondaryLocks(request.Keys, request.StartTs); len(secondaryLocks) > 0 {
					return errLockFound
				}
			}
			return view.columns.EvaluateRollback(effects, request.Keys, request.StartTs)
		})
		if err == nil {
			return s.checkSafePoint(request.StartTs) // Below it, success would not prove that the transaction never committed.
		}
		if !errors.Is(err, errLockFound) {
			return err
		}
		if _, err := s.settleLocks(secondaryLocks, statusQuery{isForced: true}); err != nil {
			return err
		}
	}
}

// listSecondaryLocks returns the locks on keys of the transaction that started at startTS, except its primary lock.
func (v *rangeView) listSecondaryLocks(keys [][]byte, startTS kv.Timestamp) (locks []*mvcc.Lock) {
	for _, key := range keys {
		if lock := v.columns.GetLock(key); lock != nil && lock.StartTS == startTS && !bytes.Equal(key, lock.PrimaryKey) {
			locks = append(locks, lock)
		}
	}
	return locks
}

func (s *store) serveResolveLocks(ctx context.Context, request *pb.ResolveLocksRequest, _ *pb.Empty) error {
	var keys [][]byte
	for _, resolution := range request.Resolutions {
		if resolution.CommitTs != 0 && resolution.CommitTs <= resolution.StartTs {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "commit_ts=%d: expected it to exceed start_ts=%d",
				resolution.CommitTs, resolution.StartTs)
		}
		keys = append(keys, resolution.Keys...)
	}
	return s.executeWrite(ctx, keys, func(view *rangeView, effects *mvcc.Effects) error {
		for _, resolution := range request.Resolutions {
			if err := view.columns.EvaluateResolution(effects, resolution); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *store) serveCheckStatus(ctx context.Context, request *pb.CheckStatusRequest, response *pb.CheckStatusResponse) error {
	if isAnswered, err := s.checkUncommitted(ctx, request, response); isAnswered || err != nil {
		return err
	}
	if request.ReadTs != 0 { // A push past the oracle would prevent the commit.
		if err := s.meta.ValidateTimestamp(s.getCallContext(), request.ReadTs); kv.HasCode(err, pb.Code_CODE_FUTURE_TIMESTAMP) {
			return err
		} else if err != nil {
			return s.newInterruptedError()
		}
	}
	err := s.executeWrite(ctx, [][]byte{request.PrimaryKey}, func(view *rangeView, effects *mvcc.Effects) error {
		response.Reset()
		pushTS := max(request.ReadTs, s.meta.GetHighestTimestamp()) + 1
		return view.columns.EvaluateStatus(effects, request, pushTS, response)
	})
	response.IsBelowSafePoint = response.State != pb.TransactionState_TRANSACTION_STATE_COMMITTED &&
		request.StartTs < s.getSafePoint()
	return err
}

// checkUncommitted answers a reader without a latch or a push, if the transaction is live, leader-timed, and cannot
// commit at or before request.ReadTs.
func (s *store) checkUncommitted(ctx context.Context, request *pb.CheckStatusRequest, response *pb.CheckStatusResponse) (
	isAnswered bool, err error,
) {
	view := s.replicas.findByKey(request.PrimaryKey)
	if request.ReadTs == 0 || request.ForceRollback || view == nil || !view.isReady() {
		return false, nil
	}
	lock := view.columns.GetLock(request.PrimaryKey)
	if lock == nil || lock.StartTS != request.StartTs {
		return false, nil
	}
	if !lock.IsFetchingCommitTS() && !lock.CommitsAfter(request.ReadTs) {
		return false, nil
	}
	// The confirmation must follow the allocation of ReadTs, which preceded the request. It may precede the check.
	confirmation := view.startConfirmation()
	if lock.IsFetchingCommitTS() {
		view.waitForRelease(ctx, lock, s.statistics.getExpectedLockTime())
	}
	remainingTTL, commitsLater := lock.GetRemainingTTL(), lock.CommitsAfter(request.ReadTs)
	if err := view.awaitResult(confirmation); err != nil || remainingTTL <= 0 || !commitsLater {
		return false, err
	}
	response.State, response.MinCommitTs = pb.TransactionState_TRANSACTION_STATE_LOCKED, request.ReadTs+1
	response.RemainingTtlMs = kv.ConvertToMilliseconds(remainingTTL)
	return view.isCurrent(), nil
}

// serveKeepAlive changes only a timer, so it needs no latch and no confirmation.
func (s *store) serveKeepAlive(ctx context.Context, request *pb.KeepAliveRequest, _ *pb.Empty) error {
	view, err := s.findLeader(ctx, request.PrimaryKey)
	if err != nil {
		return err
	}
	lock := view.columns.GetLock(request.PrimaryKey)
	if lock == nil || lock.StartTS != request.StartTs {
		return kv.NewError(pb.Code_CODE_NOT_FOUND, "primary_key=%q has no lock with start_ts=%d",
			request.PrimaryKey, request.StartTs)
	}
	lock.KeepAlive(time.Duration(request.LockTtlMs) * time.Millisecond)
	return nil
}
