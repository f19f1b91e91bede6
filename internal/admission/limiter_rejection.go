package admission

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const (
	// rejectionInterval is the delay of a rejection for each other one that is being delayed. Rejections thus return at
	// about 20,000/s, however many callers repeat them.
	rejectionInterval = 50 * time.Microsecond
	maxRejectionDelay = 500 * time.Millisecond
	// Callers that repeat their calls exist whether or not they are delayed. If the process gains maxAddedGoroutineCount goroutines
	// during the delays, the arrivals may not depend on the rejections, and delays would only hold stacks that every collection scans.
	// Rejections then return at once for trialTime, which is short because the callers of a closed loop may just be starting. If
	// half as many goroutines end meanwhile, the trial is extended by openLoopTime. A pool of workers keeps its goroutines, and grows
	// again with the delays, so a trial that begins within trialMemory after the last one lasts twice as long, up to poolUndelayedTime.
	maxAddedGoroutineCount = 2048
	trialTime              = 100 * time.Millisecond
	trialMemory            = time.Second
	openLoopTime           = 2 * time.Second
	// More than maxDelayedCount callers are taken for a pool of workers, whose own queue would grow during the delays.
	maxDelayedCount   = 64 << 10
	poolUndelayedTime = 10 * time.Second
	// One undelayed rejection in yieldInterval yields. A caller that repeats its call would keep its processor for 10 ms.
	yieldInterval = 16
)

// rejectionDelay keeps callers that repeat a rejected call at once from taking the processors that the admitted calls
// need.
type rejectionDelay struct {
	countGoroutines func() int

	// baseGoroutineCount is the result of countGoroutines when delayedCount last became positive, or the last trial began.
	baseGoroutineCount atomic.Int64
	isInTrial          atomic.Bool
	lastTrialDuration  atomic.Int64
	delayedCount       atomic.Int64
	resumeTime         atomic.Pointer[time.Time] // If not nil, no rejection is delayed before it.
}

// wait returns once a rejection may be reported. It returns early if ctx ends.
func (d *rejectionDelay) wait(ctx context.Context) {
	if d.isInTrial.Load() && int64(d.countGoroutines()) < d.baseGoroutineCount.Load()-maxAddedGoroutineCount/2 {
		d.suspendDelays(openLoopTime, false)
	}
	if resumeTime := d.resumeTime.Load(); resumeTime != nil && time.Until(*resumeTime) > 0 {
		if rand.N(yieldInterval) == 0 {
			runtime.Gosched()
		}
		return
	}
	delayedCount := d.delayedCount.Add(1)
	defer d.delayedCount.Add(-1)
	switch goroutineCount := int64(d.countGoroutines()); {
	case delayedCount == 1:
		d.isInTrial.Store(false)
		d.baseGoroutineCount.Store(goroutineCount)
	case delayedCount > maxDelayedCount:
		d.suspendDelays(poolUndelayedTime, false)
	case delayedCount > maxAddedGoroutineCount && goroutineCount > d.baseGoroutineCount.Load()+maxAddedGoroutineCount:
		d.baseGoroutineCount.Store(goroutineCount)
		d.startTrial()
	}
	delay := min(time.Duration(delayedCount)*rejectionInterval, maxRejectionDelay)
	_ = retry.Sleep(ctx, delay) // The caller reports the rejection in either case.
}

func (d *rejectionDelay) startTrial() {
	duration := trialTime
	if resumeTime := d.resumeTime.Load(); resumeTime != nil && time.Since(*resumeTime) < trialMemory {
		duration = min(max(2*time.Duration(d.lastTrialDuration.Load()), trialTime), poolUndelayedTime)
	}
	d.lastTrialDuration.Store(int64(duration))
	d.suspendDelays(duration, true)
}

func (d *rejectionDelay) suspendDelays(duration time.Duration, isTrial bool) {
	d.isInTrial.Store(isTrial)
	d.resumeTime.Store(new(time.Now().Add(duration)))
}
