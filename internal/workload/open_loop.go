package workload

import (
	"context"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const (
	// minPacingInterval bounds the timers of an open loop. The operations that become due meanwhile start together,
	// and their latency includes the delay.
	minPacingInterval = 200 * time.Microsecond
	// maxIdleWorkerCount lets the workers of a burst exit, because every garbage collection scans their stacks.
	maxIdleWorkerCount = 1024
)

// openLoop starts evenly spaced arrivals. An arrival time depends only on the arrival's index, so a backlog needs no
// memory and hides no latency.
type openLoop struct {
	rate           float64
	maxWorkerCount int

	mutex                  sync.Mutex
	dueCount, startedCount int
	workerCount            int
	// idleWorkers is a stack, so that the next arrival runs on a goroutine that is still in the CPU's cache.
	idleWorkers []chan time.Duration
	isFinished  bool // dueCount is final.
}

func (l *openLoop) getArrival(index int) time.Duration {
	return time.Duration(float64(index) / l.rate * float64(time.Second))
}

// runOpenLoop schedules rate arrivals per second. It starts a worker when an arrival finds none idle, up to
// maxWorkerCount.
func (r *runner) runOpenLoop(
	ctx context.Context, rate float64, maxWorkerCount int, runOperation func(*worker, time.Duration) error,
) {
	l := &openLoop{rate: rate, maxWorkerCount: maxWorkerCount}
	var group sync.WaitGroup
	defer group.Wait()
	defer l.stopIdleWorkers()
	workerIndex := 0
	startWorker := func() chan time.Duration {
		w, arrivals := r.newWorker(ctx, workerIndex), make(chan time.Duration, 1)
		workerIndex++
		group.Go(func() {
			defer w.releaseContext()
			for arrival, hasArrival := <-arrivals; hasArrival && ctx.Err() == nil; {
				_ = runOperation(w, arrival) // It records its own failure.
				arrival, hasArrival = l.awaitArrival(arrivals)
			}
		})
		return arrivals
	}
	for index := 0; l.getArrival(index) < r.recorder.measureEnd && ctx.Err() == nil; {
		if delay := l.getArrival(index) - r.recorder.getElapsed(); delay > 0 {
			_ = retry.Sleep(ctx, max(delay, minPacingInterval)) // The loop condition reports the end of ctx.
		}
		for end := min(r.recorder.getElapsed()+1, r.recorder.measureEnd); l.getArrival(index) < end; index++ {
			switch arrivals, isAdmitted := l.addArrival(); {
			case arrivals != nil:
				arrivals <- l.getArrival(index)
			case isAdmitted:
				startWorker() <- l.getArrival(index)
			}
		}
	}
}

// addArrival returns the idle worker for the next arrival, or whether the caller starts a worker for it. Otherwise the
// arrival joins the backlog.
func (l *openLoop) addArrival() (idleWorker chan time.Duration, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dueCount++
	// A worker becomes idle or exits only without a backlog, so this arrival is the oldest one that has not started.
	switch last := len(l.idleWorkers) - 1; {
	case last >= 0:
		idleWorker, l.idleWorkers = l.idleWorkers[last], l.idleWorkers[:last]
	case l.workerCount < l.maxWorkerCount:
		l.workerCount++
	default:
		return nil, false
	}
	l.startedCount++
	return idleWorker, true
}

// awaitArrival returns the next arrival for the worker that receives from arrivals, or false if the worker exits.
func (l *openLoop) awaitArrival(arrivals chan time.Duration) (arrival time.Duration, hasArrival bool) {
	l.mutex.Lock()
	switch {
	case l.startedCount < l.dueCount:
		arrival, hasArrival = l.getArrival(l.startedCount), true
		l.startedCount++
	case l.isFinished || len(l.idleWorkers) >= maxIdleWorkerCount:
		l.workerCount--
	default:
		l.idleWorkers = append(l.idleWorkers, arrivals)
		l.mutex.Unlock()
		arrival, hasArrival = <-arrivals
		return arrival, hasArrival
	}
	l.mutex.Unlock()
	return arrival, hasArrival
}

func (l *openLoop) stopIdleWorkers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFinished = true
	for _, arrivals := range l.idleWorkers {
		close(arrivals)
	}
}
