package oracle

import (
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// PauseRequests queues the requests of a new term until ResumeRequests, and returns the delay after which the wall clock or the
// predecessor's clock reaches the stored bound. predecessorTime is a lower bound on the latter, or the zero time. A lead above
// maxClockLead, or above maxInitialLead without predecessorTime, results from a wrong clock or from Advance: the delay is then 0.
func (o *Oracle) PauseRequests(predecessorTime time.Time) time.Duration {
	wallTime := o.getWallTime()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delay := min(kv.GetTime(o.lastTS).Sub(wallTime), kv.GetTime(o.lastTS).Sub(predecessorTime))
	maxLead := kv.Timestamp(maxClockLead)
	if predecessorTime.IsZero() {
		maxLead = maxInitialLead
	}
	if o.isPaused = delay > 0 && o.lastTS <= kv.NewTimestamp(wallTime)+maxLead; !o.isPaused {
		return 0
	}
	return delay
}

// ResumeRequests serves the requests that were queued since PauseRequests.
func (o *Oracle) ResumeRequests() {
	o.mutex.Lock()
	waiters := o.waiters
	o.waiters, o.isPaused = nil, false
	o.mutex.Unlock()
	for _, waiter := range waiters {
		o.serveRequest(waiter)
	}
}

// StopAllocation fails every request with err until each of its calls is undone by ResumeAllocation. It returns a bound on every
// timestamp of this and earlier terms, to which the caller may lower the stored bound.
func (o *Oracle) StopAllocation(err error) kv.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.stopError, o.stopCount = err, o.stopCount+1
	o.bound, o.isRaiseOutdated = min(o.bound, o.lastTS), o.isRaisingBound
	return o.lastTS
}

// ResumeAllocation undoes one StopAllocation. The Group must order a command that lowers the bound before every later RaiseBound.
func (o *Oracle) ResumeAllocation() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.stopCount--; o.stopCount == 0 {
		o.stopError = nil
	}
}
