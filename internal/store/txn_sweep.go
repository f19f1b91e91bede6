package store

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	sweepInterval = 250 * time.Millisecond
	// sweepDelay is how long after its expiry a lock is left to its coordinator, which may only be slow.
	sweepDelay        = 250 * time.Millisecond
	sweepPageKeyCount = 1024 // With 4 KiB keys, a page still fits in one command.
	safePointInterval = 500 * time.Millisecond
	maxParallelRanges = 32
)

// sweepExpiredLocks settles, in the background, the expired locks that no request has met.
func (s *store) sweepExpiredLocks() {
	for view := range s.replicas.listViews() {
		if !view.isReady() || view.columns.GetLockCount() == 0 || view.isSweeping.Swap(true) {
			continue
		}
		s.tasks.Go(func() {
			defer view.isSweeping.Store(false)
			isExpired := func(lock *mvcc.Lock) bool { return lock.GetRemainingTTL() < -sweepDelay }
			if err := view.settleSelectedLocks(isExpired, statusQuery{mayDeferExpiry: true}); err != nil {
				s.logger.Debug("lock sweep failed", "range_id", view.descriptor.RangeId, "error", err)
			}
		})
	}
}

// settleSelectedLocks settles the range's locks for which isSelected returns true. It continues past a page whose
// primaries are unavailable, and returns the last error.
func (v *rangeView) settleSelectedLocks(isSelected func(*mvcc.Lock) bool, query statusQuery) (lastError error) {
	locks := v.columns.ListLocks(v.columns.GetLockCount()+sweepPageKeyCount, isSelected)
	isLive := make(map[kv.Timestamp]bool)
	for page := range slices.Chunk(locks, sweepPageKeyCount) {
		if !v.isCurrent() || v.store.ctx.Err() != nil {
			return errViewChanged
		}
		page = slices.DeleteFunc(page, func(lock *mvcc.Lock) bool { return isLive[lock.StartTS] })
		statuses, err := v.store.settleLocks(page, query)
		for startTS, status := range statuses {
			isLive[startTS] = !isDecided(status)
		}
		lastError = cmp.Or(err, lastError)
	}
	return lastError
}

// settleOldLocks is the first phase of garbage collection. It removes the locks that started before the read safe
// point from every led range, and reports the spans that are free of them. Meta advances the GC safe point once such
// spans cover the key space, so no primary's commit record is collected while one of its secondaries is locked.
func (s *store) settleOldLocks() {
	safePoint := s.readSafePoint.Load()
	if safePoint <= s.gcSafePoint.Load() {
		return
	}
	isOld := func(lock *mvcc.Lock) bool { return lock.StartTS < safePoint }
	resolutionErr := s.visitLedRanges(func(r *replica) error { return r.view.Load().settleSelectedLocks(isOld, statusQuery{isForced: true}) })
	spans, confirmationErr := s.listConfirmedSpans(func(view *rangeView) bool { return len(view.columns.ListLocks(1, isOld)) == 0 })
	if err := cmp.Or(resolutionErr, confirmationErr); err != nil {
		s.logger.Debug("some old locks are not settled", "safe_point", safePoint, "error", err)
	}
	s.reporter.settledSpans.setSpans(safePoint, spans)
}

// mergeSpans joins those of the disjoint spans that are adjacent.
func mergeSpans(spans []*pb.KeySpan) (merged []*pb.KeySpan) {
	slices.SortFunc(spans, func(a, b *pb.KeySpan) int { return bytes.Compare(a.StartKey, b.StartKey) })
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && len(span.StartKey) > 0 && bytes.Equal(merged[last].EndKey, span.StartKey) {
			merged[last].EndKey = span.EndKey
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}
