package store

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// updateFences implements multiraft.Config.UpdateFences.
func (s *store) updateFences(ctx context.Context, request *pb.UpdateFencesRequest) (*pb.UpdateFencesResponse, error) {
	request.FormerNodeIds = s.directory.GetIdentity().FormerNodeIDs
	response := new(pb.UpdateFencesResponse)
	return response, s.meta.Call(ctx, transport.MethodUpdateFences, request, response)
}

// checkAwaitedPeers returns an error while a replica is suspended.
func (s *store) checkAwaitedPeers() error {
	if nodeIDs := s.host.ListAwaitedPeers(); len(nodeIDs) > 0 {
		return fmt.Errorf("store has restarted, and some replicas do not vote until the stores with node_ids=%v "+
			"answer: see `perkv status`", nodeIDs)
	}
	return nil
}
