package audit

import (
	"sync"
	"time"
)

// A burst exceeds the 512 calls in flight above which a client queues and refuses new work.
const (
	burstWaveCount    = 8
	burstWaveSize     = 1024
	burstWaveInterval = 20 * time.Millisecond
	maxBurstTimeout   = 500 * time.Millisecond
)

// runBurst overloads one client with additions. A refused one leaves no record, so its effect would contradict a read.
func (w *worker) runBurst() {
	executor := w.frontEnds["native2"].(batchExecutor)
	var calls sync.WaitGroup
	for range burstWaveCount {
		for range burstWaveSize {
			caller := w.forkWorker(time.Duration(w.random.Int64N(int64(maxBurstTimeout))))
			addition := newNumberOperation(operationAdd, w.random.IntN(warmKeyCount)&^(counterStride-1), 1)
			calls.Go(func() {
				caller.recordBatch(&writeRecord{Interface: "burst", Operations: []operation{addition}}, executor)
			})
		}
		time.Sleep(burstWaveInterval)
	}
	calls.Wait()
}
