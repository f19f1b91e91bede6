package multiraft

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Two old disks of five that restart together must not vouch for each other in a group that neither has checkpointed.
func TestRecoveringPeerIsProvisionalInAGroupFromAReplayedSplit(t *testing.T) {
	const parentID, childID = 1, 5
	for replicaCount, isExpected := range map[int]bool{3: false, 5: true} {
		state := &checkState{startupGroups: map[uint64]startupGroup{parentID: {replicaCount: replicaCount}}}
		response := &pb.RaftPositionResponse{IsRecovering: true, LogEnds: []*pb.RaftLogEnd{{GroupId: parentID}, {GroupId: childID}}}
		state.markRecoveringEnds(response)
		for _, end := range response.LogEnds {
			if end.IsSuspended != isExpected || end.AwaitsVoter != isExpected {
				t.Errorf("replica_count=%d end={%v}: expected is_suspended and awaits_voter to be %t", replicaCount, end, isExpected)
			}
		}
	}
}
