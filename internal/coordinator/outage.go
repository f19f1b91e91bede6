package coordinator

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// unusedStartTS is above every timestamp of the oracle, so no key has a record of it.
const unusedStartTS = math.MaxInt64

// WaitForRange returns once the range of key answers a read at readTS. It fails only if ctx ends first.
func (c *Coordinator) WaitForRange(ctx context.Context, readTS kv.Timestamp, key []byte) error {
	if _, _, err := c.GetValue(ctx, readTS, key); ctx.Err() != nil {
		return err
	}
	return nil
}

// WaitForLeader returns once a quorum has confirmed a leader for the range of key. It locks nothing, and no store rejects it for
// overload. A bounded number of callers retry for each range, and the others wait for them. It fails if ctx ends first, or
// with an error that no retry cures.
func (c *Coordinator) WaitForLeader(ctx context.Context, route *routing.Route, key []byte) error {
	hadFailed := route.HasFailed()
	err := c.dryRunRanges.runWithSlot(ctx, route.Range.RangeId, maxDryRunsPerRange, func() error {
		if current := c.router.GetCachedRoute(key); hadFailed && current != nil && !current.HasFailed() {
			return nil
		}
		request := &pb.CheckStatusRequest{PrimaryKey: key, StartTs: unusedStartTS}
		return c.router.CallKey(ctx, key, transport.MethodCheckStatus, request, &pb.CheckStatusResponse{})
	})
	if err != nil && ctx.Err() == nil && routing.IsTransient(err) {
		return nil
	}
	return err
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

// waitForExternalRanges precedes a prewrite of the ascending mutations for an external coordinator. Only the primary's range can remove
// their locks, even if no commit is ever sent, so a quorum must confirm its leader before another range locks a key.
func (c *Coordinator) waitForExternalRanges(ctx context.Context, prewrite Prewrite, mutations []*pb.Mutation) error {
	if len(mutations) == 0 {
		return nil
	}
	if err := c.waitForFailingRanges(ctx, prewrite.StartTS, mutations); err != nil {
		return removeUnknownCode(err)
	}
	route, err := c.router.LocateKey(ctx, prewrite.PrimaryKey)
	if err != nil {
		return removeUnknownCode(err)
	}
	isLocal := kv.ContainsKey(route.Range, mutations[0].Key) && kv.ContainsKey(route.Range, mutations[len(mutations)-1].Key)
	if isLocal || !route.HasFailed() && route.HasRecentResponse(c.computeLockTTL(nil, 0, false, 0)) {
		return nil
	}
	if err = c.WaitForLeader(ctx, route, prewrite.PrimaryKey); err == nil {
		route.RecordQuorumResponse()
	}
	return removeUnknownCode(err)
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
