package transport

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// unreservedReplyBytes times the number of admitted requests is a quarter of the memory limit.
	unreservedReplyBytes = 32 << 10
	// replyMemoryTimeout is below the timeout of an attempt, so that no reply is built for a caller that has retried.
	replyMemoryTimeout = time.Second
)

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
		timeout, err = m.connection.replyMemory.Acquire(ctx, int64(size), timeout)
	}
	if err == nil {
		m.reservedSize = int64(size)
		if _, err = m.server.memory.replies.Acquire(ctx, m.reservedSize, timeout); err != nil {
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
		m.server.memory.replies.Release(m.reservedSize)
	}
}

func (m *ReplyMemory) releaseConnectionBytes() {
	if m.IsReserved() && m.connection != nil {
		m.connection.replyMemory.Release(m.reservedSize)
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
