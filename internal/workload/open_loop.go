package workload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	// minPacingInterval bounds the timers of an open loop. The operations that become due meanwhile start together,
	// and their latency includes the delay.
	minPacingInterval = 200 * time.Microsecond
	// spareWorkerCount bounds the idle workers beyond one for each busy worker. The other workers of a burst exit,
	// because every garbage collection scans their stacks.
	spareWorkerCount = 1024
)

// openLoop starts evenly spaced arrivals. An arrival time depends only on the arrival's index, so a backlog needs no
// memory and hides no latency.
type openLoop struct {
	rate, offset   float64
	maxWorkerCount int
	hasRefusal     atomic.Bool // Since the last tick.

	mutex                  sync.Mutex
	dueCount, startedCount int
	workerCount            int
	// idleWorkers is a stack, so that the next arrival runs on a goroutine that is still in the CPU's cache.
	idleWorkers []chan time.Duration
	isFinished  bool // dueCount is final.
}

func (l *openLoop) getArrival(index int) time.Duration {
	return time.Duration((float64(index) + l.offset) / l.rate * float64(time.Second))
}

// runOpenLoop schedules rate arrivals per second. It starts a worker when an arrival finds none idle, up to
// maxWorkerCount.
func (r *runner) runOpenLoop(
	ctx context.Context, rate float64, maxWorkerCount int, runOperation func(*worker, time.Duration) error,
) {
	l := &openLoop{rate: rate, offset: r.config.ArrivalOffset, maxWorkerCount: maxWorkerCount}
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
				if errors.Is(runOperation(w, arrival), client.ErrOverloaded) && !l.hasRefusal.Load() {
					l.hasRefusal.Store(true)
				}
				arrival, hasArrival = l.awaitArrival(arrivals)
			}
		})
		return arrivals
	}
	for index := 0; l.getArrival(index) < r.recorder.measureEnd && ctx.Err() == nil; {
		if delay := l.getArrival(index) - r.recorder.getElapsed(); delay > 0 {
			_ = retry.Sleep(ctx, max(delay, minPacingInterval)) // The loop condition reports the end of ctx.
		}
		for end := min(r.recorder.getElapsed()+1, r.recorder.measureEnd); l.getArrival(index) < end; {
			index++
		}
		// A refused operation ends at once, and its worker takes the next arrival. Waking a worker for each of them would
		// cost more than the refusals, so one is woken. The first tick without a refusal starts the whole backlog.
		isRefusing := l.hasRefusal.Swap(false)
		for isFirst := true; isFirst || !isRefusing; isFirst = false {
			arrival, arrivals, isStarted := l.startArrival(index)
			if !isStarted {
				break
			}
			if arrivals == nil {
				arrivals = startWorker()
			}
			arrivals <- arrival
		}
	}
}

// startArrival sets dueCount and takes the oldest arrival that has not started, for idleWorker or, if that is nil, for
// a new worker. isStarted is false without such an arrival or worker.
func (l *openLoop) startArrival(dueCount int) (arrival time.Duration, idleWorker chan time.Duration, isStarted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dueCount = dueCount
	switch last := len(l.idleWorkers) - 1; {
	case l.startedCount == dueCount:
		return 0, nil, false
	case last >= 0:
		idleWorker, l.idleWorkers = l.idleWorkers[last], l.idleWorkers[:last]
	case l.workerCount < l.maxWorkerCount:
		l.workerCount++
	default:
		return 0, nil, false
	}
	l.startedCount++
	return l.getArrival(l.startedCount - 1), idleWorker, true
}

// awaitArrival returns the next arrival for the worker that receives from arrivals, or false if the worker exits.
func (l *openLoop) awaitArrival(arrivals chan time.Duration) (arrival time.Duration, hasArrival bool) {
	l.mutex.Lock()
	switch {
	case l.startedCount < l.dueCount:
		arrival, hasArrival = l.getArrival(l.startedCount), true
		l.startedCount++
	case l.isFinished || 2*len(l.idleWorkers) >= l.workerCount+spareWorkerCount:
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
