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
	// during the delays, the arrivals do not depend on the rejections, and delays only hold stacks that every collection scans.
	// Rejections then return at once for growthUndelayedTime, which is short because the callers of a closed loop may just be starting.
	maxAddedGoroutineCount = 2048
	growthUndelayedTime    = 100 * time.Millisecond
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

	startGoroutineCount atomic.Int64 // When delayedCount last became positive.
	delayedCount        atomic.Int64
	resumeTime          atomic.Pointer[time.Time] // If not nil, no rejection is delayed before it.
}

// wait returns once a rejection may be reported. It returns early if ctx ends.
func (d *rejectionDelay) wait(ctx context.Context) {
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
		d.startGoroutineCount.Store(goroutineCount)
	case delayedCount > maxDelayedCount:
		d.resumeTime.Store(new(time.Now().Add(poolUndelayedTime)))
	case delayedCount > maxAddedGoroutineCount && goroutineCount > d.startGoroutineCount.Load()+maxAddedGoroutineCount:
		d.startGoroutineCount.Store(goroutineCount) // Some callers may still be delayed after growthUndelayedTime.
		d.resumeTime.Store(new(time.Now().Add(growthUndelayedTime)))
	}
	delay := min(time.Duration(delayedCount)*rejectionInterval, maxRejectionDelay)
	_ = retry.Sleep(ctx, delay) // The caller reports the rejection in either case.
}
