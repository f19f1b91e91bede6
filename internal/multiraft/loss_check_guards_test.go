package multiraft

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Node 2 answers the first round without the entry. Node 3 then commits it with the acknowledgements of nodes 1 and 2, and crashes
// before its own sync, so its answer lacks the entry too.
func TestLostEntryIsKeptIfItCommitsBetweenTwoAnswers(t *testing.T) {
	const replyDelay = positionQueryTimeout / 2
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		localLeader := c.bootstrapGroup(2, 1)
		checkNoError(t, c.bootstrapGroup(1, 1, 2, 3).group.TransferLeadership(t.Context(), 3)) // Queries follow the replica order.
		leader := c.waitForLeader(1, time.Second, 1, 2)
		c.waitForConvergence(1, time.Second)
		time.Sleep(time.Second)
		c.nodes[3].syncDelay.Store(int64(time.Hour))
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Hold: m.kind == raftpb.MsgApp && kv.GetNodeID(m.to) == 2}
		})
		result := leader.startProposal("acknowledged")
		for range 3 { // Each later frame has a summary of the damaged one.
			time.Sleep(time.Millisecond)
			checkNoError(t, localLeader.proposeValue("summary"))
		}
		c.damageEntries(1, "acknowledged")

		var isReplyDelayed, isCommitted atomic.Bool
		var queryID atomic.Uint64
		c.network.SetFilter(func(from, to string, info simnet.FrameInfo) simnet.Action {
			var request pb.RaftPositionRequest
			switch {
			case info.Method == methodMessages:
				return simnet.Action{Drop: from == "node1" || to == "node1" || isCommitted.Load(), Hold: !isReplyDelayed.Load()}
			case info.Method != methodGetPosition:
			case to == "node2" && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil && len(request.GroupIds) > 0:
				queryID.Store(info.ID)
			case from == "node2" && to == "node1" && info.IsReply() && info.ID == queryID.Load() && !isReplyDelayed.Swap(true):
				return simnet.Action{Delay: replyDelay}
			}
			return simnet.Action{}
		})
		c.startNodes(1)
		c.inspectGroup(1, 1, (*Group).startLossCheck) // The election timeout would follow the detection of the stalled leader.
		c.waitUntil(tickInterval, "the reply of node_id=2", isReplyDelayed.Load)
		c.network.ReleaseHeldFrames()
		checkNoError(t, <-result)
		isCommitted.Store(true)
		c.nodes[3].crash(simnet.CrashWithResets)
		c.nodes[3].syncDelay.Store(0)
		c.startNodes(3)
		time.Sleep(replyDelay + tickInterval)

		c.nodes[2].crash(simnet.CrashSilently)
		c.lostNodeID.Store(2)
		c.network.SetFilter(nil)
		c.requireNoLeaderUntilNodeStarts(2)
	})
}

// Node 1 answers from an old disk before Start compares that disk with the recorded position. Node 2 has no record of the commit.
func TestLostEntryIsKeptWhileItsOtherHolderIsRecovering(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, localLeader := c.bootstrapGroup(1, 1, 2, 3), c.bootstrapGroup(2, 2)
		holder := c.nodes[1]
		c.nodes[3].crash(simnet.CrashSilently)
		oldDisk, index := holder.disk.CrashClone(vfs.CrashCloneCfg{}), leader.getState().Index+1
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.groupID == 1 && m.commit >= index} })
		checkNoError(t, leader.proposeValue("acknowledged"))
		c.commitInOwnFrame(localLeader, "summary")
		recorded := leader.process.host.GetPosition()
		holder.crash(simnet.CrashSilently)
		c.damageEntries(2, "acknowledged")
		c.network.SetFilter(nil)

		newestDisk := holder.disk
		holder.disk, holder.beforeStart = oldDisk, func(*Host) {
			c.startNodes(2, 3)
			time.Sleep(10 * time.Second)
		}
		checkErrorIs(t, holder.start(recorded), ErrRolledBack)
		holder.crash(simnet.CrashWithResets)
		holder.disk, holder.beforeStart = newestDisk, nil
		c.requireNoLeaderUntilNodeStarts(1)
	})
}

// A peer replaces the lost entry. The detached log exceeds maxRewriteSize, so one append leaves a suffix that no other voter has.
func TestLossCheckKeepsDetachedEntriesThatContinueTheLog(t *testing.T) {
	testtier.RequireIntegration(t)
	const valueSize, committedCount, uncommittedCount = maxRewriteSize / 8, 5, 4
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2)
		checkpoints, lostIndex := leader.process.flushed, leader.getState().Index+1
		c.commitInOwnFrame(leader, "damaged")
		padding := strings.Repeat(" ", valueSize)
		for range committedCount {
			checkNoError(t, leader.proposeValue("committed"+padding))
		}
		expected := slices.Concat(leader.getState().Values, slices.Repeat([]string{"uncommitted"}, uncommittedCount))
		c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == raftpb.MsgApp} })
		for range uncommittedCount {
			leader.startProposal("uncommitted" + padding)
			time.Sleep(10 * time.Millisecond)
		}
		c.damageEntries(1, "damaged")
		c.nodes[1].flushed = checkpoints
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: m.kind == msgEntryQuery && m.index >= lostIndex}
		})
		c.startNodes(1)
		checkValues(t, c.waitForLeader(1, 20*time.Second), expected...)
	})
}
