package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (s *store) serveRollback(ctx context.Context, request *pb.RollbackRequest, _ *pb.Empty) error {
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

// listSecondaryLocks returns the locks on keys of the transaction that started at startTS, except its primary lock.
func (v *rangeView) listSecondaryLocks(keys [][]byte, startTS kv.Timestamp) (locks []*mvcc.Lock) {
	for _, key := range keys {
		if lock := v.columns.GetLock(key); lock != nil && lock.StartTS == startTS && !bytes.Equal(key, lock.PrimaryKey) {
			locks = append(locks, lock)
		}
	}
	return locks
}
