package testcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// GetStatus returns the meta leader's view of the cluster.
func (c *Cluster) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	status := &pb.GetStatusResponse{}
	return status, c.Admin.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, status)
}

// WaitUntilHealthy waits until every running node serves, and every range is reported, led and fully replicated.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return retry.WaitUntil(ctx, func() error {
		for _, n := range c.ListNodes() {
			if err := n.CheckHealth(); err != nil && !errors.Is(err, ErrNotRunning) {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
		}
		status, err := c.GetStatus(ctx)
		degradedCount := status.UnavailableRangeCount + status.UnderReplicatedRangeCount
		if err == nil && (!status.IsDirectoryComplete || degradedCount > 0) {
			err = fmt.Errorf("ranges are unreported, unavailable or under-replicated: %q", status.Problems)
		}
		return err
	})
}

// ListRanges returns the directory in key order.
func (c *Cluster) ListRanges(ctx context.Context) ([]*pb.RangeRoute, error) {
	var routes []*pb.RangeRoute
	for request := (&pb.ListRangesRequest{Limit: 1000}); ; {
		response := &pb.ListRangesResponse{}
		if err := c.Admin.Meta.Call(ctx, transport.MethodListRanges, request, response); err != nil {
			return nil, err
		}
		request.StartKey = nil
		for _, status := range response.Ranges {
			routes, request.StartKey = append(routes, status.Route), status.Route.Range.EndKey
		}
		if len(request.StartKey) == 0 {
			return routes, nil
		}
	}
}

// LocateKey returns the directory's route for key, which may be briefly out of date.
func (c *Cluster) LocateKey(ctx context.Context, key []byte) (*pb.RangeRoute, error) {
	request, response := &pb.LocateRangesRequest{Key: key, Limit: 1}, &pb.LocateRangesResponse{}
	err := retry.WaitUntil(ctx, func() error {
		return c.Admin.Meta.Call(ctx, transport.MethodLocateRanges, request, response)
	})
	if err != nil {
		return nil, err
	}
	return response.Routes[0], nil
}

// FindRangeLeader returns the store that the directory lists as the leader for key.
func (c *Cluster) FindRangeLeader(ctx context.Context, key []byte) (leader *Node, err error) {
	err = retry.WaitUntil(ctx, func() error {
		route, err := c.LocateKey(ctx, key)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(route.Nodes, func(n *pb.NodeAddress) bool { return n.NodeId == route.LeaderNodeId })
		if index < 0 {
			return fmt.Errorf("range_id=%d has no leader", route.Range.RangeId)
		}
		leader = c.FindNode(route.Nodes[index].Address)
		return nil
	})
	return leader, err
}

// FindMetaLeader returns the member that serves timestamps.
func (c *Cluster) FindMetaLeader(ctx context.Context) (*Node, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return c.FindNode(status.OracleLeaderAddress), nil
}

// GetNodeID returns the current id of n. It changes when n rejoins with an empty, old or corrupt disk.
func (c *Cluster) GetNodeID(ctx context.Context, n *Node) (nodeID kv.NodeID, err error) {
	err = retry.WaitUntil(ctx, func() error {
		status, err := c.GetStatus(ctx)
		for _, nodeStatus := range slices.Concat(status.MetaMembers, status.Stores) {
			if nodeStatus.Address == n.Address && nodeStatus.State != "replaced" {
				nodeID = nodeStatus.NodeId
			}
		}
		if err == nil && nodeID == 0 {
			err = fmt.Errorf("%s is not registered", n.Name)
		}
		return err
	})
	return nodeID, err
}

// SplitRange makes key the start of a range.
func (c *Cluster) SplitRange(ctx context.Context, key []byte) error {
	request := &pb.SplitRangeRequest{Keys: [][]byte{key}}
	return c.Admin.Router.CallKey(ctx, key, transport.MethodSplitRange, request, &pb.Empty{})
}

// MoveReplica moves a replica of the range that holds key. Either id may be 0, to only add or only remove.
func (c *Cluster) MoveReplica(ctx context.Context, key []byte, fromNodeID, toNodeID kv.NodeID) error {
	request := &pb.ChangeReplicasRequest{Key: key, RemoveNodeId: fromNodeID, AddNodeId: toNodeID}
	return c.Admin.Router.CallKey(ctx, key, transport.MethodChangeReplicas, request, &pb.Empty{})
}

// TransferLeader makes nodeID the leader of the range that holds key.
func (c *Cluster) TransferLeader(ctx context.Context, key []byte, nodeID kv.NodeID) error {
	request := &pb.TransferLeaderRequest{Key: key, NodeId: nodeID}
	return c.Admin.Router.CallKey(ctx, key, transport.MethodTransferLeader, request, &pb.Empty{})
}

// RemoveNode starts the removal of a store or meta member.
func (c *Cluster) RemoveNode(ctx context.Context, nodeID kv.NodeID) error {
	return c.Admin.Meta.Call(ctx, transport.MethodRemoveNode, &pb.RemoveNodeRequest{NodeId: nodeID}, &pb.Empty{})
}

// CheckAllRanges compares the replicas of every range, following the leaders' descriptors across the key space.
// It repeats a check that could not run until ctx ends, and fails at once if two checksums differ.
func (c *Cluster) CheckAllRanges(ctx context.Context) error {
	for key := []byte(nil); ; {
		var response *pb.CheckRangeResponse
		var mismatchErr error
		err := retry.WaitUntil(ctx, func() error {
			response = &pb.CheckRangeResponse{}
			err := c.Admin.Router.CallKey(ctx, key, transport.MethodCheckRange, &pb.CheckRangeRequest{Key: key}, response)
			if err != nil {
				return err
			}
			checksums := map[uint64]bool{}
			for _, replica := range response.Replicas {
				if replica.Failure == "" {
					checksums[replica.Checksum] = true
				}
			}
			if len(checksums) > 1 {
				mismatchErr = fmt.Errorf("replicas differ: %v", response)
			} else if !response.IsConsistent {
				return fmt.Errorf("not every voter produced a checksum: %v", response)
			}
			return nil
		})
		if err = errors.Join(err, mismatchErr); err != nil {
			return fmt.Errorf("check the range of key=%q: %w", key, err)
		}
		if key = response.Range.EndKey; len(key) == 0 {
			return nil
		}
	}
}
