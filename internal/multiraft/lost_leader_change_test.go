package multiraft

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// Node 1 is declared lost, but still leads. It has applied the promotion of node 5, whose commit index no other disk has. Node 2
// acknowledges a value and loses it. Node 5 gets that value only after the restart of node 2, and then crashes.
func TestLostLeaderCountsNoLostAcknowledgementAfterAnUnappliedPromotion(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		leader := c.bootstrapGroup(1, 1, 2, 3, 4)
		var isPromotionSent, holdsFifthNode atomic.Bool
		c.filterMessages(func(m *message) simnet.Action {
			if slices.ContainsFunc(m.entries, isFifthPromotion) {
				isPromotionSent.Store(true)
				return simnet.Action{}
			}
			from, to := kv.GetNodeID(m.from), kv.GetNodeID(m.to)
			return simnet.Action{
				Hold: from == 1 && to == 5 && holdsFifthNode.Load(),
				Drop: isPromotionSent.Load() && (from == 1 && (to == 3 || to == 4 || !holdsFifthNode.Load()) || from != 1 && to != 1),
			}
		})
		go func() { _ = leader.group.ChangeReplicas(t.Context(), 5, 0) }()
		c.waitUntil(time.Second, "the promotion on node_id=1", func() bool { return len(leader.getState().Membership.Voters) == 5 })
		image := c.copyDisk(2)
		holdsFifthNode.Store(true)
		result := leader.startProposal("acknowledged")
		time.Sleep(100 * time.Millisecond)
		c.lostNodeID.Store(1)
		c.rejectLeaderQueries()
		c.rollBackNode(2, image)
		c.cutLink(1, 2)
		c.startNodes(2)
		time.Sleep(50 * time.Millisecond)
		c.network.ReleaseHeldFrames()
		time.Sleep(50 * time.Millisecond)
		c.network.IsolateHost(getHostName(1))
		c.nodes[5].crash(simnet.CrashSilently)
		c.network.SetFilter(nil)
		err := <-result // The commit may fail, if node 5 has promised a later term first.
		time.Sleep(8 * time.Second)
		c.startNodes(5)
		if elected := c.waitForLeader(1, 10*time.Second, 1); err == nil {
			checkValues(t, elected, "acknowledged")
		}
	})
}

func isFifthPromotion(entry *raftpb.Entry) bool {
	_, membership, _ := decodeMembershipChange(entry.Data)
	return isMembershipChange(entry) && len(membership.GetVoters()) == 5
}
