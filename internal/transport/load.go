package transport

import (
	"time"

	"github.com/perkv/perkv/internal/admission"
)

// GetLoad returns the load signal, which counts the server's pending requests.
func (s *Server) GetLoad() *admission.Load { return &s.load }

// GetMaxPendingCount returns the number of pending requests from which new work must be rejected, so that handlers
// remain for the steps that continue admitted work.
func (s *Server) GetMaxPendingCount() int { return s.maxPendingCount }

// isQueuedWork reports whether requests of method count towards the queueing delay. Reservations wait by design.
// Keep-alives multiply under overload, so they would inflate the completion rate and hide the delay. A forwarded
// request waits at another server. An attestation is answered at once, and the leader counts its read.
func isQueuedWork(method Method) bool {
	return method != MethodReserveKeys && method != MethodKeepAlive && method != MethodForward && method != MethodAttestRangeTerms
}

// The Method of a periodic pong has congestionMark if the server is congested. Its other bits hold the write interval that the
// server asks for, in units of pongIntervalUnit. A caller of an earlier release ignores both.
const (
	congestionMark   Method = 1
	pongIntervalUnit        = time.Millisecond
)

// pushPeriodicPong requires c.mutex.
func (c *serverConnection) pushPeriodicPong() {
	header := FrameHeader{Kind: FramePong, Method: Method(c.queue.pacer.getInterval()/pongIntervalUnit) << 1}
	if c.server.load.IsCongested() {
		header.Method |= congestionMark
	}
	_ = c.queue.pushFrame(header, nil) // Only a payload can fail to encode.
}

// GetCongestionCount returns the number of marks that the pool has received. A server sends one in each pongInterval in which it
// is congested and receives requests.
func (p *Pool) GetCongestionCount() int64 { return p.congestionCount.Load() }
