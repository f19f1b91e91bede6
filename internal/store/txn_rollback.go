package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (s *store) serveRollback(ctx context.Context, request *pb.RollbackRequest, _ *pb.Empty) error {
	if count := len(request.RowPrefixes); count > batch.MaxFastOperationCount || count > 0 && request.IsExternal {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "rollback has %d row_prefixes and is_external=%t: expected at most %d, and none with is_external",
			count, request.IsExternal, batch.MaxFastOperationCount)
	}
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
		if err == nil && len(request.RowPrefixes) > 0 {
			err = s.rollBackRows(ctx, request)
		}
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

// rollBackRows removes the locks under request.RowPrefixes. The counters have their rollback records, so no further row can be locked.
func (s *store) rollBackRows(ctx context.Context, request *pb.RollbackRequest) error {
	view, err := s.findLeader(ctx, request.Keys...)
	if err != nil {
		return err
	}
	resolution := &pb.LockResolution{StartTs: request.StartTs}
	for _, prefix := range request.RowPrefixes {
		resolution.Keys = append(resolution.Keys, view.columns.ListLockedKeys(prefix, request.StartTs)...)
	}
	if len(resolution.Keys) == 0 {
		return nil
	}
	return s.resolveLocks(ctx, &pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{resolution}})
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
