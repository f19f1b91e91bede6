package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestGarbageCollectionWaitsForAFlushButIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flushDuration = 2 * time.Second
		db := &DB{health: newHealthMonitor(t.Context(), newTestConfig())}
		expectWait := func(pacer *GarbagePacer, expected time.Duration) {
			t.Helper()
			startTime := time.Now()
			if !pacer.ShouldYieldToFlush() {
				t.Fatal("ShouldYieldToFlush is false: expected true")
			}
			pacer.YieldToFlush(t.Context())
			if duration := time.Since(startTime); duration != expected || pacer.ShouldYieldToFlush() {
				t.Fatalf("wait_duration=%s should_yield=%t: expected %s and false", duration, pacer.ShouldYieldToFlush(), expected)
			}
		}
		startFlush := func() {
			db.health.handleFlushBegin(pebble.FlushInfo{})
			time.AfterFunc(flushDuration, func() { db.health.handleFlushEnd(pebble.FlushInfo{}) })
		}
		startFlush()
		expectWait(db.NewGarbagePacer(), flushDuration)

		startFlush()
		waitingPacer, runningPacer := db.NewGarbagePacer(), db.NewGarbagePacer()
		if waitingPacer.ShouldYieldToFlush() {
			t.Fatal("the pass of the next range yields to a consecutive flush at once")
		}
		time.Sleep(flushDuration / yieldIntervalDivisor)
		expectWait(waitingPacer, flushDuration-flushDuration/yieldIntervalDivisor)
		expectWait(runningPacer, 0) // Its iterator refers to the flushed memtable.
	})
}
