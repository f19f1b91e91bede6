package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func measureConfirmation(t *testing.T, leader *listMachine) time.Duration {
	t.Helper()
	start := time.Now()
	checkNoError(t, leader.confirmLeadership())
	return time.Since(start)
}

func TestConfirmationsShareRoundsToOneFollower(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaders := []*listMachine{c.bootstrapGroup(1, 1, 2, 3), c.bootstrapGroup(2, 1, 2, 3)}
		frameCounts := c.countFrames()
		var results []chan error
		for i := range 1000 {
			results = append(results, leaders[i%2].startConfirmation(InitialTerm+1))
		}
		for _, result := range results {
			checkNoError(t, <-result)
		}
		if count := frameCounts[methodConfirmRequest].Load(); count != 2 {
			t.Errorf("round_count=%d: expected one for the first call and one for the rest", count)
		}
		checkErrorIs(t, <-leaders[0].startConfirmation(InitialTerm), ErrNotLeader)
		checkErrorIs(t, c.findMachine(1, 2).confirmLeadership(), ErrNotLeader)
		if latency := measureConfirmation(t, c.bootstrapGroup(3, 1)); latency != 0 {
			t.Errorf("latency=%v of a single voter: expected 0", latency)
		}
	})
}

func TestConfirmationPrefersTheFastestFollowerAndFallsBack(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const farLatency = 20 * time.Millisecond
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.SetLink("node1", "node2", simnet.Link{Latency: farLatency})
		for i := range 100 {
			if latency := measureConfirmation(t, leader); latency > 3*minFallbackDelay || i > 0 && latency > 2*testLatency {
				t.Fatalf("call %d has latency=%v: expected the round trip to the near follower", i, latency)
			}
		}
		c.network.IsolateHost("node3")
		if latency := measureConfirmation(t, leader); latency > farLatency+3*minFallbackDelay {
			t.Errorf("latency=%v: expected a fallback to the far follower", latency)
		}
		c.network.IsolateHost("node2")
		start := time.Now()
		checkErrorIs(t, leader.confirmLeadership(), ErrNotLeader)
		if latency := time.Since(start); latency > time.Second {
			t.Errorf("latency=%v of the refusal: expected at most 1s", latency)
		}
	})
}

func TestRF1NewLeaderServesOnlyAfterAnEntryOfItsTerm(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Hold: m.kind == raftpb.MsgAppResp} })
		c.addGroup(1, 1, 2, 3)
		leader := c.findMachine(1, 1)
		c.waitUntil(time.Second, "an election", func() bool { return leader.group.GetLeadership().LeaderNodeID == 1 })
		time.Sleep(50 * time.Millisecond)
		checkErrorIs(t, leader.confirmLeadership(), ErrNotLeader)
		checkErrorIs(t, leader.proposeValue("early"), ErrNotLeader)
		c.network.ReleaseHeldFrames()
		checkNoError(t, c.waitForLeader(1, time.Millisecond).confirmLeadership())
	})
}

func TestRF1DelayedReplyConfirmsNoLaterCall(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.SetFilter(func(_, to string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{
				Hold: info.Method == methodConfirmReply, Drop: to == "node1" && info.Method == methodMessages,
			}
		})
		early := leader.startConfirmation(InitialTerm + 1)
		time.Sleep(20 * time.Millisecond)
		// A leadership transfer that the leader gave up takes effect without its knowledge (RF-2).
		c.inspectGroup(1, 1, func(g *Group) {
			g.loop.sendMessage(new(g.newMessage(raftpb.MsgTimeoutNow, kv.FindReplica(g.membership, 2))))
		})
		checkNoError(t, c.waitForLeader(1, 10*time.Millisecond, 1).proposeValue("value"))
		checkTerm(t, leader, InitialTerm+1)
		late := leader.startConfirmation(InitialTerm + 1)
		c.network.ReleaseHeldFrames()
		checkNoError(t, <-early)
		c.network.SetFilter(func(_, to string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == "node1" && info.Method == methodMessages}
		})
		checkErrorIs(t, <-late, ErrNotLeader)
		checkErrorIs(t, leader.confirmLeadership(), ErrNotLeader)
		checkTerm(t, leader, InitialTerm+1)
	})
}

func TestConfirmationNeedsBothMajoritiesOfAJointMembership(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		ids := kv.NewMembership(1, 2, 3, 4).Voters
		state := listState{Index: InitialIndex, Term: InitialTerm, Membership: &pb.Membership{
			Voters: []uint64{ids[0], ids[1], ids[3]}, OutgoingVoters: ids[:3], NextReplicaNumber: 5,
		}}
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: m.kind == raftpb.MsgAppResp && m.index > InitialIndex+1} // The change never ends.
		})
		for _, id := range c.listNodeIDs() {
			checkNoError(t, c.getProcess(id).addGroup(1, state, id == 1))
		}
		leader := c.waitForLeader(1, time.Second)
		for answering, expected := range map[[2]string]error{
			{"node2"}: nil, {"node3", "node4"}: nil, {"node3"}: ErrNotLeader, {"node4"}: ErrNotLeader,
		} {
			c.network.SetFilter(func(from, _ string, info simnet.FrameInfo) simnet.Action {
				isSilent := info.Method == methodConfirmReply && from != answering[0] && from != answering[1]
				return simnet.Action{Drop: isSilent || info.Method == methodMessages}
			})
			checkErrorIs(t, leader.confirmLeadership(), expected)
		}
	})
}

func TestConfirmationEndsWithTheLeadership(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: info.Method == methodConfirmReply}
		})
		start, result := time.Now(), leader.startConfirmation(InitialTerm+1)
		checkNoError(t, leader.group.TransferLeadership(t.Context(), 2))
		checkErrorIs(t, <-result, ErrNotLeader)
		if latency := time.Since(start); latency > confirmTimeout/2 {
			t.Errorf("latency=%v of the refusal: expected at most %v", latency, confirmTimeout/2)
		}
	})
}
