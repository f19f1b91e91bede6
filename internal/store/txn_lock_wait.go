package store

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (r *replica) isLeading() bool { return r.view.Load().leadership.IsServing }

// watchLock is WatchLock with a channel that also closes when the replica stops leading. A follower defers the removal
// of a lock, so a waiter would learn of neither event.
func (v *rangeView) watchLock(lock *mvcc.Lock) <-chan struct{} {
	changed := v.columns.WatchLock(lock)
	v.latches.flushHolder(lock.Key) // A resolution that is latched later finds the lock watched.
	if !v.isLeading() {
		v.columns.NotifyWatchers(lock)
	}
	return changed
}

// waitForRelease reports whether, within timeout, lock was removed, replaced or given its commit timestamp, or the
// leadership ended.
func (v *rangeView) waitForRelease(ctx context.Context, lock *mvcc.Lock, timeout time.Duration) bool {
	if v.columns.GetLock(lock.Key) != lock {
		return true
	}
	if timeout <= 0 {
		return false
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-v.watchLock(lock):
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// getExpectedWait returns how much longer a healthy transaction would hold lock.
func (s *store) getExpectedWait(lock *mvcc.Lock) time.Duration {
	return s.statistics.getExpectedLockTime() - lock.GetAge()
}

// startLookup asks the primary of lock, in the background, whether its transaction can commit at or before readTS. The
// result is closed if it cannot. That is a fact about the primary's range, whose leader confirms it, so the request
// need not wait for the confirmation of v. The result is nil if no request is sent.
//
// The primary of a leader-timed lock answers without a write, which is usually sooner than the lock is released. A latch
// on the key is most likely its resolution. settleLocksForRead repeats a failed look-up.
func (v *rangeView) startLookup(lock *mvcc.Lock, readTS kv.Timestamp) <-chan struct{} {
	if !lock.IsLeaderTimed || kv.ContainsKey(v.descriptor, lock.PrimaryKey) || v.latches.isLatched(lock.Key) ||
		v.store.getExpectedWait(lock) <= 0 {
		return nil
	}
	commitsLater := make(chan struct{})
	v.store.tasks.Go(func() {
		status, err := v.store.getStatus(lock, statusQuery{readTS: readTS, mayDeferExpiry: true})
		if err == nil && isInvisibleAt(status, readTS) {
			close(commitsLater)
		}
	})
	return commitsLater
}

// waitForReadLock waits for the first event that lets a read pass lock, and reports whether one occurred before a
// healthy transaction would have ended. commitsLater is the result of startLookup.
func (v *rangeView) waitForReadLock(
	ctx context.Context, lock *mvcc.Lock, commitsLater <-chan struct{}, options mvcc.ReadOptions,
) bool {
	if v.columns.GetLock(lock.Key) != lock {
		return true
	}
	watched := lock
	if primary := v.columns.GetLock(lock.PrimaryKey); lock.IsLeaderTimed && primary != nil && primary.StartTS == lock.StartTS {
		watched = primary // Only a primary announces the commit timestamp.
	}
	// The commit timestamp may have arrived since the read, so the check follows the registration. It is the check that
	// the read makes, under the same confirmation.
	changed := v.watchLock(watched)
	if !watched.CommitsAfter(options.ReadTS) {
		timeout := v.store.getExpectedWait(lock)
		if v.latches.isLatched(lock.Key) { // The lock's age may include the deferral of its resolution, which has just ended.
			timeout = v.store.statistics.getExpectedLockTime()
		}
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		select {
		case <-commitsLater:
		case <-changed:
			return true
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
	options.IgnoredStartTS[lock.StartTS] = struct{}{}
	return true
}

// settleLocksForRead makes progress on locks, which stopped a read: it waits for the first, or has their primaries
// decide. It adds the transactions that cannot commit at or before options.ReadTS to options.IgnoredStartTS.
// commitsLater is the result of startLookup for the first lock.
// The set is valid only if the view's term is confirmed after options.ReadTS was issued, and the view has not changed.
func (v *rangeView) settleLocksForRead(
	ctx context.Context, locks []*mvcc.Lock, commitsLater <-chan struct{}, options mvcc.ReadOptions,
) error {
	defer v.store.recordLockWait(ctx, v.store.statistics.waits.readLock, v.store.pool.Events.ReadClock())
	first := locks[0]
	if !v.waitForReadLock(ctx, first, commitsLater, options) {
		if ctx.Err() != nil {
			return v.store.convertContextError(ctx)
		}
		if err := v.settleOverdueLocks(locks, options); err != nil {
			return err
		}
	}
	// A successor was applied after the read arrived, so its commit timestamp is fetched after ReadTS was.
	// Ignoring it keeps a reader of a hot key from waiting for one transaction after another. A memory lock may have been
	// behind first since before the read, so options.NextCommandNumber decides on it.
	if successor := v.columns.GetLock(first.Key); successor != nil && !successor.IsInMemory() && successor.StartTS != first.StartTS {
		options.IgnoredStartTS[successor.StartTS] = struct{}{}
	}
	return nil
}

// settleUntilRelease is settleLocks, but returns no statuses as soon as isReleased, which it checks at every change of
// the first lock, is true. The lock's transaction is usually only slow, and the settlement can take longer: the primary's
// range may be failing over, and on a hot key each step waits for a successor's latch.
func (v *rangeView) settleUntilRelease(locks []*mvcc.Lock, query statusQuery, isReleased func() bool) (
	map[kv.Timestamp]*pb.CheckStatusResponse, error,
) {
	var statuses map[kv.Timestamp]*pb.CheckStatusResponse
	result := make(chan error, 1)
	v.store.tasks.Go(func() {
		var err error
		statuses, err = v.store.settleLocks(locks, query)
		result <- err
	})
	for {
		select {
		case <-v.watchLock(locks[0]):
			if isReleased() {
				return nil, nil
			}
		case err := <-result:
			return statuses, err
		}
	}
}

// settleOverdueLocks has the primaries of locks decide. It returns early if the first lock changes meanwhile.
func (v *rangeView) settleOverdueLocks(locks []*mvcc.Lock, options mvcc.ReadOptions) error {
	query := statusQuery{readTS: options.ReadTS, skipsPush: options.SkipsPush, mayDeferExpiry: true}
	defer v.store.exemptStatusWait()()
	statuses, err := v.settleUntilRelease(locks, query, func() bool { return true })
	for startTS, status := range statuses {
		if !isDecided(status) {
			options.IgnoredStartTS[startTS] = struct{}{}
		}
	}
	if kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH) {
		return errViewChanged
	}
	return err
}

// settleLockForWrite returns nil once lock is gone, and CODE_KEY_LOCKED if the transaction that started at startTS
// must abort instead. A transaction waits only for older ones, which rules out deadlock.
func (v *rangeView) settleLockForWrite(ctx context.Context, lock *mvcc.Lock, keys [][]byte, startTS kv.Timestamp,
	deadline time.Time,
) error {
	defer v.store.recordLockWait(ctx, v.store.statistics.waits.writeLock, v.store.pool.Events.ReadClock())
	if v.preemptLock(ctx, lock, keys) {
		return nil
	}
	mayWait := lock.StartTS < startTS
	isReleased := func() bool { return v.columns.GetLock(lock.Key) != lock || !v.isLeading() }
	timeout := v.store.getExpectedWait(lock)
	for (mayWait || timeout <= 0) && time.Now().Before(deadline) && ctx.Err() == nil {
		if v.waitForRelease(ctx, lock, min(timeout, time.Until(deadline))) {
			return nil
		}
		statuses, err := v.settleUntilRelease(v.listTransactionLocks(lock, keys), statusQuery{}, isReleased)
		if err == nil && statuses == nil || kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH) {
			return nil // After a split or a change of leader, the next evaluation reports the routes.
		}
		status := statuses[lock.StartTS]
		if err != nil || isDecided(status) {
			return err
		}
		timeout = time.Duration(status.RemainingTtlMs) * time.Millisecond
		if status.State == pb.TransactionState_TRANSACTION_STATE_ABSENT {
			timeout = lock.GetRemainingTTL()
		}
		timeout = max(timeout, 0) + time.Millisecond
	}
	err := kv.NewError(pb.Code_CODE_KEY_LOCKED,
		"write conflict: key=%q start_ts=%d is locked by the transaction with start_ts=%d: retry with a new start_ts",
		lock.Key, startTS, lock.StartTS)
	err.Key, err.Timestamp = lock.Key, lock.StartTS
	return err
}

// listTransactionLocks returns first and the other locks of its transaction on keys, so that they settle together.
func (v *rangeView) listTransactionLocks(first *mvcc.Lock, keys [][]byte) []*mvcc.Lock {
	locks := []*mvcc.Lock{first}
	for _, key := range keys {
		if lock := v.columns.GetLock(key); lock != nil && lock != first && lock.StartTS == first.StartTS {
			locks = append(locks, lock)
		}
	}
	return locks
}
