package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// The survivors of a zone may stall for longer than their turns are apart, so both have sent a pre-vote before either receives one.
func TestPreVotesThatCrossLateElectALeaderInOneTerm(t *testing.T) {
	for name, isLost := range map[string]bool{"both are delayed": false, "that of the lower id is lost": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				const groupCount = 3 // One for each rotation of the ranks.
				for index := range uint64(groupCount) {
					c.bootstrapGroup(index+1, 1, 2, 3)
				}
				time.Sleep(2 * time.Second)
				var isStalled atomic.Bool
				isStalled.Store(true)
				c.filterMessages(func(m *message) simnet.Action {
					isAffected := m.kind == raftpb.MsgPreVote && isStalled.Load()
					return simnet.Action{Hold: isAffected, Drop: isAffected && isLost && kv.GetNodeID(m.from) == 2}
				})
				c.nodes[1].crash(simnet.CrashSilently)
				time.Sleep((unreachableTicks + electionTicks - 1) * tickInterval)
				isStalled.Store(false)
				c.network.ReleaseHeldFrames()
				deadline := time.Now().Add((electionTicks - 1) * tickInterval)
				for index := range uint64(groupCount) {
					checkTerm(t, c.waitForLeader(index+1, time.Until(deadline), 1), InitialTerm+2)
				}
			})
		})
	}
}
