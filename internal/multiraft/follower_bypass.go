package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A follower bypasses its RawNode for the messages that isRoutineMessage accepts. Its log and leaderID are then its whole Raft
// state, so it drops the RawNode.

// bypassLeaderMessage handles m as package raft would and returns true, or does nothing and returns false.
func (g *Group) bypassLeaderMessage(m *message, needsReply bool) bool {
	if !g.isRoutineMessage(m) || g.raft != nil && (g.appliedIndex != g.commit || g.raft.HasReady()) {
		return false
	}
	g.raft = nil
	previousIndex, previousSyncNumber := g.lastIndex, g.appendSyncNumber
	if m.kind == raftpb.MsgHeartbeat {
		g.raiseBypassCommit(m.commit)
		response := g.newMessage(raftpb.MsgHeartbeatResp, m.from)
		response.commit = g.commit
		g.loop.sendMessage(&response)
	} else {
		endIndex := m.index + uint64(len(m.entries))
		g.raiseBypassCommit(min(m.commit, endIndex)) // The log writes it with the entries, not before them.
		g.appendEntries(m.entries)
		g.recordFollowedEntries(m.entries)
		if needsReply {
			acknowledgement := g.newMessage(raftpb.MsgAppResp, m.from)
			acknowledgement.index = endIndex
			g.loop.sendAfterSync(&acknowledgement)
		}
	}
	g.queueFromLog(min(g.commit, previousIndex), previousSyncNumber)
	g.markDirty()
	return true
}

// isRoutineMessage reports whether m is a heartbeat of the current leader, or an append of that leader that matches the log and
// replaces no entry.
func (g *Group) isRoutineMessage(m *message) bool {
	if g.role != raft.StateFollower || m.term != g.term || m.from != g.leaderID || g.stateMachine == nil || g.isExcluded || g.hasDiverged {
		return false
	}
	if m.kind != raftpb.MsgApp {
		return m.kind == raftpb.MsgHeartbeat
	}
	return m.index >= g.commit && (len(m.entries) == 0 || m.index == g.lastIndex) && g.containsEntry(m.index, m.logTerm)
}

// rebuildFollowerRaft creates a RawNode from the log. Only a message can name the leader to it.
func (g *Group) rebuildFollowerRaft() {
	g.raft = g.newRawNode()
	g.stepRaft(&message{kind: raftpb.MsgHeartbeat, from: g.leaderID, to: g.replicaID, term: g.term})
	g.discardReady()
}
