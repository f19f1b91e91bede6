package transport

import (
	"errors"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrTimeout marks the error of a call that the server has not answered within its timeout.
var ErrTimeout = errors.New("call timed out")

var errSilentServer = errors.New("the server does not answer pings")

// sweepCalls fails the expired calls, checks liveness, and reports whether another sweep is needed.
func (p *Peer) sweepCalls() bool {
	now, hasRemoteCalls, needsPing := time.Now(), false, false
	p.mutex.Lock()
	expired := p.calls.removeCalls(func(call *pendingCall) bool {
		hasRemoteCalls = hasRemoteCalls || !call.isLocal
		call.wakeIfLate()
		isExpired := call.timeout > 0 && p.checkTimeoutLocked(call, now)
		needsPing = needsPing || call.pingID > p.lastPingID
		return isExpired
	})
	suspect := p.removeSuspectCallsLocked()
	if needsPing {
		p.lastPingID++
		p.connection.queue.pushControlFrame(FramePing, p.lastPingID)
	}
	// The next received byte clears p.failure, so while that is set, hasReceived is older than the failure and does not refute it.
	isAnswerDue := p.connection != nil && p.checkLivenessLocked(hasRemoteCalls || p.failure.Load() != nil)
	isSweeping := isAnswerDue || p.calls.getCount() > 0
	isOverdue := p.silence.recordSweep(hasRemoteCalls && isSweeping)
	if p.isSweeping = isSweeping; !isSweeping {
		p.remainingReportSweeps = 0
	}
	p.updateLoadLocked()
	p.mutex.Unlock()

	for _, call := range expired {
		call.deliverResult(callResult{err: &markedError{p.newError(pb.Code_CODE_OUTCOME_UNKNOWN,
			"no reply to method %d within the timeout of %v", call.method, call.timeout), ErrTimeout}})
	}
	if len(suspect) > 0 {
		failCalls(suspect, p.newError(pb.Code_CODE_OUTCOME_UNKNOWN, "no reply, and meta reports that the server is silent or replaced"))
	}
	if handleSilence := p.pool.silenceReports.handler.Load(); isOverdue && handleSilence != nil {
		(*handleSilence)(p.address)
	}
	return isSweeping
}

// checkTimeoutLocked reports whether call has expired. Time in the queues of a slow link must not count, because a retry
// would only lengthen them. A ping and its pong travel through the same queues: the pong to one at half of the timeout
// proves that the server has the request, and the pong to one at the deadline that no reply is on its way.
func (p *Peer) checkTimeoutLocked(call *pendingCall, now time.Time) bool {
	if call.deadline.IsZero() || p.connection != nil && p.connection.isResolving.Load() {
		call.deadline = now.Add(call.timeout)
	}
	switch {
	case call.isLocal, p.connection == nil, p.connection.abort == nil, call.timeout < maxSilentSweeps*sweepInterval:
		return !now.Before(call.deadline) // A short timeout must not wait for the detection of silence.
	case call.pingID > p.lastPongID:
		return false
	case call.pingID != 0 && call.isDelivered:
		return true
	case call.pingID != 0:
		call.pingID, call.isDelivered = 0, true
		call.deadline = now.Add(max(call.deadline.Sub(now), call.timeout/2-sweepInterval))
	}
	if remainingTime := call.deadline.Sub(now); remainingTime <= 0 || !call.isDelivered && remainingTime <= call.timeout/2 {
		call.pingID = p.lastPingID + 1
	}
	return false
}

// checkLivenessLocked pings or aborts a silent connection, and reports whether an answer is still due. One-way messages
// also make an answer due, so that a partition ends in a new connection and not in TCP's retransmission backoff.
func (p *Peer) checkLivenessLocked(needsFurtherAnswer bool) bool {
	c := p.connection
	switch {
	case c.abort == nil: // The dial has its own timeout.
	case c.hasReceived.Swap(false):
		p.silence.recordResponse(c.getSilence())
		c.silentSweeps, c.isAnswerDue = 0, needsFurtherAnswer
	case c.isAnswerDue:
		c.silentSweeps++
		if c.silentSweeps >= maxSilentSweeps && c.getSilence() >= p.silence.getExtension(p.pool.config.IsNode) &&
			c.getSilence() >= min(silentRoundTripCount*c.getRoundTrip(), maxCongestedSilence) {
			c.abort(errSilentServer)
		} else if c.silentSweeps%sweepsPerPing == 0 {
			c.queue.pushControlFrame(FramePing, 0)
		}
	}
	return c.isAnswerDue
}

func (c *clientConnection) getSilence() time.Duration {
	return time.Duration(c.silentSweeps) * sweepInterval
}
