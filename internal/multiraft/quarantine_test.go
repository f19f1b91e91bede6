package multiraft

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/testutil/simnet"
)

// The append stands for one from a leader that was paused while nodes 1 and 2 committed in a later term.
func TestRolledBackReplicaWithoutAStateMachineAcknowledgesNoDeposedLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposed := c.bootstrapGroup(1, 3, 1, 2).group
		deposedTerm := deposed.GetTerm()
		c.nodes[3].crash(simnet.CrashSilently)
		c.loseLastCommit(c.nodes[2].disk.CrashClone(vfs.CrashCloneCfg{}))
		c.nodes[2].flushed = nil
		c.nodes[2].requiredPeerIDs = []uint32{1}
		c.startNodes(2)
		c.waitUntil(5*time.Second, "recovery", c.getProcess(2).host.isRecovered.Load)
		checkNoError(t, c.getProcess(2).host.visitGroups(func(g *Group) {
			lastTerm, lastIndex := g.log.GetEnd()
			g.handleMessage(&message{
				kind: raftpb.MsgApp, from: deposed.replicaID, to: g.replicaID, term: deposedTerm, logTerm: lastTerm, index: lastIndex,
				entries: []*raftpb.Entry{{Term: &deposedTerm, Index: new(lastIndex + 1)}},
			})
			if g.handleReady(); g.lastIndex != lastIndex {
				t.Errorf("last_index=%d: expected %d while node_id=1 has not answered", g.lastIndex, lastIndex)
			}
		}))
	})
}

// The quarantined replica gets no snapshot, and acknowledges as many entries as the intact one.
func TestLeaderHandsOverToAReplicaWithAStateMachine(t *testing.T) {
	for _, quarantinedID := range []uint32{2, 3} {
		t.Run(fmt.Sprint("quarantined_id=", quarantinedID), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader, quarantined := c.bootstrapGroup(1, 1, 2, 3), c.nodes[quarantinedID]
				quarantined.crash(simnet.CrashSilently)
				quarantined.flushed, quarantined.minSnapshotIndex = nil, math.MaxUint64
				c.startNodes(quarantinedID)
				checkNoError(t, leader.proposeValue("value"))
				time.Sleep(2 * time.Second)
				leader.group.RequestAudit()
				time.Sleep(time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				leader.process.host.ResignLeadership(ctx)
				c.waitForLeader(1, time.Second, 1)
			})
		})
	}
}
