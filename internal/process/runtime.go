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
)

// SetHeapFloor lets the heap grow to floorSize bytes between collections. A small live heap with a high allocation rate
// would otherwise be collected many times a second. A heap above half the floor doubles as usual, and the memory limit
// still applies. It does nothing if GOGC is set.
func SetHeapFloor(floorSize int64) {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(floorSize, defaultGCPercent)
	}
}

// adjustGCPercent runs again after every collection.
func adjustGCPercent(floorSize int64, currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	// SetGCPercent stops the world, so small changes are skipped.
	percent := computeGCPercent(floorSize, int64(samples[0].Value.Uint64()))
	if difference := percent - currentPercent; max(difference, -difference) > currentPercent/10 {
		debug.SetGCPercent(percent)
		currentPercent = percent
	}
	runtime.AddCleanup(new(*byte), func(percent int) { adjustGCPercent(floorSize, percent) }, currentPercent)
}

func computeGCPercent(floorSize, liveSize int64) int {
	return int(max(floorSize*100/max(liveSize, runtimeMinimumHeapSize)-100, defaultGCPercent))
}

// GetCPUTime returns the user and system CPU time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
