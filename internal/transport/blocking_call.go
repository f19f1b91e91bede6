package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
)

// Hundreds of callers wake together when their timestamps arrive, and then call the same few peers. They would spin and sleep on
// a Peer's mutex. Each instead pushes its call onto a lock-free stack, and the caller that found the stack empty queues the frames
// of all. See journal/transaction-cpu.md.

// minBusyCallCount is the number of pending calls from which the reads of a Peer first wait without a select on their contexts. The
// second sweep, within retry.MaxCancellationDelay, wakes those that are still pending with errStillPending.
const minBusyCallCount = 32

var errStillPending = errors.New("the call is still pending")

// minBackloggedCallCount is more calls than a fast network holds, so they mostly wait in the queues of the two processes.
const minBackloggedCallCount = 256

// IsBacklogged reports whether the last sweep found a backlog on a TCP connection that is not paced: hundreds of pending calls, or the
// signal of SetBacklogSignal. A round trip of the network is then a small part of a call's latency.
func (p *Peer) IsBacklogged() bool { return p.isBacklogged.Load() }

// SetBacklogSignal makes the sweeps poll isBacklogged, which must not block. It reports a backlog in front of the Pool, which a process
// that lacks CPU time has in place of pending calls.
func (p *Pool) SetBacklogSignal(isBacklogged func() bool) { p.backlogSignal.Store(&isBacklogged) }

// updateLoadLocked runs in each sweep.
func (p *Peer) updateLoadLocked() {
	count, c := p.calls.getCount(), p.connection
	p.isBusy.Store(count >= minBusyCallCount)
	signal := p.pool.backlogSignal.Load()
	hasBacklog := count >= minBackloggedCallCount || p.isSweeping && signal != nil && (*signal)()
	p.isBacklogged.Store(hasBacklog && c != nil && c.abort != nil && c.queue.pacer == nil && c.getRoundTrip() > 0)
}

// blockingCall is one Peer.Call to a remote server.
type blockingCall struct {
	pendingCall
	request Message
	size    int
	next    *blockingCall // In a callStack.
}

// callStack holds the calls whose frames are not queued yet. Their callers are blocked, which bounds its length.
type callStack struct{ top atomic.Pointer[blockingCall] }

// pushCall reports whether the stack was empty.
func (s *callStack) pushCall(call *blockingCall) (wasEmpty bool) {
	for {
		top := s.top.Load()
		if call.next = top; s.top.CompareAndSwap(top, call) {
			return top == nil
		}
	}
}

// takeCalls empties the stack, and returns the list of its calls in the order of their arrival.
func (s *callStack) takeCalls() (first *blockingCall) {
	for call := s.top.Swap(nil); call != nil; {
		call, first, call.next = call.next, call, first
	}
	return first
}

// blockingCallPool holds calls whose waiter is empty, and that have no other field set.
type blockingCallPool struct{ pool syncutil.Pool[blockingCall] }

func (p *blockingCallPool) acquireCall() *blockingCall {
	call := p.pool.Get()
	if call.waiter == nil {
		call.waiter = make(chan callResult, 2) // For errStillPending and the result.
	}
	return call
}

func (p *blockingCallPool) releaseCall(call *blockingCall) {
	*call = blockingCall{pendingCall: pendingCall{waiter: call.waiter}}
	p.pool.Put(call)
}

// callRemote sends request on the Peer's own connection, and waits for the reply.
func (p *Peer) callRemote(ctx context.Context, method Method, request, response Message, timeout time.Duration) error {
	size, err := p.checkMessage(method, request)
	if err != nil {
		return err
	}
	call := p.pool.blockingCalls.acquireCall()
	defer p.pool.blockingCalls.releaseCall(call)
	call.method, call.timeout, call.request, call.size = method, timeout, request, size
	call.remainingTime = computeRemainingTime(ctx, method, timeout)
	delaysSelect := (method == MethodGet || method == MethodScan) && timeout > 0 && p.isBusy.Load() && retry.CanDelayCancellation(ctx)
	call.needsWakeup = delaysSelect
	if p.unqueuedCalls.pushCall(call) {
		p.callerMutex.Lock()
		p.queueStackedCalls()
		p.callerMutex.Unlock()
	}
	if delaysSelect {
		if result := <-call.waiter; result.err != errStillPending { //nolint:errorlint // Never wrapped.
			return result.decodeInto(response)
		}
	}
	canceled := ctx.Done()
	if canceled == nil {
		return (<-call.waiter).decodeInto(response)
	}
	select {
	case result := <-call.waiter:
		return result.decodeInto(response)
	case <-canceled:
		p.callerMutex.Lock()
		p.queueStackedCalls() // The call may still be in the stack.
		_, isFound := p.removeCall(call.id)
		p.callerMutex.Unlock()
		if isFound {
			return ctx.Err()
		}
		return (<-call.waiter).decodeInto(response) // Another goroutine has completed the call, or is completing it.
	}
}

// queueStackedCalls queues the frame of each call in unqueuedCalls, or completes that call with the reason why it was not sent. The
// caller holds callerMutex.
func (p *Peer) queueStackedCalls() {
	for next := p.unqueuedCalls.takeCalls(); next != nil; {
		call := next
		next = call.next // The owner may reuse call as soon as its frame is queued.
		if err := p.queueFrame(call.method, call.request, call.size, &call.pendingCall); err != nil {
			call.deliverResult(callResult{err: err})
		}
	}
}
