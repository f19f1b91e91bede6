package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/perkv/perkv/internal/event"
)

// waitMetrics measures the stages of requests. See package event for the calls that are slow.
type waitMetrics struct {
	readLock, writeLock                    prometheus.Observer // Of every wait.
	latch, evaluation, replication, oracle prometheus.Observer // Of a sample.
	groupSize                              prometheus.Histogram
	fastPathAccepted, fastPathContended    prometheus.Counter
	slowOracleWait                         atomic.Pointer[oracleWait] // The union of the last ones that overlap, or nil.
}

func newWaitMetrics(registerer prometheus.Registerer) *waitMetrics {
	factory, buckets := promauto.With(registerer), prometheus.ExponentialBuckets(100e-6, 2, 16)
	locks := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "perkv_store_lock_wait_seconds", Help: "Waits of requests for the lock of another transaction.", Buckets: buckets,
	}, []string{"kind"})
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "perkv_store_write_stage_seconds", Help: "Time in each stage, for a sample of the writes. The evaluation includes the oracle.",
		Buckets: buckets,
	}, []string{"stage"})
	fastPath := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "perkv_store_fast_path_requests_total", Help: "Requests of batches that their clients coordinate. A contended one falls back.",
	}, []string{"result"})
	return &waitMetrics{
		readLock: locks.WithLabelValues("read"), writeLock: locks.WithLabelValues("write"),
		latch: stages.WithLabelValues(event.StageLatch), evaluation: stages.WithLabelValues(event.StageEvaluation),
		replication: stages.WithLabelValues(event.StageReplication), oracle: stages.WithLabelValues(event.StageOracle),
		fastPathAccepted: fastPath.WithLabelValues("accepted"), fastPathContended: fastPath.WithLabelValues("contended"),
		groupSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "perkv_store_batch_group_size", Help: "Batches that a home has committed as one transaction.",
			Buckets: prometheus.ExponentialBuckets(1, 2, 12),
		}),
	}
}

// recordFastPath counts a request of the fast path with the result err.
func (m *waitMetrics) recordFastPath(err error) {
	if err == nil {
		m.fastPathAccepted.Inc()
	} else if errors.Is(err, errKeyContended) {
		m.fastPathContended.Inc()
	}
}

// recordWrite ends a write that has waited for its latches from start, was evaluated from latched and was proposed at evaluated.
func (s *store) recordWrite(start, latched, evaluated event.Instant) {
	now := s.pool.Events.ReadClock()
	if isSampled() {
		s.statistics.recordReplication(time.Duration(now - evaluated))
		s.statistics.waits.latch.Observe(time.Duration(latched - start).Seconds())
		s.statistics.waits.evaluation.Observe(time.Duration(evaluated - latched).Seconds())
		s.statistics.waits.replication.Observe(time.Duration(now - evaluated).Seconds())
	}
	if !s.pool.Events.IsSlow(start, now) {
		return
	}
	self := s.pool.Events.GetNode()
	steps := []event.Step{{Name: event.StageLatch, Node: self, Start: start}, {Name: event.StageEvaluation, Node: self, Start: latched}}
	// Concurrent commits share their requests to the oracle, so a slow wait that has ended during the evaluation is that of this write.
	if wait := s.statistics.waits.slowOracleWait.Load(); wait != nil && wait.end >= latched && wait.start <= evaluated {
		steps = append(steps, event.Step{Name: event.StageOracle, Node: wait.leader, Start: max(wait.start, latched)})
	}
	s.pool.Events.RecordSteps("write", append(steps, event.Step{Name: event.StageReplication, Node: self, Start: evaluated}), now)
}

// oracleWait is the wait for a commit timestamp.
type oracleWait struct {
	leader     event.Node
	start, end event.Instant
}

// recordOracleWait ends a wait for the oracle at leaderAddress that has begun at start.
func (s *store) recordOracleWait(leaderAddress string, start event.Instant) {
	now := s.pool.Events.ReadClock()
	if isSampled() {
		s.statistics.waits.oracle.Observe(time.Duration(now - start).Seconds())
	}
	if s.pool.Events.IsSlow(start, now) {
		if previous := s.statistics.waits.slowOracleWait.Load(); previous != nil && previous.end >= start {
			start = min(start, previous.start)
		}
		s.statistics.waits.slowOracleWait.Store(&oracleWait{event.Node{Address: leaderAddress}, start, now})
	}
}

// recordLockWait ends a wait for a conflicting lock that has begun at start.
func (s *store) recordLockWait(ctx context.Context, histogram prometheus.Observer, start event.Instant) {
	events := s.pool.Events
	histogram.Observe(time.Duration(events.ReadClock() - start).Seconds())
	events.RecordWait(ctx, event.StageLock, events.GetNode(), start)
}
