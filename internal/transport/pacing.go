package transport

import (
	"net"
	"time"
)

// On a slow network packets and wake-ups cost more than the requests do, and a short delay costs little. A connection
// whose TCP handshake took at least PacingInterval is paced: it writes at most once in that time, and its receiver
// delays acknowledgements. See journal/scale.md.
const PacingInterval = time.Millisecond

// pacedSocket is a TCP socket on a slow network. A nil pacedSocket is not paced.
type pacedSocket struct{ connection *net.TCPConn }

// detectPacing returns nil unless the new socket has a long round trip. The kernel's measurement of the handshake,
// unlike one by this process, does not grow with the load on the CPUs.
func detectPacing(socket net.Conn) *pacedSocket {
	if connection, isTCP := socket.(*net.TCPConn); isTCP && readRoundTrip(connection) >= PacingInterval {
		return &pacedSocket{connection}
	}
	return nil
}

func (s *pacedSocket) getWriteInterval() time.Duration {
	if s == nil {
		return 0
	}
	return PacingInterval
}

// recordRead runs after each read. Linux otherwise answers each read of a one-way stream with a packet of its own.
func (s *pacedSocket) recordRead() {
	if s != nil {
		delayAcknowledgements(s.connection)
	}
}

// IsPaced reports whether the Peer's latest connection is paced.
func (p *Peer) IsPaced() bool { return p.isPaced.Load() }
