package state

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestDelayedRemovalSparesAReinstatedStore(t *testing.T) {
	draft := NewInitialState(&pb.Genesis{}, 1, 1).NewDraft(2, 1)
	newRegistration := func(token uint64) *pb.MetaCommand {
		registration := &pb.NodeRegistration{Node: &pb.NodeRecord{Address: "store:1", RegistrationToken: token}}
		return &pb.MetaCommand{Command: &pb.MetaCommand_RegisterNode{RegisterNode: registration}}
	}
	for index, command := range []*pb.MetaCommand{
		newRegistration(1),
		newRegistration(2),
		{Command: &pb.MetaCommand_ReinstateStore{ReinstateStore: &pb.NodeRecord{NodeId: 1, Address: "store:1"}}},
		{Command: &pb.MetaCommand_FinishNodeRemoval{FinishNodeRemoval: 1}},
		{Command: &pb.MetaCommand_FinishNodeRemoval{FinishNodeRemoval: 2}},
	} {
		if err := draft.ApplyCommand(command); err != nil {
			t.Fatalf("command %d: %v", index, err)
		}
	}
	if draft.GetNode(1).Phase != pb.NodePhase_NODE_PHASE_ACTIVE || draft.GetNode(2).Phase != pb.NodePhase_NODE_PHASE_REMOVED {
		t.Fatalf("nodes=%v: expected node 1 active and node 2 removed", draft.Nodes)
	}
}
