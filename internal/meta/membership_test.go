package meta

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const methodRaftSnapshot = transport.FirstRaftMethod + 5

// TestRepeatedEmptyStartsOfOneMemberKeepTheQuorum ends one process of a member while it is a learner, and the next one as
// soon as it votes.
func TestRepeatedEmptyStartsOfOneMemberKeepTheQuorum(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		leader, followers := c.findMembers()
		restartEmpty := func() {
			followers[0].crashProcess()
			followers[0].disk = vfs.NewCrashableMem()
			followers[0].startProcess()
		}
		waitForMembership := func(isMatch func(*pb.Membership, kv.NodeID) bool) {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Microsecond) {
				membership := leader.server.member.Load().machine.getState().Membership
				if nodeID := followers[0].getNodeID(); nodeID != 0 && isMatch(membership, nodeID) {
					return
				} else if time.Now().After(deadline) {
					t.Fatalf("membership={%v}: expected a change for node_id=%d", membership, nodeID)
				}
			}
		}
		c.network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == methodRaftSnapshot}
		})
		restartEmpty()
		waitForMembership(func(membership *pb.Membership, id kv.NodeID) bool { return kv.FindReplica(membership, id) != 0 })
		restartEmpty()
		c.network.SetFilter(nil)
		waitForMembership(isVoter)
		restartEmpty()
		waitForMembership(func(membership *pb.Membership, id kv.NodeID) bool {
			return isVoter(membership, id) && len(kv.ListReplicas(membership)) == 3
		})
	})
}
