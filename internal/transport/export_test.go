package transport

import "time"

const (
	MaxSendQueueBytes  = maxSendQueueBytes
	MaxReplyQueueBytes = maxReplyQueueBytes

	MaxIntervalRoundTripCount = maxIntervalRoundTripCount
	MaxWriteInterval          = maxWriteInterval
)

func (p *Peer) IsSweeping() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isSweeping
}

func (s *Server) GetIdleWorkerCount() int {
	s.workers.mutex.Lock()
	defer s.workers.mutex.Unlock()
	return len(s.workers.idleWorkers)
}

// SetHandlerBudget replaces the budget of the methods without priority, on a server that runs no handler.
func (s *Server) SetHandlerBudget(handlerCount, requestBytes int) {
	s.workers.mutex.Lock()
	defer s.workers.mutex.Unlock()
	s.workers.normalBudget = handlerBudget{handlerCount, requestBytes}
}

func (r Responder) GetQueueSize() int {
	r.connection.mutex.Lock()
	defer r.connection.mutex.Unlock()
	return r.connection.queue.getSize()
}

func EncodeFrame(header FrameHeader) []byte {
	frame, _ := appendFrame(nil, header, nil)
	return frame
}

// SetRoundTrip replaces the kernel's estimate for the established connection.
func (p *Peer) SetRoundTrip(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connection.getRoundTrip = func() time.Duration { return roundTrip }
}

// GetRetainedSize returns the capacity of the connection's idle write buffer.
func (r Responder) GetRetainedSize() int {
	r.connection.mutex.Lock()
	defer r.connection.mutex.Unlock()
	return cap(r.connection.queue.buffer)
}

func (s *Server) GetChargedBufferSize() int64 { return s.memory.buffers.GetUsedSize() }

// SetWriteBudget must precede the first connection.
func (s *Server) SetWriteBudget(writeRate float64) {
	s.writeBudget.getWriteRate = func() (float64, bool) { return writeRate, false }
}

// SetWriteBudget must precede the first connection.
func (p *Pool) SetWriteBudget(writeRate float64) {
	p.writeBudget.getWriteRate = func() (float64, bool) { return writeRate, false }
}
