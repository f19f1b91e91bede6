package store

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A transaction that started before a recovery may have lost a lock, or have read a commit that is lost. Its coordinator cannot know that,
// and may resume at any time. Every store therefore rejects its prewrites and its commit. See journal/recovery-report.md.

// fencedLockPollInterval spaces the checks for the one-phase commits that were in flight when the store learned the fence.
const fencedLockPollInterval = 10 * time.Millisecond

// checkFence returns a conflict on key if a recovery has ended the transaction startTS.
func (s *store) checkFence(startTS kv.Timestamp, key []byte) error {
	fenceTS := s.epochs.fenceTS.Load()
	if startTS > fenceTS || fenceTS == 0 {
		return nil
	}
	err := kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "start_ts=%d precedes a recovery from lost stores at timestamp %d: retry with a new start_ts",
		startTS, fenceTS)
	err.Key, err.Timestamp = key, fenceTS
	return err
}

// resolveFencedLocks returns once the range of key has no lock of a fenced transaction. Those transactions then write no further commit record
// there.
func (s *store) resolveFencedLocks(ctx context.Context, key []byte, response *pb.ScanTransactionsResponse) error {
	fenceTS := s.epochs.fenceTS.Load()
	view, err := s.findLeader(ctx, key)
	if err != nil {
		return err
	}
	// A request that passed checkFence earlier now either has its memory locks, or is evaluated again.
	view.updateView(func(*rangeView) {})
	if view = view.view.Load(); !view.isReady() || !kv.ContainsKey(view.descriptor, key) {
		return s.newInterruptedError()
	}
	isFenced := func(lock *mvcc.Lock) bool { return lock.StartTS <= fenceTS }
	for view.columns.HasLockUpTo(fenceTS) {
		if err := view.settleSelectedLocks(isFenced, statusQuery{isForced: true}); err != nil {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "range_id=%d has locks from before the recovery: %v", view.descriptor.RangeId, err)
		}
		if retry.Sleep(ctx, fencedLockPollInterval) != nil {
			return s.newInterruptedError()
		}
	}
	if err := view.confirmLeadership(); err != nil {
		return err
	}
	if !view.isCurrent() {
		return s.newInterruptedError()
	}
	response.Range, response.ResumeKey = view.descriptor, view.descriptor.EndKey
	return nil
}
