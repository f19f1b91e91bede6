package directory

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRepairIsIncompleteUntilItsJointChangeEnds(t *testing.T) {
	var d Directory
	for index, test := range []struct {
		outgoingVoters []kv.ReplicaID
		expectedCount  int
	}{{[]kv.ReplicaID{1, 2, 3}, 1}, {nil, 0}, {[]kv.ReplicaID{2, 3, 5}, 0}} {
		membership := &pb.Membership{Voters: []kv.ReplicaID{2, 3, 4}, OutgoingVoters: test.outgoingVoters, Version: uint64(index + 1)}
		d.AddReport(&pb.RangeReport{Range: &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: membership}, Term: 1}, 2, time.Now())
		summary := d.GetSummary(3, map[kv.NodeID]bool{2: true, 3: true, 4: true, 5: true})
		if summary.UnderReplicatedCount != test.expectedCount {
			t.Errorf("outgoing_voters=%v: under_replicated_count=%d, expected %d", test.outgoingVoters, summary.UnderReplicatedCount,
				test.expectedCount)
		}
	}
}
