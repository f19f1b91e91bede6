package transport

import (
	"net"
	"time"
)

// On a slow network packets and wake-ups cost more than the requests do, and a short delay costs little. A connection
// whose TCP handshake took at least pacingInterval is paced: while it is busy it writes at most once in that time, and its
// receiver delays acknowledgements. See journal/scale.md and journal/pacing.md.
const (
	pacingInterval = time.Millisecond
	// A connection is busy while the moving average of the time between its writes is below busyWriteInterval.
	busyWriteInterval = 8 * time.Millisecond
)

// writePacer spaces the writes of a paced connection. Only the writer goroutine uses it.
type writePacer struct {
	writeTime       time.Time
	averageInterval time.Duration
}

// recordWrite returns the earliest time of the next write, or zero if the connection is not busy.
func (p *writePacer) recordWrite(now time.Time) time.Time {
	interval := min(now.Sub(p.writeTime), 4*busyWriteInterval)
	if p.writeTime.IsZero() {
		p.averageInterval = interval
	}
	p.writeTime, p.averageInterval = now, p.averageInterval+(interval-p.averageInterval)/16
	if p.averageInterval >= busyWriteInterval {
		return time.Time{}
	}
	return now.Add(pacingInterval)
}

// pacedSocket is a TCP socket on a slow network. A nil pacedSocket is not paced.
type pacedSocket struct{ connection *net.TCPConn }

// detectPacing returns nil unless the new socket has a long round trip. The kernel's measurement of the handshake,
// unlike one by this process, does not grow with the load on the CPUs.
func detectPacing(socket net.Conn) *pacedSocket {
	if connection, isTCP := socket.(*net.TCPConn); isTCP && readRoundTrip(connection) >= pacingInterval {
		return &pacedSocket{connection}
	}
	return nil
}

// recordRead runs after each read. Linux otherwise answers each read of a one-way stream with a packet of its own.
func (s *pacedSocket) recordRead() {
	if s != nil {
		delayAcknowledgements(s.connection)
	}
}
