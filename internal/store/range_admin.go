package store

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (s *store) serveChangeReplicas(ctx context.Context, request *pb.ChangeReplicasRequest, _ *pb.Empty) error {
	view, err := s.findLeader(ctx, request.Key)
	if err != nil {
		return err
	}
	if request.AddNodeId != 0 {
		// Meta refuses a node whose removal check has begun. This store answers no later check for it during the call, which
		// may wait before it adds the replica.
		s.reporter.runningChanges.Store(request, request.AddNodeId)
		defer s.reporter.runningChanges.Delete(request)
		query := &pb.GetNodesRequest{NodeIds: []kv.NodeID{request.AddNodeId}, IsForNewReplicas: true}
		if err := s.meta.Call(ctx, transport.MethodGetNodes, query, &pb.GetNodesResponse{}); err != nil {
			return err
		}
		s.addresses.getAddress(request.AddNodeId) // Starts the look-up.
	}
	return view.convertAdminError(view.group.ChangeReplicas(ctx, request.AddNodeId, request.RemoveNodeId))
}

func (s *store) serveTransferLeader(ctx context.Context, request *pb.TransferLeaderRequest, _ *pb.Empty) error {
	if view := s.replicas.findByKey(request.Key); view != nil && view.leadership.IsServing && request.NodeId == s.nodeID {
		return nil
	}
	view, err := s.findLeader(ctx, request.Key)
	if err != nil {
		return err
	}
	return view.convertAdminError(view.group.TransferLeadership(ctx, request.NodeId))
}

// serveRaiseSafePoint replicates the safe point, so that it binds every later leader of the range. Heartbeats would bring
// it later, and not at all to a store that is cut off from meta.
func (s *store) serveRaiseSafePoint(
	ctx context.Context, request *pb.RaiseSafePointRequest, response *pb.RaiseSafePointResponse,
) error {
	view, err := s.findLeader(ctx, request.Key)
	if err != nil {
		return err
	}
	if err = view.proposeMessage(commandSafePoint, request); errors.Is(err, errViewChanged) {
		return s.newInterruptedError()
	}
	response.EndKey = view.descriptor.EndKey
	return err
}

// convertAdminError keeps the cause of a refusal, and makes an interrupted change one that the caller repeats.
func (r *replica) convertAdminError(err error) error {
	if errors.Is(err, context.Canceled) || errors.Is(err, multiraft.ErrOutcomeUnknown) {
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "change on node_id=%d was interrupted: %v", r.store.nodeID, err)
	}
	return r.convertRaftError(err)
}
