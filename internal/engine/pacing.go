package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admission"
)

// These adjust the share of package admission to the urgency of each task.
const (
	// RecordsPerCheck is the number of records that garbage collection visits between two readings of the clock.
	RecordsPerCheck = 256

	// The pauses of table writes shrink linearly to zero between these backlogs, so that their rate follows the writes.
	minBacklogMemTableCount, maxBacklogMemTableCount = 2.5, 4
	minBacklogSublevelCount, maxBacklogSublevelCount = 5, 10
	// overloadUrgency is the least urgency of a compaction under overload. Pauses protect no latency then, and the
	// sublevels that they leave would slow the reads for about 10 s afterwards.
	overloadUrgency = 0.75
	// Under overload, garbage collection gets 1/overloadShareDivisor of its share. Its passes are then rarer, and each deletes more.
	overloadShareDivisor = 4
)

// pacer inserts pauses into a long task.
type pacer struct {
	health      *healthMonitor
	pauseFactor float64 // The usual pause, as a multiple of the work before it.
	checkTime   time.Time
	applyCount  uint64 // As of checkTime.
}

func (h *healthMonitor) newPacer() pacer {
	return pacer{h, admission.GetPauseFactor(1), time.Now(), h.applyCount.Load()}
}

// pauseIfDue sleeps if a check is due and the store has applied writes since the last one, or is busy. getPauseFactor
// returns the pause as a multiple of the work before it.
func (p *pacer) pauseIfDue(getPauseFactor func() float64) {
	workTime := p.health.getWorkTime(p.checkTime)
	if workTime < admission.BackgroundInterval {
		return
	}
	h, previousCount := p.health, p.applyCount
	p.applyCount = h.applyCount.Load()
	pause := admission.ComputePause(workTime, getPauseFactor())
	if pause > 0 && (p.applyCount != previousCount || h.isBusy != nil && h.isBusy()) {
		time.Sleep(pause)
	}
	p.checkTime = time.Now()
}

// pacedFile is a table that a flush or compaction writes.
type pacedFile struct {
	vfs.File
	pacer
	isFlush bool
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.pauseIfDue(f.getPauseFactor); f.isFlush {
		defer f.health.flushOutputSize.Add(int64(len(data)))
	}
	return f.File.Write(data)
}

func (f *pacedFile) getPauseFactor() float64 { return (1 - f.getUrgency()) * f.pauseFactor }

// getUrgency rises from 0 to 1 with the backlog that the file's flush or compaction reduces.
func (f *pacedFile) getUrgency() float64 {
	metrics := f.health.metrics.Load()
	switch {
	case metrics == nil || f.health.ingestionCount.Load() > 0:
		return 1
	case f.isFlush:
		return normalizeBacklog(f.health.stall.estimateMemTableCount(), minBacklogMemTableCount, maxBacklogMemTableCount)
	}
	urgency := normalizeBacklog(float64(metrics.Levels[0].Sublevels), minBacklogSublevelCount, maxBacklogSublevelCount)
	if f.health.wasOverloaded() {
		return max(urgency, overloadUrgency)
	}
	return urgency
}

func normalizeBacklog(backlog, minBacklog, maxBacklog float64) float64 {
	return min(max((backlog-minBacklog)/(maxBacklog-minBacklog), 0), 1)
}

// GarbagePacer paces garbage collection. All ranges become due together, and a later pass costs no more than an early
// one. See journal/single-machine.md.
type GarbagePacer struct {
	pacer
	recordCount uint64
	flushCount  uint64 // Of flushYield, from before the pass opened its iterator.
}

// NewGarbagePacer returns the pacer of one pass.
func (d *DB) NewGarbagePacer() *GarbagePacer {
	return &GarbagePacer{pacer: d.health.newPacer(), flushCount: d.health.yield.flushCount.Load()}
}

// CountAppliedBatch records foreground work, beside which background work pauses.
func (d *DB) CountAppliedBatch() { d.health.applyCount.Add(1) }

// IsIngesting reports whether IngestFiles is running.
func (d *DB) IsIngesting() bool { return d.health.ingestionCount.Load() > 0 }

// CountRecord follows the visit of each record.
func (p *GarbagePacer) CountRecord() {
	if p.recordCount++; p.recordCount%RecordsPerCheck == 0 {
		p.CheckPause()
	}
}

// CheckPause pauses if a pause is due. It follows a step that costs more than a record, such as a seek.
func (p *GarbagePacer) CheckPause() { p.pauseIfDue(p.getPauseFactor) }

func (p *GarbagePacer) getPauseFactor() float64 {
	if p.health.wasOverloaded() {
		return admission.GetPauseFactor(overloadShareDivisor)
	}
	return p.pauseFactor
}

// IngestFiles adds tables to Pebble. It may wait for a flush and runs on an event loop, so it suspends the pacing.
func (d *DB) IngestFiles(paths []string) error {
	d.health.ingestionCount.Add(1)
	defer d.health.ingestionCount.Add(-1)
	return d.Ingest(d.lifetime, paths)
}
