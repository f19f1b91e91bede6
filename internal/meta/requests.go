package meta

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxRangeIDCount = 1 << 20
	// A response holds at most maxPageRangeCount ranges, and none beyond maxPageSize bytes.
	maxPageRangeCount = 16384
	maxPageSize       = transport.MaxMessageSize / 2
)

func (l *leader) advanceOracle(ctx context.Context, request *pb.AdvanceOracleRequest, _ *pb.Empty) error {
	err := waitForCallback(ctx, func(done func(error)) {
		l.oracle.Advance(request.MinimumTs, func(_ kv.Timestamp, err error) { done(err) })
	})
	if err != nil || !request.DiscardsHistory {
		return err
	}
	return l.proposeCommand(ctx,
		&pb.MetaCommand{Command: &pb.MetaCommand_RaiseReadSafePoint{RaiseReadSafePoint: request.MinimumTs}})
}

func (l *leader) locateRanges(
	_ context.Context,
	request *pb.LocateRangesRequest,
	response *pb.LocateRangesResponse,
) error {
	limit := min(max(int(request.Limit), 1), maxPageRangeCount)
	ranges := l.directory.LocateRanges(request.Key, limit, request.IsReverse)
	current := l.getState()
	switch {
	case len(ranges) > 0:
		response.Routes = newRoutes(current, ranges)
		return nil
	case current.FirstRange == nil:
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "%s", describeMissingStores(current, l.listStores(current)))
	}
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no store has reported the range of key=%.64q yet", request.Key)
}

// newRoutes returns the routes of the longest prefix of ranges that fits in a response.
func newRoutes(current state.State, ranges []*directory.Range) []*pb.RangeRoute {
	routes := make([]*pb.RangeRoute, 0, len(ranges))
	for size := 0; len(routes) < len(ranges) && size < maxPageSize; {
		entry := ranges[len(routes)]
		route := &pb.RangeRoute{Range: entry.Descriptor, LeaderNodeId: entry.Leader, Term: entry.Term}
		for _, replicaID := range kv.ListReplicas(entry.Descriptor.Membership) {
			if record := current.GetNode(kv.GetNodeID(replicaID)); record != nil {
				route.Nodes = append(route.Nodes, &pb.NodeAddress{NodeId: record.NodeId, Address: record.Address})
			}
		}
		routes, size = append(routes, route), size+route.SizeVT()
	}
	return routes
}

func (l *leader) getNodes(ctx context.Context, request *pb.GetNodesRequest, response *pb.GetNodesResponse) error {
	if request.IsForNewReplicas {
		if err := l.checkReplicaTargets(ctx, request.NodeIds); err != nil {
			return err
		}
	}
	current, isListed := l.getState(), map[kv.NodeID]bool{}
	for _, nodeID := range request.NodeIds {
		if record := current.GetNode(nodeID); record != nil && !isListed[nodeID] {
			isListed[nodeID] = true
			response.Nodes = append(response.Nodes, &pb.NodeAddress{NodeId: nodeID, Address: record.Address})
		}
	}
	return nil
}

// reserveRangeID keeps rangeID, which a store has reported, from being allocated again after meta has lost entries.
func (l *leader) reserveRangeID(rangeID uint64) {
	for nextID := l.nextRangeID.Load(); nextID <= rangeID && !l.nextRangeID.CompareAndSwap(nextID, rangeID+1); {
		nextID = l.nextRangeID.Load()
	}
}

func (l *leader) allocateRangeIDs(
	ctx context.Context, request *pb.AllocateRangeIdsRequest, response *pb.AllocateRangeIdsResponse,
) error {
	if request.Count == 0 || request.Count > maxRangeIDCount {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"range id count=%d: expected 1 to %d", request.Count, maxRangeIDCount)
	}
	nextRangeID := l.nextRangeID.Add(uint64(request.Count))
	response.FirstRangeId = nextRangeID - uint64(request.Count)
	return l.proposeCommand(
		ctx,
		&pb.MetaCommand{Command: &pb.MetaCommand_RaiseNextRangeId{RaiseNextRangeId: nextRangeID}},
	)
}

func (l *leader) scatterRanges(
	_ context.Context,
	request *pb.ScatterRangesRequest,
	response *pb.ScatterRangesResponse,
) error {
	span := &pb.KeySpan{StartKey: request.Span.GetStartKey(), EndKey: request.Span.GetEndKey()}
	if !kv.IsBeforeEnd(span.StartKey, span.EndKey) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "span [%.64q, %.64q) is empty: expected start_key < end_key",
			span.StartKey, span.EndKey)
	}
	pendingCount, err := l.executor.Scatter(span)
	response.PendingCount = uint32(pendingCount)
	return err
}
