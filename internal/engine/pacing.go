package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/retry"
)

// These adjust the share of package admission to the urgency of each task.
const (
	// RecordsPerCheck is the number of records that garbage collection visits between two readings of the clock.
	RecordsPerCheck = 256

	// yieldInterval is the work after which a paced task yields its CPU. The kernel often queues a woken thread behind the running
	// one although other CPUs are idle, and lets it wait for a time slice of milliseconds. See journal/aged-latency.md.
	yieldInterval = 30 * time.Microsecond
	// maxYieldDuration ends the yields until the next pause, so that they cannot starve a task on a machine without an idle CPU.
	maxYieldDuration = admission.BackgroundInterval
	// maxMeasurementPauseFactor is low, because a measurement delays a split, and its iterator keeps a memtable in use.
	maxMeasurementPauseFactor = 1
	// After the deletion of a table, the next one waits for deletionPauseFactor times as long, up to maxDeletionPause. The disk
	// may serve no sync while it discards a file's blocks, and each of a commit's syncs would meet one of consecutive deletions.
	deletionPauseFactor = 8
	maxDeletionPause    = 50 * time.Millisecond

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

	shouldYield   bool          // As of checkTime.
	yieldTime     time.Time     // The end of the last yield.
	yieldDuration time.Duration // Of the yields since checkTime. It counts as a part of the next pause.
}

func (h *healthMonitor) newPacer() pacer {
	return pacer{health: h, pauseFactor: admission.GetPauseFactor(1), checkTime: time.Now(), applyCount: h.applyCount.Load()}
}

// hasForegroundWork reports whether the store is busy, or has applied writes since its applyCount was previousCount.
func (h *healthMonitor) hasForegroundWork(previousCount uint64) bool {
	return h.applyCount.Load() != previousCount || h.isBusy != nil && h.isBusy()
}

// pauseIfDue sleeps if a check is due and the store has applied writes since the last one, or is busy. getPauseFactor
// returns the pause as a multiple of the work before it.
func (p *pacer) pauseIfDue(getPauseFactor func() float64) {
	workTime := p.health.getWorkTime(p.checkTime) - p.yieldDuration
	if workTime < admission.BackgroundInterval {
		p.yieldIfDue()
		return
	}
	previousCount := p.applyCount
	p.applyCount = p.health.applyCount.Load()
	pause := admission.ComputePause(workTime, getPauseFactor())
	isPaced := (p.pauseFactor > 0 || pause > 0) && p.health.hasForegroundWork(previousCount)
	if isPaced {
		time.Sleep(pause - p.yieldDuration)
	}
	p.shouldYield = isPaced && !p.health.needsThroughput()
	p.checkTime, p.yieldDuration = time.Now(), 0
	p.yieldTime = p.checkTime
}

// needsThroughput reports whether the store or its background work lags so much that a yield would protect no latency.
func (h *healthMonitor) needsThroughput() bool {
	metrics := h.metrics.Load()
	return h.wasOverloaded() || h.ingestionCount.Load() > 0 || metrics == nil ||
		metrics.Levels[0].Sublevels >= BacklogSublevelCount/2 || h.stall.estimateMemTableCount() >= maxBacklogMemTableCount
}

func (p *pacer) yieldIfDue() {
	if !p.shouldYield || p.yieldDuration >= maxYieldDuration || time.Since(p.yieldTime) < yieldInterval {
		return
	}
	startTime := time.Now()
	p.health.yieldCPU()
	p.yieldTime = time.Now()
	p.yieldDuration += p.yieldTime.Sub(startTime)
}

// removeTable pauses after the deletion if the store has other work, unless the disk is short of space.
func (h *healthMonitor) removeTable(fs vfs.FS, name string) error {
	startTime, previousCount := time.Now(), h.applyCount.Load()
	err := fs.Remove(name)
	if h.isBusy != nil && h.hasForegroundWork(previousCount) && h.lastDiskFull.Load() == nil && !h.isDiskFull() {
		_ = retry.Sleep(h.lifetime, min(deletionPauseFactor*time.Since(startTime), maxDeletionPause))
	}
	return err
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

// NewMeasurementPacer returns the pacer of a scan that measures a range.
func (d *DB) NewMeasurementPacer() *GarbagePacer {
	p := d.NewGarbagePacer()
	p.pauseFactor = min(p.pauseFactor, maxMeasurementPauseFactor)
	return p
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
