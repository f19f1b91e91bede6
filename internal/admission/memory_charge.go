package admission

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// UnchargedReplySize keeps large reads from starving small ones, whose memory a front end counts with their requests.
const UnchargedReplySize = 16 << 10

// MemoryCharge is the part of a MemoryBudget that one call of a front end uses for what it has read from the stores. A
// reply that exceeds the budget is dropped as it arrives. Its call fails and frees its other replies, so some call
// always finishes.
type MemoryCharge struct {
	budget *MemoryBudget

	mutex      sync.Mutex
	size       int64
	isReleased bool // The replies to abandoned attempts may still arrive.
}

type memoryChargeKey struct{}

// StartCharge returns a context whose reads are charged to the result. The caller calls Release.
func (b *MemoryBudget) StartCharge(ctx context.Context) (context.Context, *MemoryCharge) {
	charge := &MemoryCharge{budget: b}
	return context.WithValue(ctx, memoryChargeKey{}, charge), charge
}

// WithoutMemoryCharge returns a context whose reads are not charged, for a caller that keeps no page.
func WithoutMemoryCharge(ctx context.Context) context.Context {
	return context.WithValue(ctx, memoryChargeKey{}, nil)
}

// GetMemoryCharge returns the charge of ctx, or nil.
func GetMemoryCharge(ctx context.Context) *MemoryCharge {
	charge, _ := ctx.Value(memoryChargeKey{}).(*MemoryCharge)
	return charge
}

// AddBytes charges size bytes, also if that exceeds the budget. The error is CODE_TOO_LARGE if the call does so alone.
func (c *MemoryCharge) AddBytes(size int) error {
	if size <= UnchargedReplySize {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReleased {
		return nil
	}
	c.size += int64(size)
	switch usedSize, limit := c.budget.usedSize.Add(int64(size)), c.budget.Limit; {
	case c.size > limit:
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "the values of one call exceed %d bytes: read fewer keys", limit)
	case usedSize > limit:
		return kv.NewError(pb.Code_CODE_OVERLOADED, "the values of the reads in flight exceed %d bytes: retry later", limit)
	}
	return nil
}

// ReleaseBytes undoes AddBytes.
func (c *MemoryCharge) ReleaseBytes(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > UnchargedReplySize && !c.isReleased {
		c.size -= int64(size)
		c.budget.usedSize.Add(-int64(size))
	}
}

// Release gives up all bytes, and ends the charge.
func (c *MemoryCharge) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget.usedSize.Add(-c.size)
	c.size, c.isReleased = 0, true
}

// DiscardReads gives up the bytes of the charge of ctx, if it has one, for a caller that repeats all its reads.
func DiscardReads(ctx context.Context) {
	if c := GetMemoryCharge(ctx); c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.budget.usedSize.Add(-c.size)
		c.size = 0
	}
}

// IsReleased reports whether Release has been called.
func (c *MemoryCharge) IsReleased() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isReleased
}
