package transport

import "errors"

// errReleased ends a connection that ReleaseConnection has closed.
var errReleased = errors.New("the connection is no longer in use")

// ReleaseConnection makes the Peer idle, unless a call or a frame is pending: it closes the connection, or ends the redialing. The
// next call dials again. A call that races with the close fails as after a reset.
func (p *Peer) ReleaseConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch connection := p.connection; {
	case p.downError != nil:
		p.isReleased, p.hasDemand = true, false
	case connection != nil && connection.abort != nil && p.calls.getCount() == 0 && connection.queue.getSize() == 0:
		connection.abort(errReleased)
	}
}

// stopDialingIfReleased makes a Peer that is down idle if no call has followed ReleaseConnection, and reports whether it did.
func (p *Peer) stopDialingIfReleased() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isStopped := p.isReleased && !p.hasDemand && p.downError != nil
	if p.isReleased = false; isStopped {
		p.downError = nil
	}
	return isStopped
}
