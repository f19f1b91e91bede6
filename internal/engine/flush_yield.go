package engine

import (
	"context"
	"sync/atomic"
	"time"
)

// After a wait for a flush, garbage collection runs for 1/yieldIntervalDivisor of the wait's duration before it waits
// again. Consecutive flushes therefore cannot starve it.
const yieldIntervalDivisor = 2

// flushYield keeps garbage collection away from flushes. Pebble reuses a memtable only once it is flushed and no iterator
// refers to it. If the tombstones of a pass filled the next memtable before that, every write would wait for the
// allocation of a third. See journal/version-gc.md.
type flushYield struct {
	isFlushing   atomic.Bool
	flushCount   atomic.Uint64 // The flushes that have ended.
	nextWaitTime atomic.Pointer[time.Time]
}

func (y *flushYield) recordFlushBegin() { y.isFlushing.Store(true) }

func (y *flushYield) recordFlushEnd() {
	y.isFlushing.Store(false)
	y.flushCount.Add(1)
}

func (y *flushYield) isWaitDue() bool {
	nextWaitTime := y.nextWaitTime.Load()
	return y.isFlushing.Load() && (nextWaitTime == nil || time.Until(*nextWaitTime) <= 0)
}

// ShouldYieldToFlush reports whether the pass must close its iterator, call YieldToFlush, and open another.
func (p *GarbagePacer) ShouldYieldToFlush() bool {
	y := &p.health.yield
	return y.flushCount.Load() != p.flushCount || y.isWaitDue()
}

// YieldToFlush waits for the end of the running flush, if a wait is due, or for the end of ctx.
func (p *GarbagePacer) YieldToFlush(ctx context.Context) {
	h, startTime := p.health, time.Now()
	if running := h.getRunningFlush(); running != nil && h.yield.isWaitDue() {
		select {
		case <-running:
		case <-ctx.Done():
		case <-h.lifetime.Done():
		}
		p.checkTime = time.Now()
		h.yield.nextWaitTime.Store(new(p.checkTime.Add(p.checkTime.Sub(startTime) / yieldIntervalDivisor)))
	}
	p.flushCount = h.yield.flushCount.Load()
}
