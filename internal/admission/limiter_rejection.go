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
	// Rejections then return at once for undelayedTime.
	maxAddedGoroutineCount = 2048
	undelayedTime          = time.Second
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
	goroutineCount := int64(d.countGoroutines())
	if delayedCount == 1 {
		d.startGoroutineCount.Store(goroutineCount)
	} else if delayedCount > maxAddedGoroutineCount && goroutineCount > d.startGoroutineCount.Load()+maxAddedGoroutineCount {
		d.startGoroutineCount.Store(goroutineCount) // Some callers may still be delayed after undelayedTime.
		d.resumeTime.Store(new(time.Now().Add(undelayedTime)))
	}
	delay := min(time.Duration(delayedCount)*rejectionInterval, maxRejectionDelay)
	_ = retry.Sleep(ctx, delay) // The caller reports the rejection in either case.
}
