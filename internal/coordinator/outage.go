package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// WaitForRange returns once the range of key answers a read at readTS. It fails only if ctx ends first.
func (c *Coordinator) WaitForRange(ctx context.Context, readTS kv.Timestamp, key []byte) error {
	if _, _, err := c.GetValue(ctx, readTS, key); ctx.Err() != nil {
		return err
	}
	return nil
}

// waitForFailingRanges waits for those ranges of mutations, which are in key order, that are known to have no leader.
// A prewrite would wait too, but with locks in the other ranges.
func (c *Coordinator) waitForFailingRanges(ctx context.Context, readTS kv.Timestamp, mutations []*pb.Mutation) error {
	for remaining := mutations; len(remaining) > 0; {
		count := 1
		if route := c.router.GetCachedRoute(remaining[0].Key); route != nil {
			count, _ = measureRequest(remaining, route.Range.EndKey, describeMutation)
			if count < len(mutations) && route.IsFailing() {
				if err := c.WaitForRange(ctx, readTS, remaining[0].Key); err != nil {
					return err
				}
			}
		}
		remaining = remaining[count:]
	}
	return nil
}

// prewriteDuringOutages is sendPrewrites, which it repeats after a *routing.OutageError if the transaction is
// unrepeatable and its rollback would release no key.
func (c *Coordinator) prewriteDuringOutages(ctx context.Context, state *commitState, mutations []*pb.Mutation) error {
	hasLeader := func(locked []*pb.Mutation) bool { return !c.router.IsRouteFailing(locked[0].Key) }
	for {
		err := c.sendPrewrites(ctx, &state.prewriteState, mutations)
		_, isOutage := errors.AsType[*routing.OutageError](err)
		if !isOutage || !state.isUnrepeatable || slices.ContainsFunc(state.locked, hasLeader) {
			return err
		}
	}
}
