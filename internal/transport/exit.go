package transport

import (
	"errors"
	"syscall"
)

// exitEvidence tracks whether the server process of a Peer has ended. The kernel of its machine then closes the connection and
// refuses the next one, which shows the failure without a timeout. The Peer's mutex guards it.
type exitEvidence struct {
	wasConnected bool // No dial has been refused since the last connection.
	isPending    bool // See TakeServerExit.
}

// recordFailure takes the error that has ended a connection if isEstablished, and otherwise a dial or handshake.
func (e *exitEvidence) recordFailure(err error, isEstablished bool) {
	switch {
	case isEstablished:
		e.wasConnected = true
	case e.wasConnected && errors.Is(err, syscall.ECONNREFUSED):
		e.wasConnected, e.isPending = false, true
	}
}

// TakeServerExit reports whether the address has refused a dial since the Peer was last connected. It returns true at most once for
// each lost connection, so that a firewall that rejects one direction does not keep reporting a running server.
func (p *Peer) TakeServerExit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasExited := p.exit.isPending
	p.exit.isPending = false
	return hasExited
}
