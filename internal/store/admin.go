package store

import (
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (s *store) serveChangeReplicas(ctx context.Context, request *pb.ChangeReplicasRequest, _ *pb.Empty) error {
	view, err := s.findLeader(ctx, request.Key)
	if err != nil {
		return err
	}
	// This store may already have told meta that the range has no replica on that node.
	if slices.Contains(s.reporter.removalCheck.Load().GetNodeIds(), request.AddNodeId) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"node_id=%d is being removed: expected a store that stays in the cluster", request.AddNodeId)
	}
	if request.AddNodeId != 0 {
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
