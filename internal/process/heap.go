package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// scanFactor is the preferred ratio of the bytes allocated between collections to the bytes that one collection scans.
	scanFactor = 4
	// maxHeadroomFactor bounds what scanFactor adds. Under overload the scan size is overestimated.
	maxHeadroomFactor = 2

	// A collection starts at this share of the distance to the heap goal. The runtime would start it at up to 95%. One
	// large allocation, such as a memtable, then reaches the goal, and every goroutine waits for the end of the mark.
	triggerPercent = 66
	// The heap is polled again before an allocation at this rate could reach the trigger.
	maxBytesPerSecond = 4 << 30
	minPollInterval   = 10 * time.Millisecond

	creditDivisor   = 8 // Of the headroom.
	creditBlockSize = 32 << 10
)

// creditBlock counts as creditBlockSize bytes of scan work, and is scanned with one load.
//
// A goroutine that allocates during a mark phase first needs credit for 64 KiB of scan work, however little it
// allocates. Earning that in a linked structure such as Pebble's block cache takes a millisecond. Requests then queue,
// more goroutines start and pay, and the process serves nothing until the mark ends. A slice of creditBlock lets the
// background workers earn the credit for thousands of goroutines at once. See journal/garbage-collector.md.
type creditBlock struct {
	_ [creditBlockSize/8 - 1]uint64
	_ *byte
}

// getAnonymousMemoryLimit returns the part of a process's memoryLimit for its heaps and stacks. The runtime's limit is soft, and omits
// the program's own pages.
func getAnonymousMemoryLimit(memoryLimit int64) int64 {
	return memoryLimit - min(memoryLimit/8, 512<<20)
}

// SetHeapHeadroom makes the runtime collect after about headroom bytes of allocation, or more for a heap with many
// pointers, and without stalling requests. The default policy would collect a small heap many times a second, and would
// double a heap of pointer-free caches that costs nothing to collect. The memory limit still applies.
// Call it once. It does nothing if GOGC is set.
func SetHeapHeadroom(headroom int64) {
	if os.Getenv("GOGC") == "" {
		c := &collector{minHeadroom: uint64(headroom), credit: make([]creditBlock, headroom/creditDivisor/creditBlockSize)}
		runtime.GC()
		go c.run()
	}
}

// collector starts the collections. The runtime's own trigger remains for a process that allocates faster than it polls.
type collector struct {
	minHeadroom uint64
	credit      []creditBlock
	gcPercent   int
}

func (c *collector) run() {
	var lastCycleCount, allocatedAtCycle uint64
	for {
		if cycleCount := readMetric("/gc/cycles/total:gc-cycles"); cycleCount != lastCycleCount {
			lastCycleCount, allocatedAtCycle = cycleCount, readMetric("/gc/heap/allocs:bytes")
			c.adjustGCPercent()
		}
		distance := int64(readMetric("/gc/heap/goal:bytes") - readMetric("/gc/heap/live:bytes"))
		remainingSize := distance*triggerPercent/100 - int64(readMetric("/gc/heap/allocs:bytes")-allocatedAtCycle)
		// At the memory limit there is no distance, and the runtime bounds the CPU time of its collections.
		if remainingSize <= 0 && distance > int64(c.minHeadroom/2) {
			runtime.GC()
			continue
		}
		time.Sleep(max(time.Duration(float64(remainingSize)/maxBytesPerSecond*float64(time.Second)), minPollInterval))
	}
}

// adjustGCPercent sets the heap goal so that the trigger is one headroom above the live heap.
func (c *collector) adjustGCPercent() {
	liveSize, stackSize := readMetric("/gc/heap/live:bytes"), readMetric("/gc/scan/stack:bytes")
	// The scan size includes what was allocated since the collection.
	scanSize := min(readMetric("/gc/scan/heap:bytes"), liveSize) + stackSize
	scanSize -= min(scanSize, uint64(len(c.credit))*creditBlockSize)
	distance := selectHeadroom(c.minHeadroom, scanSize) * 100 / triggerPercent
	percent := int(distance*100/(liveSize+stackSize)) + 1
	// SetGCPercent stops the world, so small changes are skipped.
	if difference := percent - c.gcPercent; max(difference, -difference) > c.gcPercent/10 {
		debug.SetGCPercent(percent)
		c.gcPercent = percent
	}
}

// selectHeadroom returns the bytes to allocate before the next collection, which scans scanSize bytes.
func selectHeadroom(minHeadroom, scanSize uint64) uint64 {
	return max(minHeadroom, min(scanFactor*scanSize, maxHeadroomFactor*minHeadroom), scanSize)
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
