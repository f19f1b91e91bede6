package transport

import (
	"errors"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errSilentServer = errors.New("the server does not answer pings")

// startSweepLocked starts the goroutine that enforces timeouts and liveness. It runs only while an answer is due.
func (p *Peer) startSweepLocked() {
	if p.isSweeping {
		return
	}
	p.isSweeping = true
	p.pool.goroutines.Go(func() {
		timer := time.NewTimer(sweepInterval)
		defer timer.Stop()
		for {
			select {
			case <-timer.C:
			case <-p.pool.ctx.Done():
				return
			}
			if !p.sweepCalls() {
				return
			}
			timer.Reset(sweepInterval)
		}
	})
}

// sweepCalls fails the expired calls, checks liveness, and reports whether another sweep is needed.
func (p *Peer) sweepCalls() bool {
	now, hasRemoteCalls := time.Now(), false
	p.mutex.Lock()
	expired := p.calls.removeCalls(func(call *pendingCall) bool {
		hasRemoteCalls = hasRemoteCalls || !call.isLocal
		if call.deadline.IsZero() {
			call.deadline = now.Add(call.timeout)
		}
		return call.timeout > 0 && !now.Before(call.deadline)
	})
	isAnswerDue := p.connection != nil && p.connection.checkLiveness(hasRemoteCalls)
	isSweeping := isAnswerDue || p.calls.getCount() > 0
	p.isSweeping = isSweeping
	p.mutex.Unlock()

	for _, call := range expired {
		call.deliverResult(callResult{err: p.newError(pb.Code_CODE_OUTCOME_UNKNOWN,
			"no reply to method %d within the timeout of %v", call.method, call.timeout)})
	}
	return isSweeping
}

// checkLiveness pings or aborts a silent connection, and reports whether an answer is still due. One-way messages
// also make an answer due, so that a partition ends in a new connection and not in TCP's retransmission backoff.
func (c *clientConnection) checkLiveness(hasCalls bool) bool {
	switch {
	case c.abort == nil: // The dial has its own timeout.
	case c.hasReceived.Swap(false):
		c.silentSweeps, c.isAnswerDue = 0, hasCalls
	case c.isAnswerDue:
		c.silentSweeps++
		if c.silentSweeps >= maxSilentSweeps {
			c.abort(errSilentServer)
		} else if c.silentSweeps%sweepsPerPing == 0 {
			c.queue.pushControlFrame(FramePing, 0)
		}
	}
	return c.isAnswerDue
}
