package mvcc

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// A full pass reads the whole write column, so it waits until enough writes are below the safe point. Writes are
// counted by their weight: the number of average versions that they can turn into garbage.
const (
	// A full pass is due at a weight of 1/garbageRatio of the range's versions, or of 1/idleGarbageRatio if the range has
	// no commit above the safe point.
	garbageRatio, idleGarbageRatio = 4, 64
	// deleteWeight is the weight of a delete, which is certain to leave garbage, and slows scans until it is collected.
	deleteWeight = 4
	// maxGarbageAge bounds how far garbage may be below the safe point.
	maxGarbageAge = kv.Timestamp(24*time.Hour/time.Millisecond) << kv.LogicalBits

	// The writes to a range are counted in intervals of 1/intervalRatio of its versions.
	intervalRatio    = 4 * garbageRatio
	maxIntervalCount = 48
)

// timestampInterval encloses a set of writes. No safe point below oldestTS finds garbage that they have caused.
type timestampInterval struct{ oldestTS, newestTS kv.Timestamp }

var emptyInterval = timestampInterval{oldestTS: maxTimestamp}

func (i *timestampInterval) addInterval(other timestampInterval) {
	if other.oldestTS != maxTimestamp {
		i.oldestTS, i.newestTS = min(i.oldestTS, other.oldestTS), max(i.newestTS, other.newestTS)
	}
}

// garbageSchedule decides which pass is worth its cost. The range's mutex guards it.
//
// Invariant: each write whose garbage no pass has deleted is in queue, in unqueued, or covered by the running pass.
type garbageSchedule struct {
	queue    garbageQueue
	unqueued timestampInterval // Only a full pass finds the garbage of these writes.

	intervals     []writeInterval // The writes that no full pass has covered, oldest first.
	writtenWeight int64           // The weight of the writes since the last interval.

	isRunning       bool
	oldestVersionTS kv.Timestamp // As in applier, for the writes since the running pass captured the range.
}

// writeInterval holds the weight of writes at or below endTS.
type writeInterval struct {
	endTS  kv.Timestamp
	weight int64
}

// newGarbageSchedule returns the schedule of a range whose earlier writes all count as written at its newest timestamp.
func newGarbageSchedule(s *rangeStatistics, budget *queueBudget) garbageSchedule {
	newestTS := max(s.maxCommitTS, s.maxRollbackTS)
	g := garbageSchedule{
		queue: garbageQueue{budget: budget, oldestTS: maxTimestamp}, unqueued: emptyInterval,
		intervals: []writeInterval{{newestTS, s.versions.count - s.unwrittenCount}},
	}
	g.unqueued.addInterval(timestampInterval{s.oldestGarbageTS, newestTS})
	return g
}

// recordWrites accounts for the pending batch of a, which s already includes.
func (g *garbageSchedule) recordWrites(a *applier, s *rangeStatistics) {
	g.oldestVersionTS = min(g.oldestVersionTS, a.oldestVersionTS)
	if a.recordCount == 0 {
		return
	}
	g.queue.oldestTS = min(g.queue.oldestTS, a.oldestGarbageTS)
	if !g.queue.addRecords(a.batch, s.versions.count) {
		g.dropQueue(s)
	}
	g.writtenWeight += a.recordCount + (deleteWeight-1)*a.deleteCount +
		a.longValueSize/max(s.versions.size/max(s.versions.count, 1), 1)
	if g.writtenWeight < max(s.versions.count, smallVersionCount)/intervalRatio {
		return
	}
	if len(g.intervals) == maxIntervalCount {
		g.mergeLightestIntervals()
	}
	g.intervals = append(g.intervals, writeInterval{max(a.maxCommitTS, a.maxRollbackTS), g.writtenWeight})
	g.writtenWeight = 0
}

// mergeLightestIntervals merges the two adjacent intervals with the least weight. Merging the oldest each time would keep its endTS
// above the safe point, if the retention has more than maxIntervalCount intervals.
func (g *garbageSchedule) mergeLightestIntervals() {
	getPairWeight := func(index int) int64 { return g.intervals[index].weight + g.intervals[index+1].weight }
	lightestIndex := 0
	for index := range len(g.intervals) - 1 {
		if getPairWeight(index) < getPairWeight(lightestIndex) {
			lightestIndex = index
		}
	}
	g.intervals[lightestIndex+1].weight = getPairWeight(lightestIndex)
	g.intervals = slices.Delete(g.intervals, lightestIndex, lightestIndex+1)
}

// dropQueue leaves the queued writes to a full pass.
func (g *garbageSchedule) dropQueue(s *rangeStatistics) {
	g.unqueued.addInterval(timestampInterval{g.queue.oldestTS, max(s.maxCommitTS, s.maxRollbackTS)})
	g.queue.clearRecords()
}

// getTotalWeight returns the weight of the writes that no full pass has covered.
func (g *garbageSchedule) getTotalWeight() int64 {
	weight := g.writtenWeight
	for _, interval := range g.intervals {
		weight += interval.weight
	}
	return weight
}

// divideWrites scales the weights to one of the partCount parts of a split.
func (g *garbageSchedule) divideWrites(partCount int64) {
	g.writtenWeight /= partCount
	for index := range g.intervals {
		g.intervals[index].weight /= partCount
	}
}

// forgetWrites follows a full pass at safePoint.
func (g *garbageSchedule) forgetWrites(safePoint kv.Timestamp) {
	g.intervals = slices.DeleteFunc(g.intervals, func(interval writeInterval) bool { return interval.endTS <= safePoint })
}

// isFullPassDue compares the writes below safePoint with the range's present size, which is what a full pass reads. A
// range that grows quickly is much larger by then than it was at the time of those writes.
func (g *garbageSchedule) isFullPassDue(s *rangeStatistics, safePoint kv.Timestamp, isDiskFull bool) bool {
	if g.unqueued.oldestTS > safePoint {
		return false
	}
	weight, ratio := int64(0), int64(garbageRatio)
	if s.maxCommitTS <= safePoint {
		weight, ratio = g.writtenWeight, idleGarbageRatio
	}
	for _, interval := range g.intervals {
		if interval.endTS <= safePoint {
			weight += interval.weight
		}
	}
	return isDiskFull || s.versions.count <= smallVersionCount || safePoint-g.unqueued.oldestTS >= maxGarbageAge ||
		weight >= s.versions.count/ratio
}
