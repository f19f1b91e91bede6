package state

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The source has the term and a higher index than the witnessed entry, but from another leader.
func TestRebuildMergesOtherMembersIntoASecondHistory(t *testing.T) {
	genesis := &pb.Genesis{Settings: &pb.ClusterSettings{ReplicaCount: 1}}
	newMember := func(index, nonce uint64, changes ...*pb.HoldChange) *pb.InspectMemberResponse {
		draft := State{&pb.MetaState{Genesis: genesis, OracleBound: 100}}.NewDraft(index, 6)
		draft.recordTermLeader(nonce)
		for _, change := range changes {
			if err := draft.changeHold(change); err != nil {
				t.Fatal(err)
			}
		}
		return &pb.InspectMemberResponse{State: draft.MetaState}
	}
	newHold := func(name string, requestTS uint64) *pb.HoldChange {
		return &pb.HoldChange{Name: name, RequestTs: requestTS, Hold: &pb.HoldRecord{Name: name, Timestamp: 1, ExpiryUptimeMs: 60_000}}
	}
	summary, err := (&pb.MetaSummary{
		Entry: &pb.EntryId{Term: 6, Index: 20}, NodeCount: 1, Settings: genesis.Settings, Witnesses: &pb.WitnessSets{NodeIds: []uint32{1}, Quorum: 1},
	}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	newest := newMember(20, 1, newHold("report", 3))
	remains := Remains{
		Members: []*pb.InspectMemberResponse{newest},
		Stores: []*pb.InspectStoreResponse{{
			Store:         &pb.NodeRecord{NodeId: 1, RegistrationToken: 1},
			WitnessRecord: &pb.LogPositions{WitnessedEntry: &pb.EntryId{Term: 6, Index: 20, LeaderNonce: 1}, MetaSummary: summary},
		}},
	}
	if !remains.RebuildState(1, 0).HasWitnessedEntry() {
		t.Error("HasWitnessedEntry=false: expected true for the newest member")
	}
	remains.Members = append(remains.Members, newMember(10, 1, newHold("deleted", 1)), newMember(30, 2, &pb.HoldChange{Name: "deleted", RequestTs: 2}))
	if rebuild := remains.RebuildState(1, 0); rebuild.HasWitnessedEntry() || len(rebuild.Holds) != 1 || rebuild.Holds[0].Name != "report" {
		t.Errorf("HasWitnessedEntry=%t holds=%v: expected false, and only the hold of the newest member", rebuild.HasWitnessedEntry(), rebuild.Holds)
	}
}
