package metaclient

import (
	"context"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// SelectClusterToJoin returns the id of the cluster that Connect would select, but fails with CODE_UNAVAILABLE unless most
// endpoints answer with that id, or are or were its members. A node cannot leave a cluster that it has joined, so it cannot
// use StartClusterCheck. pool must present no cluster id.
func SelectClusterToJoin(ctx context.Context, pool *transport.Pool, endpoints []string) (clusterID uint64, err error) {
	endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
	selected, _, err := findCluster(ctx, pool, endpoints, 0)
	if kv.HasCode(err, pb.Code_CODE_WRONG_CLUSTER) { // A member that starts later may end the tie.
		return 0, kv.NewError(pb.Code_CODE_UNAVAILABLE, "%v", err)
	} else if err != nil {
		return 0, err
	}
	address, cluster := selected.address, selected.cluster
	ownAddresses := []string{address}
	// A stray member of an earlier cluster can list the same addresses, but has no leader.
	if cluster.LeaderAddress != "" {
		ownAddresses = append(ownAddresses, cluster.FormerMemberAddresses...)
		for _, node := range cluster.Members {
			ownAddresses = append(ownAddresses, node.Address)
		}
	}
	unconfirmed := slices.DeleteFunc(slices.Clone(endpoints), func(address string) bool { return slices.Contains(ownAddresses, address) })
	pending := queryEndpoints(pool, unconfirmed)
	for pendingCount := len(unconfirmed); 2*len(unconfirmed) >= len(endpoints); pendingCount-- {
		if pendingCount == 0 {
			return 0, kv.NewError(pb.Code_CODE_UNAVAILABLE, "%s belongs to cluster_id=%016x, but the addresses %v may belong to "+
				"another: start those meta members, remove them from --join, or set --cluster-id", address, cluster.ClusterId, unconfirmed)
		}
		select {
		case answer := <-pending:
			if answer.err == nil && answer.cluster.ClusterId == cluster.ClusterId {
				unconfirmed = slices.DeleteFunc(unconfirmed, func(address string) bool { return address == answer.address })
			}
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return cluster.ClusterId, nil
}
