package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxConcurrentCheckCount = 32

// visitRoutes calls visit for the directory's ranges in key order. It returns an error unless they cover every key.
func (s *store) visitRoutes(ctx context.Context, visit func(*pb.RangeRoute)) (gapError error) {
	for key := []byte(nil); ; {
		routes, err := s.router.ListRoutes(ctx, key)
		for _, route := range routes {
			if bytes.Compare(route.Range.StartKey, key) > 0 {
				gapError = fmt.Errorf("the directory has no range for key %.64q", key)
			}
			key = route.Range.EndKey
			visit(route)
		}
		if err != nil || len(key) == 0 {
			return errors.Join(gapError, err)
		}
	}
}

// verifyQuorums proves that each range that lists one of nodeIDs, which serve no data, has a quorum of voters with all
// of its data.
func (s *store) verifyQuorums(ctx context.Context, nodeIDs ...kv.NodeID) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentCheckCount)
	err := s.visitRoutes(ctx, func(route *pb.RangeRoute) {
		if slices.ContainsFunc(nodeIDs, func(id kv.NodeID) bool { return kv.FindReplica(route.Range.Membership, id) != 0 }) {
			checks.Go(func() error { return s.verifyQuorum(ctx, route) })
		}
	})
	return errors.Join(checks.Wait(), err)
}

// verifyQuorum lets the range commit a consistency check, and requires equal checksums from a majority of its voters.
// A confirmed leadership would be too weak, because replicas without data confirm it too.
func (s *store) verifyQuorum(ctx context.Context, route *pb.RangeRoute) error {
	rangeID, response := route.Range.RangeId, new(pb.CheckRangeResponse)
	leaderIndex := slices.IndexFunc(route.Nodes, func(n *pb.NodeAddress) bool { return n.NodeId == route.LeaderNodeId })
	if leaderIndex < 0 {
		return fmt.Errorf("range_id=%d has no leader", rangeID)
	}
	leader := s.pool.GetPeer(route.Nodes[leaderIndex].Address, transport.LaneBulk)
	err := leader.Call(ctx, transport.MethodCheckRange, &pb.CheckRangeRequest{Key: route.Range.StartKey}, response, 2*checksumTimeout)
	if err != nil {
		return fmt.Errorf("check range_id=%d: %w", rangeID, err)
	}
	if checked := response.Range; checked.GetRangeId() != rangeID || !bytes.Equal(checked.EndKey, route.Range.EndKey) ||
		len(checked.Membership.GetOutgoingVoters()) > 0 {
		return fmt.Errorf("range_id=%d is changing its bounds or its voters", rangeID)
	}
	voterCounts := map[uint64]int{}
	for _, result := range response.Replicas {
		if result.Failure == "" {
			if voterCounts[result.Checksum]++; voterCounts[result.Checksum] > len(response.Replicas)/2 {
				return nil
			}
		}
	}
	return fmt.Errorf("range_id=%d has no majority of voters with equal data", rangeID)
}

// releaseFormerNodes deletes the data of the directory's retired ids if it leaves no space for the replicas that replace
// them. Meta releases that data only after the replacement. verifyQuorums proves that no range needs it.
func (s *store) releaseFormerNodes() {
	formerIDs := s.directory.GetIdentity().FormerNodeIDs
	// Concurrent snapshots can exhaust a disk that is not full, and return the space when they fail.
	spareSize := int64(s.availableBytes.Load()) - int64(s.budget.lowThreshold.Load())
	if len(formerIDs) == 0 || !s.isDiskFull.Load() && spareSize/8 > int64(s.settings.Load().RangeSizeBytes) {
		return
	}
	if err := s.verifyQuorums(s.ctx, formerIDs...); err != nil {
		s.logger.Warn("disk is full, and the data of retired ids may still be needed", "former_node_ids", formerIDs, "error", err)
		return
	}
	for _, nodeID := range formerIDs {
		s.logger.Warn("disk is full: deleting the data of a retired id, which no range needs", "former_node_id", nodeID)
		if err := s.directory.DeleteFormerNode(nodeID); err != nil {
			s.stop(err)
		}
	}
}
