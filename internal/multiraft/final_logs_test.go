package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Since its disk was copied, the node has left group 1, rejoined group 2, and joined group 3. Its second start changes nothing.
func TestFinalLogsRestoreTombstonesTermsAndEnds(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		firstID, secondID := c.bootstrapGroup(1, 1).group.replicaID, kv.NewReplicaID(7, 1)
		c.bootstrapGroup(2, 1)
		c.nodes[1].resumption = &pb.ResumptionRecord{FinalLogs: &pb.FinalLogs{Logs: []*pb.FinalLog{
			{GroupId: 1, Tombstone: firstID},
			{GroupId: 2, ReplicaId: secondID, Term: 20, LastTerm: 19, LastIndex: 50},
			{GroupId: 3, ReplicaId: secondID, Tombstone: firstID, Term: 20, LastTerm: 19, LastIndex: 50},
		}}}
		for range 2 {
			c.nodes[1].crash(simnet.CrashSilently)
			c.startNodes(1)
			time.Sleep(time.Second)
			for groupID := uint64(1); groupID <= 3; groupID++ {
				if c.getProcess(1).host.registerReplica(groupID, firstID) != nil {
					t.Errorf("group_id=%d runs replica_id=%x: expected a tombstone", groupID, firstID)
				}
			}
			for groupID := uint64(2); groupID <= 3; groupID++ {
				c.inspectGroup(groupID, 1, func(g *Group) {
					if g.replicaID != secondID || g.term != 21 || !g.isBelowVoteFloor(19, 49) || g.isBelowVoteFloor(19, 50) {
						t.Errorf("group_id=%d has replica_id=%x term=%d: expected %x, 21 and a vote floor at index=50",
							groupID, g.replicaID, g.term, secondID)
					}
				})
			}
		}
	})
}
