package mvcc

import (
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
)

// shouldPause reports whether a flush or compaction can and should give way to requests.
func (h *healthMonitor) shouldPause() bool {
	metrics := h.metrics.Load()
	return metrics != nil && h.ingestionCount.Load() == 0 && metrics.Levels[0].Sublevels <= maxPacedSublevelCount &&
		int64(metrics.MemTable.Size) <= h.stall.maxMemTableSize/maxMemTableCount*maxPacedMemTableCount && h.isBusy()
}

// pacedFile is a table that a flush or compaction writes.
type pacedFile struct {
	vfs.File
	health    *healthMonitor
	checkTime time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if workTime := time.Since(f.checkTime); workTime >= pacingInterval {
		if f.health.shouldPause() {
			time.Sleep(min(pauseFactor*workTime, maxPause))
		}
		f.checkTime = time.Now()
	}
	return f.File.Write(data)
}

// ingestFiles adds tables to Pebble. It may wait for a flush and runs on an event loop, so it suspends the pacing.
func (e *Engine) ingestFiles(paths []string) error {
	e.health.ingestionCount.Add(1)
	defer e.health.ingestionCount.Add(-1)
	return e.db.Ingest(e.lifetime, paths)
}
