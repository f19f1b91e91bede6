package multiraft

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ServeEmptyPositions answers the position queries to nodeID, which opens no Host because it has lost every state
// machine. None of its replicas can be elected, so the answer has no log ends, and no restarted peer waits for them.
func ServeEmptyPositions(server *transport.Server, nodeID kv.NodeID) {
	transport.Handle(server, methodGetPosition, transport.Handler[pb.RaftPositionRequest, pb.RaftPositionResponse]{
		Serve: func(_ context.Context, request *pb.RaftPositionRequest, _ *pb.RaftPositionResponse) error {
			if request.ToNodeId != nodeID {
				return kv.NewError(pb.Code_CODE_UNAVAILABLE, "address serves node_id=%d: expected node_id=%d", nodeID, request.ToNodeId)
			}
			return nil
		},
	})
}
