package admission

import (
	"runtime"
	"time"
)

// A flush, a compaction or a garbage collection pass occupies a processor for up to seconds. While the store has other work, each
// pauses between its steps. It waits in no Pacer, because its urgency follows a backlog. See journal/overload.md.
const (
	// BackgroundInterval is the work time between two pauses.
	BackgroundInterval = time.Millisecond
	// maxCountedWorkTime bounds a pause. A longer time between two checks was spent waiting for the disk or a CPU.
	maxCountedWorkTime = 2 * BackgroundInterval
	// backgroundShareDivisor bounds a background task to this fraction of the processors.
	backgroundShareDivisor = 16
)

// GetPauseFactor returns the pause, as a multiple of the work before it, that keeps a background task within 1/shareDivisor of its
// share of the processors.
func GetPauseFactor(shareDivisor int) float64 {
	return max(float64(backgroundShareDivisor*shareDivisor)/float64(runtime.GOMAXPROCS(0))-1, 0)
}

// ComputePause returns the pause of a background task after workTime.
func ComputePause(workTime time.Duration, pauseFactor float64) time.Duration {
	return time.Duration(pauseFactor * float64(min(workTime, maxCountedWorkTime)))
}
