package metaclient

import (
	"context"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

type unorderedCallKey struct{}

// WithUnorderedCall returns a context in which client.CreateHold and client.DeleteHold forward a call that a network may have delayed
// or duplicated before it reached this process.
func WithUnorderedCall(ctx context.Context, call *pb.UnorderedHoldCall) context.Context {
	return context.WithValue(ctx, unorderedCallKey{}, call)
}

// GetUnorderedCall returns the value of WithUnorderedCall, or nil.
func GetUnorderedCall(ctx context.Context) *pb.UnorderedHoldCall {
	call, _ := ctx.Value(unorderedCallKey{}).(*pb.UnorderedHoldCall)
	return call
}
