package store

import (
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/mvcc"
)

const compactionWaitTimeout = 20 * time.Second

// collectGarbage is the second phase of garbage collection, which every replica runs by itself.
func (s *store) collectGarbage() {
	safePoint, needsFlush := s.gcSafePoint.Load(), false
	select {
	case <-s.compactionDone:
		s.compactionDone = nil
	default:
	}
	if !s.expireOutcomes() {
		return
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
