package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// The values of Progress.Phase.
const (
	PhaseBackup    = "back up"
	PhaseVerify    = "verify"
	PhaseVerifyLog = "verify the log"
	PhaseRestore   = "restore"
	PhaseCompare   = "compare"
	PhaseReplay    = "replay the log"
)

// Progress describes the completed part of a phase.
type Progress struct {
	Phase    string
	Size     int64   // Bytes of keys and values.
	Fraction float64 // It is 1 only at the end, and an estimate in PhaseBackup.
}

// progressCounter is safe for concurrent use. The unit of its weights is the phase's own.
type progressCounter struct {
	report                func(Progress)
	phase                 string
	totalWeight           int64
	completedWeight, size atomic.Int64
}

func (c *progressCounter) addProgress(weight, size int64) {
	if c.report != nil {
		size = c.size.Add(size)
		fraction := float64(c.completedWeight.Add(weight)) / float64(max(c.totalWeight, 1))
		c.report(Progress{c.phase, max(size, c.size.Load()), fraction})
	}
}

// newProgressCounter returns a function that adds completed bytes to phase.
func (o *Options) newProgressCounter(phase string, totalSize int64) func(size int64) {
	counter := &progressCounter{report: o.ReportProgress, phase: phase, totalWeight: totalSize}
	return func(size int64) { counter.addProgress(size, size) }
}

// progressClock holds the time of a job's last progress. The workers share it, because on a slow link the request of one
// waits behind those of the others.
type progressClock struct {
	startTime    time.Time
	progressTime atomic.Int64 // In nanoseconds since startTime.
}

func (c *progressClock) recordProgress() { c.progressTime.Store(int64(time.Since(c.startTime))) }

// newContext returns a context whose deadline is timeout after this call or after the last progress, whichever is later.
func (c *progressClock) newContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for remainingTime := timeout; remainingTime > 0; {
			select {
			case <-time.After(remainingTime):
			case <-ctx.Done():
				return
			}
			remainingTime = time.Duration(c.progressTime.Load()) + timeout - time.Since(c.startTime)
		}
		cancel(context.DeadlineExceeded)
	}()
	return &progressContext{parent, ctx}, func() { cancel(nil) }
}

// progressContext ends with cancelable, and reports its expiry as a deadline instead of a cancellation.
type progressContext struct {
	context.Context
	cancelable context.Context
}

func (c *progressContext) Done() <-chan struct{} { return c.cancelable.Done() }

func (c *progressContext) Err() error {
	err := c.cancelable.Err()
	if err != nil && errors.Is(context.Cause(c.cancelable), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
