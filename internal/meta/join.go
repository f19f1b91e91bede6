package meta

import (
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file keeps an empty member out of another cluster. A member cannot leave a cluster that it has joined, and the
// clients that list its address follow it there. Only --cluster-id is conclusive: without it, --join is the evidence.

// registerWithLeader registers the node with the leader that member names. probes has one result for each join address.
func (s *Server) registerWithLeader(
	ctx context.Context, member probe, probes []probe, registration *pb.NodeRegistration,
) (*pb.JoinClusterResponse, error) {
	// The connections present the cluster id, because another cluster may have taken the address of the leader.
	pool := s.config.NewPool(s.logger)
	defer pool.Close()
	pool.SetClusterID(member.Genesis.ClusterId)
	leader := pool.GetPeer(member.Cluster.GetLeaderAddress(), transport.LaneRequest)
	if s.getExpectedClusterID() == 0 {
		cluster := &pb.GetClusterResponse{}
		if err := leader.Call(ctx, transport.MethodGetCluster, metaclient.NewClusterRequest(), cluster, probeTimeout); err != nil {
			return nil, err
		}
		if err := checkJoinAddresses(cluster, probes, registration.Node.RegistrationToken); err != nil {
			return nil, err
		}
	}
	response := &pb.JoinClusterResponse{}
	return response, leader.Call(ctx, methodJoinCluster, registration, response, founderTimeout)
}

// checkJoinAddresses returns nil if most of the other join addresses confirm cluster. An address confirms it if it
// responds with its id, or if it is or was a member and does not respond with another id.
//
// An empty member confirms it too, so that a group can grow from one member to three. That requires a join list with
// most members of cluster. Otherwise the founders of a new cluster would follow one wrong address together.
func checkJoinAddresses(cluster *pb.GetClusterResponse, probes []probe, ownToken uint64) error {
	// --join may name this node by an alias, or another one by several.
	isCounted := map[uint64]bool{ownToken: true}
	probes = slices.DeleteFunc(slices.Clone(probes), func(result probe) bool {
		token := result.GetMember().GetRegistrationToken()
		wasCounted := isCounted[token]
		isCounted[token] = token != 0
		return wasCounted
	})
	memberAddresses, listedMemberCount := slices.Clone(cluster.FormerMemberAddresses), 0
	for _, member := range cluster.Members {
		memberAddresses = append(memberAddresses, member.Address)
		if slices.ContainsFunc(probes, func(result probe) bool {
			return result.address == member.Address || result.GetMember().GetAddress() == member.Address
		}) {
			listedMemberCount++
		}
	}
	var unconfirmed []string
	for _, result := range probes {
		switch clusterID := result.GetClusterId(); {
		case clusterID != 0 && clusterID != cluster.ClusterId:
			unconfirmed = append(unconfirmed, fmt.Sprintf("%s has cluster_id=%016x", result.address, clusterID))
		case clusterID != 0, slices.Contains(memberAddresses, result.address):
		case result.err != nil:
			unconfirmed = append(unconfirmed, result.address+" does not answer")
		case 2*listedMemberCount <= len(cluster.Members):
			unconfirmed = append(unconfirmed, result.address+" is empty")
		}
	}
	if 2*len(unconfirmed) < len(probes) {
		return nil
	}
	return fmt.Errorf("it has cluster_id=%016x, but the other addresses of --join may belong to another cluster: %q: "+
		"start those members or correct --join, or set --cluster-id to the id of the intended cluster",
		cluster.ClusterId, unconfirmed)
}

// describeFailedProbes returns the state of a member with --cluster-id that has found no member of that cluster.
func describeFailedProbes(clusterID uint64, probes []probe) string {
	var otherClusterAddresses []string
	for _, result := range probes {
		if kv.HasCode(result.err, pb.Code_CODE_WRONG_CLUSTER) {
			otherClusterAddresses = append(otherClusterAddresses, result.address)
		}
	}
	reason := fmt.Sprintf("waiting for a meta member with cluster_id=%016x: start one, or correct --join or --cluster-id", clusterID)
	if len(otherClusterAddresses) > 0 {
		reason += fmt.Sprintf(": %v belong to another cluster", otherClusterAddresses)
	}
	return reason
}
