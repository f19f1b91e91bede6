package event

import (
	"sync/atomic"
	"time"
)

// pauseCheckInterval is the period of the timer whose delay reveals a pause. A pause is measured as up to that much shorter.
const pauseCheckInterval = 50 * time.Millisecond

// pauseDetector finds the times at which its process did not run: it was stopped, throttled, swapped out or without a CPU. A call
// that spans such a pause must not be attributed to the node that it waited for.
type pauseDetector struct {
	dueInstant atomic.Int64 // When the timer is due, or 0 if the detector is not running.
	lastPause  atomic.Pointer[interval]
}

type interval struct{ start, end Instant }

func (i interval) getOverlap(start, end Instant) time.Duration {
	return time.Duration(max(min(i.end, end)-max(i.start, start), 0))
}

// getPausedTime returns the part of the time from start until now that the last pause covers.
func (d *pauseDetector) getPausedTime(start, now Instant) time.Duration {
	// The caller may run before the detector after a pause. The detector stores lastPause before it advances dueInstant.
	if due := Instant(d.dueInstant.Load()); due != 0 && time.Duration(now-due) >= pauseCheckInterval {
		return interval{due, now}.getOverlap(start, now)
	}
	if pause := d.lastPause.Load(); pause != nil {
		return pause.getOverlap(start, now)
	}
	return 0
}

// StartPauseDetection watches the process until Close. A simulation has no use for it, because a virtual timer is never late.
func (r *Recorder) StartPauseDetection() {
	r.goroutines.Go(func() {
		defer r.pauses.dueInstant.Store(0)
		timer := time.NewTimer(pauseCheckInterval)
		for {
			due := r.ReadClock() + Instant(pauseCheckInterval)
			r.pauses.dueInstant.Store(int64(due))
			timer.Reset(pauseCheckInterval)
			select {
			case <-timer.C:
				r.recordTimerDelay(due, r.ReadClock())
			case <-r.closed:
				return
			}
		}
	})
}

// recordTimerDelay records an event only on a node. The pause of a client shows as a stage of the calls that it has delayed.
func (r *Recorder) recordTimerDelay(due, now Instant) {
	delay, config := time.Duration(now-due), r.config.Load()
	if delay >= pauseCheckInterval {
		r.pauses.lastPause.Store(&interval{due, now})
	}
	if delay >= config.Threshold && config.Node != (Node{}) {
		r.RecordEvent(NewEvent(KindPause, config.Node, "", time.Now(), delay))
	}
}
