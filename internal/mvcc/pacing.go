package mvcc

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush or compaction occupies a processor for up to seconds, and the replicas of a range start theirs together.
// While requests wait for the CPUs, it is spread over a longer time. See journal/overload.md.
const (
	pacingInterval = time.Millisecond // Of work between two checks.
	pauseFactor    = 3                // A pause, as a multiple of the work before it.
	maxPause       = 10 * time.Millisecond
	// Beyond these the engine is falling behind, and nothing is paced.
	maxPacedMemTableCount = 3
	maxPacedSublevelCount = 10

	garbageShareDivisor = 16 // Garbage collection takes about this fraction of the processors: the pause factor is rounded down.
	recordsPerCheck     = 256
)

// shouldPause reports whether a flush or compaction can and should give way to requests.
func (h *healthMonitor) shouldPause() bool {
	metrics := h.metrics.Load()
	return metrics != nil && h.ingestionCount.Load() == 0 && metrics.Levels[0].Sublevels <= maxPacedSublevelCount &&
		int64(metrics.MemTable.Size) <= h.stall.maxMemTableSize/maxMemTableCount*maxPacedMemTableCount && h.isBusy()
}

// pacer inserts pauses into a long task.
type pacer struct{ checkTime time.Time }

// pauseIfDue sleeps for factor times the work since the last check, if a check is due and shouldPause returns true.
func (p *pacer) pauseIfDue(factor time.Duration, shouldPause func() bool) {
	if workTime := time.Since(p.checkTime); workTime >= pacingInterval {
		if shouldPause() {
			time.Sleep(min(factor*workTime, maxPause))
		}
		p.checkTime = time.Now()
	}
}

// pacedFile is a table that a flush or compaction writes.
type pacedFile struct {
	vfs.File
	pacer
	health *healthMonitor
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.pauseIfDue(pauseFactor, f.health.shouldPause)
	return f.File.Write(data)
}

// garbagePacer limits garbage collection to a share of the processors while the engine applies writes. All ranges
// become due together, and a later pass costs no more than an early one. See journal/single-machine.md.
type garbagePacer struct {
	pacer
	engine                  *Engine
	factor                  time.Duration
	recordCount, applyCount uint64
}

func (e *Engine) newGarbagePacer() *garbagePacer {
	factor := time.Duration(max(garbageShareDivisor/runtime.GOMAXPROCS(0)-1, 0))
	return &garbagePacer{pacer: pacer{time.Now()}, engine: e, factor: factor, applyCount: e.applyCount.Load()}
}

// countRecord follows the visit of each record.
func (p *garbagePacer) countRecord() {
	if p.recordCount++; p.recordCount%recordsPerCheck == 0 {
		p.pauseIfDue(p.factor, func() bool {
			previousCount := p.applyCount
			p.applyCount = p.engine.applyCount.Load()
			return p.applyCount != previousCount
		})
	}
}

// ingestFiles adds tables to Pebble. It may wait for a flush and runs on an event loop, so it suspends the pacing.
func (e *Engine) ingestFiles(paths []string) error {
	e.health.ingestionCount.Add(1)
	defer e.health.ingestionCount.Add(-1)
	return e.db.Ingest(e.lifetime, paths)
}
