package workload

import (
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const (
	// failureDelay keeps a closed-loop client from spinning on an error that is returned at once.
	failureDelay = 10 * time.Millisecond
)

var errQueueTimeout = errors.New("timed out in the generator's queue: the rate is above the cluster's capacity, " +
	"or --concurrency is too low")

// worker runs one operation at a time. All times are offsets from the start of the run.
type worker struct {
	runner       *runner
	parent       context.Context
	cancelParent context.CancelFunc
	stream       randomStream
	transfer     transfer

	// Consecutive operations share one context, because a context for each would cost more than the generator.
	ctx      context.Context
	cancel   context.CancelFunc
	deadline time.Duration
}

func (r *runner) newWorker(ctx context.Context, index int) *worker {
	// With one parent for all, thousands of workers would queue on its mutex whenever they renew their contexts.
	parent, cancelParent := context.WithCancel(ctx)
	return &worker{
		runner: r, parent: parent, cancelParent: cancelParent, cancel: func() {},
		stream: newRandomStream(^r.generator.seed, uint64(index)),
	}
}

// getContext returns a context that ends between 1 and 1.25 timeouts after arrival.
func (w *worker) getContext(arrival time.Duration) (context.Context, error) {
	timeout, recorder := w.runner.config.Timeout, w.runner.recorder
	if recorder.getElapsed() >= arrival+timeout {
		return nil, errQueueTimeout
	}
	if w.deadline < arrival+timeout {
		w.cancel()
		w.deadline = arrival + timeout + timeout/4
		w.ctx, w.cancel = context.WithDeadline(w.parent, recorder.startTime.Add(w.deadline))
	}
	return w.ctx, nil
}

func (w *worker) releaseContext() { w.cancelParent() }

// recordOperation records an operation that has just ended. A failure counts with at least the latency of a timeout.
func (w *worker) recordOperation(kind operationKind, arrival time.Duration, err error) {
	now := w.runner.recorder.getElapsed()
	latency := now - arrival
	if err != nil {
		latency = max(latency, w.runner.config.Timeout)
		w.runner.failures.addMessage("%s at %.3f s: %v", kind, now.Seconds(), err)
	}
	w.runner.recorder.recordOperation(kind, arrival, now, latency, err == nil)
}

// runClosedLoopClient alternates one transfer with its share of reads.
func (r *runner) runClosedLoopClient(ctx context.Context, index int) {
	w := r.newWorker(ctx, index)
	defer w.releaseContext()
	// The random phase keeps the clients from starting their transfers in step.
	for dueReadCount := w.stream.drawFraction() * (readsPerTransfer + 1); ctx.Err() == nil; {
		arrival := r.recorder.getElapsed()
		if arrival >= r.recorder.measureEnd {
			return
		}
		var err error
		if dueReadCount >= 1 {
			dueReadCount--
			err = w.runRead(arrival)
		} else {
			dueReadCount += readsPerTransfer
			err = w.runTransfer(arrival)
		}
		if err != nil {
			_ = retry.Sleep(ctx, failureDelay)
		}
	}
}
