package transport

import "github.com/perkv/perkv/internal/admission"

// serverMemory holds the budgets that the connections of a Server share.
type serverMemory struct {
	replies                *admission.MemoryQueue
	connectionReplySize    int64 // The part of replies that one connection may hold.
	unreadReplies, buffers admission.MemoryBudget
}

func (m *serverMemory) initialize(shares admission.MemoryShares) {
	m.replies, m.connectionReplySize = admission.NewMemoryQueue(shares.Replies), min(shares.Replies/4, replyPauseBytes/2)
	m.unreadReplies.Limit, m.buffers.Limit = shares.UnreadReplies, shares.ConnectionBuffers
}

// retainedBuffer charges a buffer that a connection keeps while it is idle. Thousands of connections would otherwise each
// keep the memory of their largest message. With a nil budget, as in a caller's process, every buffer may be kept.
type retainedBuffer struct {
	budget      *admission.MemoryBudget
	chargedSize int64
}

// setSize changes the charge to size bytes, and reports whether they may be kept. Otherwise the charge ends.
func (b *retainedBuffer) setSize(size int) bool {
	chargedSize := int64(max(size-unchargedBufferBytes, 0))
	if b.budget == nil || chargedSize == b.chargedSize {
		return true
	}
	b.budget.Release(b.chargedSize)
	if b.chargedSize = 0; chargedSize > 0 && !b.budget.TryAcquire(chargedSize) {
		return false
	}
	b.chargedSize = chargedSize
	return true
}
