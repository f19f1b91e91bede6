package process

import (
	"fmt"
	"os"
	"runtime/debug"
)

const (
	// The runtime's limit changes in steps of one part in limitStepDivisor, because each change stops the world.
	limitStepDivisor = 64
	// externalSize falls by at most one part in decayDivisor of totalLimit in each adjustment. The runtime needs a whole collection to
	// shrink, so the space for a recurring peak must stay free.
	decayDivisor = 4096
	// The runtime keeps at least one part in minLimitDivisor. Collecting more often cannot shrink its live heap.
	minLimitDivisor = 2
)

// runtimeLimiter gives the Go runtime what the anonymous memory outside of it leaves of totalLimit, and at most maxRuntimeLimit.
type runtimeLimiter struct {
	totalLimit, maxRuntimeLimit int64
	externalSize                int64 // The recent peak of readExternalSize.
}

func (l *runtimeLimiter) adjustLimit() {
	measuredSize, err := readExternalSize()
	if err != nil { // Without /proc, the limit stays as it is.
		return
	}
	l.externalSize = max(measuredSize, l.externalSize-l.totalLimit/decayDivisor)
	limit := min(max(l.totalLimit-l.externalSize, l.maxRuntimeLimit/minLimitDivisor), l.maxRuntimeLimit)
	if current := debug.SetMemoryLimit(-1); max(limit-current, current-limit) > l.maxRuntimeLimit/limitStepDivisor {
		debug.SetMemoryLimit(limit)
	}
}

// readExternalSize returns the resident anonymous memory beyond what the runtime has in use, such as that of malloc with its fragmentation.
func readExternalSize() (int64, error) {
	content, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var mappedCount, residentCount, sharedCount int64
	if _, err := fmt.Sscan(string(content), &mappedCount, &residentCount, &sharedCount); err != nil {
		return 0, err
	}
	runtimeSize := int64(readMetric("/memory/classes/total:bytes") - readMetric("/memory/classes/heap/released:bytes"))
	return (residentCount-sharedCount)*int64(os.Getpagesize()) - runtimeSize, nil
}
