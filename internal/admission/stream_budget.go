package admission

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// StreamLimits are the sizes of a StreamBudget, in bytes.
type StreamLimits struct {
	Allowance         int64 // Of each stream. Its further messages share the other limits with those of all streams.
	Growing           int64 // What messages of unknown size take chunk by chunk, without waiting.
	Content, Decoding int64
	PartialMessage    int64 // What a message of unknown size takes from Content.
}

// StreamBudget is the memory of the messages of one stream. Only allowance is its own.
type StreamBudget struct {
	limits                                StreamLimits
	allowance, growing, content, decoding *semaphore.Weighted
	// partialSlot admits one message of unknown size to content. A second would block that queue for all others.
	partialSlot *semaphore.Weighted
}

// NewStreamBudget returns the part that all streams share. Each stream calls OpenStream.
func NewStreamBudget(limits StreamLimits) StreamBudget {
	return StreamBudget{
		limits: limits, content: semaphore.NewWeighted(limits.Content), decoding: semaphore.NewWeighted(limits.Decoding),
		growing: semaphore.NewWeighted(limits.Growing), partialSlot: semaphore.NewWeighted(1),
	}
}

// OpenStream returns a copy of b with an allowance of its own.
func (b StreamBudget) OpenStream() *StreamBudget {
	b.allowance = semaphore.NewWeighted(b.limits.Allowance)
	return &b
}

// NewStreamCharge returns the empty charge of a message. Its receiver must call ReleaseReference.
func NewStreamCharge(budget *StreamBudget) *StreamCharge { return &StreamCharge{budget: budget} }

// StreamCharge is the memory of one message. It waits, because a refusal would fail every command of the stream. It acquires content at most once, and
// before decoding, so the waits cannot deadlock.
type StreamCharge struct {
	budget                                                *StreamBudget
	allowanceSize, growingSize, contentSize, decodingSize int64
	unusedSize                                            int64 // The part of contentSize for further partial charges.
	hasPartialSlot                                        bool
	referenceCount                                        atomic.Int64 // References other than that of the receiver.
}

func (c *StreamCharge) chargeAllowance(size int) (isCharged bool) {
	if isCharged = c.budget.allowance.TryAcquire(int64(size)); isCharged {
		c.allowanceSize += int64(size)
	}
	return isCharged
}

// ChargeContent waits for size bytes of the message. With isPartial, further calls may follow.
func (c *StreamCharge) ChargeContent(ctx context.Context, size int, isPartial bool) error {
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
			acquiredSize, c.hasPartialSlot = c.budget.limits.PartialMessage, true
		}
		if err := c.budget.content.Acquire(ctx, acquiredSize); err != nil {
			return err
		}
		c.contentSize, c.unusedSize = acquiredSize, acquiredSize
	}
	c.unusedSize -= int64(size)
	return nil
}

// ChargeDecoding follows the last ChargeContent, and waits for the size bytes that decoding adds.
func (c *StreamCharge) ChargeDecoding(ctx context.Context, size int) error {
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

// AddReference keeps the memory charged until a further ReleaseReference.
func (c *StreamCharge) AddReference() { c.referenceCount.Add(1) }

// ReleaseReference frees the memory once the receiver and every caller of AddReference have called it.
func (c *StreamCharge) ReleaseReference() {
	if c.referenceCount.Add(-1) < 0 {
		c.budget.allowance.Release(c.allowanceSize)
		c.budget.growing.Release(c.growingSize)
		c.budget.content.Release(c.contentSize)
		c.budget.decoding.Release(c.decodingSize)
		c.releasePartialSlot()
	}
}

func (c *StreamCharge) releasePartialSlot() {
	if c.hasPartialSlot {
		c.hasPartialSlot = false
		c.budget.partialSlot.Release(1)
	}
}
