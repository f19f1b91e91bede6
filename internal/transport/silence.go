package transport

import "time"

// A server that is merely starved of CPU responds late. A caller that gave up on it would repeat its requests on a new connection,
// which costs that server more than the responses, and so keep it starved. A Peer therefore waits longer for a server that has
// repeatedly responded late. Repeated pauses look the same, so no failover may depend on that timeout: a caller that has an alternative
// learns of the successor from other nodes. See Pool.SetSilenceHandler and Pool.SetSilentServers.
const (
	// minLateResponse is the silence from which a response counts as late.
	minLateResponse = maxSilentSweeps * sweepInterval / 2
	// lateResponseMemory without a late response ends the extension.
	lateResponseMemory = 15 * time.Second
	// maxClientSilence keeps a client's failover within 2 s. The calls of a node have their own timeouts where that matters.
	maxClientSilence = 1200 * time.Millisecond
	maxNodeSilence   = serverHandshakeTimeout - 200*time.Millisecond
)

// silenceLimit extends the timeouts of a Peer for a slow server. The Peer's mutex guards it.
type silenceLimit struct {
	extension        time.Duration // Twice the delay that two successive late responses have both reached.
	lastDelay        time.Duration
	lastResponseTime time.Time // Of the response with lastDelay.
	// unansweredTime is the total wait on the connections that the server's machine has accepted since the last response.
	unansweredTime    time.Duration
	hasNetworkFailure bool // Since the last response.

	waitingSweeps int // The successive sweeps that have found a pending call and no response.
}

// SetSilenceHandler makes the Pool call handleSilence every 100 ms for each address whose calls have waited for 600 ms without a byte, as
// during a dial or an extended timeout. handleSilence must not block. It replaces the previous handler.
func (p *Pool) SetSilenceHandler(handleSilence func(address string)) {
	p.silenceReports.handler.Store(&handleSilence)
}

// recordSweep reports whether the sweep must call the handler of SetSilenceHandler.
func (l *silenceLimit) recordSweep(hasRemoteCalls bool) bool {
	if l.waitingSweeps++; !hasRemoteCalls {
		l.waitingSweeps = 0
	}
	return l.waitingSweeps >= maxSilentSweeps && l.waitingSweeps%sweepsPerPing == 0
}

// recordResponse takes the time for which the current connection has waited for a response or a handshake.
func (l *silenceLimit) recordResponse(delay time.Duration) {
	delay, l.unansweredTime, l.hasNetworkFailure, l.waitingSweeps = delay+l.unansweredTime, 0, false, 0
	if delay < minLateResponse {
		return
	}
	if time.Since(l.lastResponseTime) > lateResponseMemory {
		l.extension, l.lastDelay = 0, 0
	}
	l.extension = max(l.extension, 2*min(delay, l.lastDelay))
	l.lastDelay, l.lastResponseTime = delay, time.Now()
}

// recordTimeout takes the time for which a connection has waited in vain.
func (l *silenceLimit) recordTimeout(delay time.Duration) { l.unansweredTime += delay }

// recordNetworkFailure discards the timeouts since the last response, which were no sign of a slow server.
func (l *silenceLimit) recordNetworkFailure() { l.unansweredTime, l.hasNetworkFailure = 0, true }

// getExtension returns the silence that the server's late responses justify, or 0.
func (l *silenceLimit) getExtension(isNode bool) time.Duration {
	switch {
	case time.Since(l.lastResponseTime) > lateResponseMemory:
		return 0
	case isNode:
		return min(l.extension, maxNodeSilence)
	}
	return min(l.extension, maxClientSilence)
}

// getHandshakeTimeout also grows with unansweredTime. The Peer is down then, so no call waits for the handshake.
func (l *silenceLimit) getHandshakeTimeout(isNode bool) time.Duration {
	return max(handshakeTimeout, l.getExtension(isNode), min(2*l.unansweredTime, maxNodeSilence))
}

// isServerSlow reports whether the server responds late on a working connection. A proxy would then only add to its load.
func (p *Peer) isServerSlow() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.silence.getExtension(p.pool.config.IsNode) > 0 && !p.silence.hasNetworkFailure
}
