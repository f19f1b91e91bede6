package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The Limiter of a client and the Shedder of a store each probe their load probesPerInterval times in every
// controlInterval, and only while many calls are in flight.
const (
	controlInterval   = 100 * time.Millisecond
	probesPerInterval = 5
)

const (
	// saturatedRunQueueDelay is the mean wait of a runnable goroutine from which a server's CPUs count as saturated.
	saturatedRunQueueDelay = time.Millisecond
	// minBusyPendingCount keeps background work from yielding to itself.
	minBusyPendingCount = 16
	// A store has normal work while it starts minNormalWorkCount requests in a normalWorkWindow.
	minNormalWorkCount = 20
	normalWorkWindow   = time.Second
	// Normal work has stopped once none starts for minIdleTime, and for longer than minNormalWorkCount requests took before.
	minIdleTime = 200 * time.Millisecond
)

// measureRunQueueDelay returns the time that the goroutines which are runnable now take to be scheduled.
func measureRunQueueDelay() time.Duration {
	yieldTime := time.Now()
	runtime.Gosched()
	return time.Since(yieldTime)
}

// Load is the load signal of a server: the requests that wait for its capacity. The transport updates it, and the
// Shedder and the pacers read it. Its zero value is ready, and it is safe for concurrent use.
type Load struct {
	slowConnectionExcess atomic.Int64 // The accepted connections on a slow network, less the others.
	isCongested          atomic.Bool

	_               [64]byte // The counters change with every request.
	arrivalCount    atomic.Int64
	normalWorkCount atomic.Int64
	_               [64]byte
	replyCount      atomic.Int64
	exemptCount     atomic.Int64
	_               [64]byte

	// The fields of HasNormalWork.
	mutex               sync.Mutex
	windowStartTime     time.Time
	windowStartCount    int64     // The normalWorkCount at windowStartTime.
	previousWindowCount float64   // Scaled to the length of normalWorkWindow.
	observedCount       int64     // The normalWorkCount at the latest call.
	observedTime        time.Time // Of the first call that saw observedCount.
}

// RecordConnection records an accepted connection.
func (l *Load) RecordConnection(isNetworkSlow bool) {
	if isNetworkSlow {
		l.slowConnectionExcess.Add(1)
	} else {
		l.slowConnectionExcess.Add(-1)
	}
}

// RecordArrival records a request, which is pending until RecordReply.
func (l *Load) RecordArrival() { l.arrivalCount.Add(1) }

// RecordReply ends a request of RecordArrival.
func (l *Load) RecordReply() { l.replyCount.Add(1) }

// AddExemptRequests changes the number of pending requests whose wait is no sign of overload, such as those in the
// queue of a hot key or of a Pacer. The caller bounds them.
func (l *Load) AddExemptRequests(delta int) { l.exemptCount.Add(int64(delta)) }

// GetPendingCount returns the number of pending requests that are not exempt.
func (l *Load) GetPendingCount() int64 {
	replyCount := l.replyCount.Load()
	return l.arrivalCount.Load() - replyCount - l.exemptCount.Load()
}

// IsBusy reports whether requests are waiting for the server's CPUs at this moment, so that background work should
// yield. It waits for the runnable goroutines.
func (l *Load) IsBusy() bool {
	return l.GetPendingCount() >= minBusyPendingCount && measureRunQueueDelay() >= saturatedRunQueueDelay
}

// SetCongested sets the result of IsCongested. The Shedder calls it after each interval.
func (l *Load) SetCongested(isCongested bool) { l.isCongested.Store(isCongested) }

// IsCongested reports whether enough requests wait for the server's CPUs that further ones would only add latency. It becomes
// true well before the Shedder rejects any.
func (l *Load) IsCongested() bool { return l.isCongested.Load() }

// RecordNormalWork records the start of a point read or write of normal priority, on a leader or a follower.
func (l *Load) RecordNormalWork() { l.normalWorkCount.Add(1) }

// HasNormalWork reports whether low-priority work has anything to yield to: this window or the previous one had enough normal
// work, and that work has not stopped.
func (l *Load) HasNormalWork() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, totalCount := time.Now(), l.normalWorkCount.Load()
	if totalCount != l.observedCount {
		l.observedCount, l.observedTime = totalCount, now
	}
	if duration := now.Sub(l.windowStartTime); duration >= normalWorkWindow {
		if l.windowStartTime.IsZero() {
			duration = normalWorkWindow
		}
		l.previousWindowCount = float64(totalCount-l.windowStartCount) * normalWorkWindow.Seconds() / duration.Seconds()
		l.windowStartTime, l.windowStartCount = now, totalCount
	}
	count, idleTime := max(l.previousWindowCount, float64(totalCount-l.windowStartCount)), now.Sub(l.observedTime)
	hasStopped := idleTime >= minIdleTime && count*idleTime.Seconds() > minNormalWorkCount*normalWorkWindow.Seconds()
	return count >= minNormalWorkCount && !hasStopped
}
