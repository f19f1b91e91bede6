// Package limiter bounds the calls that one client has in flight while the cluster or the client's process is
// overloaded. New work then waits or is refused before it has used any resource. See journal/overload.md.
//
// Invariants:
//  1. Without a sign of overload there is no limit, so a failover or a contended key delays no unrelated call.
//  2. Only new work waits. A later step of admitted work is counted and never delayed.
//  3. A call is counted only while the client executes it, never while the application runs. Nested calls therefore
//     cannot deadlock, and an abandoned transaction occupies nothing.
package limiter

import (
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	noLimit = math.MaxInt64
	// admissionUnit counts one admission of new work in Limiter.counts.
	admissionUnit = 1 << 32
)

// ErrRefused reports new work that was not started.
var ErrRefused error = kv.NewError(pb.Code_CODE_OVERLOADED,
	"the client's queue of new calls is full, or longer than the deadline allows: lower the rate, or add stores")

// Cluster reports the refusals that the client has received from stores.
type Cluster interface {
	// GetOverloadCounts returns the number of refusals so far, and of the refused calls that now wait for a retry.
	GetOverloadCounts() (refusalCount, waiterCount int64)
}

// Limiter is safe for concurrent use. Without overload a call costs two atomic additions.
type Limiter struct {
	cluster       Cluster
	isControlling atomic.Bool
	// The controller sets these.
	limit          atomic.Int64
	maxWaiterCount atomic.Int64
	startInterval  atomic.Int64 // Mean nanoseconds between two admissions, or 0 if unknown.

	waiterCount atomic.Int64 // Includes the waiters that still wait for the mutex.
	_           [64]byte     // counts changes with every call.
	// counts holds the calls in flight in its low 32 bits, and the admissions so far, which wrap, in its high bits.
	counts atomic.Int64
	_      [64]byte

	mutex      sync.Mutex
	waiters    list.List // Of chan struct{}, which is closed once the waiter is counted as in flight.
	isClosed   bool
	closed     chan struct{}
	controller sync.WaitGroup
}

// NewLimiter returns a Limiter without a limit.
func NewLimiter(cluster Cluster) *Limiter {
	l := &Limiter{cluster: cluster, closed: make(chan struct{})}
	l.limit.Store(noLimit)
	return l
}

// Close removes the limit, which starts every waiter. It must be called once.
func (l *Limiter) Close() {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	close(l.closed)
	l.controller.Wait()
}

// AdmitCall waits until new work may start. After a nil error the caller must call FinishCall.
func (l *Limiter) AdmitCall(ctx context.Context) error {
	if limit := l.limit.Load(); limit != noLimit && (l.waiterCount.Load() > 0 || l.getInFlightCount() >= limit) {
		return l.waitInQueue(ctx)
	}
	l.addCall(admissionUnit + 1)
	return nil
}

// StartCall counts a later step of admitted work. The caller must call FinishCall.
func (l *Limiter) StartCall() { l.addCall(1) }

func (l *Limiter) getInFlightCount() int64 { return int64(int32(l.counts.Load())) }

func (l *Limiter) getAdmissionCount() uint32 { return uint32(l.counts.Load() >> 32) }

func (l *Limiter) addCall(delta int64) {
	if int32(l.counts.Add(delta)) > minLimit && !l.isControlling.Load() && !l.isControlling.Swap(true) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !l.isClosed {
			l.controller.Go(l.runController)
		}
	}
}

// FinishCall ends a call of AdmitCall or StartCall.
func (l *Limiter) FinishCall() {
	if int64(int32(l.counts.Add(-1))) < l.limit.Load() && l.waiterCount.Load() > 0 {
		l.mutex.Lock()
		l.startWaitersAndUnlock()
	}
}

func (l *Limiter) waitInQueue(ctx context.Context) error {
	waiterCount := l.waiterCount.Load()
	if waiterCount >= l.maxWaiterCount.Load() {
		return ErrRefused
	}
	// Work that starts just before its deadline would time out after it has used its resources.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && waiterCount > 0 {
		expectedTime := time.Duration((waiterCount + l.getInFlightCount()) * l.startInterval.Load())
		if time.Until(deadline) < 2*expectedTime {
			return ErrRefused
		}
	}
	started := make(chan struct{})
	l.waiterCount.Add(1)
	l.mutex.Lock()
	element := l.waiters.PushBack(started)
	l.startWaitersAndUnlock() // A call may have finished, or the limit risen, before waiterCount changed.
	select {
	case <-started:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-started:
		return nil
	default:
		l.waiters.Remove(element)
		l.waiterCount.Add(-1)
		return retry.NewError(ctx, "wait in the client's queue", ErrRefused)
	}
}

func (l *Limiter) startWaitersAndUnlock() {
	defer l.mutex.Unlock()
	for l.waiters.Len() > 0 && l.getInFlightCount() < l.limit.Load() {
		l.counts.Add(admissionUnit + 1)
		l.waiterCount.Add(-1)
		close(l.waiters.Remove(l.waiters.Front()).(chan struct{}))
	}
}
