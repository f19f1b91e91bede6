package store

import (
	"cmp"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// outcomeSafePoints holds the highest values that meta has sent. Both are 0 until the store hears that the cluster keeps outcomes.
// They rise before the read and GC safe points of the same heartbeat, so a pass never discards outcomes that meta expects.
type outcomeSafePoints struct{ resolution, collection atomic.Uint64 }

func (p *outcomeSafePoints) applyHeartbeatResponse(response *pb.StoreHeartbeatResponse) {
	p.resolution.Store(max(p.resolution.Load(), response.OutcomeSafePoint))
	p.collection.Store(max(p.collection.Load(), response.OutcomeGcSafePoint))
}

// getOutcomeSafePoint returns the lowest start timestamp or batch id for which a missing commit record and a missing outcome
// prove that nothing was committed. Read it after both.
func (s *store) getOutcomeSafePoint() kv.Timestamp {
	announcedTS := s.outcomeSafePoints.resolution.Load()
	if lostTS := s.engine.GetOutcomeSafePoint(); lostTS != 0 {
		return max(lostTS, announcedTS)
	}
	return max(s.engine.GetSafePoint(), cmp.Or(announcedTS, s.readSafePoint.Load()))
}

// getChecksumOutcomeSafePoint returns ChecksumCommand.OutcomeSafePoint, which only a finalized cluster may set.
func (s *store) getChecksumOutcomeSafePoint() kv.Timestamp {
	if s.outcomeSafePoints.resolution.Load() == 0 {
		return 0
	}
	return s.getOutcomeSafePoint()
}

// checkOutcomeSafePoint returns CODE_SNAPSHOT_TOO_OLD if the outcome of batchID may have expired.
func (s *store) checkOutcomeSafePoint(batchID kv.Timestamp) error {
	safePoint := s.getOutcomeSafePoint()
	if batchID >= safePoint {
		return nil
	}
	err := kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD,
		"batch_id=%d is below the outcome safe point %d: its outcome has expired, so check the rows that it writes", batchID, safePoint)
	err.Timestamp = safePoint
	return err
}

// expireOutcomes makes the engine keep outcomes once the cluster does, and deletes the expired ones. It precedes the passes of
// collectGarbage, and reports whether those may run.
func (s *store) expireOutcomes() bool {
	if safePoint := s.outcomeSafePoints.collection.Load(); safePoint != 0 {
		if err := s.engine.RaiseOutcomeSafePoint(safePoint); err != nil {
			s.checkGarbageError(err)
			return false
		}
	}
	if !s.checkGarbageError(s.engine.DeleteExpiredOutcomes(s.ctx)) {
		return false
	}
	if s.engine.IsOutcomeCompactionDue() {
		s.compactGarbage(s.engine.CompactOutcomes)
	}
	return true
}
