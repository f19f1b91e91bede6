package transport

import "github.com/perkv/perkv/internal/admission"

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
