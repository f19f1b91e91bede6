package state

import (
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Stores 1 and 2 were declared lost, and have returned since. They may have witnessed a later oracle bound than store 3.
func TestRebuildTrustsNoDeclarationOfAnOutdatedMember(t *testing.T) {
	const summaryIndex = 20
	witnesses := &pb.WitnessSets{NodeIds: []kv.NodeID{1, 2, 3}, Quorum: 2}
	summary := &pb.MetaSummary{
		Entry: &pb.EntryId{Term: 6, Index: summaryIndex}, NodeCount: 3, Witnesses: witnesses, Settings: &pb.ClusterSettings{ReplicaCount: 3},
	}
	encoded, err := summary.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	for memberIndex, expectsTrust := range map[uint64]bool{summaryIndex - 1: false, summaryIndex + 1: true} {
		member := &pb.MetaState{
			AppliedTerm: 6, AppliedIndex: memberIndex, Genesis: &pb.Genesis{Settings: summary.Settings}, Witnesses: witnesses,
			LostNodeIds: []kv.NodeID{1, 2},
		}
		for _, nodeID := range witnesses.NodeIds {
			member.Nodes = append(member.Nodes, &pb.NodeRecord{NodeId: nodeID, Phase: pb.NodePhase_NODE_PHASE_ACTIVE, RegistrationToken: 1})
		}
		rebuild := Remains{
			Members: []*pb.InspectMemberResponse{{State: member}},
			Stores: []*pb.InspectStoreResponse{{
				Store: &pb.NodeRecord{NodeId: 3, Address: "store3:7403"}, WitnessRecord: &pb.LogPositions{WitnessedEntry: summary.Entry, MetaSummary: encoded},
			}},
		}.RebuildState(1, 0)
		if rebuild.IsProven != expectsTrust || slices.Contains(rebuild.LostNodeIds, 1) != expectsTrust {
			t.Errorf("applied_index=%d: is_proven=%t lost_node_ids=%v: expected a proof and both ids only from a current member",
				memberIndex, rebuild.IsProven, rebuild.LostNodeIds)
		}
	}
}
