package meta

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// pauseLeader blocks the event loop of m, which therefore keeps its leadership as a stopped process does.
func (m *testMember) pauseLeader() (resumeLeader func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	m.server.getLeader().startProposal(&pb.MetaCommand{Command: &pb.MetaCommand_Barrier{}}, func(error) {
		close(paused)
		<-resumed
	})
	<-paused
	return sync.OnceFunc(func() { close(resumed) })
}

// loseLaterTerm isolates isolated, which include the paused leader, while the others allocate a range id in a later term. It then
// crashes the others, and restarts rolledBack on their disks from before that term. No store reaches a member on return.
func (c *testCluster) loseLaterTerm(isolated, rolledBack, absent []*testMember) {
	for _, m := range isolated {
		c.network.IsolateHost(m.host)
	}
	time.Sleep(10 * time.Millisecond) // The last appends are synced.
	var oldDisks []*vfs.MemFS
	for _, m := range rolledBack {
		oldDisks = append(oldDisks, m.copyDisk())
	}
	time.Sleep(3 * time.Second)
	c.requireSuccess(c.callLeader(transport.MethodAllocateRangeIDs, &pb.AllocateRangeIdsRequest{Count: 1}, &pb.AllocateRangeIdsResponse{}))
	time.Sleep(time.Second) // The heartbeat responses bring the stores the members' positions.
	for _, m := range absent {
		m.crashProcess()
	}
	for index, m := range rolledBack {
		m.crashProcess()
		m.disk = oldDisks[index]
	}
	c.network.HealPartitions()
	for _, store := range c.ranges.stores {
		c.network.IsolateHost(store.host)
	}
	for _, m := range rolledBack {
		m.startProcess()
	}
}

// resumeBeforeElection lets the members that loseLaterTerm has restarted follow deposed again. Their first campaign can precede
// its first message, so they exchange no Raft messages with each other meanwhile.
func (c *testCluster) resumeBeforeElection(deposed *testMember, resumeLeader func()) {
	c.network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.FirstRaftMethod && from != deposed.host && to != deposed.host}
	})
	time.Sleep(250 * time.Millisecond) // The deposed leader hears the followers.
	resumeLeader()
	time.Sleep(3 * time.Second)
	c.network.SetFilter(nil)
}

// Two old disks of six are within the fault model. With the deposed leader and a member that missed the later term, they are a quorum.
func TestDeposedLeaderConfirmsNoOldDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, 6, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		c.waitForVoters(6)
		time.Sleep(2 * time.Second) // Every store is a witness.
		deposed, followers := c.findMembers()
		resumeLeader := deposed.pauseLeader()
		defer resumeLeader()
		c.loseLaterTerm([]*testMember{deposed, followers[0]}, followers[1:3], followers[3:])
		time.Sleep(5 * time.Second) // The restarted members probe the deposed leader.
		resumeLeader()
		time.Sleep(10 * time.Second)
		for _, m := range c.members {
			if m.result != nil && m.server.getLeader() != nil {
				c.Errorf("%s leads: expected no leader without the members that have the later term", m.host)
			}
		}
	})
}

// The old disks keep the deposed leader in its term, and only that leader reaches the witnesses.
func TestDeposedLeaderBesideOldDisksAcknowledgesNothing(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		c.waitForVoters(3)
		time.Sleep(2 * time.Second) // Every store is a witness.
		deposed, followers := c.findMembers()
		resumeLeader := deposed.pauseLeader()
		defer resumeLeader()
		c.loseLaterTerm([]*testMember{deposed}, followers, nil)
		c.resumeBeforeElection(deposed, resumeLeader)
		if deposed.server.getLeader() == nil {
			c.Fatalf("%s does not lead: expected it to keep its term", deposed.host)
		}

		// The probes of the followers would bring them the stores' records, within a second.
		c.network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == methodProbeMember && to == deposed.host && !frame.IsReply()}
		})
		c.network.HealPartitions()
		for _, store := range c.ranges.stores {
			c.network.PartitionHosts([]string{store.host}, []string{followers[0].host, followers[1].host})
		}
		peer, response := c.pool.GetPeer(deposed.address, transport.LaneRequest), &pb.AllocateRangeIdsResponse{}
		if peer.Call(c.Context(), transport.MethodAllocateRangeIDs, &pb.AllocateRangeIdsRequest{Count: 1}, response, 5*time.Second) == nil {
			c.Errorf("range_id=%d: expected none from a state that lacks an acknowledged term", response.FirstRangeId)
		}
	})
}

// The clock of the deposed leader was paused too, so its last bound has timestamps left. It reaches no witness.
func TestDeposedLeaderBesideOldDisksIssuesNoTimestamp(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		c.waitForVoters(3)
		time.Sleep(2 * time.Second) // Every store is a witness.
		deposed, followers := c.findMembers()
		resumeLeader, pauseTime := deposed.pauseLeader(), time.Now()
		defer resumeLeader()
		bound := deposed.server.getLeader().getState().OracleBound
		deposed.pausedWallTime.Store(&pauseTime)
		c.loseLaterTerm([]*testMember{deposed}, followers, nil)
		c.resumeBeforeElection(deposed, resumeLeader)
		l := deposed.server.getLeader()
		if l == nil {
			c.Fatalf("%s does not lead: expected it to keep its term", deposed.host)
		}
		directive, peer := l.directive.Load().message, c.pool.GetPeer(deposed.address, transport.LaneRequest)
		for _, isConfirmedByCaller := range []bool{false, true} {
			request, response := &pb.GetTimestampsRequest{
				Count: 1, IsConfirmedByCaller: isConfirmedByCaller, DirectiveTerm: directive.Term, DirectiveVersion: directive.Version,
			}, &pb.GetTimestampsResponse{}
			if peer.Call(c.Context(), transport.MethodGetTimestamps, request, response, 5*time.Second) == nil {
				c.Errorf("timestamp=%d is_confirmed_by_caller=%t: expected none, because a later term has passed bound=%d",
					response.LastTs, isConfirmedByCaller, bound)
			}
		}
	})
}
