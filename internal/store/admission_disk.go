package store

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The Shedder sees only the wait for the CPUs. This file rejects the new work that would wait for a backlogged disk, as after a restart
// with cold caches. Work that the version cache can serve continues.

const (
	// maxDiskQueueTime lets a request with several uncached blocks finish well within the timeout of its attempt. A read that waits for
	// the disk cannot be cancelled, so a longer queue would serve only callers that have left.
	maxDiskQueueTime = 100 * time.Millisecond
	// expectedBlockCount is the number of block reads for which a request must have time left.
	expectedBlockCount = 2
)

// checkDiskQueue rejects a read that the version cache cannot answer, while the disk is backlogged. That includes half as many waiting reads
// as the store admits requests. They would otherwise take the other half too, and the store would reject cached reads and writes.
func (s *store) checkDiskQueue(ctx context.Context) error {
	count := s.engine.GetWaitingReadCount()
	if count == 0 {
		return nil
	}
	queueTime, diskTime := s.engine.EstimateReadTime()
	deadline, hasDeadline := ctx.Deadline()
	mayFinish := !hasDeadline || time.Until(deadline) > expectedBlockCount*(queueTime+diskTime)
	if mayFinish && queueTime <= maxDiskQueueTime && count < int64(s.listener.GetMaxPendingCount()/2) {
		return nil
	}
	return kv.NewQueueFullError("%d reads wait for the disk of store %s: retry with backoff, or add stores or memory",
		count, s.config.AdvertiseAddress)
}

// checkDiskQueueForBatch is checkDiskQueue for the first step of a batch. It considers only the keys of operations that this store leads.
func (s *store) checkDiskQueueForBatch(ctx context.Context, operations []*pb.BatchOperation) error {
	isUncached := func(operation *pb.BatchOperation) bool {
		view := s.replicas.findByKey(operation.Key)
		return view != nil && view.leadership.IsServing && !view.columns.IsVersionCached(operation.Key)
	}
	if err := s.checkDiskQueue(ctx); err != nil && slices.ContainsFunc(operations, isUncached) {
		return err
	}
	return nil
}
