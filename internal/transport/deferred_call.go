package transport

import "time"

// StartDeferredCall is StartCall for a request that newRequest builds as late as possible: just before the write that sends it.
// A caller can thus collect work for as long as that delays nothing. newRequest runs exactly once, at once if the Peer has no
// established connection, and must not block. The caller bounds the number of its deferred calls.
func (p *Peer) StartDeferredCall(
	method Method, newRequest func() Message, response Message, timeout time.Duration, done func(error),
) {
	startCall := func() { // The writer must not wait for callerMutex.
		call, request := pendingCall{method: method, timeout: timeout, response: response, done: done}, newRequest()
		size, err := p.checkMessage(method, request)
		if err == nil {
			err = p.queueFrame(method, request, size, &call)
		}
		if err != nil {
			done(err)
		}
	}
	p.mutex.Lock()
	isDeferred := p.failure.Load() == nil && p.connection != nil && p.connection.abort != nil && p.connection.queue.pushHook(startCall)
	p.mutex.Unlock()
	if !isDeferred {
		p.StartCall(method, newRequest(), response, timeout, done)
	}
}

// pushHook returns false if the queue is closed.
func (q *sendQueue) pushHook(hook func()) bool {
	if !q.isClosed {
		if q.hooks = append(q.hooks, hook); q.isHeld {
			q.advanceWrite(q.pacer.budgetTime)
		}
		if len(q.buffer) == 0 {
			q.scheduleWrite()
		}
	}
	return !q.isClosed
}

// runHooks releases the owner's mutex while it calls the pending hooks.
func (q *sendQueue) runHooks() {
	if len(q.hooks) == 0 {
		return
	}
	var storage [2]func()
	hooks := append(storage[:0], q.hooks...)
	clear(q.hooks)
	q.hooks = q.hooks[:0]
	q.hasFrames.L.Unlock()
	defer q.hasFrames.L.Lock()
	for _, hook := range hooks {
		hook()
	}
}
