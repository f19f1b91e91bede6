package store

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// leaderDiscoveryTime is how long a coordinator may need to send its prewrite or keep-alive to a new leader.
const leaderDiscoveryTime = time.Second

func (s *store) serveCheckStatus(ctx context.Context, request *pb.CheckStatusRequest, response *pb.CheckStatusResponse) error {
	if request.RollbackIfAbsent && request.MayDeferExpiry && s.commitQueues.isWaiting(request.StartTs) {
		request = request.CloneVT()
		request.RollbackIfAbsent = false // The commit has arrived, and sends no keep-alive while it waits for its round.
	}
	if isAnswered, err := s.checkUncommitted(ctx, request, response); isAnswered || err != nil {
		return err
	}
	if request.ReadTs != 0 {
		if err := s.validateReadTS(request.ReadTs); err != nil {
			return err
		}
		s.waitForCommitRetry(ctx, request)
	}
	err := s.executeWrite(ctx, [][]byte{request.PrimaryKey}, func(view *rangeView, effects *mvcc.Effects) error {
		response.Reset()
		issuedTS := s.meta.GetHighestTimestamp()
		evaluated := request
		if request.MayDeferExpiry && time.Since(view.leadershipChange) >= leaderDiscoveryTime {
			evaluated = request.CloneVT()
			evaluated.MayDeferExpiry = false
		}
		err := view.columns.EvaluateStatus(effects, evaluated, max(request.ReadTs, issuedTS)+1, response)
		if response.State == pb.TransactionState_TRANSACTION_STATE_ABSENT {
			response.MinCommitTs = issuedTS + 1
		}
		return err
	})
	response.IsBelowSafePoint = response.State != pb.TransactionState_TRANSACTION_STATE_COMMITTED &&
		max(request.StartTs, request.CommitFloorTs) < s.getOutcomeSafePoint()
	return err
}

// waitForCommitRetry delays a push while the coordinator replaces a commit timestamp that an earlier push invalidated.
// Steady readers would otherwise invalidate every replacement.
func (s *store) waitForCommitRetry(ctx context.Context, request *pb.CheckStatusRequest) {
	view := s.replicas.findByKey(request.PrimaryKey)
	if request.ForceRollback || view == nil || !view.isReady() {
		return
	}
	lock := view.columns.GetLock(request.PrimaryKey)
	if lock != nil && lock.StartTS == request.StartTs && lock.MinCommitTS <= request.ReadTs {
		view.waitForRelease(ctx, lock, lock.GetPushDelay())
	}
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
		return view.checkAbsent(request, response)
	}
	if !lock.IsFetchingCommitTS() && !lock.CommitsAfter(request.ReadTs) {
		return false, nil
	}
	// The confirmation must follow the allocation of ReadTs, which preceded the request. It may precede the check.
	issuedTS := min(request.ReadTs, s.meta.GetHighestTimestamp()) // Other readers share the answer, and ReadTs is not validated.
	confirmation := view.startConfirmation()
	if lock.IsFetchingCommitTS() {
		view.waitForRelease(ctx, lock, s.statistics.getExpectedLockTime())
	}
	remainingTTL, commitsLater := lock.GetRemainingTTL(), lock.CommitsAfter(request.ReadTs)
	if err := view.awaitResult(confirmation); err != nil || remainingTTL <= 0 || !commitsLater {
		return false, err
	}
	response.State, response.MinCommitTs = pb.TransactionState_TRANSACTION_STATE_LOCKED, issuedTS+1
	response.RemainingTtlMs = kv.ConvertToMilliseconds(remainingTTL)
	return view.isCurrent(), nil
}

// checkAbsent answers a reader without a latch if the primary has no trace of the transaction, as before a one-phase commit. That
// proves only that a commit follows the read, so a request that may roll the transaction back takes the latch.
func (v *rangeView) checkAbsent(request *pb.CheckStatusRequest, response *pb.CheckStatusResponse) (isAnswered bool, err error) {
	issuedTS := min(request.ReadTs, v.store.meta.GetHighestTimestamp())
	if request.RollbackIfAbsent || request.ReadTs-issuedTS > kv.MaxUnvalidatedCommitLead ||
		!v.columns.IsPrimaryAbsent(request.PrimaryKey, request.StartTs) || request.StartTs < v.store.getSafePoint() {
		return false, nil
	}
	if err := v.confirmLeadership(); err != nil || !v.isCurrent() {
		return false, err
	}
	response.State, response.MinCommitTs = pb.TransactionState_TRANSACTION_STATE_ABSENT, issuedTS+1
	return true, nil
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
