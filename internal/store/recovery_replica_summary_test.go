package store

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The log has a committed barrier, and then the replica's own removal, a split from before the barrier, and a valid split.
func TestSummaryOfARemovedReplicaKeepsItsLaterSplit(t *testing.T) {
	membership := kv.NewMembership(1, 2, 3)
	removal := &pb.Membership{Voters: membership.Voters[1:], NextReplicaNumber: membership.NextReplicaNumber, Version: 2}
	response := &pb.InspectStoreResponse{Store: &pb.NodeRecord{NodeId: 1}}
	inspection := newReplicaInspection(response)
	inspection.logs[1] = &inspectedLog{
		state: &pb.RangeState{Range: &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: membership}}, commit: 11,
		changes: []descriptorChange{
			{index: 11, version: 1},
			{index: 12, membership: removal},
			{index: 13, version: 1, split: &pb.SplitCommand{Keys: [][]byte{[]byte("f")}, RangeIds: []kv.RangeID{2}}},
			{index: 14, version: 2, split: &pb.SplitCommand{Keys: [][]byte{[]byte("m")}, RangeIds: []kv.RangeID{3}}},
		},
	}
	inspection.listReplicas()
	if len(response.Replicas) != 2 {
		t.Fatalf("replicas=%v: expected the ranges 1 and 3", response.Replicas)
	}
	left, right := response.Replicas[0], response.Replicas[1]
	if string(left.FinalRange.EndKey) != "m" || left.CommittedRange.Version != 2 || len(left.CommittedRange.EndKey) != 0 ||
		right.FinalRange.RangeId != 3 || right.IsCommitted || right.ReplicaId != membership.Voters[0] {
		t.Errorf("replicas=%v: expected an uncommitted split at m, with the local replica in both halves", response.Replicas)
	}
}
