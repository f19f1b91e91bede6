package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (h *Host) canRecordFences() bool {
	return h.config.GetServiceSilence == nil || h.config.GetServiceSilence() < maxFenceSilence
}

// sendFenceUpdate is Config.UpdateFences. A node that is cut off from the records sends request through a peer, since it
// could otherwise lift no fence.
func (h *Host) sendFenceUpdate(ctx context.Context, request *pb.UpdateFencesRequest) (*pb.UpdateFencesResponse, error) {
	relays := slices.DeleteFunc(h.listPeers(), func(p *peer) bool {
		return !p.isAnswering() || p.isDisconnected.Load() || p.getRoute() == nil
	})
	if h.canRecordFences() || len(relays) == 0 {
		return h.config.UpdateFences(ctx, request)
	}
	response, route := new(pb.UpdateFencesResponse), relays[rand.IntN(len(relays))].getRoute()
	return response, route.connection.Call(ctx, methodUpdateFences, request, response, fenceCallTimeout)
}

func (h *Host) relayFenceUpdate(ctx context.Context, request *pb.UpdateFencesRequest, reply *pb.UpdateFencesResponse) error {
	if h.fencer == nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d records no fences", h.config.NodeID)
	}
	response, err := h.config.UpdateFences(ctx, request)
	if err == nil {
		proto.Merge(reply, response)
	}
	return err
}
