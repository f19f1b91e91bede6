package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

	compactionWaitTimeout = 20 * time.Second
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
	spans, err := s.listConfirmedSpans(func(view *rangeView) (bool, error) {
		err := view.settleSelectedLocks(isOld, statusQuery{isForced: true})
		return len(view.columns.ListLocks(1, isOld)) == 0, err
	})
	if err != nil {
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

// collectGarbage is the second phase of garbage collection, which every replica runs by itself.
func (s *store) collectGarbage() {
	safePoint, needsFlush := s.gcSafePoint.Load(), false
	select {
	case <-s.compactionDone:
		s.compactionDone = nil
	default:
	}
	for _, r := range s.replicas.listReplicas() {
		// A full disk may make a pass or a compaction due that was not due before.
		if r.collectedSafePoint >= safePoint && !s.isDiskFull.Load() || !r.group.HasReplayedLog() {
			continue
		}
		hasDeleted, err := r.columns.DeleteGarbage(s.ctx, safePoint)
		if needsFlush = needsFlush || hasDeleted; !s.checkGarbageError(err) {
			return
		}
		if r.columns.IsCompactionDue() {
			s.compactGarbage(r.columns.CompactGarbage)
		}
		if err == nil && r.collectedSafePoint < safePoint {
			r.collectedSafePoint = safePoint
			r.requestSizeEstimate()
		}
	}
	if s.isDiskFull.Load() {
		s.compactSmallRanges()
	}
	if s.compactionDone == nil {
		s.budget.collectedTS.Store(safePoint)
	} else if needsFlush && s.isDiskFull.Load() { // The compaction may fit once it includes the new tombstones.
		s.checkGarbageError(s.engine.Flush())
	}
}

// compactSmallRanges compacts the ranges that have too little garbage for a compaction of their own.
func (s *store) compactSmallRanges() {
	var ranges []*mvcc.Range
	for _, r := range s.replicas.listReplicas() {
		if !r.columns.IsCompactionDue() {
			ranges = append(ranges, r.columns)
		}
	}
	if selected := mvcc.SelectJointCompaction(ranges); selected != nil {
		s.compactGarbage(func(ctx context.Context) error { return s.engine.CompactRanges(ctx, selected) })
	}
}

// compactGarbage calls compact to free collected records, before the tombstones of the next range take more.
// After compactionWaitTimeout it leaves the compaction running, and starts no other until that has ended.
func (s *store) compactGarbage(compact func(context.Context) error) {
	if s.compactionDone != nil {
		return
	}
	done := make(chan struct{})
	s.tasks.Go(func() {
		defer close(done)
		s.checkGarbageError(compact(s.ctx))
	})
	select {
	case <-done:
	case <-time.After(compactionWaitTimeout):
		s.compactionDone = done
	}
}

// checkGarbageError reports whether garbage collection continues after err. Another range may free a full disk.
func (s *store) checkGarbageError(err error) bool {
	if err == nil || errors.Is(err, mvcc.ErrDiskFull) {
		return true
	}
	if s.ctx.Err() == nil {
		_ = s.checkEngineError(err)
	}
	return false
}
