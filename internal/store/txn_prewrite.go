package store

import (
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	defaultPrewriteWait = 500 * time.Millisecond
	maxPrewriteSize     = kv.MaxValueSize + 2<<20
)

func (s *store) servePrewrite(ctx context.Context, request *pb.PrewriteRequest, response *pb.PrewriteResponse) error {
	return s.prewriteKeys(ctx, request, response, false)
}

// serveOnePhaseCommit locks and commits the keys of the primary's range in one command.
func (s *store) serveOnePhaseCommit(ctx context.Context, request *pb.PrewriteRequest, response *pb.PrewriteResponse) error {
	sample := s.statistics.commits.startSample()
	defer sample.finishSample()
	if err := s.waitForOracle(); err != nil {
		return err
	}
	return s.prewriteKeys(ctx, request, response, true)
}

// prewriteKeys locks the keys of request, and also commits them if isOnePhase is set.
func (s *store) prewriteKeys(ctx context.Context, request *pb.PrewriteRequest, response *pb.PrewriteResponse, isOnePhase bool) error {
	keys, size := make([][]byte, len(request.Mutations)), 0
	for i, mutation := range request.Mutations {
		keys[i] = mutation.Key
		size += len(mutation.Key) + len(mutation.Value)
	}
	if size > maxPrewriteSize {
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "prewrite request has %d bytes: the limit is %d bytes", size, maxPrewriteSize)
	}
	s.budget.requestSize.Add(int64(size))
	defer s.budget.requestSize.Add(-int64(size))
	defer s.releaseReservations(keys, request.ReservationOwner)
	s.writePauses.delayPrewrite(request)
	var deadline time.Time
	for {
		var lock *mvcc.Lock
		var lockView *rangeView
		var reserved foreignReservation
		err := s.executeExpiringWrite(ctx, ctx, keys, func(view *rangeView, effects *mvcc.Effects) (err error) {
			reserved = foreignReservation{}
			if err := s.admitPrewrite(view, request, size); err != nil || request.IsDryRun {
				return err
			}
			view.recordWrite(keys)
			view.recordWrittenSize(keys, size)
			headerSize, minCommitTS := len(effects.Data), s.meta.GetHighestTimestamp()+1
			response.CommitTs, lock, err = view.columns.EvaluatePrewrite(effects, request, minCommitTS)
			if response.CommitTs != 0 {
				return err
			}
			// Garbage collection may have removed the records that would have refused this request.
			if tooOld := s.checkSafePoint(getOldestTimestamp(request)); tooOld != nil {
				return tooOld
			}
			if fenced := s.checkFence(request.StartTs, keys[0]); fenced != nil {
				return fenced
			}
			if lock != nil {
				lockView, err = view, errLockFound
			} else if err == nil && len(effects.Data) > headerSize {
				if reserved = s.findBlockingReservation(request, keys); reserved.key != nil {
					err = errKeyReserved
				}
			}
			if err == nil && isOnePhase {
				response.CommitTs, err = view.columns.EvaluateOnePhaseCommit(effects, request, view.leadership.Term, minCommitTS, s.fetchCommitTS)
			}
			return err
		})
		if !errors.Is(err, errLockFound) { // errKeyReserved wraps it.
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(defaultPrewriteWait)
			if request.MaxWaitMs != 0 {
				deadline = time.Now().Add(time.Duration(request.MaxWaitMs) * time.Millisecond)
			}
		}
		if reserved.key != nil {
			err = s.waitForReservation(ctx, reserved, request.StartTs, deadline)
		} else {
			err = lockView.settleLockForWrite(ctx, lock, keys, request.StartTs, deadline)
		}
		if err != nil {
			return err
		}
	}
}

// findBlockingReservation is findForeignReservation for the keys of request. A writer that has queued for its other keys ignores those that it
// inserts. The counter orders the writers of a sequenced row, and a batch that still waits for the counter may have reserved the row.
func (s *store) findBlockingReservation(request *pb.PrewriteRequest, keys [][]byte) foreignReservation {
	for index, mutation := range request.Mutations {
		if mutation.RequireAbsent && request.ReservationOwner != 0 {
			continue
		}
		if reserved := s.findForeignReservation(keys[index:index+1], request.ReservationOwner); reserved.key != nil {
			return reserved
		}
	}
	return foreignReservation{}
}

func getOldestTimestamp(request *pb.PrewriteRequest) kv.Timestamp {
	oldest := request.StartTs
	for _, batchID := range request.BatchIds {
		oldest = min(oldest, batchID)
	}
	return oldest
}
