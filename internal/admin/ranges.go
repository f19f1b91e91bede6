package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const rangePageSize = 1000

// Range is the public JSON form of a range. Keys are escaped with EscapeBytes, and an empty key is unbounded.
type Range struct {
	RangeID        kv.RangeID  `json:"range_id"`
	StartKey       string      `json:"start_key"`
	EndKey         string      `json:"end_key"`
	LeaderNodeID   kv.NodeID   `json:"leader_node_id"` // 0 if none is known to be up.
	LeaderAddress  string      `json:"leader_address"`
	VoterNodeIDs   []kv.NodeID `json:"voter_node_ids"`
	LearnerNodeIDs []kv.NodeID `json:"learner_node_ids"`
	SizeBytes      uint64      `json:"size_bytes"`
	Load           float64     `json:"load"`
	IsAvailable    bool        `json:"is_available"`
}

func convertRange(status *pb.RangeStatus) Range {
	descriptor := status.Route.GetRange()
	converted := Range{
		RangeID: descriptor.GetRangeId(), LeaderNodeID: status.Route.GetLeaderNodeId(),
		StartKey: EscapeBytes(descriptor.GetStartKey()), EndKey: EscapeBytes(descriptor.GetEndKey()),
		VoterNodeIDs:   convertSlice(descriptor.GetMembership().GetVoters(), kv.GetNodeID),
		LearnerNodeIDs: convertSlice(descriptor.GetMembership().GetLearners(), kv.GetNodeID),
		SizeBytes:      status.SizeBytes, Load: status.Load, IsAvailable: status.IsAvailable,
	}
	slices.Sort(converted.VoterNodeIDs)
	for _, node := range status.Route.GetNodes() {
		if node.NodeId == converted.LeaderNodeID {
			converted.LeaderAddress = node.Address
		}
	}
	return converted
}

// ListRanges returns the ranges in the directory, in key order.
func (s *Session) ListRanges(ctx context.Context) ([]Range, error) {
	ranges := []Range{}
	for request := (&pb.ListRangesRequest{Limit: rangePageSize}); ; {
		response := &pb.ListRangesResponse{}
		if err := s.Meta.Call(ctx, transport.MethodListRanges, request, response); err != nil {
			return nil, err
		}
		request.StartKey = nil
		for _, status := range response.Ranges {
			ranges = append(ranges, convertRange(status))
			request.StartKey = status.Route.GetRange().GetEndKey()
		}
		if len(request.StartKey) == 0 {
			return ranges, nil
		}
	}
}

// fetchRoute returns the directory's route for key, without the router's cache.
func (s *Session) fetchRoute(ctx context.Context, key []byte) (*pb.RangeRoute, error) {
	response := &pb.LocateRangesResponse{}
	err := s.Meta.Call(ctx, transport.MethodLocateRanges, &pb.LocateRangesRequest{Key: key, Limit: 1}, response)
	if err != nil {
		return nil, err
	}
	if len(response.Routes) == 0 {
		return nil, fmt.Errorf("the directory has no range for key %q", key)
	}
	return response.Routes[0], nil
}

// changeRange sends request to the leader of the range that holds key, then waits until the directory shows a route
// for which isApplied holds, so that a following ListRanges reflects the change. A poll can miss any one route, so
// isApplied must also hold for the routes that replace it.
func (s *Session) changeRange(
	ctx context.Context, key []byte, method transport.Method, request transport.Message,
	isApplied func(*pb.RangeRoute) bool,
) error {
	if err := s.Router.CallKey(ctx, key, method, request, &pb.Empty{}); err != nil {
		return err
	}
	return retry.WaitUntil(ctx, func() error {
		route, err := s.fetchRoute(ctx, key)
		if err == nil && !isApplied(route) {
			err = fmt.Errorf("the range of key %q accepted the change, but the directory does not show it", key)
		}
		return err
	})
}

// SplitRange makes key the start of a range.
func (s *Session) SplitRange(ctx context.Context, key []byte) error {
	if err := kv.ValidateKey(key); err != nil {
		return err
	}
	return s.changeRange(ctx, key, transport.MethodSplitRange, &pb.SplitRangeRequest{Keys: [][]byte{key}},
		func(route *pb.RangeRoute) bool { return slices.Equal(route.Range.StartKey, key) })
}

// MoveReplica moves a replica of the range that holds key from one store to another.
func (s *Session) MoveReplica(ctx context.Context, key []byte, fromNodeID, toNodeID kv.NodeID) error {
	before, err := s.Router.LocateKey(ctx, key)
	if err != nil {
		return err
	}
	// Stores accept a change that is partly in effect, so these mistakes would change the replica count.
	if kv.FindReplica(before.Range.Membership, fromNodeID) == 0 {
		return fmt.Errorf("range %d has no replica on store %d: see `perkv range list`", before.Range.RangeId, fromNodeID)
	}
	if slices.Contains(convertSlice(before.Range.Membership.Voters, kv.GetNodeID), toNodeID) {
		return fmt.Errorf("range %d already has a replica on store %d: see `perkv range list`",
			before.Range.RangeId, toNodeID)
	}
	if kv.FindReplica(before.Range.Membership, toNodeID) == 0 {
		if err := s.checkCopySpace(ctx, key, toNodeID); err != nil {
			return err
		}
	}
	request := &pb.ChangeReplicasRequest{Key: key, AddNodeId: toNodeID, RemoveNodeId: fromNodeID}
	formerReplicaID := kv.FindReplica(before.Range.Membership, fromNodeID)
	return s.changeRange(ctx, key, transport.MethodChangeReplicas, request, func(route *pb.RangeRoute) bool {
		return kv.FindReplica(route.Range.Membership, fromNodeID) != formerReplicaID
	})
}

// checkCopySpace returns an error if a copy of the range that holds key would take space that nodeID reserves for writes.
func (s *Session) checkCopySpace(ctx context.Context, key []byte, nodeID kv.NodeID) error {
	status, listed := &pb.GetStatusResponse{}, &pb.ListRangesResponse{}
	err := s.Meta.Call(ctx, transport.MethodListRanges, &pb.ListRangesRequest{StartKey: key, Limit: 1}, listed)
	if err != nil || len(listed.Ranges) == 0 {
		return err
	}
	if err := s.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, status); err != nil {
		return err
	}
	for _, store := range status.Stores {
		size, available, reserved := listed.Ranges[0].DiskSizeBytes, store.Statistics.GetAvailableBytes(), store.Statistics.GetReservedBytes()
		if store.NodeId == nodeID && reserved > 0 && size+reserved >= available {
			return fmt.Errorf("the range has %d bytes on disk, and store %d has %d available, of which it reserves %d for writes: "+
				"free disk space, or choose another store", size, nodeID, available, reserved)
		}
	}
	return nil
}

// TransferLeader makes the replica on nodeID the leader of the range that holds key. Balancing, an election or a
// split may have replaced that leader by the time it returns.
func (s *Session) TransferLeader(ctx context.Context, key []byte, nodeID kv.NodeID) error {
	var before *pb.RangeRoute
	err := retry.WaitUntil(ctx, func() (err error) {
		before, err = s.fetchRoute(ctx, key)
		return err
	})
	if err != nil {
		return err
	}
	request := &pb.TransferLeaderRequest{Key: key, NodeId: nodeID}
	return s.changeRange(ctx, key, transport.MethodTransferLeader, request, func(route *pb.RangeRoute) bool {
		return route.LeaderNodeId == nodeID || route.Term > before.Term || route.Range.RangeId != before.Range.RangeId
	})
}

// RangeCheck is the result of comparing the replicas of a range at one log index.
type RangeCheck struct {
	RangeID      kv.RangeID     `json:"range_id"`
	IsConsistent bool           `json:"is_consistent"`
	Replicas     []ReplicaCheck `json:"replicas"`
	NextKey      []byte         `json:"-"` // Start of the following range. Empty after the last one.
}

// ReplicaCheck has either a checksum or the reason for its absence.
type ReplicaCheck struct {
	NodeID   kv.NodeID `json:"node_id"`
	Checksum string    `json:"checksum,omitempty"`
	Failure  string    `json:"failure,omitempty"`
}

// CheckRange compares the replicas of the range that holds key.
func (s *Session) CheckRange(ctx context.Context, key []byte) (RangeCheck, error) {
	request, response := &pb.CheckRangeRequest{Key: key}, &pb.CheckRangeResponse{}
	if err := s.Router.CallKey(ctx, key, transport.MethodCheckRange, request, response); err != nil {
		return RangeCheck{}, err
	}
	return RangeCheck{
		RangeID: response.Range.GetRangeId(), IsConsistent: response.IsConsistent, NextKey: response.Range.GetEndKey(),
		Replicas: convertSlice(response.Replicas, func(replica *pb.ReplicaChecksum) ReplicaCheck {
			if replica.Failure != "" {
				return ReplicaCheck{NodeID: replica.NodeId, Failure: replica.Failure}
			}
			return ReplicaCheck{NodeID: replica.NodeId, Checksum: fmt.Sprintf("%016x", replica.Checksum)}
		}),
	}, nil
}
