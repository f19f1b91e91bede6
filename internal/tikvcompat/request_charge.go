package tikvcompat

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/admission"
)

const (
	maxUnarySize = 384 << 20 // Of all unary requests in flight, with the overhead of their decoding.
	// The unfinished messages of a stream may have streamAllowanceSize bytes. Beyond that they share maxStreamedSize
	// with those of other streams, and maxMessageSize for the overhead of their decoding.
	streamAllowanceSize = 4 << 20
	maxStreamedSize     = 384 << 20
	maxGrowingSize      = 64 << 20 // The part of it that messages of unknown size take chunk by chunk, without waiting.
)

// requestCharge is the memory of one message. The calls of chargeContent precede the one of chargeDecoding.
type requestCharge interface {
	chargeContent(ctx context.Context, size int, isPartial bool) error
	chargeDecoding(ctx context.Context, size int) error
}

// unaryCharge refuses instead of waiting, because each waiting call would buffer windowSize bytes.
type unaryCharge struct{ *admission.MemoryCharge }

func (c unaryCharge) chargeContent(ctx context.Context, size int, _ bool) error {
	return c.chargeDecoding(ctx, size)
}

func (c unaryCharge) chargeDecoding(_ context.Context, size int) error {
	if c.AddBytes(size) != nil {
		return status.Errorf(codes.ResourceExhausted, "the unary requests in flight exceed %d bytes", maxUnarySize)
	}
	return nil
}

// streamBudget is the memory of the messages of one stream. Only allowance is its own.
type streamBudget struct {
	allowance, growing, content, decoding *semaphore.Weighted
	// partialSlot admits one message of unknown size to content. A second would block that queue for all others.
	partialSlot *semaphore.Weighted
}

func newStreamBudget() streamBudget {
	return streamBudget{
		content: semaphore.NewWeighted(maxStreamedSize - maxGrowingSize), decoding: semaphore.NewWeighted(maxMessageSize),
		growing: semaphore.NewWeighted(maxGrowingSize), partialSlot: semaphore.NewWeighted(1),
	}
}

// streamCharge waits, because a refusal would fail every command of the stream. It acquires content at most once, and
// before decoding, so the waits cannot deadlock.
type streamCharge struct {
	budget                                                *streamBudget
	allowanceSize, growingSize, contentSize, decodingSize int64
	unusedSize                                            int64 // The part of contentSize for further partial charges.
	hasPartialSlot                                        bool
	commandCount                                          atomic.Int64 // References other than that of the receiver.
}

func (c *streamCharge) chargeAllowance(size int) (isCharged bool) {
	if isCharged = c.budget.allowance.TryAcquire(int64(size)); isCharged {
		c.allowanceSize += int64(size)
	}
	return isCharged
}

func (c *streamCharge) chargeContent(ctx context.Context, size int, isPartial bool) error {
	if c.contentSize == 0 {
		if c.chargeAllowance(size) {
			return nil
		}
		if isPartial && c.budget.growing.TryAcquire(int64(size)) {
			c.growingSize += int64(size)
			return nil
		}
		acquiredSize := int64(size)
		if isPartial {
			if err := c.budget.partialSlot.Acquire(ctx, 1); err != nil {
				return err
			}
			acquiredSize, c.hasPartialSlot = maxMessageSize+receiveChunkSize, true
		}
		if err := c.budget.content.Acquire(ctx, acquiredSize); err != nil {
			return err
		}
		c.contentSize, c.unusedSize = acquiredSize, acquiredSize
	}
	c.unusedSize -= int64(size)
	return nil
}

func (c *streamCharge) chargeDecoding(ctx context.Context, size int) error {
	if c.unusedSize > 0 {
		c.budget.content.Release(c.unusedSize)
		c.contentSize -= c.unusedSize
	}
	c.releasePartialSlot()
	if c.chargeAllowance(size) {
		return nil
	}
	err := c.budget.decoding.Acquire(ctx, int64(size))
	if err == nil {
		c.decodingSize = int64(size)
	}
	return err
}

// releaseReference frees the memory once the receiver and every command of the message have called it.
func (c *streamCharge) releaseReference() {
	if c.commandCount.Add(-1) < 0 {
		c.budget.allowance.Release(c.allowanceSize)
		c.budget.growing.Release(c.growingSize)
		c.budget.content.Release(c.contentSize)
		c.budget.decoding.Release(c.decodingSize)
		c.releasePartialSlot()
	}
}

func (c *streamCharge) releasePartialSlot() {
	if c.hasPartialSlot {
		c.hasPartialSlot = false
		c.budget.partialSlot.Release(1)
	}
}
