package state

import (
	"errors"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestDelayedFenceUpdateRestoresNoFence(t *testing.T) {
	draft := State{&pb.MetaState{Nodes: []*pb.NodeRecord{{NodeId: 1}, {NodeId: 2}}}}.NewDraft(1, 1)
	updateRecord := func(record *pb.FenceRecord) error {
		return draft.updateFences(&pb.UpdateFencesRequest{NodeId: 1, Record: record})
	}
	fenced := &pb.FenceRecord{Fences: []*pb.PeerFence{{NodeId: 2}}}
	if err := updateRecord(fenced); err != nil || draft.ListStorePeers(2)[0].Fence == nil {
		t.Fatalf("error=%v peers=%v: expected a fence", err, draft.ListStorePeers(2))
	}
	if err := updateRecord(&pb.FenceRecord{Version: 1}); err != nil {
		t.Fatal(err)
	}
	if err := updateRecord(fenced); !errors.Is(err, ErrFenceVersion) || draft.ListStorePeers(2)[0].Fence != nil {
		t.Fatalf("error=%v peers=%v: expected ErrFenceVersion and no fence", err, draft.ListStorePeers(2))
	}
}
