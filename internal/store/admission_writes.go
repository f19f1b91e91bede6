package store

import (
	"cmp"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// admitPrewrite refuses new locks while the store is short of disk space, compaction capacity or lock memory.
// Requests that remove locks are never refused.
func (s *store) admitPrewrite(view *rangeView, request *pb.PrewriteRequest, size int) error {
	if kv.HasOnlyDeletes(request.Mutations) {
		size = 0
	}
	return cmp.Or(view.checkRestoreWrite(request.IsRestore), s.admitWrite(view, size), s.checkLockMemory(request))
}

// admitWrite is the check of admitPrewrite, for a write of growingSize bytes. That is 0 if it only deletes.
func (s *store) admitWrite(view *rangeView, growingSize int) error {
	if err := view.checkWriteSpace(growingSize); err != nil {
		return err
	}
	if s.engine.IsBacklogged() {
		return kv.NewError(pb.Code_CODE_OVERLOADED, "store %s is behind on flushes and compactions: retry later",
			s.config.AdvertiseAddress)
	}
	return nil
}
