package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// stallTimeout exceeds the duration of a failover, which is no error for a feed.
	stallTimeout         = 5 * time.Second
	clusterCheckInterval = 250 * time.Millisecond
)

var errNoResponse = errors.New("no response")

// Monitor shows the state of one feed to other goroutines, and ends the feed once no retry can succeed.
type Monitor struct {
	consumerName  string
	started       chan struct{} // Closed once Watch has set afterTS.
	afterTS       kv.Timestamp
	sortedSize    atomic.Int64
	intervalEndTS atomic.Uint64

	mutex        sync.Mutex
	meta         *metaclient.Client
	metaCallTime time.Time // The start of the call to meta for which the feed waits, or zero.
	// failure is the last error of a span, and failureTime the time of the first, since a span was last read.
	failure     error
	failureTime time.Time
	lockWaits   map[string]lockWait // By the start key of the unread span.
	idleTime    time.Time           // The time of BeginIdlePeriod, or zero.
}

// lockWait is a lock that has blocked every request for a span since startTime.
type lockWait struct {
	lock      *pb.BlockingLock
	startTime time.Time
}

// NewMonitor returns the Monitor for one feed. consumerName, which may be empty, is the default of Config.ConsumerName.
func NewMonitor(consumerName string) *Monitor {
	return &Monitor{consumerName: consumerName, started: make(chan struct{}), lockWaits: map[string]lockWait{}}
}

type monitorKey struct{}

// WithMonitor returns a context in which one iteration of client.WatchChanges uses monitor.
func WithMonitor(ctx context.Context, monitor *Monitor) context.Context {
	return context.WithValue(ctx, monitorKey{}, monitor)
}

// GetMonitor returns the Monitor of ctx, or else a new one.
func GetMonitor(ctx context.Context) *Monitor {
	if monitor, isSet := ctx.Value(monitorKey{}).(*Monitor); isSet {
		return monitor
	}
	return NewMonitor("")
}

// RunFeed returns the result of run. If meta can no longer use its cluster, it cancels run and returns that cause instead.
func (m *Monitor) RunFeed(ctx context.Context, meta *metaclient.Client, run func(context.Context) error) error {
	m.mutex.Lock()
	m.meta = meta
	m.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	var checker sync.WaitGroup
	var clusterErr error
	checker.Go(func() {
		defer cancel()
		for clusterErr == nil && retry.Sleep(ctx, clusterCheckInterval) == nil {
			clusterErr = m.checkCluster()
		}
	})
	defer checker.Wait()
	defer cancel() // The consumer's loop body runs inside run, and may panic.
	err := run(ctx)
	if cancel(); !errors.Is(err, context.Canceled) {
		return err
	}
	checker.Wait()
	return cmp.Or(clusterErr, err)
}

// checkCluster returns an error if a promotion has replaced the cluster, or another cluster has taken the addresses of meta.
func (m *Monitor) checkCluster() error {
	if err := m.meta.CheckCluster(); err != nil {
		return err
	}
	if kv.HasCode(m.meta.CheckOracle(), pb.Code_CODE_WRONG_CLUSTER) {
		return m.CheckProgress()
	}
	return nil
}

// CheckProgress returns the cause if meta, a range or a lock has kept the feed waiting for stallTimeout. A feed that reads a backlog, or
// waits for its consumer, has no error.
func (m *Monitor) CheckProgress() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.metaCallTime.IsZero() && time.Since(m.metaCallTime) >= stallTimeout {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change feed has waited %s for meta: %v",
			time.Since(m.metaCallTime).Truncate(time.Second), cmp.Or(m.meta.CheckOracle(), errNoResponse))
	}
	if m.failure != nil && time.Since(m.failureTime) >= stallTimeout {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change feed has waited %s for a range: %v",
			time.Since(m.failureTime).Truncate(time.Second), m.failure)
	}
	for _, wait := range m.lockWaits {
		if duration := time.Since(wait.startTime); duration >= stallTimeout {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change feed has waited %s for the lock with key=%.64q start_ts=%d, "+
				"whose primary key %.64q is unavailable or undecided", duration.Truncate(time.Second), wait.lock.Key, wait.lock.StartTs, wait.lock.PrimaryKey)
		}
	}
	return nil
}

// BeginMetaCall counts the time until EndMetaCall as a wait for meta.
func (m *Monitor) BeginMetaCall() { m.setMetaCallTime(time.Now()) }

// EndMetaCall follows BeginMetaCall.
func (m *Monitor) EndMetaCall() { m.setMetaCallTime(time.Time{}) }

func (m *Monitor) setMetaCallTime(callTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.metaCallTime = callTime
}

// BeginIdlePeriod records that the feed has no consumer until EndIdlePeriod, and may never have one again.
func (m *Monitor) BeginIdlePeriod() { m.setIdleTime(time.Now()) }

// EndIdlePeriod follows BeginIdlePeriod.
func (m *Monitor) EndIdlePeriod() { m.setIdleTime(time.Time{}) }

func (m *Monitor) setIdleTime(idleTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.idleTime = idleTime
}

// hasConsumer reports whether the feed has had a consumer since the previous cursor report was due.
func (m *Monitor) hasConsumer() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.idleTime.IsZero() || time.Since(m.idleTime) < cursorReportInterval
}

// recordSpanResult records that a span has failed with err, or has been read if err is nil.
func (m *Monitor) recordSpanResult(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.failure == nil && err != nil {
		m.failureTime = time.Now()
	}
	if m.failure == nil || !kv.HasCode(err, pb.Code_CODE_NOT_LEADER) { // A redirect would hide the leader's own error.
		m.failure = err
	}
}

// recordLockWait records that lock has blocked the span at startKey, or that none has if lock is nil.
func (m *Monitor) recordLockWait(startKey []byte, lock *pb.BlockingLock) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if lock == nil {
		delete(m.lockWaits, string(startKey))
	} else if previous := m.lockWaits[string(startKey)].lock; previous.GetStartTs() != lock.StartTs || !bytes.Equal(previous.GetKey(), lock.Key) {
		m.lockWaits[string(startKey)] = lockWait{lock.CloneVT(), time.Now()}
	}
}

func (m *Monitor) clearLockWaits() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.lockWaits)
}

// GetStartChannel returns a channel that is closed once the feed has accepted its options and its cursor.
func (m *Monitor) GetStartChannel() <-chan struct{} { return m.started }

// GetFirstCursor returns the timestamp after which the feed has started. It requires a closed start channel.
func (m *Monitor) GetFirstCursor() kv.Timestamp { return m.afterTS }

// GetSortedSize returns the bytes that the feed keeps in memory besides its batch.
func (m *Monitor) GetSortedSize() int64 { return m.sortedSize.Load() }

// GetIntervalEnd returns the end of the interval that the feed is reading or delivering, or 0 before the first.
func (m *Monitor) GetIntervalEnd() kv.Timestamp { return m.intervalEndTS.Load() }

func (m *Monitor) recordStart(afterTS kv.Timestamp) {
	select {
	case <-m.started: // A Feed may watch several intervals.
	default:
		m.afterTS = afterTS
		close(m.started)
	}
}
