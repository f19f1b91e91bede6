package store

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// waitForRelease reports whether lock was removed, replaced or given its commit timestamp within timeout.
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
	case <-v.columns.WatchLock(lock):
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

// settleLocksForRead makes progress on locks, which stopped a read: it waits for the first, or has their primaries
// decide. It adds the transactions that cannot commit at or before options.ReadTS to options.IgnoredStartTS.
// The caller has confirmed the view's leadership, and discards the set if the view changes.
func (v *rangeView) settleLocksForRead(ctx context.Context, locks []*mvcc.Lock, options mvcc.ReadOptions) error {
	first := locks[0]
	// The primary of a leader-timed lock answers without a write, which is sooner than the lock is released. A latch on
	// the key is most likely its resolution. A failed look-up is repeated below.
	if first.IsLeaderTimed && !kv.ContainsKey(v.descriptor, first.PrimaryKey) && !v.latches.isLatched(first.Key) &&
		v.store.getExpectedWait(first) > 0 {
		status, err := v.store.getStatus(first, statusQuery{readTS: options.ReadTS})
		if err == nil && (status.State != pb.TransactionState_TRANSACTION_STATE_COMMITTED || status.CommitTs > options.ReadTS) {
			options.IgnoredStartTS[first.StartTS] = struct{}{}
			return nil
		}
	}
	if v.waitForRelease(ctx, first, v.store.getExpectedWait(first)) {
		// A successor was applied after the read arrived, so its commit timestamp is fetched after ReadTS was.
		// Ignoring it keeps a reader of a hot key from waiting for one transaction after another.
		if successor := v.columns.GetLock(first.Key); successor != nil && successor.StartTS != first.StartTS {
			options.IgnoredStartTS[successor.StartTS] = struct{}{}
		}
		return nil
	}
	if ctx.Err() != nil {
		return v.store.newInterruptedError()
	}
	statuses, err := v.store.settleLocks(locks, statusQuery{readTS: options.ReadTS})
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
	mayWait := lock.StartTS < startTS
	timeout := v.store.getExpectedWait(lock)
	for (mayWait || timeout <= 0) && time.Now().Before(deadline) && ctx.Err() == nil {
		if v.waitForRelease(ctx, lock, min(timeout, time.Until(deadline))) {
			return nil
		}
		statuses, err := v.store.settleLocks(v.listTransactionLocks(lock, keys), statusQuery{})
		if kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH) {
			return nil // The next evaluation reports the routes.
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
