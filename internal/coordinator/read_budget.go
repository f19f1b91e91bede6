package coordinator

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// UnchargedReplySize keeps large reads from starving small ones, whose memory a front end counts with their requests.
const UnchargedReplySize = 16 << 10

// ReadBudget bounds the bytes that the calls of a front end have read from the stores and not yet passed on. A reply that
// exceeds it is dropped as it arrives. Its call fails and frees its other replies, so some call always finishes.
type ReadBudget struct {
	Limit    int64
	usedSize atomic.Int64
}

// GetUsedSize returns the sum of all charges.
func (b *ReadBudget) GetUsedSize() int64 { return b.usedSize.Load() }

// ReadCharge is the part of a ReadBudget that one call uses.
type ReadCharge struct {
	budget *ReadBudget

	mutex      sync.Mutex
	size       int64
	isReleased bool // The replies to abandoned attempts may still arrive.
}

type readChargeKey struct{}

// StartCharge returns a context whose reads are charged to the result. The caller calls Release.
func (b *ReadBudget) StartCharge(ctx context.Context) (context.Context, *ReadCharge) {
	charge := &ReadCharge{budget: b}
	return context.WithValue(ctx, readChargeKey{}, charge), charge
}

// WithoutReadCharge returns a context whose reads are not charged, for a caller that keeps no page.
func WithoutReadCharge(ctx context.Context) context.Context {
	return context.WithValue(ctx, readChargeKey{}, nil)
}

// GetReadCharge returns the charge of ctx, or nil.
func GetReadCharge(ctx context.Context) *ReadCharge {
	charge, _ := ctx.Value(readChargeKey{}).(*ReadCharge)
	return charge
}

// AddBytes charges size bytes, also if that exceeds the budget. The error is CODE_TOO_LARGE if the call does so alone.
func (c *ReadCharge) AddBytes(size int) error {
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

// releaseBytes undoes AddBytes.
func (c *ReadCharge) releaseBytes(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > UnchargedReplySize && !c.isReleased {
		c.size -= int64(size)
		c.budget.usedSize.Add(-int64(size))
	}
}

// Release gives up all bytes, and ends the charge.
func (c *ReadCharge) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget.usedSize.Add(-c.size)
	c.size, c.isReleased = 0, true
}

// DiscardReads gives up the bytes of the charge of ctx, if it has one, for a caller that repeats all its reads.
func DiscardReads(ctx context.Context) {
	if c := GetReadCharge(ctx); c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.budget.usedSize.Add(-c.size)
		c.size = 0
	}
}

// IsReleased reports whether Release has been called.
func (c *ReadCharge) IsReleased() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isReleased
}

// releasePassedPages wraps the consumer of a scan, which holds rows of at most the current and the previous page.
func (c *ReadCharge) releasePassedPages(yield func(*pb.ScanResponse, error) bool) func(*pb.ScanResponse, error) bool {
	previousSize := 0
	return func(page *pb.ScanResponse, err error) bool {
		size := page.SizeVT()
		if !yield(page, err) {
			return false
		}
		c.releaseBytes(previousSize)
		previousSize = size
		return true
	}
}

// chargedResponse decodes a reply only if the budget has space for it.
type chargedResponse struct {
	resettableMessage
	charge *ReadCharge
	err    error
}

type resettableMessage interface {
	transport.Message
	Reset()
}

func (r *chargedResponse) UnmarshalVTUnsafe(data []byte) error {
	if r.err = r.charge.AddBytes(len(data)); r.err != nil {
		r.charge.releaseBytes(len(data))
		return nil
	}
	return r.resettableMessage.UnmarshalVTUnsafe(data)
}

// chargeResponse returns response, wrapped if ctx has a charge. After a successful call, pass it to unwrapResponse.
func chargeResponse(ctx context.Context, response resettableMessage) transport.Message {
	if charge := GetReadCharge(ctx); charge != nil {
		return &chargedResponse{resettableMessage: response, charge: charge}
	}
	return response
}

func unwrapResponse(response transport.Message) (transport.Message, error) {
	if charged, isCharged := response.(*chargedResponse); isCharged {
		return charged.resettableMessage, charged.err
	}
	return response, nil
}
