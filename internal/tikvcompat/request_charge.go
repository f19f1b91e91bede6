package tikvcompat

import (
	"context"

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

// requestCharge is the memory of one message. The calls of ChargeContent precede the one of ChargeDecoding.
type requestCharge interface {
	ChargeContent(ctx context.Context, size int, isPartial bool) error
	ChargeDecoding(ctx context.Context, size int) error
}

// unaryCharge refuses instead of waiting, because each waiting call would buffer windowSize bytes.
type unaryCharge struct{ *admission.MemoryCharge }

func (c unaryCharge) ChargeContent(ctx context.Context, size int, _ bool) error {
	return c.ChargeDecoding(ctx, size)
}

func (c unaryCharge) ChargeDecoding(_ context.Context, size int) error {
	if c.AddBytes(size) != nil {
		return status.Errorf(codes.ResourceExhausted, "the unary requests in flight exceed %d bytes", maxUnarySize)
	}
	return nil
}

func newStreamBudget() admission.StreamBudget {
	return admission.NewStreamBudget(admission.StreamLimits{
		Allowance: streamAllowanceSize, Growing: maxGrowingSize, Content: maxStreamedSize - maxGrowingSize, Decoding: maxMessageSize,
		PartialMessage: maxMessageSize + receiveChunkSize,
	})
}
