package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestCheckpointWaitsForTheIteratorsOfAFullMemTable(t *testing.T) {
	const flushTime = 2 * time.Second
	for inputSize, expectedDelay := range map[uint64]time.Duration{
		maxMemTableSize - 2<<20:  flushTime + iteratorLifetime,
		maxMemTableSize / 10 * 9: flushTime,
	} {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.MemoryLimit = 16 * maxMemTableSize
			health, info := newHealthMonitor(t.Context(), config), pebble.FlushInfo{InputBytes: inputSize}
			health.handleFlushBegin(info)
			time.AfterFunc(flushTime, func() { health.handleFlushEnd(info) })
			startTime := time.Now()
			(&DB{lifetime: t.Context(), health: health}).WaitForSpareMemTable()
			if delay := time.Since(startTime); delay != expectedDelay {
				t.Errorf("delay is %s for a flush of %d bytes: expected %s", delay, inputSize, expectedDelay)
			}
		})
	}
}
