package engine

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/syncutil"
)

// compactionScheduler limits concurrent compactions as Pebble's default scheduler does, but starts none outside run.
// A pebble.Open that fails, for example on a full disk, does not wait for the compactions that it has started, and
// they panic. It implements pebble.CompactionScheduler and pebble.CompactionGrantHandle.
type compactionScheduler struct {
	db      pebble.DBForCompaction
	changed chan struct{}

	mutex        sync.Mutex
	isEnabled    bool
	runningCount int
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{changed: make(chan struct{}, 1)}
}

// run starts the compactions that TrySchedule has refused, until ctx ends.
func (s *compactionScheduler) run(ctx context.Context) {
	s.setEnabled(true)
	defer s.setEnabled(false)
	for {
		for ctx.Err() == nil && s.startWaitingCompaction() {
		}
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		}
	}
}

// startWaitingCompaction reports whether another attempt may succeed at once.
func (s *compactionScheduler) startWaitingCompaction() bool {
	if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting {
		return false
	}
	isGranted, _ := s.TrySchedule()
	if isGranted && !s.db.Schedule(s) {
		s.Done()
	}
	return isGranted
}

func (s *compactionScheduler) setEnabled(isEnabled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnabled = isEnabled
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isEnabled || s.runningCount >= s.db.GetAllowedWithoutPermission() {
		return false, nil
	}
	s.runningCount++
	return true, s
}

func (s *compactionScheduler) Done() {
	s.mutex.Lock()
	s.runningCount--
	s.mutex.Unlock()
	syncutil.SendSignal(s.changed)
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction)         { s.db = db }
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission()                { syncutil.SendSignal(s.changed) }
func (s *compactionScheduler) Unregister()                                       {}
func (s *compactionScheduler) Started()                                          {}
func (s *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
