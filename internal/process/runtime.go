package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	defaultGCPercent = 100
	// The runtime never collects a heap below this size times GCPercent/100.
	runtimeMinimumHeapSize = 4 << 20
	// scanFactor is the preferred ratio of the bytes allocated between collections to the bytes that one collection scans.
	scanFactor = 4
	// maxHeadroomFactor bounds what scanFactor adds. Under overload the scan size is overestimated, and in a build with
	// cgo the runtime's memory limit does not count Pebble's caches.
	maxHeadroomFactor = 2
)

// SetHeapHeadroom makes the runtime collect after about headroom bytes of allocation, or more for a heap with many
// pointers. The default policy would collect a small heap many times a second, and would double a heap of pointer-free
// caches that costs nothing to collect. The memory limit still applies.
// It does nothing if GOGC is set.
func SetHeapHeadroom(headroom int64) {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(headroom, defaultGCPercent)
	}
}

// selectHeadroom returns the bytes to allocate before the next collection, which scans scanSize bytes.
func selectHeadroom(minHeadroom, scanSize uint64) uint64 {
	return max(minHeadroom, min(scanFactor*scanSize, maxHeadroomFactor*minHeadroom), scanSize)
}

// adjustGCPercent runs again after every collection.
func adjustGCPercent(headroom int64, currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	liveSize, stackSize, scanSize := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	// The scan size includes what was allocated since the collection.
	scanSize = min(scanSize, liveSize) + stackSize
	percent := int(selectHeadroom(uint64(headroom), scanSize)*100/max(liveSize+stackSize, runtimeMinimumHeapSize)) + 1
	// SetGCPercent stops the world, so small changes are skipped.
	if difference := percent - currentPercent; max(difference, -difference) > currentPercent/10 {
		debug.SetGCPercent(percent)
		currentPercent = percent
	}
	runtime.AddCleanup(new(*byte), func(percent int) { adjustGCPercent(headroom, percent) }, currentPercent)
}

// GetCPUTime returns the user and system CPU time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
