package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file bounds the memory of the store's locks. A transaction frees none before it has all, so a large one reserves
// its whole size before its first prewrite. Safety does not depend on a reservation.

const (
	maxLockReservationCount = 1024
	// Beyond the limit, transactions with a reservation may use one part in lockSlackDivisor, and small ones two.
	lockSlackDivisor = 16
	// A queue without progress for this long is skipped: a replica that is cut off from its leader frees no lock.
	lockStallTimeout = 5 * time.Second
	minFreedLockSize = 256 << 10
)

type lockReservation struct {
	startTS    kv.Timestamp
	size       int64
	expiryTime time.Time
	isGranted  bool
}

type lockReservationQueue struct {
	mutex        sync.Mutex
	reservations []lockReservation // In the order of arrival. The granted ones are a prefix.
	// The queue progresses while it has a granted reservation, or the free memory reaches new heights.
	progressTime    time.Time
	highestFreeSize int64
}

// updateReservation queues or renews the reservation of startTS, and reports whether it is granted. A size of 0 ends it.
// freeSize is the memory that no lock uses.
func (q *lockReservationQueue) updateReservation(startTS kv.Timestamp, size, freeSize int64) (isGranted, isStalled bool) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservations = slices.DeleteFunc(q.reservations, func(r lockReservation) bool {
		return now.After(r.expiryTime) || r.startTS == startTS && size == 0
	})
	if len(q.reservations) == 0 || q.reservations[0].isGranted || freeSize > q.highestFreeSize+minFreedLockSize {
		q.progressTime, q.highestFreeSize = now, freeSize
	}
	index := q.findReservation(startTS)
	if index < 0 {
		if size == 0 || len(q.reservations) == maxLockReservationCount {
			return false, false
		}
		index, q.reservations = len(q.reservations), append(q.reservations, lockReservation{startTS: startTS, size: size})
	}
	q.reservations[index].expiryTime = now.Add(coordinator.LockReservationTTL)
	for i := range q.reservations {
		if freeSize -= q.reservations[i].size; freeSize < 0 {
			break
		}
		q.reservations[i].isGranted = true
	}
	return q.reservations[index].isGranted, now.Sub(q.progressTime) > lockStallTimeout
}

func (q *lockReservationQueue) findReservation(startTS kv.Timestamp) int {
	return slices.IndexFunc(q.reservations, func(r lockReservation) bool { return r.startTS == startTS })
}

func (q *lockReservationQueue) isGranted(startTS kv.Timestamp) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := q.findReservation(startTS)
	return index >= 0 && q.reservations[index].isGranted
}

func (s *store) getLockLimit() (limit, slack int64) {
	limit = min(admission.GetMemoryShares(s.config.MemoryLimit).Locks, mvcc.MaxLockSize) / (lockSlackDivisor + 2) * lockSlackDivisor
	return limit, limit / lockSlackDivisor
}

func (s *store) serveReserveLockMemory(_ context.Context, request *pb.ReserveLockMemoryRequest, _ *pb.Empty) error {
	size := int64(request.KeyCount)*int64(mvcc.LockOverhead) + int64(request.Size)
	limit, slack := s.getLockLimit()
	if size > limit {
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "the locks of the transaction need %d bytes on store %s: the limit is %d, "+
			"at most a quarter of its --memory-limit: use smaller transactions", size, s.config.AdvertiseAddress, limit)
	}
	// The slack keeps the locks of small transactions from starving a reservation of the whole limit.
	isGranted, isStalled := s.lockReservations.updateReservation(request.StartTs, size, limit+slack-s.engine.GetLockSize())
	if isGranted || size == 0 {
		return nil
	}
	code := pb.Code_CODE_OVERLOADED
	if isStalled {
		code = pb.Code_CODE_UNAVAILABLE
	}
	return kv.NewError(code, "store %s has no memory for %d more bytes of locks", s.config.AdvertiseAddress, size)
}

// checkLockMemory refuses request if its transaction has used up its share.
func (s *store) checkLockMemory(request *pb.PrewriteRequest) error {
	lockSize := s.engine.GetLockSize()
	switch limit, slack := s.getLockLimit(); {
	case lockSize <= limit,
		lockSize <= limit+2*slack && !request.IsLarge,
		lockSize <= limit+slack && s.lockReservations.isGranted(request.StartTs):
		return nil
	}
	return kv.NewError(pb.Code_CODE_OVERLOADED,
		"locks on store %s use %d bytes, over a quarter of --memory-limit: retry later or use smaller transactions",
		s.config.AdvertiseAddress, lockSize)
}
