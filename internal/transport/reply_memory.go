package transport

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// unreservedReplyBytes times the number of admitted requests is a quarter of the memory limit.
	unreservedReplyBytes = 32 << 10
	// replyMemoryTimeout is below the timeout of an attempt, so that no reply is built for a caller that has retried.
	replyMemoryTimeout = time.Second
	// firstWaiterTimeout replaces it for the first waiter. In an overload that one is always close to replyMemoryTimeout,
	// and a large one would never collect its bytes.
	firstWaiterTimeout = 5 * time.Second
)

// replyMemoryQueue is a semaphore whose first waiter has its own timeout.
type replyMemoryQueue struct{ firstPosition, bytes *semaphore.Weighted }

func newReplyMemoryQueue(size int64) *replyMemoryQueue {
	return &replyMemoryQueue{semaphore.NewWeighted(1), semaphore.NewWeighted(size)}
}

// acquireBytes waits up to timeout for the first position, and returns the part of timeout that is left.
func (q *replyMemoryQueue) acquireBytes(ctx context.Context, size int64, timeout time.Duration) (time.Duration, error) {
	if !q.firstPosition.TryAcquire(1) {
		deadline := time.Now().Add(timeout)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := q.firstPosition.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		timeout = time.Until(deadline)
	}
	defer q.firstPosition.Release(1)
	ctx, cancel := context.WithTimeout(ctx, firstWaiterTimeout)
	defer cancel()
	return timeout, q.bytes.Acquire(ctx, size)
}

// ReplyMemory is the memory that a handler may allocate for the reply to one request. Large replies wait for it in the
// order of arrival. One connection holds at most a quarter of the server's, so it cannot starve the others.
type ReplyMemory struct {
	server       *Server
	connection   *serverConnection // Nil for a local call.
	reservedSize int64
}

// GetSize returns the bytes that the reply may have.
func (m *ReplyMemory) GetSize() int { return int(max(m.reservedSize, unreservedReplyBytes)) }

// IsReserved reports whether other requests may be waiting for m.
func (m *ReplyMemory) IsReserved() bool { return m.reservedSize > 0 }

// Reserve gives up m and waits for size bytes, at most MaxMessageSize/2. The caller has discarded its partial reply.
func (m *ReplyMemory) Reserve(ctx context.Context, size int) error {
	m.releaseServerBytes()
	m.releaseConnectionBytes()
	m.server.load.AddExemptRequests(1)
	defer m.server.load.AddExemptRequests(-1)
	timeout := replyMemoryTimeout
	var err error
	if m.connection != nil {
		timeout, err = m.connection.replyMemory.acquireBytes(ctx, int64(size), timeout)
	}
	if err == nil {
		m.reservedSize = int64(size)
		if _, err = m.server.replyMemory.acquireBytes(ctx, m.reservedSize, timeout); err != nil {
			m.releaseConnectionBytes()
		}
	}
	if err != nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "a reply of up to %d bytes waited %s for the memory of earlier ones",
			size, replyMemoryTimeout)
	}
	return nil
}

func (m *ReplyMemory) releaseServerBytes() {
	if m.IsReserved() {
		m.server.replyMemory.bytes.Release(m.reservedSize)
	}
}

func (m *ReplyMemory) releaseConnectionBytes() {
	if m.IsReserved() && m.connection != nil {
		m.connection.replyMemory.bytes.Release(m.reservedSize)
	}
	m.reservedSize = 0
}

// releaseAfterReply keeps the connection's part until its queue is short, so that replies are built no faster than the
// caller reads them. The queue has its own bounds.
func (m *ReplyMemory) releaseAfterReply() {
	if m == nil || !m.IsReserved() {
		return
	}
	m.releaseServerBytes()
	if c := m.connection; c != nil {
		c.mutex.Lock()
		for c.queue.getSize() > writeChunkBytes && !c.queue.isClosed {
			c.queue.hasSpace.Wait()
		}
		c.mutex.Unlock()
	}
	m.releaseConnectionBytes()
}

func (s *Server) getReplyMemorySize() int64 {
	return max(admission.GetMemoryShares(s.config.MemoryLimit).Replies, 2*MaxMessageSize)
}

func (s *Server) newConnectionReplyMemory() *replyMemoryQueue {
	return newReplyMemoryQueue(min(s.getReplyMemorySize()/4, replyPauseBytes/2))
}
