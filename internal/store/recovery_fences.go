package store

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const stopRecordFile = "stop-record"

// updateFences implements multiraft.Config.UpdateFences.
func (s *store) updateFences(ctx context.Context, request *pb.UpdateFencesRequest) (*pb.UpdateFencesResponse, error) {
	if request.NodeId == s.nodeID { // Otherwise the store relays it.
		request.FormerNodeIds = s.directory.GetIdentity().FormerNodeIDs
	}
	response := new(pb.UpdateFencesResponse)
	err := s.fenceCalls.runCall(ctx, func(ctx context.Context) error {
		return s.meta.Call(ctx, transport.MethodUpdateFences, request, response)
	})
	if err == nil {
		s.meta.SetCallerCount(len(response.Peers))
	}
	return response, err
}

// loadStopRecord returns nil if the file is absent or unreadable. The store then asks its peers, as after a crash.
func (s *store) loadStopRecord() *pb.StopRecord {
	if s.stopRecord != nil {
		return s.stopRecord
	}
	record := new(pb.StopRecord)
	if content, err := s.directory.ReadFile(stopRecordFile); err != nil || record.UnmarshalVT(content) != nil {
		return nil
	}
	return record
}

// saveStopRecord must follow the Close of a host that has started.
func (s *store) saveStopRecord() error {
	content, err := s.host.GetStopRecord().MarshalVT()
	if err != nil {
		return err
	}
	return s.directory.WriteFile(stopRecordFile, content)
}

// checkAwaitedPeers returns an error while a replica is suspended.
func (s *store) checkAwaitedPeers() error {
	if nodeIDs := s.host.ListAwaitedPeers(); len(nodeIDs) > 0 {
		return fmt.Errorf("store has restarted, and some replicas do not vote until the stores with node_ids=%v "+
			"answer: see `perkv status`", nodeIDs)
	}
	return nil
}
