package process

import "runtime"

// backgroundShareDivisor bounds a background task to this fraction of the processors.
const backgroundShareDivisor = 16

// GetPauseFactor returns the pause, as a multiple of the work before it, that keeps a background task with workerCount
// parallel workers within its share of the processors.
func GetPauseFactor(workerCount int) float64 {
	return max(float64(backgroundShareDivisor*workerCount)/float64(runtime.GOMAXPROCS(0))-1, 0)
}
