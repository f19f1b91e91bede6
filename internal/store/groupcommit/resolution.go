package groupcommit

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
)

// BeginResolution keeps batchID out of the groups of homeKey until endResolution is called, because its rollback record
// would abort a whole group. If batchID is in the running group, BeginResolution waits a bounded time for that group.
// Only progress depends on this: prewrite refuses every id that has a rollback record.
func (e *Executor) BeginResolution(ctx context.Context, homeKey []byte, batchID kv.Timestamp) (endResolution func()) {
	shard := &e.shards[reservation.HashKey(homeKey)%homeShardCount]
	if groupFinished := shard.addResolution(homeKey, batchID); groupFinished != nil {
		select {
		case <-groupFinished:
		case <-time.After(e.getBasePrewriteTimeout()):
		case <-ctx.Done():
		}
	}
	return func() { shard.removeResolution(batchID) }
}

// addResolution returns nil unless batchID is in the running group of homeKey.
func (s *homeShard) addResolution(homeKey []byte, batchID kv.Timestamp) (groupFinished <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.resolutionCounts == nil {
		s.resolutionCounts = make(map[kv.Timestamp]int)
	}
	s.resolutionCounts[batchID]++
	h := s.homes[string(homeKey)]
	if h == nil || !slices.ContainsFunc(h.members, func(m *member) bool { return m.isInGroup && m.request.BatchId == batchID }) {
		return nil
	}
	if h.groupFinished == nil {
		h.groupFinished = make(chan struct{})
	}
	return h.groupFinished
}

func (s *homeShard) removeResolution(batchID kv.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.resolutionCounts[batchID]--; s.resolutionCounts[batchID] == 0 {
		delete(s.resolutionCounts, batchID)
	}
}
